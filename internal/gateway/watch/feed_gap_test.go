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

// checkEventsAfterFeedGap calls interruptFeed beside enough key watches to widen their feed. It returns an error
// unless the next events arrive within 10 s.
func checkEventsAfterFeedGap(t *testing.T, interruptFeed func(*model)) error {
	const watchCount, putCount = 20_000, 100
	m := newModel(t, 1, Options{})
	m.routing = keyspace.Table{{Shard: 1}}
	m.updateState(func(state *cluster.State) { state.KeyPrefix, state.Routing = keyspace.DefaultPrefix, m.routing })
	formatKey := func(index int) string { return fmt.Sprintf("%s%0500d", getNamespacePrefix(1), index) }
	c := m.openClient()
	for index := range watchCount {
		c.create(Request{Span: keyspace.NewKeySpan(formatKey(index))})
	}
	m.RunFor(time.Second)
	require.Equal(t, watchCount, m.hub.GetStatistics().Watches)
	m.readDelay = slowReadTimeout * 9 / 10
	interruptFeed(m)
	for index := range putCount {
		m.commit(false, formatKey(index*watchCount/putCount))
	}
	m.RunFor(10 * time.Second)
	lateCount := putCount
	for _, w := range c.watches {
		require.False(t, w.isCanceled)
		lateCount -= w.eventCount
	}
	if lateCount == 0 {
		return nil
	}
	m.RunFor(10 * time.Second)
	c.requireComplete()
	return fmt.Errorf("%d events are over 10 s late, after %d history reads", lateCount, m.hub.GetStatistics().HistoryReads)
}

func TestWidenedFeedWithoutGapDelaysNoEvent(t *testing.T) {
	require.NoError(t, checkEventsAfterFeedGap(t, func(m *model) { m.put(9) }))
}

func TestKnownIssueMoveOfUnwatchedNamespaceDelaysWidenedFeed(t *testing.T) {
	violation := checkEventsAfterFeedGap(t, func(m *model) { m.moveNamespace(9, 2, time.Millisecond) })
	knownissue.ExpectFailure(t, violation, "over 10 s late")
}

// A replica skips the events of an entry whose previous values are too large.
func TestKnownIssueSkippedUnwatchedEventDelaysWidenedFeed(t *testing.T) {
	violation := checkEventsAfterFeedGap(t, func(m *model) {
		s, key := m.shards[1], getNamespacePrefix(9)+"a"
		feeds := s.feeds
		s.feeds = nil
		revision := m.commit(true, key)
		s.feeds = feeds
		for _, f := range feeds {
			if f.Span.ContainsKey(key) {
				f.through = revision
			}
		}
	})
	knownissue.ExpectFailure(t, violation, "over 10 s late")
}
