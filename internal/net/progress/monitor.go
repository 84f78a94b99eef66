// Package progress moves work away from a node that is alive but cannot finish it.
//
// Work depends on services: the sequencer, and the leader of each shard. A Monitor measures whether
// the node's requests to them complete. While one fails, the node asks its peers, which could do the
// same work, to try it too. The work moves only to a peer whose failures have a strictly lower penalty. So
// an outage that affects all nodes moves nothing, and the node with the lowest penalty keeps its work.
//
// No result of this package affects safety. Everything in it belongs to the node's event loop.
package progress

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Sequencer is the part of *sequencer.Client that a Monitor uses.
type Sequencer interface {
	Advance(floor domain.Revision, done func())
	GetWaitTime() time.Duration
}

// ShardClient is the part of *shardclient.Client that a Monitor uses.
type ShardClient interface {
	CallLeader(task *eventloop.Task, request wire.ShardRequest, timeout time.Duration) wire.ShardReply
}

// Monitor checks the services of one node, and answers the queries of its peers.
type Monitor struct {
	loop            *eventloop.Loop
	view            *cluster.View
	sequencerClient Sequencer
	shardClient     ShardClient

	now       tick
	sequencer service
	// shards is empty unless a duty or a peer needs the shards. A check of a silent leader can cause
	// an election, which a node that has no use for that leader must not do.
	shards map[domain.ShardID]*service
	// shardQueryEnd is the tick until which a peer needs the state of all shards.
	shardQueryEnd tick
	comparisons   []*comparison
	isWithdrawn   bool
}

// NewMonitor starts the node's monitor. Every node has one.
func NewMonitor(loop *eventloop.Loop, view *cluster.View, sequencerClient Sequencer, shardClient ShardClient) *Monitor {
	m := &Monitor{loop: loop, view: view, sequencerClient: sequencerClient, shardClient: shardClient, shards: map[domain.ShardID]*service{}}
	m.sequencer.isSequencer = true
	eventloop.Handle(loop, m.handleQuery)
	loop.RunEvery(tickInterval, m.runTick)
	return m
}

// AddDuty makes the monitor decide, from now on, whether the node should keep duty.
func (m *Monitor) AddDuty(duty Duty) {
	m.comparisons = append(m.comparisons, newComparison(m, duty))
}

// IsSequencerFailing reports whether the node's allocations currently do not complete in time.
func (m *Monitor) IsSequencerFailing() bool { return m.sequencer.isFailing() }

// SetWithdrawn says whether the node's gateway refuses clients. No peer then gives it work, so the last gateway
// withdraws only after another has returned.
func (m *Monitor) SetWithdrawn(isWithdrawn bool) { m.isWithdrawn = isWithdrawn }

func (m *Monitor) runTick() {
	m.now++
	m.checkShards()
	m.checkSequencer()
	for _, c := range m.comparisons {
		c.runTick()
	}
}

func (m *Monitor) checkShards() {
	needsShards := m.now < m.shardQueryEnd || slices.ContainsFunc(m.comparisons, func(c *comparison) bool { return c.NeedsShards && c.IsActive() })
	state := m.view.GetState()
	maps.DeleteFunc(m.shards, func(id domain.ShardID, _ *service) bool { return !needsShards || state.FindShard(id) == nil })
	if !needsShards {
		return
	}
	for _, shard := range state.Shards {
		if shard.ID == domain.CatalogShard {
			continue
		}
		if m.shards[shard.ID] == nil {
			m.shards[shard.ID] = &service{}
		}
		leader := m.shards[shard.ID]
		if leader.advance(m.now, (m.now+tick(shard.ID))%routineCheckTicks == 0) {
			m.loop.StartTask(func(task *eventloop.Task) {
				reply := m.shardClient.CallLeader(task, &wire.GroupRequest{Target: wire.Target{Shard: shard.ID}}, checkTimeout)
				leader.finishCheck(m.now, reply.GetHeader().Status == wire.StatusOK)
			})
		}
	}
}

// checkSequencer needs no routine check, because the node's own allocations show a failure.
func (m *Monitor) checkSequencer() {
	isDue := m.sequencerClient.GetWaitTime() >= tickInterval || len(m.listShards((*service).isSuspect)) > 0
	if m.sequencer.advance(m.now, isDue) {
		// Unlike Allocate, this waits neither for an earlier allocation nor for a relay, so all nodes measure alike.
		m.sequencerClient.Advance(0, func() { m.sequencer.finishCheck(m.now, true) })
	}
}

func (m *Monitor) listShards(isSelected func(*service) bool) (shards []domain.ShardID) {
	for id, leader := range m.shards {
		if isSelected(leader) {
			shards = append(shards, id)
		}
	}
	slices.Sort(shards)
	return shards
}

// getPenalties bounds the node's penalty. A node compares its lower bound with the upper bounds of its
// peers, so two nodes never each consider the other one better.
func (m *Monitor) getPenalties(needsShards bool) (lowerBound, upperBound penalty) {
	lowerBound, upperBound = m.sequencer.getPenalties(m.now)
	for _, shard := range m.view.GetState().Shards {
		if needsShards && shard.ID != domain.CatalogShard {
			lower, upper := cmp.Or(m.shards[shard.ID], &service{}).getPenalties(m.now)
			lowerBound, upperBound = lowerBound+lower, upperBound+upper
		}
	}
	return lowerBound, upperBound
}

// handleQuery answers from the finished checks, and starts those that the peer's next query needs.
func (m *Monitor) handleQuery(caller eventloop.Caller, request *query) {
	m.sequencer.queryEnd = m.now + queryTicks
	if request.NeedsShards {
		m.shardQueryEnd = m.now + queryTicks
	}
	for _, id := range request.SuspectShards {
		if leader := m.shards[id]; leader != nil {
			leader.queryEnd = m.now + queryTicks
		}
	}
	_, upperBound := m.getPenalties(request.NeedsShards)
	if m.isWithdrawn && request.NeedsShards {
		upperBound = math.MaxInt64
	}
	m.loop.Reply(caller, &answer{Penalty: upperBound})
}
