package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

const settleTime = 100 * time.Millisecond

func (m *model) compact(revision domain.Revision) {
	m.updateState(func(state *cluster.State) { state.CompactRevision = revision })
}

func TestCreateAssignsIDsAndRefusesBadRequests(t *testing.T) {
	m := newModel(t, 1, Options{MaxWatches: 3})
	c := m.openClient()
	fresh := c.create(Request{Span: typeSpan})
	chosen := c.create(Request{ID: 1, Span: typeSpan, StartRevision: 1})
	duplicate := c.create(Request{ID: 1, Span: typeSpan, StartRevision: 1})
	empty := c.create(Request{Span: keyspace.Span{Start: "b", End: "a"}, StartRevision: 1})
	negative := c.create(Request{Span: typeSpan, StartRevision: -1})
	assigned := c.create(Request{Span: typeSpan, StartRevision: 1})
	excess := c.create(Request{Span: typeSpan, StartRevision: 1})
	m.RunFor(settleTime)
	require.Equal(t, []int64{0, 1, 2}, []int64{fresh.ID, chosen.ID, assigned.ID})
	require.Contains(t, duplicate.cancelReason, "duplicate watch ID")
	require.Contains(t, empty.cancelReason, "range is empty")
	require.Contains(t, negative.cancelReason, "start_revision -1")
	require.Contains(t, excess.cancelReason, "limit of 3 watches")

	m.gateway.Run(func() { c.stream.Cancel(chosen.ID) })
	m.put(1)
	m.RunFor(settleTime)
	require.True(t, chosen.isCanceled)
	require.Equal(t, []int{1, 0, 1}, []int{fresh.eventCount, chosen.eventCount, assigned.eventCount})
}

func TestDeadShardStallsOnlyItsWatches(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 1 << 20})
	m.shards[2].isDown = true
	c := m.openClient()
	wide := c.create(Request{Span: typeSpan, StartRevision: 1})
	require.True(t, wide.isCreated, "a create is acknowledged without any message")
	narrow := c.create(Request{Span: getNamespaceSpan(3), StartRevision: 1})
	for range 1000 {
		m.put(3)
		m.RunFor(2 * time.Millisecond)
		// Each of two topics holds at most what remains free, which is about a third of 1.25 MiB.
		require.LessOrEqual(t, m.hub.GetStatistics().UnmergedBytes, int64(448<<10))
	}
	c.requestProgress()
	m.RunFor(settleTime)
	require.Equal(t, []int{0, 0}, []int{wide.eventCount, wide.progressCount})
	require.Equal(t, []int{1000, 1}, []int{narrow.eventCount, narrow.progressCount})

	m.shards[2].isDown = false
	m.RunFor(2 * time.Second)
	require.Equal(t, []int{1000, 1}, []int{wide.eventCount, wide.progressCount})
}

func TestProgressAdvancesIdleShardsToAFreshRevision(t *testing.T) {
	m := newModel(t, 1, Options{})
	c := m.openClient()
	watches := []*clientWatch{
		c.create(Request{Span: typeSpan, StartRevision: 1}), c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1}),
	}
	m.RunFor(settleTime)
	m.revision += 1000
	c.requestProgress()
	m.RunFor(progressRoundTimeout / 2)
	require.Equal(t, 1, c.sharedProgressCount)
	for _, w := range watches {
		require.Equal(t, m.revision, w.position)
	}
}

func TestProgressAfterACancelNamesEachWatch(t *testing.T) {
	m := newModel(t, 1, Options{})
	c := m.openClient()
	canceled, open := c.create(Request{Span: typeSpan, StartRevision: 1}), c.create(Request{Span: typeSpan, StartRevision: 1})
	m.RunFor(settleTime)
	m.gateway.Run(func() { c.stream.Cancel(canceled.ID) })
	c.requestProgress()
	m.RunFor(settleTime)
	require.Equal(t, []int{0, 0, 1}, []int{c.sharedProgressCount, canceled.progressCount, open.progressCount})
}

func TestFutureWatchWaitsWithoutDemands(t *testing.T) {
	m := newModel(t, 1, Options{ProgressInterval: settleTime})
	c := m.openClient()
	w := c.create(Request{Span: typeSpan, StartRevision: 1000, WithProgress: true})
	c.requestProgress()
	m.RunFor(time.Second)
	require.Zero(t, m.hub.GetStatistics().Demands)
	m.put(2)
	m.RunFor(time.Second)
	require.Equal(t, []int{0, 0}, []int{w.eventCount, w.progressCount})
	m.revision = 1000
	m.put(2)
	m.RunFor(settleTime)
	require.Equal(t, 1, w.eventCount)
}

func TestPeriodicProgressAndBookmarks(t *testing.T) {
	m := newModel(t, 1, Options{
		ProgressInterval: time.Second, BookmarkInterval: 3 * time.Second, BookmarkPrefixes: []string{getNamespacePrefix(2)},
	})
	c := m.openClient()
	idle := c.create(Request{Span: getNamespaceSpan(3), StartRevision: 1, WithProgress: true})
	busy := c.create(Request{Span: typeSpan, StartRevision: 1, WithProgress: true})
	bookmarked := c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	plain := c.create(Request{Span: getNamespaceSpan(4), StartRevision: 1})
	for range 35 {
		m.knownRevision = m.put(2)
		m.RunFor(100 * time.Millisecond)
	}
	require.Equal(t, []int{3, 0, 1, 0}, []int{idle.progressCount, busy.progressCount, bookmarked.progressCount, plain.progressCount})
	require.Greater(t, idle.position, m.revision/2)
}

func TestExpiryDependsOnTheRange(t *testing.T) {
	m := newModel(t, 1, Options{})
	c := m.openClient()
	// With this watch, the events below are still buffered when the others start.
	c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	m.RunFor(settleTime)
	first := m.put(2)
	deletion := m.commit(true, getNamespacePrefix(2)+"a")
	m.RunFor(settleTime)
	m.compact(deletion)
	buffered := c.create(Request{Span: getNamespaceSpan(2), StartRevision: first})
	stored := c.create(Request{Span: typeSpan, StartRevision: first})
	atCompaction := c.create(Request{Span: typeSpan, StartRevision: first + 1})
	quiet := c.create(Request{Span: getNamespaceSpan(3), StartRevision: 1})
	m.put(3)
	m.RunFor(settleTime)
	require.Equal(t, []domain.Revision{deletion, deletion}, []domain.Revision{buffered.compactRevision, stored.compactRevision})
	require.Equal(t, []int{2, 1}, []int{atCompaction.eventCount, quiet.eventCount})
}

func TestWatchExpiresForACompactionThatTheViewLacks(t *testing.T) {
	m := newModel(t, 1, Options{})
	c := m.openClient()
	live := c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	m.RunFor(settleTime)
	first, second := m.put(2), m.put(2)
	m.RunFor(settleTime)
	m.sequencerCompactRevision, m.fetchDelay = second, time.Second
	buffered, stored := c.create(Request{Span: getNamespaceSpan(2), StartRevision: first}), c.create(Request{Span: typeSpan, StartRevision: first})
	retained := c.create(Request{Span: typeSpan, StartRevision: second})
	m.RunFor(settleTime)
	require.True(t, retained.isCreated, "a create must not wait for the sequencer")
	m.RunFor(2 * time.Second)
	require.Equal(t, []domain.Revision{second, second}, []domain.Revision{buffered.compactRevision, stored.compactRevision})
	require.Equal(t, []int{2, 0, 0, 1}, []int{live.eventCount, buffered.eventCount, stored.eventCount, retained.eventCount})
}

func TestEndOfAFillExpiresTheWatchesOfItsKeys(t *testing.T) {
	m := newModel(t, 1, Options{})
	c := m.openClient()
	recovery := cluster.Recovery{Spans: []keyspace.Span{getNamespaceSpan(2)}, Revision: 1000, IsRestoring: true}
	m.revision = recovery.Revision
	m.updateState(func(state *cluster.State) { state.Recoveries = []cluster.Recovery{recovery} })
	filled, other := c.create(Request{Span: getNamespaceSpan(2)}), c.create(Request{Span: getNamespaceSpan(3)})
	m.RunFor(settleTime)
	require.Zero(t, filled.compactRevision)
	m.revision = 2000
	recovery.IsRestoring, recovery.FilledRevision = false, m.revision
	m.updateState(func(state *cluster.State) { state.Recoveries = []cluster.Recovery{recovery} })
	m.RunFor(settleTime)
	require.Equal(t, recovery.FilledRevision+1, filled.compactRevision)
	require.Zero(t, other.compactRevision)
}

func TestRestoreExpiresEarlierWatches(t *testing.T) {
	m := newModel(t, 1, Options{})
	c := m.openClient()
	before := c.create(Request{Span: getNamespaceSpan(2), StartRevision: 500})
	m.updateState(func(state *cluster.State) { state.IsIngesting = true })
	during := c.create(Request{Span: getNamespaceSpan(3), StartRevision: 500})
	m.revision = 1000
	m.put(3)
	m.RunFor(time.Second)
	m.updateState(func(state *cluster.State) { state.IsIngesting, state.HistoryFloor = false, 1000 })
	stale := c.create(Request{Span: getNamespaceSpan(4), StartRevision: 1000})
	current := c.create(Request{Span: getNamespaceSpan(3), StartRevision: 1001})
	m.RunFor(settleTime)
	for _, w := range []*clientWatch{before, during, stale} {
		require.Equal(t, domain.Revision(1001), w.compactRevision)
		require.Zero(t, w.eventCount)
	}
	require.Equal(t, 1, current.eventCount)
}

func TestSlowClientGetsAllEventsOrAPrefixAndExpiry(t *testing.T) {
	const bufferBytes = 256 << 10
	m := newModel(t, 1, Options{BufferBytes: bufferBytes})
	c := m.openClient()
	for index := range 200 {
		c.create(Request{Span: getNamespaceSpan(index % 4), StartRevision: 1})
	}
	c.setPaused(true)
	for index := range 600 {
		if m.put(index / 300); index == 299 {
			m.RunFor(3 * time.Second)
			m.compact(m.revision + 1)
		}
		m.RunFor(time.Millisecond)
	}
	require.Less(t, m.hub.GetStatistics().UnreadBytes, int64(2*bufferBytes))
	m.RunFor(3 * time.Second)
	c.setPaused(false)
	m.RunFor(10 * time.Second)
	c.requireComplete()
	for index, w := range c.watches {
		require.Equal(t, index%4 == 0, w.compactRevision != 0, "watch %d", index)
	}
}

func TestReplayIsPacedAndSharedAndOvertakesWrites(t *testing.T) {
	m := newModel(t, 1, Options{CatchUpBytesPerSecond: 500_000, CatchUpBurstBytes: 500_000})
	for index := range 4000 {
		m.put(index % 5)
	}
	var watches []*clientWatch
	for range 5 {
		watches = append(watches, m.openClient().create(Request{Span: typeSpan, StartRevision: 1}))
	}
	m.RunFor(time.Second)
	require.Less(t, watches[0].eventCount, 2000)
	// The write rate is more than twice the pace.
	for index := range 12_000 {
		m.put(index % 5)
		m.RunFor(time.Millisecond)
	}
	m.RunFor(settleTime)
	for _, w := range watches {
		require.Equal(t, 16_000, w.eventCount)
	}
	// One watch alone reads 16 MB in at least 30 batches from 7 spans.
	require.Less(t, m.hub.GetStatistics().HistoryReads, uint64(400))
}

func TestFeedsConvergeOnTheWatchedSpans(t *testing.T) {
	m := newModel(t, 1, Options{})
	c := m.openClient()
	for _, name := range []string{"a", "b", "c"} {
		c.create(Request{Span: keyspace.NewKeySpan(getNamespacePrefix(2) + name), StartRevision: 1})
	}
	wide := c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	writeAndCountFeeds := func() int {
		for range 250 {
			m.put(2)
			m.RunFor(100 * time.Millisecond)
		}
		c.requireComplete()
		return len(m.shards[2].feeds)
	}
	require.Equal(t, 1, writeAndCountFeeds())
	m.gateway.Run(func() { c.stream.Cancel(wide.ID) })
	require.Equal(t, 3, writeAndCountFeeds())
}

func TestBlockedWatchersOfAStreamAdvanceTogether(t *testing.T) {
	const watchCount, eventCount = 20, 4000
	m := newModel(t, 1, Options{})
	c := m.openClient()
	for range watchCount {
		c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	}
	m.RunFor(settleTime)
	c.setPaused(true)
	m.putEachMillisecond(2, eventCount/100, 100*time.Millisecond)
	m.RunFor(settleTime)
	c.setPaused(false)
	require.True(t, m.RunUntil(time.Second, func() bool { return c.watches[0].eventCount > eventCount/2 }))
	for _, w := range c.watches {
		require.InDelta(t, c.watches[0].eventCount, w.eventCount, eventCount/20)
	}
	m.RunFor(settleTime)
	c.requireComplete()
}

func TestWatchThatResumesAtAnAlteredEventExpires(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.value = payload.EncodeWithChecksum("other key", []byte("value"))
	var encodingErr error
	m.gateway.Run(func() {
		m.hub.OpenStream(func(responses []etcdwire.WatchResponse, _ int64) {
			_, encodingErr = responses[len(responses)-1].AppendTo(nil)
		}).Create(Request{Span: typeSpan, StartRevision: 1})
	})
	m.RunFor(settleTime)
	revision := m.put(1)
	m.RunFor(settleTime)
	require.ErrorIs(t, encodingErr, payload.ErrAltered)
	resumed := m.openClient().create(Request{Span: typeSpan, StartRevision: revision})
	m.RunFor(settleTime)
	require.Zero(t, resumed.eventCount)
	require.Greater(t, resumed.compactRevision, revision)
}

func TestQueuedCreatesShareOneFreshSequencerRead(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.fetchDelay = settleTime
	c := m.openClient()
	for range 100 {
		c.create(Request{Span: typeSpan})
	}
	m.RunFor(3 * settleTime)
	require.Zero(t, len(c.creating))
	revision, later := m.put(2), c.create(Request{Span: typeSpan})
	m.RunFor(3 * settleTime)
	require.Equal(t, revision, later.position)
	require.Zero(t, later.eventCount)
}

func TestKnownIssueCreatedHeaderOfAResumedWatchPrecedesAWrite(t *testing.T) {
	m := newModel(t, 1, Options{})
	revision := m.put(2)
	resumed := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	m.RunFor(settleTime)
	require.Equal(t, 1, resumed.eventCount)
	var violation error
	if resumed.createdRevision < revision {
		violation = fmt.Errorf("the created header has revision %d, below the write at %d", resumed.createdRevision, revision)
	}
	knownissue.ExpectFailure(t, violation, "below the write")
}
