package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// The live watches alone receive the 20 MB/s that their client reads, and keep the window full.
func TestAllWatchesOfAnOverloadedStreamTakeTurns(t *testing.T) {
	const liveCount, replayCount, bytesPerMillisecond = 39, 200, 20_000
	m := newModel(t, 1, Options{})
	m.value = make([]byte, busyValueSize)
	m.putEachMillisecond(2, 1, time.Second)
	m.RunFor(settleTime)
	c := m.openClient()
	c.setPaused(true)
	for range liveCount {
		c.create(Request{Span: getNamespaceSpan(3), StartRevision: m.revision + 1})
	}
	runLoad := func(duration time.Duration) {
		for index := range duration / time.Millisecond {
			if index%20 == 0 {
				m.put(3)
			}
			size := min(c.unreadBytes, bytesPerMillisecond)
			c.unreadBytes -= size
			m.gateway.Run(func() { c.stream.Acknowledge(size) })
			m.RunFor(time.Millisecond)
		}
	}
	runLoad(time.Second)
	m.putEachMillisecond(3, 1, 20*time.Millisecond)
	for range replayCount {
		c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	}
	quiet := c.create(Request{Span: getNamespaceSpan(1), StartRevision: 1})
	for range 4 {
		m.put(1)
		var previousCounts []int
		for _, w := range c.watches {
			previousCounts = append(previousCounts, w.eventCount)
		}
		runLoad(5 * time.Second)
		for index, w := range c.watches {
			require.Greater(t, w.eventCount, previousCounts[index], "events of watch %d", index)
		}
	}
	require.Equal(t, 4, quiet.eventCount)
}

func TestReplayAfterAFeedGapDoublesTheRateOfTheMissedChanges(t *testing.T) {
	const gap = 6 * time.Second
	m := newModel(t, 1, slowPace)
	m.value = make([]byte, busyValueSize)
	c := m.openClient()
	w := c.create(Request{Span: typeSpan, StartRevision: 1})
	m.RunFor(time.Minute)
	m.gateway.Pause(gap)
	for _, s := range m.shards {
		s.feeds = nil
	}
	m.putEachMillisecond(3, 1, gap)
	require.True(t, m.RunUntil(time.Minute, func() bool { return w.eventCount > 0 }))
	m.RunFor(gap / 4)
	require.InDelta(t, len(m.events)/2, w.eventCount, eventsInOneSecond/2)
	m.RunFor(gap/4 + settleTime)
	c.requireComplete()
}

func TestStalledStreamsEndOnlyWhileMemoryIsScarce(t *testing.T) {
	for stalledCount, isEnded := range map[int]bool{1: false, 20: true} {
		reader, w := newBusyModel(t, Options{BufferBytes: 32 << 20})
		endedCount := 0
		for range stalledCount {
			c := reader.openClient()
			c.setPaused(true)
			c.stream.OnStall = func() {
				endedCount++
				c.stream.Close()
			}
			c.create(Request{Span: typeSpan})
		}
		reader.putEachMillisecond(3, 1, stallTimeout+time.Second)
		require.Equal(t, isEnded, endedCount > 0)
		require.LessOrEqual(t, reader.hub.GetStatistics().UnreadBytes, int64(16<<20))
		require.Greater(t, w.eventCount, len(reader.events)-100)
	}
}

func TestWatchLimitOfOneNamespaceLeavesWatchesForOthers(t *testing.T) {
	const maxWatches = 64
	m := newModel(t, 1, Options{MaxWatches: maxWatches})
	m.updateState(func(state *cluster.State) { state.KeyPrefix = keyspace.DefaultPrefix })
	c := m.openClient()
	for range maxWatches + 1 {
		c.create(Request{Span: getNamespaceSpan(1), StartRevision: 1})
	}
	other := c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	m.RunFor(settleTime)
	require.False(t, other.isCanceled)
	require.Equal(t, maxWatches+1, m.hub.GetStatistics().Watches)
}

func TestOneStreamHoldsTwiceAsManyWatchesOfSingleKeys(t *testing.T) {
	const maxWatches = 64
	m := newModel(t, 1, Options{MaxWatches: maxWatches})
	c := m.openClient()
	for index := range 2*maxWatches + 1 {
		c.create(Request{Span: keyspace.NewKeySpan(fmt.Sprint(getNamespacePrefix(1), index)), StartRevision: 1})
	}
	m.RunFor(settleTime)
	statistics := m.hub.GetStatistics()
	require.Equal(t, []int{2 * maxWatches, 2 * maxWatches}, []int{statistics.Watches, statistics.MaxWatches})
	require.Contains(t, c.watches[2*maxWatches].cancelReason, "limit of 128 watches; raise its --memory-limit or add API servers")
}
