package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
)

func init() {
	registerFaults([]fault{
		{name: "stale routing", inject: injectStaleRouting},
		{name: "move that feeds miss", inject: injectMissedMove},
		{name: "failure at a move step", inject: injectRandomMoveFault},
		{name: "late export of a cancelled move", inject: injectLateExport},
		{name: "lost destination", inject: injectLostDestination, isExclusive: true},
	})
}

// moveRole is a party to a move.
type moveRole string

const (
	roleSourceLeader      moveRole = "source leader"
	roleDestinationLeader moveRole = "destination leader"
	roleController        moveRole = "controller"
	roleGateway           moveRole = "gateway"
)

var moveRoles = []moveRole{roleSourceLeader, roleDestinationLeader, roleController, roleGateway}

// moveFault is the failure of one party at one step of a move.
type moveFault struct {
	step wire.MoveStep
	role moveRole
	// isCrash is false for a partition.
	isCrash bool
}

func (f moveFault) String() string {
	return fmt.Sprintf("step %d, %s, crash %t", f.step, f.role, f.isCrash)
}

func listMoveFaults() (faults []moveFault) {
	for step := wire.StepPrepare; step <= wire.StepAbort; step++ {
		for _, role := range moveRoles {
			faults = append(faults, moveFault{step, role, true}, moveFault{step, role, false})
		}
	}
	return faults
}

// awaitMoveStep starts a move, and returns once the controller has sent step of that or another one.
func awaitMoveStep(s *simulation, task *eventloop.Task, step wire.MoveStep) (move cluster.Move, controller *machine, ok bool) {
	s.startMove(s.drawMoveSpan(), s.drawDataShard().ID, step == wire.StepAbort)
	ok = s.network.awaitMessage(task, time.Second, func(from, _ domain.NodeID, message wire.Message) bool {
		request, isStep := message.(*wire.MoveRequest)
		if !isStep || request.Step != step || s.getState().FindMove(request.Move) == nil {
			return false
		}
		move, controller = *s.getState().FindMove(request.Move), s.getMachine(from)
		return true
	})
	return move, controller, ok
}

func injectRandomMoveFault(s *simulation, task *eventloop.Task) bool {
	return injectMoveFault(s, task, drawElement(s.random, listMoveFaults()...))
}

func injectMoveFault(s *simulation, task *eventloop.Task, selected moveFault) bool {
	move, targetNode, ok := awaitMoveStep(s, task, selected.step)
	if !ok {
		return false
	}
	// The failure precedes the step's arrival, its commit or its reply.
	task.Sleep(s.drawSkewedDuration(8 * (s.world.MaxLatency + s.world.MaxBackgroundTime)))
	source, destination := s.getState().FindShard(move.Source), s.getState().FindShard(move.Destination)
	if source == nil || destination == nil {
		return false
	}
	switch selected.role {
	case roleSourceLeader:
		targetNode = s.findLeader(source)
	case roleDestinationLeader:
		targetNode = s.findLeader(destination)
	case roleGateway:
		targetNode = drawElement(s.random, s.listMachines(cluster.RoleGateway)...)
	}
	s.logger.Debug("failing a party to a move", "move", move.ID, "fault", selected, "node", targetNode.ID)
	if selected.isCrash {
		crashTemporarily(s, task, targetNode)
	} else {
		defer s.network.partitionMachines([]*machine{targetNode}, excludeMachines(s.machines, targetNode))()
		waitDuringFault(s, task)
	}
	return true
}

// injectLostDestination crashes every replica of a move's destination before the decision. The
// source must serve the span again while they stay down.
func injectLostDestination(s *simulation, task *eventloop.Task) bool {
	move, _, ok := awaitMoveStep(s, task, drawElement(s.random, wire.StepReceive, wire.StepFence, wire.StepConfirm))
	state := s.getState()
	// With changesShards, the source itself could be drained and removed meanwhile.
	if !ok || s.changesShards {
		return false
	}
	targetNodes := s.listReplicaMachines(state.FindShard(move.Destination))
	for _, id := range []domain.ShardID{domain.CatalogShard, move.Source} {
		shard := state.FindShard(id)
		if len(excludeMachines(s.listReplicaMachines(shard), targetNodes...)) <= len(shard.Replicas)/2 || shard.IsReconfiguring() || !isRepaired(s) {
			return false
		}
	}
	s.crashMachines(targetNodes...)
	defer s.restartMachines(targetNodes...)
	s.waitUntil(task, "the source to finish a move whose destination is down", func() bool {
		current := s.getState().FindMove(move.ID)
		return current == nil || current.IsSourceFinished
	})
	index := slices.IndexFunc(keys, move.Span.ContainsKey)
	if index >= 0 && s.getState().Routing.FindRoute(keys[index]).Shard == move.Source {
		checkWritable(s, task, s.drawProcess(cluster.RoleGateway), keys[index])
	}
	return true
}

// The messages of the catalog have kinds in this range.
const firstCatalogKind, lastCatalogKind wire.Kind = 70, 99

// injectStaleRouting moves a key away and back, while one gateway learns of that late, the source
// keeps its copy for long, and writes that were routed to the source arrive late.
func injectStaleRouting(s *simulation, task *eventloop.Task) bool {
	key, staleGateway := drawElement(s.random, keys...), drawElement(s.random, s.listMachines(cluster.RoleGateway)...)
	segment := segments[slices.IndexFunc(segments, func(span keyspace.Span) bool { return span.ContainsKey(key) })]
	source, delaysWrites := s.getState().Routing.FindRoute(key).Shard, s.drawChance(0.5)
	defer s.network.addDelayRule(1500*time.Millisecond, func(_, to domain.NodeID, message wire.Message) bool {
		switch typed := message.(type) {
		case *wire.MoveRequest:
			return !delaysWrites && typed.Step == wire.StepRelease
		case *wire.WriteRequest:
			return delaysWrites && typed.Shard == source
		}
		return to == staleGateway.ID && message.GetKind() >= firstCatalogKind && message.GetKind() <= lastCatalogKind
	})()
	for _, destination := range []domain.ShardID{s.drawDataShard().ID, source} {
		s.startMove(segment, destination, false)
		for range 3 {
			writeAndReadThrough(s, staleGateway, key)
			task.Sleep(s.world.DrawDuration(0, 200*time.Millisecond))
		}
	}
	return true
}

// injectMissedMove hides a move, and the end of the source's feeds, from a gateway that still reaches the sequencer. Only
// the bounds then keep its watches from passing the writes of the destination.
func injectMissedMove(s *simulation, task *eventloop.Task) bool {
	const maxDelay = 3 * time.Second
	watched, p := keyspace.NewPrefixSpan("/registry/pods/"), s.drawProcess(cluster.RoleGateway)
	if p == nil {
		return false
	}
	key, staleGateway := drawElement(s.random, "/registry/pods/a/0", "/registry/pods/b/0", "/registry/pods/c/0"), p.Loop
	segment := segments[slices.IndexFunc(segments, func(span keyspace.Span) bool { return span.ContainsKey(key) })]
	stream := &watchStream{watches: []*oracle.Watch{s.clients.history.AddWatch(watched, s.clients.drawPastRevision())}}
	s.clients.connectStreamTo(stream, p)
	defer s.clients.disconnectStream(stream)
	sendRequests := func(count int) {
		for range count {
			s.clients.scheduleRequest(key)
			task.Sleep(s.drawSkewedDuration(20 * time.Millisecond))
			s.clients.callStream(stream, (*watch.Stream).RequestProgress)
		}
	}
	sendRequests(5)
	source := s.getState().Routing.FindRoute(key).Shard
	defer s.network.addDelayRule(maxDelay, func(_, to domain.NodeID, message wire.Message) bool {
		if update, isUpdate := message.(*wire.FeedUpdate); isUpdate {
			return to == staleGateway.ID && update.Status != wire.StatusOK
		}
		return to == staleGateway.ID && message.GetKind() >= firstCatalogKind && message.GetKind() <= lastCatalogKind
	})()
	s.startMove(segment, s.drawDataShard().ID, false)
	for deadline := task.Loop.GetTime() + maxDelay; s.getState().Routing.FindRoute(key).Shard == source; task.Sleep(time.Millisecond) {
		if task.Loop.GetTime() > deadline {
			return false
		}
	}
	sendRequests(10)
	return true
}

// exportRequestKind is the kind of the message by which a move's destination requests a chunk.
const exportRequestKind wire.Kind = 32

// injectLateExport delays the source's read of recent changes until the move is cancelled, and the
// source has discarded them. Only a new leader reads them from its store.
func injectLateExport(s *simulation, task *eventloop.Task) bool {
	const maxDelay = 4 * time.Second
	isExport := func(_, _ domain.NodeID, message wire.Message) bool { return message.GetKind() == exportRequestKind }
	defer s.network.addDelayRule(time.Hour, func(_, _ domain.NodeID, message wire.Message) bool {
		request, isStep := message.(*wire.MoveRequest)
		return isStep && request.Step == wire.StepFence
	})()
	move, _, ok := awaitMoveStep(s, task, wire.StepFence)
	shard := s.getState().FindShard(move.Source)
	if !ok || shard == nil {
		return false
	}
	resumeExports := s.network.addDelayRule(time.Second, isExport)
	for range 5 {
		s.clients.scheduleRequestsInSpan(move.Span)
		task.Sleep(20 * time.Millisecond)
	}
	leader := s.findLeader(shard)
	successor := excludeMachines(s.listReplicaMachines(shard), leader)[0]
	transferLeadership(s, shard.ID, leader, successor.ID)
	resumeExports()
	ok = s.network.awaitMessage(task, 2*time.Second, func(from, to domain.NodeID, message wire.Message) bool {
		return to == successor.ID && isExport(from, to, message)
	})
	source := successor.process
	if !ok || source == nil {
		return false
	}
	source.runner.MaxDiskDelay = maxDelay
	task.Sleep(s.world.MaxLatency)
	source.runner.MaxDiskDelay = 0
	s.runOnCoordinator(func(task *eventloop.Task, p *process) {
		s.executeCommand(task, p, catalogstate.DecideMove{Move: move.ID, Phase: cluster.MoveAborted})
	})
	task.Sleep(maxDelay / 4)
	return true
}
