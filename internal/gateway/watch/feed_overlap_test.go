package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// A replica sends an event once for each feed that contains its key.
func TestOverlappingWatchesShareFewFeeds(t *testing.T) {
	const watchCount = 100
	for name, formats := range map[string][2]string{
		"shifted":       {"/registry/pods/n1/%03d", "/registry/pods/n1/z%03d"},
		"growing":       {"/registry/pods/n1/%T", "/registry/pods/n1/z%03d"},
		"several types": {"/registry/a%03d", "/registry/pods/n1/z%03d"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1, Options{})
			m.updateState(func(state *cluster.State) { state.KeyPrefix = keyspace.DefaultPrefix })
			c, key := m.openClient(), getNamespacePrefix(1)+"k"
			for index := range watchCount {
				c.create(Request{Span: keyspace.Span{Start: fmt.Sprintf(formats[0], index), End: fmt.Sprintf(formats[1], index)}})
			}
			m.RunFor(settleTime)
			require.LessOrEqual(t, len(m.hub.feedIndex.AppendMatches(nil, key)), 8)
			m.commit(false, key)
			m.RunFor(2 * replacementDelay)
			lastFeedID := m.hub.lastFeedID
			m.RunFor(2 * replacementDelay)
			require.Equal(t, lastFeedID, m.hub.lastFeedID, "the feeds have not settled")
			m.moveNamespace(1, 2, settleTime)
			m.commit(false, key)
			m.RunFor(replacementDelay)
			c.requireComplete()
		})
	}
}

func TestUpdateForManyOverlappingWatchesIsCopiedABoundedNumberOfTimes(t *testing.T) {
	const watchCount, eventCount = 1000, 200
	m := newModel(t, 1, Options{})
	m.updateState(func(state *cluster.State) { state.KeyPrefix = keyspace.DefaultPrefix })
	c, prefix := m.openClient(), getNamespacePrefix(2)
	c.create(Request{Span: getNamespaceSpan(2)})
	for index := range watchCount {
		c.create(Request{Span: keyspace.Span{Start: fmt.Sprint(prefix, index), End: fmt.Sprint(prefix, "z", index)}, SkipsPuts: index%20 > 0})
	}
	m.RunFor(settleTime)
	feeds := m.shards[2].feeds
	m.value, m.shards[2].feeds, m.readDelay = []byte{1}, nil, time.Second
	for range eventCount / 2 {
		m.commit(false, prefix+"k", prefix+"l")
	}
	m.shards[2].feeds = feeds
	m.runRound(m.shards[2])
	m.RunFor(m.readDelay / 2)
	copyCount := 0
	for _, topic := range m.hub.topics {
		copyCount += len(m.selectEvents(topic.span, 0, topic.Log.Through))
	}
	require.Less(t, copyCount, watchCount*eventCount/2)
	require.Equal(t, eventCount, c.watches[0].eventCount, "events of the prefix watch")
	m.knownRevision = 1 // Reads of changes above the creation revision are urgent.
	replay := m.openClient().create(Request{Span: keyspace.NewPrefixSpan(prefix + "k"), StartRevision: 2})
	m.knownRevision = m.revision
	m.RunFor(m.readDelay * 5 / 4)
	require.Equal(t, eventCount/2, replay.eventCount, "events of another watch that reads history")
	m.readDelay = 0
	m.RunFor(5 * time.Second)
	m.commit(true, prefix+"k")
	m.RunFor(time.Second)
	c.requireComplete()
}

func TestOverlappingWatchesResumeAlthoughEachTurnIsLate(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.updateState(func(state *cluster.State) { state.KeyPrefix = keyspace.DefaultPrefix })
	c, prefix := m.openClient(), getNamespacePrefix(2)
	c.create(Request{Span: getNamespaceSpan(1)})
	for index := range 1000 {
		c.create(Request{Span: keyspace.Span{Start: fmt.Sprint(prefix, index), End: fmt.Sprint(prefix, "z", index)}, SkipsPuts: index%20 > 0})
	}
	m.RunFor(settleTime)
	feeds := m.shards[2].feeds
	m.value, m.shards[2].feeds, m.readDelay = []byte{1}, nil, 3*maxResubscribeLag
	for range 100 {
		m.commit(false, prefix+"k", prefix+"l")
	}
	m.knownRevision = m.revision
	m.RunFor(2 * maxResubscribeLag)
	m.shards[2].feeds = feeds
	m.runRound(m.shards[2])
	for range 600 {
		m.commit(false, getNamespacePrefix(1)+"k")
		m.knownRevision = m.revision
		m.RunFor(200 * time.Millisecond)
	}
	c.requireComplete()
	for _, topic := range m.hub.topics {
		require.False(t, topic.isSuspended())
	}
}

// Each feed takes memory of a replica.
func TestDisjointWatchesShareFeedsAboveTheMemoryLimit(t *testing.T) {
	const watchCount, paddingBytes = 2500, 4000
	for format, limitBytes := range map[string]int{"/registry/pods/m%d/%s": typeFeedThresholdBytes, "/registry/type%d%s/k": routeFeedThresholdBytes} {
		m := newModel(t, 1, Options{})
		m.updateState(func(state *cluster.State) { state.KeyPrefix = keyspace.DefaultPrefix })
		c := m.openClient()
		formatKey := func(index int) string { return fmt.Sprintf(format, index, strings.Repeat("k", paddingBytes)) }
		for index := range watchCount {
			c.create(Request{Span: keyspace.NewKeySpan(formatKey(index))})
		}
		otherSpan := keyspace.NewKeySpan("/registry/leases/n1/k")
		c.create(Request{Span: otherSpan})
		m.RunFor(time.Second)
		require.Equal(t, watchCount+1, m.hub.GetStatistics().Watches)
		require.Less(t, m.hub.GetStatistics().Feeds, limitBytes/(2*paddingBytes), format)
		for index := 0; index < watchCount; index += watchCount / 100 {
			m.commit(false, formatKey(index))
			m.RunFor(maintenanceInterval)
		}
		c.requireComplete()
		require.Len(t, m.hub.feeds, 2, format)
		require.Equal(t, otherSpan, m.hub.feedIndex.AppendMatches(nil, otherSpan.Start)[0].route.Span)
		require.Equal(t, wire.GetFeedCost(m.hub.feeds[0].route.Span)+wire.GetFeedCost(m.hub.feeds[1].route.Span), m.hub.watchMemory.feeds.GetUsed())
	}
}

func TestWatchesOfRefusedFeedsMissNoEvent(t *testing.T) {
	const watchCount = 100
	for refusedCount, expectedFeedCount := range map[uint8]int{2: 5, 1: 1} {
		m := newModel(t, 1, Options{})
		m.updateState(func(state *cluster.State) { state.KeyPrefix = keyspace.DefaultPrefix })
		c := m.openClient()
		formatKey := func(index int) string { return fmt.Sprintf("/registry/type%d/n/%d", index%5, index) }
		for index := range watchCount {
			c.create(Request{Span: keyspace.NewKeySpan(formatKey(index))})
		}
		m.RunFor(settleTime)
		require.Equal(t, watchCount, m.hub.GetStatistics().Feeds)
		m.refusedWiderSpanCount, m.shards[1].feeds = refusedCount, nil
		for index := range watchCount {
			m.commit(false, formatKey(index))
			m.RunFor(silenceTimeout / 20)
		}
		c.requireComplete()
		require.Equal(t, expectedFeedCount, m.hub.GetStatistics().Feeds)
		lastFeedID := m.hub.lastFeedID
		m.RunFor(3 * replacementDelay)
		require.Equal(t, lastFeedID, m.hub.lastFeedID, "the feeds have not settled")
	}
}
