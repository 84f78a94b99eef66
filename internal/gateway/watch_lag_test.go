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
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
)

const (
	loadInterval, loadValueBytes = 5 * time.Millisecond, 20_000
	// feedBytesPerSecond includes the previous values.
	feedBytesPerSecond = 2 * loadValueBytes * float64(time.Second/loadInterval)
)

// busyWatch is a watch of all writes to the namespaces 1 to shardCount, on a gateway with a limited link.
type busyWatch struct {
	*simulatedCluster
	watch      *recordedWatch
	writeCount int
	// lag is the time in which the undelivered events were written.
	lag time.Duration
}

func startBusyWatch(t *testing.T, options gateway.Options, linkBytesPerSecond float64) *busyWatch {
	c := startCluster(t, 1, 3, options)
	var idleTime time.Duration
	c.GetExtraDelay = func(_, to domain.NodeID, message wire.Message) time.Duration {
		if to != gatewayID {
			return 0
		}
		idleTime = max(idleTime, c.GetTime()) + time.Duration(float64(len(codec.Append(nil, message)))/linkBytesPerSecond*float64(time.Second))
		return idleTime - c.GetTime()
	}
	c.MinLatency, c.MaxLatency = time.Millisecond, time.Millisecond
	return &busyWatch{simulatedCluster: c, watch: c.startWatch(typeSpan, c.write(typeSpan.Start+"a", wire.MutationPut)+1, time.Millisecond)}
}

func (b *busyWatch) runLoad(namespaceCount int, duration time.Duration) {
	const keyCount = 20
	value := make([]byte, loadValueBytes)
	for range duration / loadInterval {
		b.writeCount++
		key := fmt.Sprint(getNamespaceSpan(1+b.writeCount%namespaceCount).Start, b.writeCount%keyCount)
		b.gatewayNode.Run(func() {
			b.gateway.Write(wire.Write{Key: key, Mutation: wire.MutationPut, Value: value}, func(_ *wire.WriteReply, err error) { require.NoError(b.t, err) })
		})
		b.RunFor(loadInterval)
		b.lag, b.watch.events = b.lag+time.Duration(1-len(b.watch.events))*loadInterval, nil
	}
}

func (b *busyWatch) dropFeedUpdates() {
	b.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		_, isUpdate := message.(*wire.FeedUpdate)
		return !isUpdate
	}
}

// The link carries the feed, but not the same events a second time as history.
func TestWatchReturnsToItsFeedOnANearlyFullLink(t *testing.T) {
	b := startBusyWatch(t, gateway.Options{}, 1.8*feedBytesPerSecond)
	b.runLoad(1, 2*time.Second)
	b.dropFeedUpdates()
	b.runLoad(1, 2*time.Second)
	b.Filter = nil
	b.runLoad(1, 5*time.Second)
	require.Less(t, b.lag, 200*time.Millisecond)
}

// The buffers hold half of the gap. If each event crosses the link once, the spare quarter closes it in 9 s.
func TestWatchCatchesUpWithAQuarterOfTheLinkToSpare(t *testing.T) {
	b := startBusyWatch(t, gateway.Options{Watch: watch.Options{BufferBytes: 16 << 20}}, feedBytesPerSecond*4/3)
	b.runLoad(shardCount, time.Second)
	b.dropFeedUpdates()
	b.runLoad(shardCount, 3*time.Second)
	b.Filter = nil
	b.runLoad(shardCount, 14*time.Second)
	require.Less(t, b.lag, 200*time.Millisecond)
}

func TestWatchResumesWithTheWritesAfterItsLeaderFreezes(t *testing.T) {
	b := startBusyWatch(t, gateway.Options{}, 100*feedBytesPerSecond)
	b.runLoad(shardCount, 2*time.Second)
	b.nodes[b.components.Shards.GetKnownLeader(b.findOwner(getNamespaceSpan(2)))].Pause(time.Minute)
	for namespace := 1; namespace <= shardCount; namespace++ {
		b.startWrite(getNamespaceSpan(namespace).Start, wire.MutationPut)
	}
	b.waitForWrites()
	require.True(t, b.RunUntil(150*time.Millisecond, func() bool { return b.watch.position >= b.getLastRevision() }))
}
