package watch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

func newNodeHint(node int) *selector.Hint {
	return &selector.Hint{Requirements: []selector.Requirement{selector.NewFieldRequirement("spec.nodeName", fmt.Sprint(node), false)}}
}

func encodePod(node, app int) []byte {
	return payload.Encode(fmt.Appendf(nil, `{"apiVersion":"v1","kind":"Pod","metadata":{"labels":{"app%d":"x"}},"spec":{"nodeName":"%d"}}`, app, node))
}

// matchHint is the reference for the events that hint passes.
func matchHint(hint *selector.Hint, event domain.Event) bool {
	return hint == nil || slices.ContainsFunc([]domain.KeyValue{event.Current, event.Previous}, func(version domain.KeyValue) bool {
		value, _ := payload.AppendDecoded(nil, version.Value)
		return version.IsLive() && hint.MatchValue(value)
	})
}

// commitChange replaces previous with current in a key of namespace. Either may be nil.
func (m *model) commitChange(namespace int, previous, current []byte) {
	key := getNamespacePrefix(namespace) + "a"
	event := domain.Event{Current: domain.KeyValue{Key: key, Value: current}}
	if previous != nil {
		event.Previous = domain.KeyValue{Key: key, ModRevision: 1, Version: 1, Value: previous}
	}
	if current != nil {
		event.Current.Version = event.Previous.Version + 1
	}
	m.commitEvents(event)
}

func (m *model) addDefaultIndexes() {
	m.updateState(func(state *cluster.State) { state.KeyPrefix, state.FormatVersion = "/registry", codec.Version6 })
}

func (m *model) drawHint() *selector.Hint {
	hint := &selector.Hint{APIVersion: []string{"", "", "v1", "v2"}[m.Random.IntN(4)]}
	for range 1 + m.Random.IntN(2) {
		requirement := selector.Requirement{
			Attribute: kubeobject.Attribute{Name: "spec.nodeName"}, Values: []string{fmt.Sprint(m.Random.IntN(8)), fmt.Sprint(m.Random.IntN(8))},
			IsNegated: m.Random.IntN(4) == 0, MatchesAbsent: m.Random.IntN(4) == 0,
		}
		if m.Random.IntN(3) == 0 {
			requirement.Attribute, requirement.Values = kubeobject.Attribute{IsLabel: true, Name: "app0"}, []string{"x"}[m.Random.IntN(2):]
		}
		hint.Requirements = append(hint.Requirements, requirement)
	}
	return hint
}

func TestHintedWatchesReceiveExactlyTheirEvents(t *testing.T) {
	for seed := range uint64(30) {
		m := newModel(t, seed, Options{BufferBytes: []int64{0, 64 << 10}[seed%2], ProgressInterval: 50 * time.Millisecond})
		if seed >= 20 {
			m.gateway.Loop.Tuning.Watches.MaxLoopParseBytes = 100 * int(seed%5)
		}
		if seed%3 > 0 {
			m.addDefaultIndexes()
			m.declineProbability, m.maxReplyEventCount = 0.05, 20
		}
		clients := []*client{m.openClient(), m.openClient()}
		drawValue := func() []byte {
			if m.Random.IntN(30) == 0 {
				return payload.Encode([]byte("opaque"))
			}
			return encodePod(m.Random.IntN(8), m.Random.IntN(2))
		}
		for range 1000 {
			switch c, choice := clients[m.Random.IntN(2)], m.Random.IntN(100); {
			case choice < 4:
				c.create(Request{
					Span: typeSpan, Hint: m.drawHint(), StartRevision: domain.Revision(m.Random.Int64N(int64(m.revision))),
					WithProgress: choice%2 == 0, SkipsDeletes: choice == 3,
				})
			case choice < 5 && len(c.watches) > 0:
				m.gateway.Run(func() { c.stream.Cancel(c.watches[m.Random.IntN(len(c.watches))].ID) })
			case choice < 7:
				c.setPaused(!c.isPaused)
			case choice < 8:
				m.moveNamespace(2, domain.ShardID(1+m.Random.IntN(modelShardCount)), time.Millisecond)
			case choice < 30:
				m.RunFor(m.DrawDuration(0, 50*time.Millisecond))
			default:
				values := [][]byte{drawValue(), drawValue(), nil, nil}
				m.commitChange(1+m.Random.IntN(3), values[choice%3], values[1+choice%3%2*(choice%2)])
			}
		}
		for _, c := range clients {
			c.setPaused(false)
		}
		m.RunFor(10 * time.Second)
		for _, c := range clients {
			c.requireComplete()
			m.gateway.Run(c.stream.Close)
		}
		for _, remaining := range m.hub.topics {
			require.Empty(t, remaining.hints.attributes)
			require.Empty(t, remaining.hints.unindexed)
		}
	}
}

func TestEventCostIsIndependentOfOtherNodesWatches(t *testing.T) {
	const eventCount = 100
	costs := map[int]int{}
	for _, watchCount := range []int{2, 1000} {
		m := newModel(t, 1, Options{})
		c := m.openClient()
		for node := range watchCount {
			c.create(Request{Span: typeSpan, Hint: newNodeHint(node)})
		}
		m.RunFor(settleTime)
		for range eventCount {
			m.commitChange(2, encodePod(0, 0), encodePod(1, 0))
		}
		m.RunFor(settleTime)
		c.requireComplete()
		require.EqualValues(t, 2*eventCount, m.hub.statistics.DeliveredEvents)
		require.Len(t, m.hub.topics, 1)
		costs[watchCount] = m.hub.attributes.cost
	}
	require.Equal(t, costs[2], costs[1000])
}

func TestAttributesOfLargeObjectsAreReadOffTheLoop(t *testing.T) {
	const nodeCount = 8
	m := newModel(t, 1, Options{})
	c := m.openClient()
	for node := range nodeCount {
		hint := newNodeHint(node)
		for index := range selector.MaxRequirementCount - 1 {
			hint.Requirements = append(hint.Requirements, selector.Requirement{Attribute: kubeobject.Attribute{IsLabel: true, Name: fmt.Sprint(index)}, MatchesAbsent: true})
		}
		c.create(Request{Span: typeSpan, Hint: hint})
	}
	m.RunFor(settleTime)
	value := payload.Encode(fmt.Appendf(nil, `{"apiVersion":"v1","kind":"Pod","metadata":{"labels":{%s"a":""}},"spec":{"nodeName":"1"}}`, strings.Repeat(`"":"",`, 100_000)))
	m.commitChange(2, nil, encodePod(1, 0))
	m.commitChange(2, value, value)
	m.commitChange(2, encodePod(2, 0), nil)
	m.RunFor(time.Second)
	c.requireComplete()
	require.EqualValues(t, 3, m.hub.statistics.DeliveredEvents)
	require.Less(t, m.hub.attributes.cost, maxStepCost)
}

const resumedEventCount, resumedWatchCount = 2000, 200

// resumeNodeWatches starts a watch for each node at a random earlier revision, one in each interval, and requires all their events.
func (m *model) resumeNodeWatches(interval time.Duration) *client {
	for index := range resumedEventCount {
		m.commitChange(2, nil, encodePod(index%resumedWatchCount, 0))
	}
	m.knownRevision, m.readDelay, m.maxReplyEventCount = m.revision, 10*time.Millisecond, 100
	c := m.openClient()
	for node := range resumedWatchCount {
		c.create(Request{Span: typeSpan, Hint: newNodeHint(node), StartRevision: 2 + m.revision*domain.Revision(m.Random.IntN(100))/101})
		m.RunFor(interval)
	}
	m.RunFor(10 * time.Second)
	c.requireComplete()
	return c
}

func TestHintedWatchesShareTheirReplays(t *testing.T) {
	for _, hasDeclinedIndex := range []bool{false, true} {
		m := newModel(t, 1, Options{})
		if hasDeclinedIndex {
			m.addDefaultIndexes()
			m.declineProbability = 1
		}
		m.resumeNodeWatches(time.Millisecond)
		require.Less(t, m.readEventCount, resumedWatchCount*resumedEventCount/20)
		// A watcher that joins a log visits only its own events.
		require.Less(t, m.hub.attributes.cost, 10*m.readEventCount)
	}
}

func TestIndexedReplaysReadOnlyTheirEventsAndEndInOneTopic(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.addDefaultIndexes()
	c := m.resumeNodeWatches(time.Second / maxIndexedReplayRate)
	require.EqualValues(t, m.hub.statistics.DeliveredEvents, m.readEventCount)
	require.Equal(t, m.hub.topicsBySpan[typeSpan], m.hub.topics)
	require.Len(t, m.hub.topics, 1)
	m.commitChange(2, encodePod(0, 0), encodePod(1, 0))
	m.RunFor(settleTime)
	c.requireComplete()
}

func TestBurstOfResumedWatchesGetsALimitedNumberOfIndexedReplays(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.addDefaultIndexes()
	m.commitChange(2, nil, encodePod(0, 0))
	m.knownRevision, m.readDelay = m.revision, time.Second
	c := m.openClient()
	for node := range 10 * maxIndexedReplayRate {
		c.create(Request{Span: typeSpan, Hint: newNodeHint(node), StartRevision: 2})
	}
	require.Len(t, m.hub.topicsBySpan[typeSpan], 1)
	require.InDelta(t, maxIndexedReplayRate, len(m.hub.topics), 2)
	m.RunFor(10 * time.Second)
	c.requireComplete()
}

func TestEventWithoutItsCompactedPreviousValuePasses(t *testing.T) {
	w := &watcher{Request: Request{Hint: newNodeHint(0)}, filter: newHintFilter(newNodeHint(0)), topic: &topic{hub: newModel(t, 1, Options{}).hub}}
	w.topic.hub.openAttributeCache()
	for version, expected := range []bool{true, false, true} {
		event := etcdwire.NewEvent(domain.Event{Current: domain.KeyValue{ModRevision: 5, Version: int64(version), Value: encodePod(1, 0)}})
		require.Equal(t, expected, w.matchEvent(event), "version %d", version)
	}
}

func TestHintIsIgnoredBeforeFormatVersion6(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.InitialVersion = codec.Version5
	node := m.StartNode(gatewayNodeID + 1)
	var stream *Stream
	node.Run(func() {
		stream = NewHub(node.Loop, m.view, m, m, Options{}).OpenStream(func([]etcdwire.WatchResponse, int64) {})
		stream.Create(Request{Span: typeSpan, StartRevision: 1, Hint: newNodeHint(0)})
	})
	require.True(t, m.RunUntil(settleTime, func() bool { return len(stream.watchers) > 0 }))
	require.Nil(t, stream.watchers[0].filter)
}

func TestWatchThatPrecedesTheCatalogKeepsItsHint(t *testing.T) {
	m := newModel(t, 1, Options{})
	m.InitialVersion = codec.Version5
	node := m.StartNode(gatewayNodeID + 1)
	var stream *Stream
	node.Run(func() {
		stream = NewHub(node.Loop, m.view, m, m, Options{}).OpenStream(func([]etcdwire.WatchResponse, int64) {})
		stream.Create(Request{Span: typeSpan, StartRevision: 1, Hint: newNodeHint(0)})
		node.Loop.RaiseActiveVersion(codec.Version6)
	})
	require.True(t, m.RunUntil(settleTime, func() bool { return len(stream.watchers) > 0 }))
	require.NotNil(t, stream.watchers[0].filter)
}
