package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// kube-apiserver requests progress every 100 ms while a consistent list waits for its watch cache.
func TestProgressRequestsFasterThanTheShardAreAnswered(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.shards[2].applyDelay = 300 * time.Millisecond
	c := m.openClient()
	w := c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
	for range 5 {
		revision := m.put(3)
		for range 10 {
			c.requestProgress()
			m.RunFor(100 * time.Millisecond)
			m.put(3)
		}
		require.GreaterOrEqual(t, w.position, revision)
	}
}

// An API server's selector may discard every event, and its client would then repeat the replay after its timeout.
func TestLongReplayGetsBookmarks(t *testing.T) {
	for _, prefixes := range [][]string{nil, {typeSpan.Start}} {
		m := newModel(t, 1, Options{CatchUpBytesPerSecond: 1 << 20, CatchUpBurstBytes: 1 << 20, BookmarkInterval: 3 * time.Second, BookmarkPrefixes: prefixes})
		m.value = make([]byte, busyValueSize)
		m.putEachMillisecond(2, 1, 1300*time.Millisecond)
		m.knownRevision = m.revision
		c := m.openClient()
		replay, live := c.create(Request{Span: typeSpan, StartRevision: 1}), c.create(Request{Span: typeSpan})
		m.RunFor(10 * time.Second)
		require.Less(t, replay.eventCount, len(m.events))
		require.Equal(t, 3, replay.progressCount)
		if m.RunFor(10 * time.Second); prefixes == nil {
			// One bookmark follows the end of the replay, which takes between three and five intervals.
			require.Contains(t, []int{4, 5}, replay.progressCount)
			require.Zero(t, live.progressCount)
		}
		c.requireComplete()
	}
}

func TestTypeBookmarkReachesOnlyEarlierWatchesOfAWholeType(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.updateState(func(state *cluster.State) { state.KeyPrefix = keyspace.DefaultPrefix })
	c := m.openClient()
	earlier, narrow := c.create(Request{Span: typeSpan, StartRevision: 1}), c.create(Request{Span: getNamespaceSpan(3), StartRevision: 1})
	revision := m.put(2)
	later := c.create(Request{Span: typeSpan, StartRevision: revision + 1})
	for _, requested := range []domain.Revision{0, revision, revision} {
		m.gateway.Run(func() { m.hub.SendTypeBookmarks(requested) })
		m.RunFor(time.Second)
	}
	require.Equal(t, []int{1, 0, 0}, []int{earlier.progressCount, narrow.progressCount, later.progressCount})
}

func TestRequestsDuringASequencerOutageHoldBoundedMemory(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.fetchDelay = time.Minute
	c := m.openClient()
	w := c.create(Request{Span: typeSpan})
	for range 1000 {
		c.requestProgress()
		m.gateway.Run(func() {
			stream := m.hub.OpenStream(nil)
			stream.Create(Request{Span: typeSpan})
			stream.Close()
		})
	}
	m.RunFor(time.Second)
	t.Run("progress requests", func(t *testing.T) { require.Equal(t, 2, len(c.stream.commands)) })
	t.Run("closed streams", func(t *testing.T) { require.Less(t, m.fetchCount, 100) })
	m.fetchDelay = 0
	late := m.openClient().create(Request{Span: typeSpan})
	m.RunFor(time.Minute)
	require.True(t, late.isCreated)
	require.Positive(t, w.progressCount)
}

func TestReplayThatStartsDuringAnOutageGetsBookmarks(t *testing.T) {
	for _, skipsPuts := range []bool{false, true} {
		m := newModel(t, 1, Options{CatchUpBytesPerSecond: 1 << 20, CatchUpBurstBytes: 1 << 20, BookmarkInterval: 3 * time.Second})
		m.value = make([]byte, busyValueSize)
		m.putEachMillisecond(2, 1, 1300*time.Millisecond)
		m.knownRevision, m.shards[2].isDown = m.revision, true
		replay := m.openClient().create(Request{Span: getNamespaceSpan(2), StartRevision: 1, SkipsPuts: skipsPuts})
		m.RunFor(4 * time.Second)
		m.shards[2].isDown = false
		m.RunFor(9 * time.Second)
		require.Equal(t, 3, replay.progressCount, "skipsPuts %t", skipsPuts)
	}
}
