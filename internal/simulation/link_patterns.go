package simulation

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const (
	// maxCoreDelay bounds the one-way delay between two healthy machines, and maxLinkDelay that of any other link.
	maxCoreDelay = 250 * time.Millisecond
	maxLinkDelay = 4 * time.Second
)

// linkPattern is a lasting state of all links.
type linkPattern struct {
	// core holds the healthy machines, which all reach each other: a majority of every group, and a gateway.
	core []*machine
	// coreDelay is the longest one-way delay within the core.
	coreDelay time.Duration
	// undoes end the faults of the other links.
	undoes []func()
}

func (p *linkPattern) restoreLinks() {
	for _, undo := range p.undoes {
		undo()
	}
}

// hasMajority allows for every configuration that a group passes through while it is reconfigured.
func (p *linkPattern) hasMajority(s *simulation, shard cluster.Shard) bool {
	outsiders := excludeMachines(s.listReplicaMachines(&shard), p.core...)
	voterCount := len(shard.ListVoters())
	if shard.IsReconfiguring() {
		voterCount--
	}
	// The catalog lists an added replica before it votes.
	if leader := s.findLeader(&shard).process; leader != nil {
		if group := leader.Host.FindGroup(shard.ID); group != nil && group.IsLeader() {
			voterCount = min(voterCount, len(group.DescribeLog().Voters))
		}
	}
	return 2*len(outsiders) < voterCount
}

// hasWitnessMajority uses the newest view among the core's coordinators. A new coordinator votes in the catalog before it
// is a witness, and attests only after its first merge. Until then, status forbids the stop of any coordinator.
func (p *linkPattern) hasWitnessMajority() bool {
	newest := &cluster.State{}
	var attesters []domain.NodeID
	for _, m := range p.core {
		if m.process == nil || !m.HasRole(cluster.RoleCoordinator) {
			continue
		}
		if state := m.process.View.GetState(); state.Version > newest.Version {
			newest = state
		}
		if m.process.Host.GetWitness().GetState() != witness.StateNew {
			attesters = append(attesters, m.ID)
		}
	}
	witnesses := newest.ListWitnessCoordinators()
	return 2*len(slices.DeleteFunc(attesters, func(id domain.NodeID) bool { return !slices.Contains(witnesses, id) })) > len(witnesses)
}

func (p *linkPattern) hasAllMajorities(s *simulation) bool {
	return !slices.ContainsFunc(s.getState().Shards, func(shard cluster.Shard) bool { return !p.hasMajority(s, shard) }) && p.hasWitnessMajority() &&
		slices.ContainsFunc(p.core, func(m *machine) bool { return m.HasRole(cluster.RoleGateway) })
}

// drawLinkPattern removes up to all dispensable machines from the core, leaders first, and degrades their links.
func drawLinkPattern(s *simulation, hasSlowCore bool) *linkPattern {
	pattern := &linkPattern{core: s.machines}
	for range drawElement(s.random, 1, 3, 4*len(s.machines)) {
		smaller := &linkPattern{core: excludeMachines(pattern.core, drawTargetNode(s))}
		if smaller.hasAllMajorities(s) {
			pattern = smaller
		}
	}
	s.logger.Debug("lasting link faults", "core", listIDs(pattern.core))
	for _, targetNode := range excludeMachines(s.machines, pattern.core...) {
		for _, peers := range drawPeerSets(s) {
			if s.drawChance(0.6) {
				pattern.undoes = append(pattern.undoes, degradeLinks(s, targetNode, excludeMachines(peers, targetNode)))
			}
		}
	}
	if hasSlowCore {
		// Loss and reordering would multiply the delay, and a connection between healthy machines has neither.
		s.world.LossRate, s.world.DelayRate = 0, 0
		slow := drawElement(s.random, pattern.core...)
		pattern.coreDelay = s.world.DrawDuration(0, maxCoreDelay)
		pattern.undoes = append(pattern.undoes, delayLinks(s, slow, pattern.core, pattern.coreDelay), func() { s.world.Conditions = s.conditions })
	}
	return pattern
}

// drawPeerSets returns sets of machines whose links to a target node fail alike: all, each role, or each machine.
func drawPeerSets(s *simulation) [][]*machine {
	return drawElement(s.random,
		[][]*machine{s.machines},
		[][]*machine{s.listMachines(cluster.RoleCoordinator), s.listMachines(cluster.RoleStorage), s.listMachines(cluster.RoleGateway)},
		slices.Collect(slices.Chunk(s.machines, 1)), slices.Collect(slices.Chunk(s.machines, 1)))
}

func degradeLinks(s *simulation, targetNode *machine, peers []*machine) (undo func()) {
	switch s.random.IntN(6) {
	case 0:
		return s.network.blockLinks([]*machine{targetNode}, peers)
	case 1:
		return s.network.blockLinks(peers, []*machine{targetNode})
	case 2:
		return s.network.partitionMachines([]*machine{targetNode}, peers)
	case 3:
		return refuseConnections(s, targetNode, peers)
	}
	delay := s.world.DrawDuration(0, maxLinkDelay>>s.random.IntN(4))
	if s.drawChance(0.7) {
		return delayLinks(s, targetNode, peers, delay)
	}
	// A delay that rises in steps causes no silence, so a leader behind it keeps its followers.
	const step = 200 * time.Millisecond
	steps := &linkPattern{undoes: []func(){delayLinks(s, targetNode, peers, delay%step)}}
	timer := s.driver.Loop.RunEvery(step, func() {
		if delay -= step; delay >= 0 {
			steps.undoes = append(steps.undoes, delayLinks(s, targetNode, peers, step))
		}
	})
	steps.undoes = append(steps.undoes, timer.Stop)
	return steps.restoreLinks
}

// refuseConnections is a partition in which both ends see their dials fail.
func refuseConnections(s *simulation, targetNode *machine, peers []*machine) (undo func()) {
	undoPartition := s.network.partitionMachines([]*machine{targetNode}, peers)
	timer := s.driver.Loop.RunEvery(drawElement(s.random, 100*time.Millisecond, time.Second), func() {
		for _, peer := range peers {
			deliverDisconnect(s, targetNode, peer)
			deliverDisconnect(s, peer, targetNode)
		}
	})
	return func() {
		undoPartition()
		timer.Stop()
	}
}

// delayLinks adds exactly delay to each message between targetNode and peers, so messages stay in order.
func delayLinks(s *simulation, targetNode *machine, peers []*machine, delay time.Duration) (undo func()) {
	s.logger.Debug("delaying links", "node", targetNode.ID, "peers", listIDs(peers), "delay", delay)
	addDelay := func(delta time.Duration) {
		for _, peer := range peers {
			s.network.linkDelays[targetNode.ID][peer.ID] += delta
			s.network.linkDelays[peer.ID][targetNode.ID] += delta
		}
	}
	addDelay(delay)
	return func() { addDelay(-delay) }
}
