package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

func TestReplayReadsManyShardsInParallel(t *testing.T) {
	const spanCount, eventCount = 60, 30_000
	m := newModel(t, 1, Options{CatchUpBytesPerSecond: 1 << 40})
	for namespace := range spanCount {
		m.routing = m.routing.Assign(getNamespaceSpan(100+namespace), domain.ShardID(1+namespace%modelShardCount))
	}
	m.updateState(func(state *cluster.State) { state.Routing = m.routing })
	for range eventCount {
		m.put(100 + m.Random.IntN(spanCount))
	}
	w := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	// A read takes 2 ms of simulated time on average, and the replay needs at least 450 reads.
	require.True(t, m.RunUntil(300*time.Millisecond, func() bool { return w.eventCount == eventCount }), "%d events", w.eventCount)
}

// putEachMillisecond writes putCount values a millisecond to one namespace, for duration.
func (m *model) putEachMillisecond(namespace, putCount int, duration time.Duration) {
	for range duration / time.Millisecond {
		for range putCount {
			m.put(namespace)
		}
		m.RunFor(time.Millisecond)
	}
}

// The range is written at 20 times the configured pace, and faster than one reply per read.
func TestReplayTakesNoLongerThanItsLag(t *testing.T) {
	const lag, putCount = 2 * time.Second, 2
	m := newModel(t, 1, Options{BufferBytes: 64 << 20, CatchUpBytesPerSecond: 1 << 20, CatchUpBurstBytes: 4 << 20})
	m.value, m.readDelay = make([]byte, 10_000), 50*time.Millisecond
	m.openClient().create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	m.putEachMillisecond(2, putCount, 2*time.Second)
	start := m.revision + 1
	m.putEachMillisecond(2, putCount, lag)
	// The watchers are at different positions of one topic.
	recent := m.openClient().create(Request{Span: getNamespaceSpan(2), StartRevision: start})
	old := m.openClient().create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	m.putEachMillisecond(2, putCount, lag)
	require.Greater(t, recent.eventCount, len(m.events)-4000-100)
	// Twice the write rate, and the burst.
	require.Less(t, old.eventCount, 2*4000+600)
	m.putEachMillisecond(2, putCount, lag+lag/4)
	require.Greater(t, old.eventCount, len(m.events)-100)
}

func TestOnlyProtobufObjectsReplayFaster(t *testing.T) {
	countEvents := func(prefix string) int {
		m := newModel(t, 1, Options{CatchUpBytesPerSecond: 1 << 20, CatchUpBurstBytes: 1 << 20})
		m.value = payload.Encode(append([]byte(prefix), make([]byte, 10_000)...))
		for range 5000 {
			m.put(2)
		}
		w := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
		m.RunFor(10 * time.Second)
		return w.eventCount
	}
	// One MiB is about 100 events.
	require.InDelta(t, 1100, countEvents("{"), 200)
	require.InDelta(t, 1100, countEvents("k8s:enc:"), 200)
	require.InDelta(t, 100+protobufPaceFactor*1000, countEvents("k8s\x00"), 200)
}

// The revisions between changes vary by a factor of 1,000, so ranges are often misjudged.
func TestReplayOfUnevenHistoryIsExactAndBounded(t *testing.T) {
	const bufferBytes = 16 << 20
	m := newModel(t, 1, Options{BufferBytes: bufferBytes, CatchUpBytesPerSecond: 1 << 40})
	m.value = make([]byte, 10_000)
	for range 30 {
		gap, namespace := domain.Revision(m.Random.IntN(2)*5000), m.Random.IntN(5)
		for range m.Random.IntN(1000) {
			m.revision += gap
			m.put(namespace)
		}
	}
	w := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	require.True(t, m.RunUntil(10*time.Second, func() bool {
		// A sole topic may hold half of 1.25 × bufferBytes.
		require.LessOrEqual(t, m.hub.eventMemory.GetUsed(), int64(bufferBytes*5/8))
		return w.eventCount == len(m.events)
	}))
	m.RunFor(3 * time.Second)
	require.Zero(t, m.hub.GetStatistics().BufferedBytes)
}

func TestReplayAfterAListHasTheSpeedOfThatList(t *testing.T) {
	const listRevision, listMiBPerSecond = 1, 3
	m := newModel(t, 1, Options{CatchUpBytesPerSecond: 1 << 20, CatchUpBurstBytes: 1 << 20, GetListRate: func(span keyspace.Span, revision domain.Revision) float64 {
		if span == typeSpan && revision == listRevision {
			return listMiBPerSecond << 20
		}
		return 0
	}})
	m.value = make([]byte, 10_000)
	for range 5000 {
		m.put(2)
	}
	listed := m.openClient().create(Request{Span: typeSpan, StartRevision: listRevision + 1})
	unlisted := m.openClient().create(Request{Span: typeSpan, StartRevision: listRevision + 2})
	m.RunFor(10 * time.Second)
	// One MiB is about 100 events.
	require.InDelta(t, 100+listMiBPerSecond*1000, listed.eventCount, 200)
	require.InDelta(t, 1100, unlisted.eventCount, 200)
}

// Revisions jump by cluster.CeilingStep when the sequencer's epoch changes.
func TestReplayCrossesAGapOfRevisionsInFewRoundTrips(t *testing.T) {
	const eventCount = 100
	measureReplay := func(gap domain.Revision) time.Duration {
		m := newModel(t, 1, Options{})
		m.value, m.readDelay = make([]byte, 10_000), time.Second
		for range eventCount - 1 {
			m.put(2)
		}
		m.revision += gap
		m.put(2)
		w := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
		require.True(t, m.RunUntil(time.Minute, func() bool { return w.eventCount == eventCount }))
		return m.GetTime()
	}
	require.Less(t, measureReplay(cluster.CeilingStep), measureReplay(0)+3*time.Second)
}

// Each reply holds one event, so the ranges of all shards end at different revisions.
func TestReplayReadsEachEventOnce(t *testing.T) {
	const eventCount = 400
	m := newModel(t, 1, Options{})
	m.maxReplyEventCount = 1
	for range eventCount {
		m.put(m.Random.IntN(5))
	}
	w := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	require.True(t, m.RunUntil(time.Minute, func() bool { return w.eventCount == eventCount }))
	require.Equal(t, eventCount, m.readEventCount)
}

// The first replies of all sources exceed the memory, so the topic is evicted after each merge.
func TestEvictedTopicCrossesAGapOfRevisions(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 1 << 20})
	m.value, m.maxReplyEventCount = make([]byte, 200_000), 2
	for index := range 200 {
		if index%20 == 0 {
			m.revision += cluster.CeilingStep
		}
		m.put(m.Random.IntN(8))
	}
	w := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	require.True(t, m.RunUntil(time.Second, func() bool { return w.eventCount == len(m.events) }), "%d events", w.eventCount)
}

func TestReplayKeepsItsRepliesUnderTheLowestLimit(t *testing.T) {
	const eventCount = 500
	m := newModel(t, 1, Options{BufferBytes: 2 << 10})
	for range eventCount {
		m.put(m.Random.IntN(5))
	}
	w := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	require.True(t, m.RunUntil(time.Minute, func() bool { return w.eventCount == eventCount }))
	require.Less(t, m.readEventCount, 2*eventCount)
}

func TestReplayedEventsRetainNoEncoding(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.put(2)
	var events []*etcdwire.Event
	m.gateway.Run(func() {
		m.hub.OpenStream(func(responses []etcdwire.WatchResponse, _ int64) {
			for _, response := range responses {
				events = append(events, response.Events...)
			}
		}).Create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	})
	m.RunFor(settleTime)
	require.Len(t, events, 1)
	require.EqualValues(t, 1, m.hub.GetStatistics().HistoryEvents)
	require.Equal(t, 1, events[0].WatcherCount)
}
