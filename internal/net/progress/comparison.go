package progress

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	queryIntervalTicks tick = 2
	// replyTicks is how long a reply counts. It covers one lost query.
	replyTicks tick = 2*queryIntervalTicks + 1
	// verdictTicks is how long the reason to give up a duty must hold.
	verdictTicks tick = 3
	// slowVerdictTicks replaces it for a duty with IsBusy while all services answer. It covers further checks.
	slowVerdictTicks tick = 10
)

// Duty is work that the node can leave to a peer.
type Duty struct {
	// NeedsShards is false for work that needs only the sequencer.
	NeedsShards bool
	// NeedsDirectLink is true for work that the node can give only to a peer that it reaches itself.
	NeedsDirectLink bool
	// IsActive reports whether the node has such work, and ListPeers which nodes could take it over.
	// The list may include this node and duplicates.
	IsActive  func() bool
	ListPeers func() []domain.NodeID
	// IsBusy, unless nil, marks work that takes its load along when it moves, and reports whether that load may
	// explain slow answers. It would overload the next node too, so a busy node keeps it until a service is silent.
	IsBusy func() bool
	// Apply receives the verdict several times a second while the duty is active.
	Apply func(Verdict)
}

// Verdict says whether a node should give up a duty. With the zero value it should not.
type Verdict struct {
	// BetterPeers have a strictly lower penalty than this node.
	BetterPeers []domain.NodeID
	// IsIsolated reports that the node lacks the sequencer, and reaches too few nodes to rule out that
	// some peer has it.
	IsIsolated bool
	// HasFailure reports that one of the duty's services fails, whatever the state of the peers.
	HasFailure bool
}

// ShouldGiveUp reports whether the verdict has any reason to give up the duty.
func (v Verdict) ShouldGiveUp() bool { return len(v.BetterPeers) > 0 || v.IsIsolated }

// comparison decides on one duty.
type comparison struct {
	Duty
	monitor *Monitor
	// answers holds the last answer of each peer, and relayEnds the tick until which each node counts as
	// reachable. Both are empty while no service is suspect.
	answers   map[domain.NodeID]receivedAnswer
	relayEnds map[domain.NodeID]tick
	// verdictAge is the number of consecutive ticks with a reason to give up the duty, and betterPeerAge
	// that of those with a better peer and a service that is still slow.
	verdictAge, betterPeerAge tick
	// isConfirmed is true from the tick at which that reason was sufficient until it ends.
	isConfirmed bool
}

type receivedAnswer struct {
	penalty penalty
	end     tick
}

func newComparison(monitor *Monitor, duty Duty) *comparison {
	return &comparison{Duty: duty, monitor: monitor, answers: map[domain.NodeID]receivedAnswer{}, relayEnds: map[domain.NodeID]tick{}}
}

func (c *comparison) runTick() {
	m, request := c.monitor, &query{NeedsShards: c.NeedsShards}
	if c.NeedsShards {
		request.SuspectShards = m.listShards((*service).isSuspect)
	}
	var verdict Verdict
	isActive := c.IsActive()
	if isActive && (m.sequencer.isSuspect() || len(request.SuspectShards) > 0) {
		peers := slices.Compact(slices.Sorted(slices.Values(c.ListPeers())))
		peers = slices.DeleteFunc(peers, func(peer domain.NodeID) bool { return peer == m.loop.ID })
		if m.now%queryIntervalTicks == 0 {
			c.sendQueries(peers, request)
		}
		verdict = c.compareWithPeers(peers)
	} else {
		clear(c.answers)
		clear(c.relayEnds)
	}
	c.verdictAge++
	c.betterPeerAge++
	if len(verdict.BetterPeers) == 0 || !c.hasService((*service).isStillSlow) {
		c.betterPeerAge = 0
	}
	if !verdict.ShouldGiveUp() {
		c.verdictAge = 0
	}
	c.isConfirmed = c.verdictAge >= verdictTicks && (c.isConfirmed || c.hasSufficientReason())
	if !c.isConfirmed {
		verdict = Verdict{HasFailure: verdict.HasFailure}
	}
	if isActive {
		c.Apply(verdict)
	}
}

func (c *comparison) hasService(isSelected func(*service) bool) bool {
	return isSelected(&c.monitor.sequencer) || len(c.monitor.listShards(isSelected)) > 0
}

// hasSufficientReason tells a failure from overload and noise. A node that still gets answers is not isolated.
func (c *comparison) hasSufficientReason() bool {
	if c.IsBusy == nil || c.hasService((*service).isSilent) {
		return true
	}
	return c.betterPeerAge >= slowVerdictTicks && !c.IsBusy()
}

func (c *comparison) isSilent(peer domain.NodeID) bool { return c.answers[peer].end <= c.monitor.now }

// listRelayGroups returns the catalog and the first shard. A working peer reaches a majority of each,
// so any majority of either has a node that can forward a query to that peer. The shard covers an
// outage of the coordinators.
func (c *comparison) listRelayGroups() []cluster.Shard {
	if c.NeedsDirectLink {
		return nil
	}
	shards := c.monitor.view.GetState().Shards
	return shards[:min(len(shards), 2)]
}

func (c *comparison) listReachableRelays(group cluster.Shard) (relays []domain.NodeID) {
	for _, voter := range group.ListVoters() {
		if c.monitor.now < c.relayEnds[voter.GetNode()] {
			relays = append(relays, voter.GetNode())
		}
	}
	return relays
}

// sendQueries asks every peer, and the silent ones through the relays too.
func (c *comparison) sendQueries(peers []domain.NodeID, request *query) {
	m := c.monitor
	var relays []domain.NodeID
	for _, group := range c.listRelayGroups() {
		relays = append(relays, c.listReachableRelays(group)...)
		for _, voter := range group.ListVoters() {
			m.loop.Call(voter.GetNode(), &wire.LeaderRequest{Target: wire.Target{Shard: group.ID}}, checkTimeout, func(_ wire.Message, err error) {
				if err == nil {
					c.relayEnds[voter.GetNode()] = m.now + replyTicks
				}
			})
		}
	}
	for _, peer := range peers {
		recordAnswer := func(message wire.Message, _ error) {
			if reply, ok := message.(*answer); ok {
				c.answers[peer] = receivedAnswer{penalty: reply.Penalty, end: m.now + replyTicks}
			}
		}
		m.loop.Call(peer, request, checkTimeout, recordAnswer)
		// Unless the previous query was answered, the peer's last answer would expire.
		if c.answers[peer].end-m.now < replyTicks-queryIntervalTicks {
			for _, relay := range relays {
				m.loop.Call(relay, m.loop.NewForwardRequest(peer, request), checkTimeout, recordAnswer)
			}
		}
	}
}

func (c *comparison) compareWithPeers(peers []domain.NodeID) (verdict Verdict) {
	ownPenalty, _ := c.monitor.getPenalties(c.NeedsShards)
	for _, peer := range peers {
		if !c.isSilent(peer) && c.answers[peer].penalty < ownPenalty {
			verdict.BetterPeers = append(verdict.BetterPeers, peer)
		}
	}
	reachesMajority := slices.ContainsFunc(c.listRelayGroups(), func(group cluster.Shard) bool {
		return len(c.listReachableRelays(group)) > len(group.ListVoters())/2
	})
	verdict.HasFailure = ownPenalty > 0
	verdict.IsIsolated = !c.NeedsDirectLink && c.monitor.sequencer.isFailing() && !reachesMajority && slices.ContainsFunc(peers, c.isSilent)
	return verdict
}
