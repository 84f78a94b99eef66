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

var nodeCrash = fault{name: "crash of a node", inject: injectNodeCrash}

// optionalFaults are those that a scenario selects from.
var optionalFaults []fault

// registerFaults adds the faults of one topic. Each topic's file calls it from init.
func registerFaults(added []fault) { optionalFaults = append(optionalFaults, added...) }

func init() {
	registerFaults([]fault{
		{name: "partition", inject: injectPartition},
		{name: "deposed leader", inject: injectDeposedLeader},
		{name: "lossy network", inject: injectLossyNetwork},
		{name: "slow links", inject: injectSlowLinks},
		{name: "slow kind of message", inject: injectSlowKind},
		{name: "false disconnects", inject: injectDisconnects},
		{name: "pause", inject: injectPause},
		{name: "slow disk", inject: injectSlowDisk},
		{name: "leader transfers", inject: injectTransfers},
		{name: "crash of a group", inject: injectGroupCrash},
		{name: "crash of all nodes", inject: injectClusterCrash},
		{name: "graceful restart", inject: injectGracefulRestart},
	})
}

// ListFaults returns the valid values of Options.Fault.
func ListFaults() (names []string) {
	for _, f := range optionalFaults {
		names = append(names, f.name)
	}
	return append(names, ingestWorkloadName)
}

func injectFaults(s *simulation, task *eventloop.Task) {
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
func waitDuringFault(s *simulation, task *eventloop.Task) {
	task.Sleep(s.world.DrawDuration(0, drawElement(s.random, 50*time.Millisecond, 700*time.Millisecond, 1500*time.Millisecond, 3*time.Second)))
}

func drawGroup(s *simulation) *cluster.Shard {
	shards := s.getState().Shards
	return &shards[s.random.IntN(len(shards))]
}

// drawTargetNode prefers leaders.
func drawTargetNode(s *simulation) *machine {
	if s.drawChance(0.5) {
		return s.findLeader(drawGroup(s))
	}
	return drawElement(s.random, s.machines...)
}

func injectPartition(s *simulation, task *eventloop.Task) bool {
	side := []*machine{drawTargetNode(s)}
	others := excludeMachines(s.machines, side...)
	s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	side, others = slices.Concat(side, others[:s.random.IntN(len(others)/2)]), others[len(others)/2*s.random.IntN(2):]
	others = excludeMachines(others, side...)
	switch s.random.IntN(4) {
	case 0:
		defer s.network.blockLinks(side, others)()
	case 1:
		defer s.network.blockLinks(others, side)()
	default:
		defer s.network.partitionMachines(side, others)()
	}
	waitDuringFault(s, task)
	return true
}

// injectDeposedLeader leaves a leader with the sequencer and one gateway, but without its followers.
// The links to them either fail, or only become slow, so that late replies reach the old leader.
func injectDeposedLeader(s *simulation, task *eventloop.Task) bool {
	shard := drawGroup(s)
	leader := s.findLeader(shard)
	followers := excludeMachines(s.listReplicaMachines(shard), leader)
	staleGateway := drawElement(s.random, s.listMachines(cluster.RoleGateway)...)
	defer s.network.partitionMachines([]*machine{staleGateway}, followers)()
	if s.drawChance(0.5) {
		defer s.network.partitionMachines([]*machine{leader}, followers)()
	} else {
		defer s.network.addDelayRule(time.Hour, func(from, to domain.NodeID, message wire.Message) bool {
			return message.GetKind() == raftMessageKind && (from == leader.ID || to == leader.ID)
		})()
	}
	if s.drawChance(0.5) {
		for _, follower := range followers {
			deliverDisconnect(s, follower, leader)
		}
	}
	for range 3 + s.random.IntN(12) {
		if key := drawElement(s.random, keys...); s.getState().Routing.FindRoute(key).Shard == shard.ID {
			writeAndReadThrough(s, staleGateway, key)
		}
		task.Sleep(100 * time.Millisecond)
	}
	return true
}

// writeAndReadThrough writes key through any other gateway, and then reads and lists it through reader.
func writeAndReadThrough(s *simulation, reader *machine, key string) {
	writer := drawElement(s.random, excludeMachines(s.listMachines(cluster.RoleGateway), reader)...).process
	if writer == nil {
		return
	}
	s.clients.sendWrite(writer, wire.Write{Key: key, Mutation: wire.MutationPut, Value: s.clients.createValue(0)}, func(*wire.WriteReply, error) {
		if p := reader.process; p != nil && !s.isStopping {
			s.clients.sendRead(p, key, func(*wire.ReadReply, error) {})
			s.clients.listPages(p, gateway.ListRequest{Span: keyspace.NewKeySpan(key)})
		}
	})
}

// raftMessageKind is the kind of the messages that carry Raft, as opposed to confirmations.
const raftMessageKind wire.Kind = 40

func injectLossyNetwork(s *simulation, task *eventloop.Task) bool {
	s.world.LossRate, s.world.DuplicationRate, s.world.DelayRate = 0.3*s.random.Float64(), 0.3*s.random.Float64(), 0.3*s.random.Float64()
	waitDuringFault(s, task)
	s.world.Conditions = s.conditions
	return true
}

func injectSlowLinks(s *simulation, task *eventloop.Task) bool {
	targetNode, direction := drawTargetNode(s).ID, s.random.IntN(3)
	defer s.network.addDelayRule(s.drawSkewedDuration(4*time.Second), func(from, to domain.NodeID, _ wire.Message) bool {
		return (from == targetNode && direction != 0) || (to == targetNode && direction != 1)
	})()
	waitDuringFault(s, task)
	return true
}

func injectSlowKind(s *simulation, task *eventloop.Task) bool {
	slowKinds := []wire.Kind{drawElement(s.random, s.network.seenKinds...), drawElement(s.random, s.network.seenKinds...), (*wire.WriteRequest)(nil).GetKind()}
	slowKinds, rate := slowKinds[:1+s.random.IntN(3)], drawElement(s.random, 0.2, 0.5, 1)
	defer s.network.addDelayRule(s.world.DrawDuration(0, 2*time.Second), func(_, _ domain.NodeID, message wire.Message) bool {
		return slices.Contains(slowKinds, message.GetKind()) && s.drawChance(rate)
	})()
	waitDuringFault(s, task)
	return true
}

func deliverDisconnect(s *simulation, m, peer *machine) {
	if p := m.process; p != nil && m != peer {
		s.runOnProcess(p, func() { p.Loop.DeliverDisconnect(peer.ID) })
	}
}

func injectDisconnects(s *simulation, task *eventloop.Task) bool {
	for range 1 + s.random.IntN(4) {
		targetNode := drawTargetNode(s)
		for _, m := range s.machines {
			if s.drawChance(0.7) {
				deliverDisconnect(s, m, targetNode)
				deliverDisconnect(s, targetNode, m)
			}
		}
		task.Sleep(s.drawSkewedDuration(time.Second / 2))
	}
	return true
}

func injectPause(s *simulation, task *eventloop.Task) bool {
	targetNode := drawTargetNode(s)
	if targetNode.process == nil {
		return false
	}
	duration := s.world.DrawDuration(0, drawElement(s.random, 100*time.Millisecond, 2*time.Second))
	s.logger.Debug("pausing", "node", targetNode.ID, "duration", duration)
	targetNode.process.runner.Pause(duration)
	task.Sleep(duration)
	return true
}

func injectSlowDisk(s *simulation, task *eventloop.Task) bool {
	p := drawTargetNode(s).process
	if p == nil || p.Host == nil {
		return false
	}
	p.runner.MaxDiskDelay = drawElement(s.random, 20*time.Millisecond, 300*time.Millisecond, 3*time.Second)
	s.logger.Debug("slowing a disk", "node", p.Loop.ID, "max_delay", p.runner.MaxDiskDelay)
	waitDuringFault(s, task)
	p.runner.MaxDiskDelay = 0
	return true
}

func transferLeadership(s *simulation, shard domain.ShardID, leader *machine, successor domain.NodeID) {
	if p := leader.process; p != nil {
		s.runOnProcess(p, func() {
			p.Loop.Notify(p.Loop.ID, &wire.TransferRequest{Target: wire.Target{Shard: shard}, Node: successor})
		})
	}
}

func injectTransfers(s *simulation, task *eventloop.Task) bool {
	shard := drawGroup(s)
	for range 1 + s.random.IntN(6) {
		successor := drawElement(s.random, shard.Replicas...).ID.GetNode()
		leader, undo := s.findLeader(shard), func() {}
		transferLeadership(s, shard.ID, leader, successor)
		// A leader whose transfer fails drops proposals for a while, and then continues its term.
		if s.drawChance(0.2) {
			undo = s.network.blockLinks([]*machine{leader}, []*machine{s.getMachine(successor)})
		}
		s.clients.scheduleRequestsInSpan(s.drawMoveSpan())
		task.Sleep(s.drawSkewedDuration(time.Second / 2))
		undo()
	}
	return true
}

// crashTemporarily either kills processes, whose peers see their connections close, or cuts their
// power, which peers notice only by silence.
func crashTemporarily(s *simulation, task *eventloop.Task, targetNodes ...*machine) {
	s.crashMachines(targetNodes...)
	if s.drawChance(0.5) {
		undo := s.network.blockLinks(s.machines, targetNodes)
		waitDuringFault(s, task)
		undo()
	} else {
		for _, targetNode := range targetNodes {
			for _, m := range s.machines {
				deliverDisconnect(s, m, targetNode)
			}
		}
		waitDuringFault(s, task)
	}
	for _, index := range s.random.Perm(len(targetNodes)) {
		s.restartMachines(targetNodes[index])
		task.Sleep(s.drawSkewedDuration(time.Second / time.Duration(len(targetNodes))))
	}
}

// awaitRandomMessage aims the next fault at the middle of some exchange, which may be a rare one.
func awaitRandomMessage(s *simulation, task *eventloop.Task) (participant *machine) {
	kind, participant := drawElement(s.random, s.network.seenKinds...), drawTargetNode(s)
	s.network.awaitMessage(task, time.Second/2, func(from, to domain.NodeID, message wire.Message) bool {
		if message.GetKind() == kind {
			participant = s.getMachine(drawElement(s.random, from, to))
		}
		return message.GetKind() == kind
	})
	task.Sleep(s.drawSkewedDuration(4 * s.world.MaxLatency))
	return participant
}

func injectNodeCrash(s *simulation, task *eventloop.Task) bool {
	crashTemporarily(s, task, awaitRandomMessage(s, task))
	return true
}

func injectGroupCrash(s *simulation, task *eventloop.Task) bool {
	awaitRandomMessage(s, task)
	crashTemporarily(s, task, s.listReplicaMachines(drawGroup(s))...)
	return true
}

func injectClusterCrash(s *simulation, task *eventloop.Task) bool {
	awaitRandomMessage(s, task)
	crashTemporarily(s, task, s.machines...)
	task.Sleep(time.Second)
	return true
}

func injectGracefulRestart(s *simulation, task *eventloop.Task) bool {
	targetNode := drawTargetNode(s)
	p := targetNode.process
	if p == nil {
		return false
	}
	s.awaitCallback(task, 5*time.Second, func(done func()) { s.runOnProcess(p, func() { p.Drain(done) }) })
	// The stop should find applies and log writes in flight.
	p.runner.MaxDiskDelay = 30 * time.Millisecond
	for range 10 {
		s.clients.scheduleRequest(drawElement(s.random, keys...))
		task.Sleep(10 * time.Millisecond)
	}
	if targetNode.process != p {
		return false
	}
	targetNode.downCount++
	isClosed := s.closeProcess(targetNode)
	s.waitUntil(task, "a process to close its files", func() bool { return *isClosed })
	targetNode.fs = targetNode.fs.CrashClone(vfs.CrashCloneCfg{})
	task.Sleep(s.drawSkewedDuration(time.Second))
	s.restartMachines(targetNode)
	return true
}
