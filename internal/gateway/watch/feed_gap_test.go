package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	gapPutCount        = 100
	unwatchedNamespace = 9
)

// gapTest has key watches on one shard, whose history reads are slow.
type gapTest struct {
	*client
	keys []string
}

// startGapTest opens watches of keys that are long enough to widen their feed, if there are thousands.
func startGapTest(t *testing.T, watchCount int, options Options, otherSpans ...keyspace.Span) *gapTest {
	m := newModel(t, 1, options)
	m.routing = keyspace.Table{{Shard: 1}}
	m.updateState(func(state *cluster.State) { state.KeyPrefix, state.Routing = keyspace.DefaultPrefix, m.routing })
	g := &gapTest{client: m.openClient()}
	for _, span := range otherSpans {
		g.create(Request{Span: span})
	}
	for index := range watchCount {
		g.keys = append(g.keys, fmt.Sprintf("%s%0500d", getNamespacePrefix(1), index))
		g.create(Request{Span: keyspace.NewKeySpan(g.keys[index])})
	}
	m.RunFor(time.Second)
	require.Equal(t, len(otherSpans)+watchCount, m.hub.GetStatistics().Watches)
	m.readDelay, m.hub.statistics.HistoryReads = slowReadTimeout*9/10, 0
	return g
}

// skipCommit makes the feeds skip a change of key, as a replica does if its previous value is too large.
func (g *gapTest) skipCommit(key string) domain.Revision {
	s := g.shards[1]
	feeds := s.feeds
	s.feeds = nil
	revision := g.commit(false, key)
	s.feeds = feeds
	for _, f := range feeds {
		if f.Span.ContainsKey(key) {
			f.through = revision
		}
	}
	return revision
}

func (g *gapTest) putWatchedKeys() {
	for index := range gapPutCount {
		g.commit(false, g.keys[index*len(g.keys)/gapPutCount])
	}
}

// requireEvents checks that all watches of keys have their events after timeout.
func (g *gapTest) requireEvents(timeout time.Duration) {
	g.RunFor(timeout)
	for _, w := range g.watches {
		if w.Span != typeSpan {
			require.False(g.t, w.isCanceled)
		}
	}
	g.requireComplete()
	require.Zero(g.t, g.hub.GetStatistics().UnmergedBytes)
}

func TestGapOfAWidenedFeedDelaysNoEvent(t *testing.T) {
	for name, interruptFeed := range map[string]func(*gapTest){
		"no gap":                 func(g *gapTest) { g.put(unwatchedNamespace) },
		"move of unwatched keys": func(g *gapTest) { g.moveNamespace(unwatchedNamespace, 2, time.Millisecond) },
		"move of watched keys":   func(g *gapTest) { g.moveNamespace(1, 2, time.Millisecond) },
		"skipped unwatched key":  func(g *gapTest) { g.skipCommit(getNamespacePrefix(unwatchedNamespace)) },
		"skipped watched key":    func(g *gapTest) { g.skipCommit(g.keys[len(g.keys)-1]) },
		"move of the only feed": func(g *gapTest) {
			g.RunFor(40 * time.Second)
			require.Equal(g.t, 1, g.hub.GetStatistics().Feeds)
			g.hub.statistics.HistoryReads = 0
			g.moveNamespace(unwatchedNamespace, 2, time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGapTest(t, 20_000, Options{})
			interruptFeed(g)
			g.putWatchedKeys()
			g.requireEvents(time.Second)
			require.LessOrEqual(t, g.hub.GetStatistics().HistoryReads, uint64(2))
		})
	}
}

func TestGapsThatOutpaceTheReadsOfAFeedDelayNoEvent(t *testing.T) {
	g := startGapTest(t, 2000, Options{}, typeSpan)
	for index := range 300 {
		g.skipCommit(g.keys[index])
		g.commit(false, g.keys[1000+index])
		g.RunFor(g.readDelay / 10)
	}
	g.requireEvents(3 * g.readDelay)
	require.Less(t, g.hub.GetStatistics().HistoryReads, uint64(40))
}

func TestCompactedUnwatchedEventInAGapExpiresNoKeyWatch(t *testing.T) {
	g := startGapTest(t, 400, Options{}, typeSpan)
	compactRevision := g.skipCommit(getNamespacePrefix(unwatchedNamespace)) + 1
	g.updateState(func(state *cluster.State) { state.CompactRevision = compactRevision })
	g.putWatchedKeys()
	g.requireEvents(2 * time.Second)
	require.Equal(t, compactRevision, g.watches[0].compactRevision)
}

// The feed would need 200 reads in turn.
func TestSourcesReadAGapWithManyUnwatchedEvents(t *testing.T) {
	g := startGapTest(t, 400, Options{}, typeSpan)
	g.gateway.Run(func() { g.stream.Cancel(g.watches[0].ID) })
	g.maxReplyEventCount = 1
	for range 200 {
		g.skipCommit(getNamespacePrefix(unwatchedNamespace))
	}
	g.putWatchedKeys()
	g.requireEvents(2 * time.Second)
	require.Greater(t, g.hub.GetStatistics().HistoryReads, uint64(400))
}

func TestBacklogOfAFeedStaysWithinItsShareOfMemory(t *testing.T) {
	const bufferBytes = 4 << 20
	g := startGapTest(t, 2000, Options{BufferBytes: bufferBytes}, typeSpan)
	g.readDelay = time.Second
	g.skipCommit(g.keys[0])
	var maxBytes int64
	for index := range 800 {
		g.commit(false, g.keys[index])
		g.RunFor(time.Millisecond)
		maxBytes = max(maxBytes, g.hub.GetStatistics().UnmergedBytes)
	}
	require.InDelta(t, bufferBytes/backlogBufferShare-5000, maxBytes, 5000)
	g.requireEvents(10 * time.Second)
	require.Less(t, g.hub.GetStatistics().HistoryReads, uint64(10))
}

// The values of a real reply share its buffer, as those of the model share m.value.
func TestEventOfABacklogRetainsNoReply(t *testing.T) {
	g := startGapTest(t, 400, Options{}, typeSpan)
	g.skipCommit(g.keys[0])
	g.put(unwatchedNamespace)
	g.requireEvents(2 * g.readDelay)
	events := g.hub.topicsBySpan[keyspace.NewKeySpan(g.keys[0])][0].Log.Events
	require.Len(t, events, 1)
	require.NotSame(t, &g.value[0], &events[0].Current.Value[0])
}
