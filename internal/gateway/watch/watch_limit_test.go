package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	manyPartCount        = 64
	manyPartsBufferBytes = 512 << 10
)

func (m *model) splitType() {
	for namespace := range manyPartCount {
		m.routing = m.routing.Assign(getNamespaceSpan(namespace), domain.ShardID(1+namespace%modelShardCount))
	}
	for _, shard := range m.shards {
		shard.closed = m.revision
	}
	m.updateState(func(state *cluster.State) { state.Routing = m.routing })
}

// newModelWithManyParts has one event in each of manyPartCount namespaces, four times over.
func newModelWithManyParts(t *testing.T) (m *model, revisions []domain.Revision) {
	m = newModel(t, 1, Options{BufferBytes: manyPartsBufferBytes})
	m.splitType()
	for index := range 4 * manyPartCount {
		revisions = append(revisions, m.put(index%manyPartCount))
	}
	m.RunFor(settleTime)
	return m, revisions
}

func (m *model) requireBoundedSources() {
	sourceCount := 0
	for _, t := range m.hub.topics {
		sourceCount += len(t.sources)
	}
	require.Less(m.t, sourceCount*512, 3*manyPartsBufferBytes)
}

func TestResumedWatchesOfManyPartsShareTheirReplays(t *testing.T) {
	m, revisions := newModelWithManyParts(t)
	c := m.openClient()
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(revisions)) {
		c.create(Request{Span: keyspace.NewPrefixSpan("/registry/pods/"), StartRevision: revisions[index]})
		m.requireBoundedSources()
	}
	empty := c.create(Request{Span: keyspace.Span{Start: "b", End: "a"}, StartRevision: 1})
	m.RunFor(10 * time.Second)
	c.requireComplete()
	for _, w := range c.watches {
		require.Equal(t, w == empty, w.isCanceled, w.cancelReason)
	}
	m.gateway.Run(c.stream.Close)
	m.RunFor(time.Second)
	require.Zero(t, m.hub.buffers.GetUsed())
}

// resumeInDescendingOrder gives each watch its own client, and a start revision that no existing topic covers.
func (m *model) resumeInDescendingOrder(revisions []domain.Revision, isPaused bool) (clients []*client) {
	m.knownRevision = m.revision
	for _, revision := range slices.Backward(revisions) {
		c := m.openClient()
		c.isPaused = isPaused
		c.create(Request{Span: typeSpan, StartRevision: revision})
		m.requireBoundedSources() // The replays combine within milliseconds.
		clients = append(clients, c)
	}
	return clients
}

func (m *model) runWithBoundedSources(duration time.Duration) {
	for range duration / (5 * time.Millisecond) {
		m.RunFor(5 * time.Millisecond)
		m.requireBoundedSources()
	}
}

func requireAllEvents(clients []*client) {
	for _, c := range clients {
		c.requireComplete()
		require.False(c.t, c.watches[0].isCanceled, c.watches[0].cancelReason)
	}
}

func TestReplaysOfManyPartsWaitForMemory(t *testing.T) {
	m, revisions := newModelWithManyParts(t)
	clients := m.resumeInDescendingOrder(revisions, false)
	m.moveNamespace(5, 1, 0)
	m.runWithBoundedSources(10 * time.Second)
	requireAllEvents(clients)
}

func TestCompactedWatchesOfManyPartsExpireWithinTheLimit(t *testing.T) {
	m, revisions := newModelWithManyParts(t)
	m.updateState(func(state *cluster.State) { state.CompactRevision = revisions[200] })
	m.knownRevision = m.revision
	c := m.openClient()
	for _, revision := range revisions {
		c.create(Request{Span: typeSpan, StartRevision: revision})
	}
	// The binary search takes up to eight maintenance runs, and the replay follows it.
	m.runWithBoundedSources(12 * maintenanceInterval)
	c.requireComplete()
	for index, w := range c.watches {
		require.Equal(t, index < 200, w.isCanceled, "watch %d", index)
	}
}

func TestDeferredWatchesExpireOnlyForChangesInTheirSpan(t *testing.T) {
	m, revisions := newModelWithManyParts(t)
	changeCount := len(revisions)
	for range 200 {
		revisions = append(revisions, m.commit(false, "/registry/secrets/n/a"))
	}
	m.updateState(func(state *cluster.State) { state.CompactRevision = m.revision })
	m.knownRevision = m.put(1)
	c := m.openClient()
	for _, revision := range revisions {
		c.create(Request{Span: typeSpan, StartRevision: revision})
	}
	m.runWithBoundedSources(5 * time.Second)
	c.requireComplete()
	for index, w := range c.watches {
		require.Equal(t, index < changeCount, w.isCanceled, "watch %d", index)
	}
}

func TestPausedReplaysOfManyPartsDelayNoOtherWatch(t *testing.T) {
	m, revisions := newModelWithManyParts(t)
	for index := range 2000 {
		m.put(index % manyPartCount)
	}
	paused := m.resumeInDescendingOrder(revisions[:100], true)
	m.runWithBoundedSources(5 * time.Second)
	live, otherRange, resumed := m.openClient(), m.openClient(), m.openClient()
	// The paused clients fill the response memory of unproven readers, which is not under test.
	for _, c := range []*client{live, otherRange, resumed} {
		c.stream.window.readBytes = provenReaderBytes
	}
	live.create(Request{Span: typeSpan})
	otherRange.create(Request{Span: keyspace.NewPrefixSpan("/registry/pods/n")})
	resumed.create(Request{Span: typeSpan, StartRevision: revisions[0]})
	m.RunFor(10 * time.Millisecond)
	m.put(1)
	m.RunFor(100 * time.Millisecond)
	requireAllEvents([]*client{live, otherRange})
	m.runWithBoundedSources(5 * time.Second)
	requireAllEvents([]*client{resumed})
	for _, c := range paused {
		c.setPaused(false)
	}
	m.runWithBoundedSources(time.Minute)
	requireAllEvents(paused)
}

func TestSplitKeepsOpenReplaysWithinTheLimit(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: manyPartsBufferBytes})
	var revisions []domain.Revision
	for index := range 2000 {
		revisions = append(revisions, m.put(index%manyPartCount))
	}
	m.readDelay = time.Second
	clients := m.resumeInDescendingOrder(revisions[:100], false)
	m.splitType()
	m.readDelay = 0
	m.runWithBoundedSources(time.Minute)
	requireAllEvents(clients)
}

func TestReplaysBesideADeadShardDelayNoOtherSpan(t *testing.T) {
	m, revisions := newModelWithManyParts(t)
	const deadShard = modelShardCount + 1
	m.startShard(deadShard)
	m.moveNamespace(9, deadShard, 0)
	m.RunFor(settleTime)
	m.shards[deadShard].isDown = true
	stalled, healthy := m.resumeInDescendingOrder(revisions, false), m.openClient()
	for _, revision := range slices.Backward(revisions[:20]) {
		healthy.create(Request{Span: keyspace.Span{Start: getNamespacePrefix(1), End: getNamespacePrefix(5)}, StartRevision: revision})
	}
	m.runWithBoundedSources(3 * time.Second)
	requireAllEvents([]*client{healthy})
	for range 100 {
		c := m.openClient()
		c.create(Request{Span: typeSpan})
		stalled = append(stalled, c)
		m.runWithBoundedSources(100 * time.Millisecond)
		m.put(1)
	}
	m.shards[deadShard].isDown = false
	m.runWithBoundedSources(10 * time.Second)
	requireAllEvents(stalled)
}

func TestDistinctWatchesOfManyPartsAreRefusedAtTheLimit(t *testing.T) {
	m, revisions := newModelWithManyParts(t)
	c := m.openClient()
	var last *clientWatch
	for index := range 100 {
		last = c.create(Request{Span: keyspace.Span{Start: fmt.Sprint("/registry/a", index), End: "/registry/z"}, StartRevision: revisions[len(revisions)-1]})
	}
	narrow := c.create(Request{Span: getNamespaceSpan(1), StartRevision: revisions[0]})
	m.RunFor(10 * time.Second)
	m.requireBoundedSources()
	require.Contains(t, last.cancelReason, "many parts")
	require.Equal(t, 4, narrow.eventCount)
	c.requireComplete()
}

func TestStreamKeepsNoCapacityForCanceledWatches(t *testing.T) {
	const watchCount = 2000
	m := newModel(t, 1, Options{})
	c := m.openClient()
	for range watchCount {
		c.create(Request{Span: getNamespaceSpan(1), StartRevision: 1})
	}
	for id := range int64(watchCount - 1) {
		m.gateway.Run(func() { c.stream.Cancel(id) })
	}
	m.put(1)
	m.RunFor(settleTime)
	require.LessOrEqual(t, cap(c.stream.watchers), 8)
	require.Len(t, c.stream.watchersByID, 1)
	require.Equal(t, 1, c.watches[watchCount-1].eventCount)
}

// The replays share one pass. Separate ones would reach the limit, and the last watch would wait until they have finished.
func TestWatchOfManyPartsDoesNotWaitForOtherReplays(t *testing.T) {
	for _, otherReplayCount := range []int{2, 12} {
		m, revisions := newModelWithManyParts(t)
		for index := range 20000 {
			m.put(index % manyPartCount)
		}
		m.readDelay = 2 * time.Second
		clients := m.resumeInDescendingOrder(revisions[:otherReplayCount+1], false)
		m.RunFor(10 * time.Second)
		require.NotZero(t, clients[0].watches[0].eventCount)
		require.NotZero(t, clients[otherReplayCount].watches[0].eventCount)
	}
}

// checkConcurrentReplays resumes a watch at each of revisions on a span without namespace 9, and returns an error unless each gets its own replay.
func (m *model) checkConcurrentReplays(revisions []domain.Revision) (violation error) {
	c, span := m.openClient(), keyspace.Span{Start: getNamespacePrefix(1), End: getNamespacePrefix(2)}
	// The response memory of unproven readers is not under test.
	c.stream.window.readBytes = provenReaderBytes
	for _, revision := range slices.Backward(revisions) {
		c.create(Request{Span: span, StartRevision: revision})
	}
	m.RunFor(time.Millisecond)
	attached := listAttachedTopics(m.hub.topicsBySpan[span])
	require.Greater(m.t, len(attached[0].sources), includedSourceCount)
	if len(attached) < len(revisions) {
		violation = fmt.Errorf("only %d of %d replays have sources", len(attached), len(revisions))
	}
	m.runWithBoundedSources(5 * time.Second)
	requireAllEvents([]*client{c})
	return violation
}

func TestTopicsThatAwaitADeadShardReleaseTheirSources(t *testing.T) {
	for _, isResumed := range []bool{true, false} {
		t.Run(fmt.Sprint("isResumed=", isResumed), func(t *testing.T) {
			m, revisions := newModelWithManyParts(t)
			const deadShard = modelShardCount + 1
			m.startShard(deadShard)
			m.moveNamespace(9, deadShard, 0)
			m.RunFor(settleTime)
			m.shards[deadShard].isDown = true
			var stalled []*client
			for index := range 40 {
				m.knownRevision = m.put(1)
				c, request := m.openClient(), Request{Span: typeSpan}
				if isResumed {
					request.StartRevision = revisions[40-index]
				}
				c.create(request)
				stalled = append(stalled, c)
				m.runWithBoundedSources(10 * time.Millisecond)
			}
			m.runWithBoundedSources(2 * stalledTopicTimeout)

			require.NoError(t, m.checkConcurrentReplays(revisions[:5]))

			m.shards[deadShard].isDown = false
			m.runWithBoundedSources(10 * time.Second)
			requireAllEvents(stalled)
		})
	}
}

// The lags differ by more than maxLagRatio, so the six replays share no pass, and reach the limit.
func TestSeparateReplaysThatAwaitADeadShardReleaseTheirSources(t *testing.T) {
	m, revisions := newModelWithManyParts(t)
	const deadShard = modelShardCount + 1
	m.startShard(deadShard)
	m.moveNamespace(9, deadShard, 0)
	var starts []domain.Revision
	for distance := domain.Revision(10_000_000); len(starts) < 6; distance /= 2 * maxLagRatio {
		starts = append(starts, m.put(1))
		m.revision += distance
	}
	m.put(1)
	m.RunFor(settleTime)
	m.shards[deadShard].isDown = true
	stalled := m.resumeInDescendingOrder(starts, false)
	m.runWithBoundedSources(time.Second)
	require.True(t, m.hub.admission.lacksSourceMemory(typeSpan))
	m.runWithBoundedSources(2 * stalledTopicTimeout)

	require.NoError(t, m.checkConcurrentReplays(revisions[:5]))

	m.shards[deadShard].isDown = false
	m.runWithBoundedSources(10 * time.Second)
	requireAllEvents(stalled)
}

// Six replays reach the limit without a deferred one.
func TestUnreadReplaysOfManyPartsReleaseTheirSources(t *testing.T) {
	m, revisions := newModelWithManyParts(t)
	for index := range 4000 {
		m.put(index % manyPartCount)
	}
	// Each starts once the previous one waits for its client. They would otherwise share a pass.
	var unread []*client
	for _, revision := range slices.Backward(revisions[:6]) {
		unread = append(unread, m.resumeInDescendingOrder([]domain.Revision{revision}, true)...)
		m.RunFor(time.Second / 6)
	}
	require.True(t, m.hub.admission.lacksSourceMemory(typeSpan))
	m.runWithBoundedSources(2 * stalledTopicTimeout)
	require.NoError(t, m.checkConcurrentReplays(revisions[:5]))
	for _, c := range unread {
		c.setPaused(false)
	}
	m.runWithBoundedSources(20 * time.Second)
	requireAllEvents(unread)
}

// Each stalled span keeps one topic that needs history and one that needs none. Without the stall, the two merge.
func TestDistinctStalledSpansDeferNoReplayOfAnother(t *testing.T) {
	checkOtherSpan := func(isShardDown bool) error {
		m, revisions := newModelWithManyParts(t)
		const addedShard = modelShardCount + 1
		m.startShard(addedShard)
		m.moveNamespace(9, addedShard, 0)
		m.RunFor(settleTime)
		m.shards[addedShard].isDown = isShardDown
		m.knownRevision = m.put(1)
		for index := range 3 {
			span := keyspace.Span{Start: fmt.Sprint("/registry/a", index), End: typeSpan.End}
			m.openClient().create(Request{Span: span})
			m.openClient().create(Request{Span: span, StartRevision: revisions[0]})
		}
		m.runWithBoundedSources(4 * stalledTopicTimeout)
		return m.checkConcurrentReplays(revisions[:5])
	}
	require.NoError(t, checkOtherSpan(false))
	require.NoError(t, checkOtherSpan(true))
}

// startSeparateReplays resumes watches whose lags are too different for a shared pass, until they reach the limit. Each needs minutes.
// It returns their clients, and a revision that lacks a few events.
func (m *model) startSeparateReplays() (clients []*client, recentRevision domain.Revision) {
	var starts []domain.Revision
	for distance := domain.Revision(1 << 36); len(starts) < 6; distance /= 2 * maxLagRatio {
		starts = append(starts, m.put(1))
		for index := range 20000 {
			m.put(index % manyPartCount)
		}
		if len(starts) < 6 {
			m.revision += distance
		}
	}
	recentRevision = m.put(1)
	m.put(2)
	m.RunFor(settleTime)
	m.readDelay = 2 * time.Second
	return m.resumeInDescendingOrder(starts, false), recentRevision
}

func TestRecentWatchOfManyPartsDoesNotWaitForOldReplaysAtTheLimit(t *testing.T) {
	m, _ := newModelWithManyParts(t)
	old, recentRevision := m.startSeparateReplays()
	m.runWithBoundedSources(2 * time.Second)
	require.True(t, m.hub.admission.lacksSourceMemory(typeSpan))
	// The first takes the span's additional replay, and has to give it to the second.
	middle := m.resumeInDescendingOrder([]domain.Revision{recentRevision - 1500}, false)
	m.runWithBoundedSources(time.Second)
	recent := m.resumeInDescendingOrder([]domain.Revision{recentRevision}, false)
	m.runWithBoundedSources(9 * time.Second)
	requireAllEvents(recent)
	m.runWithBoundedSources(3 * time.Second)
	require.NotZero(t, middle[0].watches[0].eventCount)
	require.Less(t, old[0].watches[0].eventCount, 15000)
	require.NotZero(t, old[len(old)-1].watches[0].eventCount)
}

func TestRecentWatchLeavesTheOldReplayThatItSharedDuringAnOutage(t *testing.T) {
	m, _ := newModelWithManyParts(t)
	m.shards[1].isDown = true
	old, recentRevision := m.startSeparateReplays()
	recent := m.resumeInDescendingOrder([]domain.Revision{recentRevision}, false)
	m.runWithBoundedSources(3 * stalledTopicTimeout)
	require.Len(t, listAttachedTopics(m.hub.topicsBySpan[typeSpan]), 1)
	m.shards[1].isDown = false
	m.runWithBoundedSources(15 * time.Second)
	requireAllEvents(recent)
	require.Less(t, old[0].watches[0].eventCount, 15000)
}
