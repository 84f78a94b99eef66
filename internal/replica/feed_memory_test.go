package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Each gateway stays below the 16 MiB from which it widens its feeds by itself.
func TestFeedsOfManyGatewaysStayWithinTheMemoryLimit(t *testing.T) {
	const gatewayCount, feedsPerGateway = 20, 1800
	c := startCluster(t)
	node := c.followers[0]
	require.Equal(t, wire.StatusOK, c.openFeed(node, 1))
	node.Run(func() {
		r, memory := node.service.findReplica(testShard), &node.service.feedMemory
		subscribeAll := func(id uint64, span keyspace.Span, widerSpanCount uint8) (acceptedCount int) {
			previousCount := len(r.feeds)
			for gateway := range domain.NodeID(gatewayCount) {
				request := &wire.Subscribe{Target: testTarget, Feed: id, Span: span, WiderSpanCount: widerSpanCount}
				r.handleSubscribe(eventloop.Caller{Node: clientNode + 1 + gateway}, request)
			}
			return len(r.feeds) - previousCount
		}
		for index := range uint64(feedsPerGateway) {
			subscribeAll(index+1, keyspace.NewKeySpan(fmt.Sprintf("%s%04000d", testSpan.Start, index)), 2)
		}
		var spanBytes int64
		for _, f := range r.orderedFeeds {
			spanBytes += int64(len(f.span.Start) + len(f.span.End))
		}
		require.Less(t, spanBytes, memory.limit/2)
		require.Greater(t, spanBytes, memory.limit/4)
		require.Equal(t, gatewayCount, subscribeAll(feedsPerGateway+1, testSpan, 1), "feeds of a type")
		memory.limit = 0
		require.Zero(t, subscribeAll(feedsPerGateway+2, testSpan, 1), "feeds of a type without memory")
		require.Equal(t, gatewayCount, subscribeAll(feedsPerGateway+3, testSpan, 0), "feeds of a route without memory")
		r.endFeeds(wire.StatusBusy, func(*feed) bool { return true })
		require.Zero(t, memory.usedBytes)
		require.Empty(t, memory.gatewayBytes)
	})
}

func TestKnownIssueFeedsInFormat6ExceedTheMemoryLimit(t *testing.T) {
	const gatewayCount, memoryLimit = 20, 64 << 10
	span := keyspace.NewKeySpan(fmt.Sprintf("%s%04000d", testSpan.Start, 0))
	encoded, err := codec.AppendInVersion(nil, codec.Version6, &wire.Subscribe{Target: testTarget, Feed: 1, Span: span, WiderSpanCount: 2})
	require.NoError(t, err)
	var request wire.Subscribe
	require.NoError(t, codec.Decode(encoded, &request))
	c := startCluster(t)
	node := c.followers[0]
	require.Equal(t, wire.StatusOK, c.openFeed(node, 1))
	var violation error
	node.Run(func() {
		r, memory := node.service.findReplica(testShard), &node.service.feedMemory
		memory.limit = memoryLimit
		for gateway := range domain.NodeID(gatewayCount) {
			r.handleSubscribe(eventloop.Caller{Node: clientNode + 1 + gateway}, &request)
		}
		if memory.usedBytes > memoryLimit {
			violation = fmt.Errorf("feeds use %d bytes, which exceeds the limit of %d", memory.usedBytes, memoryLimit)
		}
	})
	knownissue.ExpectFailure(t, violation, "exceeds the limit")
}
