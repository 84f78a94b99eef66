package watch

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/sequencer"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const (
	gatewayNodeID   = 100
	modelShardCount = 4
	// leaderNodeOffset is the node of a shard's leader minus the shard's ID.
	leaderNodeOffset = 10
	// From firstSeedWithBounds on, the hub of a model reads bounds.
	firstSeedWithBounds = 12
)

// model is a hub in front of shards that are reduced to the feed and history protocol. It produces
// what real shards produce only rarely or slowly, such as shared revisions and thousands of gaps.
// Shard i has a follower on node i, which SelectReplica returns. The tests in package gateway use real nodes.
type model struct {
	*world.World
	t       testing.TB
	gateway *world.Node
	view    *cluster.View
	hub     *Hub
	// routing is the true ownership, which view may trail.
	routing                 keyspace.Table
	shards                  map[domain.ShardID]*modelShard
	events                  []domain.Event
	revision, knownRevision domain.Revision
	value                   []byte
	// readDelay is added to each history read.
	readDelay time.Duration
	// All history reads share one core, which takes eventReadTime for each returned event and is busy until busyEndTime.
	eventReadTime, busyEndTime time.Duration
	// A sequencer read sets reportedCompactRevision to sequencerCompactRevision.
	sequencerCompactRevision, reportedCompactRevision domain.Revision

	// fetchDelay is added to each of the fetchCount sequencer reads.
	fetchDelay time.Duration
	fetchCount int
	// replyInterval, if positive, makes the replies of history reads arrive together, at its multiples.
	replyInterval time.Duration
	// maxReplyEventCount, if positive, replaces the byte limit of history reads. readEventCount counts their events.
	maxReplyEventCount, readEventCount int
	// declineProbability applies to each history read with a hint.
	declineProbability float64
	// refusedWiderSpanCount, if positive, is the WiderSpanCount from which a new feed gets StatusFeedLimit.
	refusedWiderSpanCount uint8
}

type modelShard struct {
	id     domain.ShardID
	closed domain.Revision
	// bound is the base of the shard's last round with a write or a fence.
	bound  domain.Revision
	feeds  []*modelFeed
	isDown bool
	// applyDelay is the time from a commit or a demand until its revision is closed.
	applyDelay time.Duration
}

type modelFeed struct {
	wire.Subscribe
	node    *world.Node
	through domain.Revision
}

func getNamespacePrefix(index int) string { return fmt.Sprintf("/registry/pods/n%d/", index) }

func getNamespaceSpan(index int) keyspace.Span {
	return keyspace.NewPrefixSpan(getNamespacePrefix(index))
}

var typeSpan = keyspace.NewPrefixSpan("/registry/pods/")

// newModel puts namespace i on shard i for i from 2 to modelShardCount, and all else on shard 1.
func newModel(t testing.TB, seed uint64, options Options) *model {
	m := &model{
		World: world.New(seed), t: t, view: cluster.NewView(), routing: keyspace.Table{{Shard: 1}},
		shards: map[domain.ShardID]*modelShard{}, revision: 1, knownRevision: 1, value: make([]byte, 1000),
	}
	t.Cleanup(m.Close)
	for id := domain.ShardID(1); id <= modelShardCount; id++ {
		m.routing = m.routing.Assign(getNamespaceSpan(int(id)), id)
		m.startShard(id)
	}
	m.gateway = m.StartNode(gatewayNodeID)
	m.gateway.Run(func() {
		if seed >= firstSeedWithBounds {
			options.Bounds = m
		}
		m.hub = NewHub(m.gateway.Loop, m.view, m, m, options)
		m.gateway.Loop.RunEvery(settleTime, func() { m.gateway.Loop.Defer(func() { require.NoError(t, m.hub.CheckWakeups()) }) })
	})
	m.updateState(func(state *cluster.State) { state.Routing = m.routing })
	return m
}

func (m *model) updateState(update func(*cluster.State)) {
	state := *m.view.GetState()
	state.Version++
	update(&state)
	m.gateway.Run(func() { m.view.Publish(&state) })
}

func (m *model) startShard(id domain.ShardID) {
	s := &modelShard{id: id, closed: 1}
	m.shards[id] = s
	m.startReplica(s, m.StartNode(domain.NodeID(id)))
	m.startReplica(s, m.StartNode(domain.NodeID(id)+leaderNodeOffset))
}

func (m *model) startReplica(s *modelShard, node *world.Node) {
	node.Run(func() {
		eventloop.Handle(node.Loop, func(_ eventloop.Caller, request *wire.Subscribe) {
			if request.Demand > m.revision {
				m.t.Errorf("demand %d is above the sequencer's revision %d", request.Demand, m.revision)
			}
			index := slices.IndexFunc(s.feeds, func(f *modelFeed) bool { return f.Feed == request.Feed })
			if index < 0 && m.refusedWiderSpanCount > 0 && request.WiderSpanCount >= m.refusedWiderSpanCount {
				node.Loop.Notify(gatewayNodeID, &wire.FeedUpdate{Header: wire.Header{Status: wire.StatusFeedLimit}, Feed: request.Feed})
				return
			} else if index < 0 {
				index, s.feeds = len(s.feeds), append(s.feeds, &modelFeed{*request, node, s.closed})
			}
			s.feeds[index].IsMerged = request.IsMerged
			if !s.isDown {
				m.closeRevision(s, request.Demand)
				m.sendUpdate(s, s.feeds[index], true)
			}
		})
		eventloop.Handle(node.Loop, func(_ eventloop.Caller, request *wire.Unsubscribe) {
			s.feeds = slices.DeleteFunc(s.feeds, func(f *modelFeed) bool { return f.Feed == request.Feed })
		})
		node.Loop.RunEvery(wire.FeedHeartbeatInterval, func() {
			for _, f := range s.feeds {
				if f.node == node {
					m.sendUpdate(s, f, true)
				}
			}
		})
	})
}

func (m *model) isOwner(shard domain.ShardID, span keyspace.Span) bool {
	return slices.Equal(m.routing.Partition(span), []keyspace.Route{{Span: span, Shard: shard}})
}

func (m *model) sendUpdate(s *modelShard, f *modelFeed, isForced bool) {
	update := &wire.FeedUpdate{Header: wire.Header{Leader: domain.NodeID(s.id) + leaderNodeOffset}, Feed: f.Feed}
	if !m.isOwner(s.id, f.Span) {
		update.Status = wire.StatusNotOwner
	} else if update.Events = m.selectEvents(f.Span, f.through, s.closed); isForced || (f.IsMerged && s.closed > f.through && s.bound >= f.through) || len(update.Events) > 0 {
		update.After, update.Through, update.Closed, f.through = f.through, s.closed, s.closed, s.closed
	} else {
		return
	}
	if !s.isDown {
		f.node.Loop.Notify(gatewayNodeID, update)
	}
}

func (m *model) selectEvents(span keyspace.Span, after, through domain.Revision) (events []domain.Event) {
	start := sort.Search(len(m.events), func(index int) bool { return m.events[index].Current.ModRevision > after })
	for _, event := range m.events[start:] {
		if event.Current.ModRevision <= through && span.ContainsKey(event.Current.Key) {
			events = append(events, event)
		}
	}
	return events
}

// commit changes the keys, which one shard owns, at one revision. It does nothing while that shard
// is down.
func (m *model) commit(isDelete bool, keys ...string) domain.Revision {
	events := make([]domain.Event, len(keys))
	for index, key := range keys {
		if events[index].Current.Key = key; !isDelete {
			events[index].Current.Version, events[index].Current.Value = 1, m.value
		}
	}
	return m.commitEvents(events...)
}

// commitEvents is commit for events that lack only their revision.
func (m *model) commitEvents(events ...domain.Event) domain.Revision {
	s := m.shards[m.routing.FindRoute(events[0].Current.Key).Shard]
	if s.isDown {
		return 0
	}
	s.bound = m.revision
	m.revision += 1 + domain.Revision(m.Random.IntN(8))
	for _, event := range events {
		event.Current.ModRevision = m.revision
		m.events = append(m.events, event)
	}
	m.runRound(s)
	return m.revision
}

// runRound closes the current revision on s.
func (m *model) runRound(s *modelShard) {
	m.closeRevision(s, m.revision)
	for _, f := range s.feeds {
		m.sendUpdate(s, f, false)
	}
}

func (m *model) closeRevision(s *modelShard, revision domain.Revision) {
	if s.applyDelay == 0 {
		s.closed = max(s.closed, revision)
		return
	}
	m.Schedule(s.applyDelay, func() {
		s.closed = max(s.closed, revision)
		for _, f := range s.feeds {
			m.sendUpdate(s, f, true)
		}
	})
}

func (m *model) put(namespace int) domain.Revision {
	return m.commit(false, getNamespacePrefix(namespace)+"a")
}

// moveNamespace changes the owner now and the gateway's view after delay.
func (m *model) moveNamespace(namespace int, shard domain.ShardID, delay time.Duration) {
	for _, route := range m.routing.Partition(getNamespaceSpan(namespace)) {
		m.shards[route.Shard].bound = m.revision
	}
	m.routing = m.routing.Assign(getNamespaceSpan(namespace), shard)
	m.shards[shard].closed, m.shards[shard].feeds = m.revision, nil
	m.Schedule(delay, func() { m.updateState(func(state *cluster.State) { state.Routing = m.routing }) })
}

func (m *model) ReadChanges(task *eventloop.Task, request wire.ChangesRequest) (*wire.ChangesReply, keyspace.Span) {
	task.Sleep(m.readDelay + m.DrawDuration(time.Millisecond, 3*time.Millisecond))
	if m.replyInterval > 0 {
		task.Sleep(m.replyInterval - task.Loop.GetTime()%m.replyInterval)
	}
	route := m.routing.Partition(request.Span)[0]
	s := m.shards[route.Shard]
	if s.isDown {
		task.Sleep(3 * time.Second)
		return &wire.ChangesReply{Header: wire.Header{Status: wire.StatusUnavailable}}, route.Span
	}
	for m.closeRevision(s, request.Closed); s.closed < request.Closed; {
		task.Sleep(10 * time.Millisecond)
	}
	through := min(s.closed, request.Through)
	reply := &wire.ChangesReply{Events: m.selectEvents(route.Span, request.After, through), Through: through}
	if len(reply.Events) > 0 && reply.Events[0].Current.ModRevision < request.CompactRevision {
		return &wire.ChangesReply{Header: wire.Header{Status: wire.StatusCompacted}, CompactRevision: request.CompactRevision}, route.Span
	}
	if request.Hint != nil && m.Random.Float64() < m.declineProbability {
		return &wire.ChangesReply{Through: request.After}, route.Span
	}
	reply.Events = slices.DeleteFunc(reply.Events, func(event domain.Event) bool { return !matchHint(request.Hint, event) })
	if maxCount := cmp.Or(m.maxReplyEventCount, int(request.MaxBytes)/len(m.value)); len(reply.Events) > maxCount {
		reply.Through, reply.HasMore = max(reply.Events[0].Current.ModRevision, reply.Events[maxCount].Current.ModRevision-1), true
		reply.Events = slices.DeleteFunc(reply.Events, func(event domain.Event) bool { return event.Current.ModRevision > reply.Through })
	}
	m.readEventCount += len(reply.Events)
	if m.eventReadTime > 0 {
		m.busyEndTime = max(m.busyEndTime, m.GetTime()) + time.Duration(len(reply.Events))*m.eventReadTime
		task.Sleep(m.busyEndTime - m.GetTime())
	}
	return reply, route.Span
}

func (m *model) SelectReplica(shard domain.ShardID, _ ...domain.NodeID) domain.NodeID {
	return domain.NodeID(shard)
}

func (m *model) Suspect(domain.NodeID) {}

func (m *model) GetKnownRevision() domain.Revision { return m.knownRevision }

func (m *model) GetCompactRevision() domain.Revision { return m.reportedCompactRevision }

func (m *model) ReadShardBounds(types []sequencer.ShardType, done func(domain.Revision, []domain.Revision)) {
	m.fetchCount++
	current, bounds := m.revision, make([]domain.Revision, len(types))
	for index, key := range types {
		bounds[index] = m.shards[key.Shard].bound
	}
	m.gateway.Loop.RunAfter(m.fetchDelay+time.Millisecond, func() { done(current, bounds) })
}

func (m *model) FetchRevision(done func(domain.Revision)) {
	m.fetchCount++
	m.gateway.Loop.RunAfter(m.fetchDelay+time.Millisecond, func() {
		m.knownRevision, m.reportedCompactRevision = m.revision, m.sequencerCompactRevision
		done(m.revision)
	})
}

// client follows clientv3's rules and checks each response against the model's events.
type client struct {
	*model
	stream *Stream
	// creating holds the watches that await their create response.
	creating    []*clientWatch
	watches     []*clientWatch
	isPaused    bool
	unreadBytes int64
	// sharedProgressCount counts the progress responses for the whole stream.
	sharedProgressCount int
}

type clientWatch struct {
	Request
	// position is the revision that the client would resume after.
	position                  domain.Revision
	headerRevision            domain.Revision
	createdRevision           domain.Revision
	eventCount, progressCount int
	isCreated, isCanceled     bool
	compactRevision           domain.Revision
	cancelReason              string
}

func (m *model) openClient() *client {
	c := &client{model: m}
	m.gateway.Run(func() {
		c.stream = m.hub.OpenStream(func(responses []etcdwire.WatchResponse, size int64) {
			for _, response := range responses {
				c.checkResponse(response)
			}
			c.unreadBytes += size
			m.Schedule(time.Millisecond, c.acknowledge)
		})
	})
	return c
}

func (c *client) acknowledge() {
	if size := c.unreadBytes; !c.isPaused {
		c.unreadBytes = 0
		c.gateway.Run(func() { c.stream.Acknowledge(size) })
	}
}

func (c *client) setPaused(isPaused bool) {
	c.isPaused = isPaused
	c.acknowledge()
}

func (c *client) create(request Request) *clientWatch {
	w := &clientWatch{Request: request, position: request.StartRevision - 1}
	c.creating = append(c.creating, w)
	c.gateway.Run(func() { c.stream.Create(request) })
	return w
}

func (c *client) requestProgress() { c.gateway.Run(c.stream.RequestProgress) }

func (c *client) checkResponse(response etcdwire.WatchResponse) {
	if response.IsCreated {
		w := c.creating[0]
		c.creating = c.creating[1:]
		w.ID, w.isCreated, w.isCanceled, w.cancelReason = response.WatchID, true, response.IsCanceled, response.CancelReason
		if w.createdRevision = response.Header.Revision; w.StartRevision == 0 {
			w.position = response.Header.Revision
		}
		c.watches = append(c.watches, w)
		return
	}
	if response.WatchID == NoWatchID {
		c.sharedProgressCount++
	}
	isMatched := false
	for _, w := range c.watches {
		if !w.isCanceled && (response.WatchID == w.ID || response.WatchID == NoWatchID) {
			isMatched = true
			c.applyResponse(w, response)
		}
	}
	require.True(c.t, isMatched, "response for the unknown watch %d", response.WatchID)
}

func (c *client) applyResponse(w *clientWatch, response etcdwire.WatchResponse) {
	if response.IsCanceled {
		w.isCanceled, w.compactRevision = true, response.CompactRevision
		return
	}
	through := response.Header.Revision
	require.LessOrEqual(c.t, through, c.revision)
	require.GreaterOrEqual(c.t, through, w.headerRevision, "header revision")
	w.headerRevision = through
	if count := len(response.Events); count > 0 {
		require.GreaterOrEqual(c.t, through, response.Events[count-1].Current.ModRevision)
		through = response.Events[count-1].Current.ModRevision
	} else {
		w.progressCount++
	}
	require.GreaterOrEqual(c.t, through, w.position, "the client would replay events")
	expected := c.selectExpected(w, through)
	require.Len(c.t, response.Events, len(expected), "events of %v in (%d, %d]", w.Span, w.position, through)
	for index, event := range response.Events {
		require.Equal(c.t, expected[index].Current.ModRevision, event.Current.ModRevision)
		require.Equal(c.t, expected[index].Current.Key, event.Current.Key)
	}
	w.position = through
	w.eventCount += len(expected)
}

// selectExpected returns the events that w has yet to receive, up to through.
func (c *client) selectExpected(w *clientWatch, through domain.Revision) []domain.Event {
	return slices.DeleteFunc(c.selectEvents(w.Span, w.position, through), func(event domain.Event) bool {
		return (event.Current.IsLive() && w.SkipsPuts) || (!event.Current.IsLive() && w.SkipsDeletes) || !matchHint(w.Hint, event)
	})
}

// requireComplete checks that every open watch has received all events.
func (c *client) requireComplete() {
	require.Empty(c.t, c.creating)
	for _, w := range c.watches {
		if !w.isCanceled {
			require.Zero(c.t, len(c.selectExpected(w, c.revision)), "watch of %v is stuck at revision %d", w.Span, w.position)
		}
	}
}
