package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
)

// The link carries the feed, but not the same events a second time as history.
func TestWatchReturnsToItsFeedOnANearlyFullLink(t *testing.T) {
	const writeInterval, valueBytes, keyCount = 5 * time.Millisecond, 20_000, 20
	const linkBytesPerSecond = 1.8 * 2 * valueBytes * float64(time.Second/writeInterval)
	c := startCluster(t, 1, 3, gateway.Options{})
	var idleTime time.Duration
	c.GetExtraDelay = func(_, to domain.NodeID, message wire.Message) time.Duration {
		if to != gatewayID {
			return 0
		}
		idleTime = max(idleTime, c.GetTime()) + time.Duration(float64(len(codec.Append(nil, message)))/linkBytesPerSecond*float64(time.Second))
		return idleTime - c.GetTime()
	}
	c.MinLatency, c.MaxLatency = time.Millisecond, time.Millisecond
	span, value := getNamespaceSpan(1), make([]byte, valueBytes)
	w := c.startWatch(span, c.write(span.Start, wire.MutationPut), time.Millisecond)
	missingCount := 1
	runLoad := func(duration time.Duration) {
		for index := range int(duration / writeInterval) {
			write := wire.Write{Key: fmt.Sprint(span.Start, index%keyCount), Mutation: wire.MutationPut, Value: value}
			c.gatewayNode.Run(func() { c.gateway.Write(write, func(_ *wire.WriteReply, err error) { require.NoError(t, err) }) })
			c.RunFor(writeInterval)
			missingCount, w.events = missingCount+1-len(w.events), nil
		}
	}
	runLoad(2 * time.Second)
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		_, isUpdate := message.(*wire.FeedUpdate)
		return !isUpdate
	}
	runLoad(2 * time.Second)
	c.Filter = nil
	runLoad(5 * time.Second)
	require.Less(t, time.Duration(missingCount)*writeInterval, 200*time.Millisecond)
}
