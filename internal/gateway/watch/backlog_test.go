package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

const (
	// busyValueSize makes one event a millisecond about 10 MiB/s.
	busyValueSize     = 10_000
	eventsInOneSecond = 1000
)

// newBusyModel returns a type-wide watch that has been live for two seconds of writes.
func newBusyModel(t *testing.T, options Options) (*client, *clientWatch) {
	m := newModel(t, 1, options)
	m.value = make([]byte, busyValueSize)
	c := m.openClient()
	w := c.create(Request{Span: typeSpan, StartRevision: 1})
	m.putEachMillisecond(3, 1, 2*time.Second)
	return c, w
}

// The lag of shard 2 exceeds every buffer, so all events come from history.
func TestReplayKeepsUpWithAShardThatAppliesLate(t *testing.T) {
	c, w := newBusyModel(t, Options{BufferBytes: 8 << 20})
	c.shards[2].applyDelay = time.Second
	c.putEachMillisecond(3, 1, 10*time.Second)
	require.Less(t, len(c.events)-w.eventCount, 3*eventsInOneSecond)
}

// A topic may hold 3.2 s of writes.
func TestBusyTopicBuffersABacklog(t *testing.T) {
	for name, stall := range map[string]func(c *client, isStalled bool){
		"client": (*client).setPaused,
		"shard": func(c *client, isStalled bool) {
			if c.shards[2].applyDelay = 0; isStalled {
				c.shards[2].applyDelay = time.Minute
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			const bufferBytes = 50 << 20
			c, w := newBusyModel(t, Options{BufferBytes: bufferBytes})
			countReads := func(stallDuration time.Duration) uint64 {
				previousCount := c.hub.GetStatistics().HistoryReads
				stall(c, true)
				for range stallDuration / settleTime {
					c.putEachMillisecond(3, 1, settleTime)
					require.Less(t, c.hub.eventMemory.GetUsed(), int64(32<<20))
				}
				stall(c, false)
				c.runRound(c.shards[2])
				c.putEachMillisecond(3, 1, stallDuration)
				require.Greater(t, w.eventCount, len(c.events)-100)
				return c.hub.GetStatistics().HistoryReads - previousCount
			}
			require.Zero(t, countReads(2*time.Second))
			require.Positive(t, countReads(5*time.Second))
		})
	}
}

// slowPace is a tenth of the write rate of newBusyModel.
var slowPace = Options{BufferBytes: 16 << 20, CatchUpBytesPerSecond: 1 << 20, CatchUpBurstBytes: 1 << 20}

func TestReplayDoublesTheRateOfChangesDuringTheWatch(t *testing.T) {
	c, w := newBusyModel(t, slowPace)
	c.setPaused(true)
	c.putEachMillisecond(3, 1, 10*time.Second)
	c.RunFor(time.Minute)
	pausedCount := w.eventCount
	c.setPaused(false)
	c.RunFor(1500 * time.Millisecond)
	startCount := w.eventCount
	require.InDelta(t, 3*eventsInOneSecond, startCount-pausedCount, eventsInOneSecond/2)
	c.RunFor(2500 * time.Millisecond)
	require.InDelta(t, 5*eventsInOneSecond, w.eventCount-startCount, eventsInOneSecond/2)
	c.RunFor(time.Second)
	c.requireComplete()
}

func TestReplayOfOlderChangesFollowsTheMeanWriteRate(t *testing.T) {
	const largeBufferBytes = 256 << 20
	// countEvents returns what a new watch replays in the 2 s after writeDuration of further writes.
	countEvents := func(writeDuration time.Duration, bufferBytes int64) int {
		options := slowPace
		options.BufferBytes = bufferBytes
		c, _ := newBusyModel(t, options)
		c.putEachMillisecond(3, 1, 4*time.Second)
		c.RunFor(3 * time.Second)
		w := c.openClient().create(Request{Span: typeSpan, StartRevision: 1})
		c.putEachMillisecond(3, 1, writeDuration)
		startCount := w.eventCount
		c.RunFor(2 * time.Second)
		return w.eventCount - startCount
	}
	// The topic saw the bulk update, but the watch did not: the burst and 2 s at 100 events/s.
	for _, bufferBytes := range []int64{slowPace.BufferBytes, largeBufferBytes} {
		require.InDelta(t, 300, countEvents(0, bufferBytes), 150)
		require.Less(t, countEvents(settleTime, bufferBytes), 600)
	}
	// 2,000 events × ln(4 s / 2 s), and the gain until the topic notices that the writes have stopped.
	require.InDelta(t, 1500, countEvents(2*time.Second, largeBufferBytes), 200)
	// A suspended topic does not notice that the writes stop, and replays at twice their last rate.
	require.InDelta(t, 4000, countEvents(2*time.Second, slowPace.BufferBytes), 200)
}

func TestSuspendedTopicWaitsForRoutes(t *testing.T) {
	c, _ := newBusyModel(t, Options{BufferBytes: 1 << 20})
	c.shards[2].isDown = true
	c.putEachMillisecond(3, 1, 2*time.Second)
	require.Positive(t, c.hub.GetStatistics().Suspensions)
	c.updateState(func(state *cluster.State) { state.IsIngesting = true })
	c.RunFor(time.Second)
	c.shards[2].isDown = false
	c.updateState(func(state *cluster.State) { state.IsIngesting = false })
	c.RunFor(10 * time.Second)
	c.requireComplete()
	require.True(t, c.hub.topics[0].isCurrent())
}

// The other replays fill the memory, so the busy topic is suspended before it has measured its writes.
func TestSuspendedReplayMeasuresItsWriteRate(t *testing.T) {
	const lag, otherCount = 8 * time.Second, 60
	m := newModel(t, 1, slowPace)
	m.value = make([]byte, 1<<20)
	for index := range 4 * otherCount {
		m.put(100 + index%otherCount)
	}
	m.put(3)
	m.value = make([]byte, busyValueSize)
	m.putEachMillisecond(3, 1, lag)
	m.knownRevision = m.revision
	c := m.openClient()
	w := c.create(Request{Span: getNamespaceSpan(3), StartRevision: 1})
	for index := range otherCount {
		c.create(Request{Span: getNamespaceSpan(100 + index), StartRevision: 1})
	}
	m.putEachMillisecond(3, 1, settleTime)
	require.True(t, m.hub.topicsBySpan[w.Span][0].isSuspended())
	m.putEachMillisecond(3, 1, lag+time.Second)
	require.Less(t, len(c.selectExpected(w, m.revision)), 100)
}

func TestSeveralReplaysKeepUpWithAShardThatAppliesLate(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.value = make([]byte, busyValueSize)
	c := m.openClient()
	for _, end := range []string{"b", "c"} {
		c.create(Request{Span: keyspace.Span{Start: getNamespacePrefix(2), End: getNamespacePrefix(2) + end}, StartRevision: 1})
	}
	m.putEachMillisecond(2, 1, 2*time.Second)
	m.shards[2].applyDelay = time.Second
	m.putEachMillisecond(2, 1, 2*time.Second)
	for index := range 12 {
		if index < len(c.watches) {
			m.gateway.Run(m.hub.topics[index].evictEvents)
		}
		m.putEachMillisecond(2, 1, 1100*time.Millisecond)
		for _, w := range c.watches {
			require.Less(t, len(m.events)-w.eventCount, 4*eventsInOneSecond)
		}
	}
}

// clientv3 reads each response at once, however slowly its caller decodes the events.
func TestKnownIssueReplayOutrunsASlowDecoder(t *testing.T) {
	const decodedBytesPerSecond, seconds = 256 << 10, 5
	c, _ := newBusyModel(t, slowPace)
	c.RunFor(time.Minute)
	w := c.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	c.RunFor(seconds * time.Second)
	var violation error
	if queuedBytes := int64(w.eventCount*busyValueSize - seconds*decodedBytesPerSecond); queuedBytes > 2*slowPace.CatchUpBurstBytes {
		violation = fmt.Errorf("the client has queued %d bytes, over twice the burst", queuedBytes)
	}
	knownissue.ExpectFailure(t, violation, "over twice the burst")
}
