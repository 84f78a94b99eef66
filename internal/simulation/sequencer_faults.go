package simulation

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

func init() {
	registerFaults([]fault{
		{name: "sequencer churn", inject: injectSequencerChurn},
		{name: "stale sequencer members", inject: injectStaleMembers},
		{name: "restart after an offer", inject: injectRestartAfterOffer},
		{name: "deposed leader and restarted members", inject: injectForgottenTerm},
	})
}

// injectSequencerChurn drives the members' counters apart with large allocations over links that
// keep failing, while members restart and epochs change. Ordinary traffic keeps the counters so
// close together that a wrong choice among them rarely shows.
func injectSequencerChurn(s *simulation, task *eventloop.Task) bool {
	coordinators := s.listMachines(cluster.RoleCoordinator)
	callers := excludeMachines(s.machines, coordinators...)
	for range 4 + s.random.IntN(8) {
		var undos []func()
		// With less than a majority in reach, allocations collect their offers over several iterations.
		reachableCount := (len(coordinators)-1)/2 + s.random.IntN(2)
		for _, caller := range callers {
			s.random.Shuffle(len(coordinators), func(i, j int) { coordinators[i], coordinators[j] = coordinators[j], coordinators[i] })
			undos = append(undos, s.network.blockLinks([]*machine{caller}, slices.Clone(coordinators[reachableCount:])))
		}
		for range 6 {
			allocateRevisions(s, drawElement(s.random, callers...).process, drawRevisionCount(s), 2)
			task.Sleep(s.drawSkewedDuration(20 * time.Millisecond))
		}
		if targetNode := drawElement(s.random, coordinators...); s.drawChance(0.4) {
			s.crashMachines(targetNode)
			s.restartMachines(targetNode)
		} else if s.drawChance(0.2) {
			s.sealEpoch()
		}
		task.Sleep(s.world.DrawDuration(0, 100*time.Millisecond))
		for _, undo := range undos {
			undo()
		}
	}
	return true
}

// injectStaleMembers replaces a coordinator while one gateway reaches only that one and a slow
// member, which both learn of the new epoch late.
func injectStaleMembers(s *simulation, task *eventloop.Task) bool {
	shard := s.getState().FindShard(domain.CatalogShard)
	members, gateways := s.listReplicaMachines(shard), s.listMachines(cluster.RoleGateway)
	spares, followers := excludeMachines(s.listMachines(cluster.RoleCoordinator), members...), excludeMachines(members, s.findLeader(shard))
	if len(spares) == 0 || shard.IsReconfiguring() || followers[1].process == nil {
		return false
	}
	old, slow := followers[0], followers[1].process
	side := []*machine{old, gateways[0]}
	defer s.network.partitionMachines(side, excludeMachines(s.machines, old, gateways[0], followers[1]))()
	slow.runner.MaxDiskDelay = 100 * time.Millisecond
	defer func() { slow.runner.MaxDiskDelay = 0 }()
	voters := shard.ListVoters()
	command := catalogstate.ReplaceReplica{Node: spares[0].ID, Old: voters[slices.IndexFunc(voters, func(id domain.ReplicaID) bool { return id.GetNode() == old.ID })]}
	s.runOnCoordinator(func(task *eventloop.Task, p *process) { s.executeCommand(task, p, command) })
	for range 100 {
		allocateRevisions(s, drawElement(s.random, gateways...).process, drawRevisionCount(s), 0)
		task.Sleep(10 * time.Millisecond)
	}
	return true
}

// injectRestartAfterOffer restarts the only member with a high counter, after it has offered that
// to a caller and before the caller has written it back to another member.
func injectRestartAfterOffer(s *simulation, task *eventloop.Task) bool {
	shard, gateways := s.getState().FindShard(domain.CatalogShard), s.listMachines(cluster.RoleGateway)
	members := s.listReplicaMachines(shard)
	followers := excludeMachines(members, s.findLeader(shard))
	targetNode, writeBackMembers := followers[0], followers[1:len(members)/2+1]
	writer, reader := gateways[0], gateways[1]
	defer s.network.blockLinks(excludeMachines(s.machines, append(slices.Clone(members), reader)...), writeBackMembers)()
	defer s.network.blockLinks([]*machine{writer, reader}, excludeMachines(members, append(slices.Clone(writeBackMembers), targetNode)...))()
	undoWriteBack := s.network.blockLinks([]*machine{reader}, writeBackMembers)
	undoOthers := s.network.blockLinks(excludeMachines(s.machines, append(slices.Clone(members), writer, reader)...), []*machine{targetNode})
	for _, call := range []struct {
		caller *machine
		count  int
	}{{writer, 1000}, {reader, 0}} {
		allocateRevisions(s, call.caller.process, call.count, 3)
		task.Sleep(2 * s.world.MaxLatency)
	}
	defer s.network.blockLinks([]*machine{writer, reader}, []*machine{targetNode})()
	s.crashMachines(targetNode)
	s.restartMachines(targetNode)
	undoOthers()
	task.Sleep(200 * time.Millisecond)
	undoWriteBack()
	task.Sleep(300 * time.Millisecond)
	return true
}

// injectForgottenTerm pauses a leader while its successor writes and all sequencer members restart.
// The old leader then resumes, and is the first to claim a term of its shard.
func injectForgottenTerm(s *simulation, task *eventloop.Task) bool {
	const writeDuration, restartDuration = time.Second, 1500 * time.Millisecond
	key, gateways := drawElement(s.random, keys...), s.listMachines(cluster.RoleGateway)
	state := s.getState()
	shard := state.FindShard(state.Routing.FindRoute(key).Shard)
	leader, reader, writer := s.findLeader(shard), gateways[0], gateways[1].process
	if leader.process == nil || writer == nil {
		return false
	}
	followers, members := excludeMachines(s.listReplicaMachines(shard), leader), s.listReplicaMachines(state.FindShard(domain.CatalogShard))
	defer s.network.partitionMachines([]*machine{leader, reader}, followers)()
	leader.process.runner.Pause(writeDuration + restartDuration)
	s.clients.sendWrite(writer, wire.Write{Key: key, Mutation: wire.MutationPut, Value: s.clients.createValue(0)}, func(*wire.WriteReply, error) {})
	task.Sleep(writeDuration)
	defer s.network.blockLinks(followers, members)()
	s.crashMachines(members...)
	s.restartMachines(members...)
	task.Sleep(restartDuration)
	if p := reader.process; p != nil && !s.isStopping {
		s.clients.sendRead(p, key, func(*wire.ReadReply, error) {})
	}
	task.Sleep(200 * time.Millisecond)
	return true
}

func drawRevisionCount(s *simulation) int {
	return drawElement(s.random, 0, 0, 1, 1+s.random.IntN(1000))
}

// allocateRevisions calls the sequencer from p, if not nil, and directly after its answer from up
// to followUpCount other processes in turn.
func allocateRevisions(s *simulation, p *process, count, followUpCount int) {
	if p == nil || s.isStopping {
		return
	}
	s.runOnProcess(p, func() {
		floor := s.history.GetFloor()
		p.Sequencer.Allocate(count, func(allocated sequencer.Range) {
			if p.isStopped || s.isStopping {
				return
			}
			s.logger.Debug("allocation", "node", p.Loop.ID, "count", count, "last", allocated.Last)
			if count > 0 {
				s.history.AddRevision(floor+1, allocated.GetRevision(0))
			}
			if s.history.AddRevision(floor, allocated.Last); followUpCount > 0 {
				allocateRevisions(s, drawElement(s.random, s.machines...).process, drawRevisionCount(s), followUpCount-1)
			}
		})
	})
}
