package simulation

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
)

// fault is one kind of failure.
type fault struct {
	name string
	// inject causes the failure, waits, and ends it. It returns false if it had nothing to act on.
	inject func(*simulation, *eventloop.Task) bool
	// isExclusive marks a fault that the system tolerates only without a concurrent one.
	isExclusive bool
}

// String names the fault in the log of a scenario.
func (f fault) String() string { return f.name }

var nodeCrash = fault{name: "crash of a node", inject: (*simulation).injectNodeCrash}

// optionalFaults are those that a scenario selects from.
var optionalFaults []fault

// registerFaults adds the faults of one topic. Each topic's file calls it from init.
func registerFaults(added []fault) { optionalFaults = append(optionalFaults, added...) }

func init() {
	registerFaults([]fault{
		{name: "partition", inject: (*simulation).injectPartition},
		{name: "deposed leader", inject: (*simulation).injectDeposedLeader},
		{name: "lossy network", inject: (*simulation).injectLossyNetwork},
		{name: "slow links", inject: (*simulation).injectSlowLinks},
		{name: "slow kind of message", inject: (*simulation).injectSlowKind},
		{name: "false disconnects", inject: (*simulation).injectDisconnects},
		{name: "pause", inject: (*simulation).injectPause},
		{name: "slow disk", inject: (*simulation).injectSlowDisk},
		{name: "leader transfers", inject: (*simulation).injectTransfers},
		{name: "crash of a group", inject: (*simulation).injectGroupCrash},
		{name: "crash of all nodes", inject: (*simulation).injectClusterCrash},
		{name: "graceful restart", inject: (*simulation).injectGracefulRestart},
	})
}

// ListFaults returns the valid values of Options.Fault.
func ListFaults() (names []string) {
	for _, f := range optionalFaults {
		names = append(names, f.name)
	}
	return append(names, ingestWorkloadName)
}

func (s *simulation) injectFaults(task *eventloop.Task) {
	for task.Sleep(s.world.DrawDuration(0, time.Second/2)); !s.isStopping; task.Sleep(s.world.DrawDuration(0, time.Second)) {
		selected := drawElement(s.random, s.faults...)
		s.logger.Debug("injecting", "fault", selected.name)
		if selected.inject(s, task) {
			s.result.Counts["fault: "+selected.name]++
			s.result.Counts[countFaults]++
		}
	}
}

// waitDuringFault sleeps for a time that may be below or above each timeout of the system.
func (s *simulation) waitDuringFault(task *eventloop.Task) {
	task.Sleep(s.world.DrawDuration(0, drawElement(s.random, 50*time.Millisecond, 700*time.Millisecond, 1500*time.Millisecond, 3*time.Second)))
}

func (s *simulation) drawGroup() *cluster.Shard {
	shards := s.getState().Shards
	return &shards[s.random.IntN(len(shards))]
}

// drawVictim prefers leaders.
func (s *simulation) drawVictim() *machine {
	if s.drawChance(0.5) {
		return s.findLeader(s.drawGroup())
	}
	return drawElement(s.random, s.machines...)
}

func (s *simulation) injectPartition(task *eventloop.Task) bool {
	side := []*machine{s.drawVictim()}
	others := excludeMachines(s.machines, side...)
	s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	side, others = slices.Concat(side, others[:s.random.IntN(len(others)/2)]), others[len(others)/2*s.random.IntN(2):]
	others = excludeMachines(others, side...)
	switch s.random.IntN(4) {
	case 0:
		defer s.blockLinks(side, others)()
	case 1:
		defer s.blockLinks(others, side)()
	default:
		defer s.partitionMachines(side, others)()
	}
	s.waitDuringFault(task)
	return true
}

// injectDeposedLeader leaves a leader with the sequencer and one gateway, but without its followers.
// The links to them either fail, or only become slow, so that late replies reach the old leader.
func (s *simulation) injectDeposedLeader(task *eventloop.Task) bool {
	shard := s.drawGroup()
	leader := s.findLeader(shard)
	followers := excludeMachines(s.listReplicaMachines(shard), leader)
	staleGateway := drawElement(s.random, s.listMachines(cluster.RoleGateway)...)
	defer s.partitionMachines([]*machine{staleGateway}, followers)()
	if s.drawChance(0.5) {
		defer s.partitionMachines([]*machine{leader}, followers)()
	} else {
		defer s.addDelayRule(time.Hour, func(from, to domain.NodeID, message wire.Message) bool {
			return message.GetKind() == raftMessageKind && (from == leader.ID || to == leader.ID)
		})()
	}
	if s.drawChance(0.5) {
		for _, follower := range followers {
			s.deliverDisconnect(follower, leader)
		}
	}
	for range 3 + s.random.IntN(12) {
		if key := drawElement(s.random, keys...); s.getState().Routing.FindRoute(key).Shard == shard.ID {
			s.writeAndReadThrough(staleGateway, key)
		}
		task.Sleep(100 * time.Millisecond)
	}
	return true
}

// writeAndReadThrough writes key through any other gateway, and then reads and lists it through reader.
func (s *simulation) writeAndReadThrough(reader *machine, key string) {
	writer := drawElement(s.random, excludeMachines(s.listMachines(cluster.RoleGateway), reader)...).process
	if writer == nil {
		return
	}
	s.sendWrite(writer, wire.Write{Key: key, Mutation: wire.MutationPut, Value: s.createValue(0)}, func(*wire.WriteReply, error) {
		if p := reader.process; p != nil && !s.isStopping {
			s.sendRead(p, key, func(*wire.ReadReply, error) {})
			s.listPages(p, gateway.ListRequest{Span: keyspace.NewKeySpan(key)})
		}
	})
}

// raftMessageKind is the kind of the messages that carry Raft, as opposed to confirmations.
const raftMessageKind wire.Kind = 40

func (s *simulation) injectLossyNetwork(task *eventloop.Task) bool {
	s.world.LossRate, s.world.DuplicationRate, s.world.DelayRate = 0.3*s.random.Float64(), 0.3*s.random.Float64(), 0.3*s.random.Float64()
	s.waitDuringFault(task)
	s.world.Conditions = s.conditions
	return true
}

func (s *simulation) injectSlowLinks(task *eventloop.Task) bool {
	victim, direction := s.drawVictim().ID, s.random.IntN(3)
	defer s.addDelayRule(s.drawSkewedDuration(4*time.Second), func(from, to domain.NodeID, _ wire.Message) bool {
		return (from == victim && direction != 0) || (to == victim && direction != 1)
	})()
	s.waitDuringFault(task)
	return true
}

func (s *simulation) injectSlowKind(task *eventloop.Task) bool {
	slowKinds := []wire.Kind{drawElement(s.random, s.seenKinds...), drawElement(s.random, s.seenKinds...), (*wire.WriteRequest)(nil).GetKind()}
	slowKinds, rate := slowKinds[:1+s.random.IntN(3)], drawElement(s.random, 0.2, 0.5, 1)
	defer s.addDelayRule(s.world.DrawDuration(0, 2*time.Second), func(_, _ domain.NodeID, message wire.Message) bool {
		return slices.Contains(slowKinds, message.GetKind()) && s.drawChance(rate)
	})()
	s.waitDuringFault(task)
	return true
}

func (s *simulation) deliverDisconnect(m, peer *machine) {
	if p := m.process; p != nil && m != peer {
		s.runOnProcess(p, func() { p.Loop.DeliverDisconnect(peer.ID) })
	}
}

func (s *simulation) injectDisconnects(task *eventloop.Task) bool {
	for range 1 + s.random.IntN(4) {
		victim := s.drawVictim()
		for _, m := range s.machines {
			if s.drawChance(0.7) {
				s.deliverDisconnect(m, victim)
				s.deliverDisconnect(victim, m)
			}
		}
		task.Sleep(s.drawSkewedDuration(time.Second / 2))
	}
	return true
}

func (s *simulation) injectPause(task *eventloop.Task) bool {
	victim := s.drawVictim()
	if victim.process == nil {
		return false
	}
	duration := s.world.DrawDuration(0, drawElement(s.random, 100*time.Millisecond, 2*time.Second))
	s.logger.Debug("pausing", "node", victim.ID, "duration", duration)
	victim.process.runner.Pause(duration)
	task.Sleep(duration)
	return true
}

func (s *simulation) injectSlowDisk(task *eventloop.Task) bool {
	p := s.drawVictim().process
	if p == nil || p.Host == nil {
		return false
	}
	p.runner.MaxDiskDelay = drawElement(s.random, 20*time.Millisecond, 300*time.Millisecond, 3*time.Second)
	s.logger.Debug("slowing a disk", "node", p.Loop.ID, "max_delay", p.runner.MaxDiskDelay)
	s.waitDuringFault(task)
	p.runner.MaxDiskDelay = 0
	return true
}

func (s *simulation) transferLeadership(shard domain.ShardID, leader *machine, successor domain.NodeID) {
	if p := leader.process; p != nil {
		s.runOnProcess(p, func() {
			p.Loop.Notify(p.Loop.ID, &wire.TransferRequest{Target: wire.Target{Shard: shard}, Node: successor})
		})
	}
}

func (s *simulation) injectTransfers(task *eventloop.Task) bool {
	shard := s.drawGroup()
	for range 1 + s.random.IntN(6) {
		successor := drawElement(s.random, shard.Replicas...).ID.GetNode()
		leader, undo := s.findLeader(shard), func() {}
		s.transferLeadership(shard.ID, leader, successor)
		// A leader whose transfer fails drops proposals for a while, and then continues its term.
		if s.drawChance(0.2) {
			undo = s.blockLinks([]*machine{leader}, []*machine{s.getMachine(successor)})
		}
		s.scheduleRequestsInSpan(s.drawMoveSpan())
		task.Sleep(s.drawSkewedDuration(time.Second / 2))
		undo()
	}
	return true
}

// crashTemporarily either kills processes, whose peers see their connections close, or cuts their
// power, which peers notice only by silence.
func (s *simulation) crashTemporarily(task *eventloop.Task, victims ...*machine) {
	s.crashMachines(victims...)
	if s.drawChance(0.5) {
		undo := s.blockLinks(s.machines, victims)
		s.waitDuringFault(task)
		undo()
	} else {
		for _, victim := range victims {
			for _, m := range s.machines {
				s.deliverDisconnect(m, victim)
			}
		}
		s.waitDuringFault(task)
	}
	for _, index := range s.random.Perm(len(victims)) {
		s.restartMachines(victims[index])
		task.Sleep(s.drawSkewedDuration(time.Second / time.Duration(len(victims))))
	}
}

// awaitRandomMessage aims the next fault at the middle of some exchange, which may be a rare one.
func (s *simulation) awaitRandomMessage(task *eventloop.Task) (participant *machine) {
	kind, participant := drawElement(s.random, s.seenKinds...), s.drawVictim()
	s.awaitMessage(task, time.Second/2, func(from, to domain.NodeID, message wire.Message) bool {
		if message.GetKind() == kind {
			participant = s.getMachine(drawElement(s.random, from, to))
		}
		return message.GetKind() == kind
	})
	task.Sleep(s.drawSkewedDuration(4 * s.world.MaxLatency))
	return participant
}

func (s *simulation) injectNodeCrash(task *eventloop.Task) bool {
	s.crashTemporarily(task, s.awaitRandomMessage(task))
	return true
}

func (s *simulation) injectGroupCrash(task *eventloop.Task) bool {
	s.awaitRandomMessage(task)
	s.crashTemporarily(task, s.listReplicaMachines(s.drawGroup())...)
	return true
}

func (s *simulation) injectClusterCrash(task *eventloop.Task) bool {
	s.awaitRandomMessage(task)
	s.crashTemporarily(task, s.machines...)
	task.Sleep(time.Second)
	return true
}

func (s *simulation) injectGracefulRestart(task *eventloop.Task) bool {
	victim := s.drawVictim()
	p := victim.process
	if p == nil {
		return false
	}
	s.awaitCallback(task, 5*time.Second, func(done func()) { s.runOnProcess(p, func() { p.Drain(done) }) })
	// The stop should find applies and log writes in flight.
	p.runner.MaxDiskDelay = 30 * time.Millisecond
	for range 10 {
		s.scheduleRequest(drawElement(s.random, keys...))
		task.Sleep(10 * time.Millisecond)
	}
	if victim.process != p {
		return false
	}
	victim.downCount++
	isClosed := s.closeProcess(victim)
	s.waitUntil(task, "a process to close its files", func() bool { return *isClosed })
	victim.fs = victim.fs.CrashClone(vfs.CrashCloneCfg{})
	task.Sleep(s.drawSkewedDuration(time.Second))
	s.restartMachines(victim)
	return true
}
