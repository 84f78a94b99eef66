package simulation

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// segments are the smallest spans that the operator moves. They cover all keys, in order.
var segments = func() (spans []keyspace.Span) {
	start := ""
	for _, end := range []string{
		"/registry/events/", "/registry/events/b/", "/registry/events0", "/registry/leases/", "/registry/leases/a/1", "/registry/leases0",
		"/registry/pods/", "/registry/pods/a/", "/registry/pods/a/1", "/registry/pods/b/", "/registry/pods/c/", "/registry/pods0", "",
	} {
		spans, start = append(spans, keyspace.Span{Start: start, End: end}), end
	}
	return spans
}()

// runOperator keeps changing the cluster's shape through the catalog, which allows more changes than the admin API.
func (s *simulation) runOperator(task *eventloop.Task) {
	task.Loop.StartTask(func(task *eventloop.Task) { runAdminCommands(s, task) })
	var span keyspace.Span
	for ; !s.isStopping; task.Sleep(s.world.DrawDuration(0, 400*time.Millisecond)) {
		switch choice := s.random.IntN(40); {
		case s.clients.isCheckingRecovery:
		case choice == 0:
			s.replaceReplica(domain.CatalogShard, cluster.RoleCoordinator)
		case choice < 3:
			s.replaceReplica(s.drawDataShard().ID, cluster.RoleStorage)
		case choice == 3:
			s.sealEpoch()
		default:
			// Moving a span again soon exposes late messages of its previous move.
			if span == (keyspace.Span{}) || s.drawChance(0.6) {
				span = s.drawMoveSpan()
			}
			s.startMove(span, s.drawDataShard().ID, s.drawChance(0.2))
		}
	}
}

func (s *simulation) drawDataShard() *cluster.Shard {
	shards := s.getState().Shards
	return &shards[1+s.random.IntN(len(shards)-1)]
}

func (s *simulation) drawMoveSpan() keyspace.Span {
	first := s.random.IntN(len(segments))
	return keyspace.Span{Start: segments[first].Start, End: segments[min(first+s.random.IntN(4), len(segments)-1)].End}
}

func (s *simulation) runOnCoordinator(body func(*eventloop.Task, *process)) {
	if p := s.drawProcess(cluster.RoleCoordinator); p != nil {
		s.runRequestTask(p, body)
	}
}

// runRequestTask runs body on p, and counts it as an open request meanwhile.
func (s *simulation) runRequestTask(p *process, body func(*eventloop.Task, *process)) {
	p.requestCount++
	s.runOnProcess(p, func() {
		p.Loop.StartTask(func(task *eventloop.Task) {
			body(task, p)
			p.requestCount--
		})
	})
}

func (s *simulation) executeCommand(task *eventloop.Task, p *process, command catalogstate.Command) (catalogstate.Result, bool) {
	result, err := p.Catalog.Execute(task, command)
	s.logger.Debug("operator", "command", fmt.Sprintf("%T%+v", command, command), "result", result, "error", err)
	return result, err == nil
}

// sealEpoch makes the catalog leader open a new sequencer epoch with the same members.
func (s *simulation) sealEpoch() {
	s.runOnCoordinator(func(task *eventloop.Task, p *process) {
		err := p.Catalog.SealEpoch(task, p.View.GetState().Sequencer.Epoch)
		s.logger.Debug("operator", "command", "seal the epoch", "error", err)
	})
}

// startMove moves the first owner's part of span to destination, or to another shard if that is the
// owner. The catalog refuses the move if either shard is busy.
func (s *simulation) startMove(span keyspace.Span, destination domain.ShardID, shouldCancel bool) {
	state := s.getState()
	route := state.Routing.Partition(span)[0]
	for _, shard := range state.Shards[1:] {
		if destination == route.Shard {
			destination = shard.ID
		}
	}
	s.runOnCoordinator(func(task *eventloop.Task, p *process) {
		result, isStarted := s.executeCommand(task, p, catalogstate.StartMove{Span: route.Span, Source: route.Shard, Destination: destination})
		if isStarted {
			s.result.Counts[countMoves]++
		}
		if isStarted && shouldCancel {
			task.Sleep(s.world.DrawDuration(0, 20*(s.world.MaxLatency+s.world.MaxBackgroundTime)))
			if _, isAborted := s.executeCommand(task, p, catalogstate.DecideMove{Move: domain.MoveID(result.Value), Phase: cluster.MoveAborted}); isAborted {
				s.result.Counts["moves cancelled"]++
			}
		}
	})
}

// replaceReplica moves one replica of a group that is not being reconfigured to another node with role.
func (s *simulation) replaceReplica(id domain.ShardID, role cluster.Role) {
	shard := s.getState().FindShard(id)
	spares := excludeMachines(s.listMachines(role), s.listReplicaMachines(shard)...)
	if len(spares) == 0 || shard.IsReconfiguring() {
		return
	}
	command := catalogstate.ReplaceReplica{Shard: id, Old: drawElement(s.random, shard.ListVoters()...), Node: drawElement(s.random, spares...).ID}
	s.runOnCoordinator(func(task *eventloop.Task, p *process) {
		if _, isStarted := s.executeCommand(task, p, command); isStarted {
			s.result.Counts["replicas moved"]++
		}
	})
}
