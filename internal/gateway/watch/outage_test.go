package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
)

// resumeTypeWatches creates watches of typeSpan that each need a topic of their own.
func (c *client) resumeTypeWatches(watchCount int) {
	for start := watchCount; start > 0; start-- {
		c.create(Request{Span: typeSpan, StartRevision: domain.Revision(start)})
	}
	c.RunFor(settleTime)
}

func TestWatchesOfDeadShardsDelayNoOtherReplay(t *testing.T) {
	const watchCount = 3000
	m := newModel(t, 1, Options{BufferBytes: 8 << 20})
	m.revision, m.knownRevision, m.value = watchCount, watchCount, make([]byte, busyValueSize)
	m.shards[3].isDown, m.shards[4].isDown = true, true
	c := m.openClient()
	c.resumeTypeWatches(watchCount)
	m.putEachMillisecond(2, 1, 3*time.Millisecond)
	m.RunFor(3 * time.Second)
	for range 20 {
		w := m.openClient().create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
		require.True(t, m.RunUntil(100*time.Millisecond, func() bool { return w.eventCount == len(m.events) }), "at %v", m.GetTime())
		m.RunFor(2300 * time.Millisecond)
	}
	m.shards[3].isDown, m.shards[4].isDown = false, false
	m.RunFor(20 * time.Second)
	c.requireComplete()
}

func TestWatchesOfADeadShardReleaseTheirEventsAndReadThemOnce(t *testing.T) {
	const watchCount = 300
	m := newModel(t, 1, Options{BufferBytes: 24 << 20})
	m.revision, m.knownRevision, m.value = watchCount, watchCount, make([]byte, 1<<20)
	m.shards[3].isDown = true
	c := m.openClient()
	c.resumeTypeWatches(watchCount)
	isAboveLimit := func() bool { return m.hub.eventMemory.GetHeadroom() < 0 }
	m.RunFor(settleTime)
	m.put(2)
	m.RunFor(settleTime)
	require.False(t, m.RunUntil(30*time.Second, isAboveLimit), "%d bytes", m.hub.eventMemory.GetUsed())
	require.LessOrEqual(t, m.hub.eventMemory.GetUsed(), m.hub.eventMemory.GetLimit()/8)
	require.LessOrEqual(t, m.readEventCount, 2*watchCount)
	m.shards[3].isDown = false
	require.False(t, m.RunUntil(20*time.Second, isAboveLimit), "%d bytes", m.hub.eventMemory.GetUsed())
	c.requireComplete()
}

// The first events of all routes together are ten times the memory.
func TestReplayOfManyRoutesWithLargeEventsStaysWithinTheLimit(t *testing.T) {
	const routeCount = 100
	m := newModel(t, 1, Options{BufferBytes: 8 << 20, CatchUpBytesPerSecond: 1 << 40})
	m.splitNamespaces(routeCount)
	m.value = make([]byte, 1<<20)
	for range 4 * routeCount {
		m.put(100 + m.Random.IntN(routeCount))
	}
	c := m.openClient()
	c.create(Request{Span: typeSpan, StartRevision: 1})
	require.False(t, m.RunUntil(10*time.Second, func() bool { return m.hub.eventMemory.GetHeadroom() < 0 }), "%d bytes", m.hub.eventMemory.GetUsed())
	c.requireComplete()
	require.Less(t, m.readEventCount, 4*len(m.events))
}

// The replays together exceed the memory, so one topic's reply can take the free memory before another's turn.
func TestWatchesThatResumeTogetherDeliverLaterEvents(t *testing.T) {
	const namespaceCount = 8
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := newModel(t, seed, Options{BufferBytes: 8 << 20})
			m.value, m.replyInterval = make([]byte, 2<<20), 5*time.Millisecond
			for index := range 2 * namespaceCount {
				m.put(index % namespaceCount)
			}
			c := m.openClient()
			// The gateway learns of the client's reads in the same batches as of the replies.
			c.setPaused(true)
			m.gateway.Run(func() {
				m.gateway.Loop.RunEvery(m.replyInterval, func() {
					c.stream.Acknowledge(c.unreadBytes)
					c.unreadBytes = 0
				})
			})
			for namespace := range namespaceCount {
				c.create(Request{Span: getNamespaceSpan(namespace), StartRevision: 1})
			}
			m.RunFor(5 * time.Second)
			m.value = []byte("small")
			for namespace := range namespaceCount {
				m.put(namespace)
			}
			m.RunFor(5 * time.Second)
			c.requireComplete()
		})
	}
}

// Each route has a part of one imported revision.
func TestSharedRevisionIsDeliveredOrExpiresItsWatches(t *testing.T) {
	for routeCount, isExpired := range map[int]bool{12: false, 60: true} {
		m := newModel(t, 1, Options{BufferBytes: 4 << 20})
		m.revision, m.value = 10, make([]byte, 1<<20)
		m.splitNamespaces(routeCount)
		for namespace := range routeCount {
			m.events = append(m.events, domain.Event{Current: domain.KeyValue{Key: getNamespacePrefix(100+namespace) + "a", ModRevision: m.revision, Version: 1, Value: m.value}})
		}
		for _, s := range m.shards {
			s.closed = m.revision
		}
		c := m.openClient()
		c.resumeTypeWatches(5)
		require.False(t, m.RunUntil(5*time.Second, func() bool { return m.hub.eventMemory.GetUsed() > 24<<20 }))
		c.requireComplete()
		for _, w := range c.watches {
			require.Equal(t, isExpired, w.compactRevision > m.revision)
		}
	}
}

// splitNamespaces gives routeCount namespaces, from number 100, a route each.
func (m *model) splitNamespaces(routeCount int) {
	for namespace := range routeCount {
		m.routing = m.routing.Assign(getNamespaceSpan(100+namespace), domain.ShardID(1+namespace%modelShardCount))
	}
	m.updateState(func(state *cluster.State) { state.Routing = m.routing })
}

func TestReplayOfCompressibleValuesReadsEachEventAboutOnce(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 8 << 20})
	m.value = payload.Encode(make([]byte, 40<<10))
	m.putEachMillisecond(2, 3, time.Second)
	c := m.openClient()
	c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	m.RunFor(20 * time.Second)
	c.requireComplete()
	require.Less(t, m.readEventCount, len(m.events)*5/4)
}
