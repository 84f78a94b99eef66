package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Each gateway stays below the 16 MiB from which it widens its feeds.
func TestKnownIssueFeedsOfManyGatewaysExceedTheMemoryLimit(t *testing.T) {
	const feedsPerGateway, minMemoryLimit = 1800, 256 << 20
	checkSpanBytes := func(gatewayCount domain.NodeID) error {
		c := startCluster(t)
		node, spanBytes := c.followers[0], 0
		require.Equal(t, wire.StatusOK, c.openFeed(node, 1))
		node.Run(func() {
			r := node.service.findReplica(testShard)
			for index := range uint64(feedsPerGateway) {
				// The gateways share this span, so that the test needs little memory.
				span := keyspace.NewKeySpan(fmt.Sprintf("%s%04000d", testSpan.Start, index))
				for gateway := range gatewayCount {
					r.handleSubscribe(eventloop.Caller{Node: clientNode + 1 + gateway}, &wire.Subscribe{Target: testTarget, Feed: index + 1, Span: span})
				}
			}
			for _, f := range r.orderedFeeds {
				spanBytes += len(f.span.Start) + len(f.span.End)
			}
		})
		require.Greater(t, spanBytes, feedsPerGateway*8000)
		if spanBytes > minMemoryLimit {
			return fmt.Errorf("the spans of the feeds take %d MiB", spanBytes>>20)
		}
		return nil
	}
	require.NoError(t, checkSpanBytes(3))
	knownissue.ExpectFailure(t, checkSpanBytes(20), "the spans of the feeds take")
}
