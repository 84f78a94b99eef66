package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestSurvivorKeepsKeysWhoseMoveItMissed(t *testing.T) {
	runLossySeeds(t, 4, func(w *lossyWorkload, task *eventloop.Task) {
		replicated, span := w.recordReplicatedRevisions(task), keyspace.NewKeySpan(keys[0])
		shard := w.getState().FindShard(w.getState().Routing.FindRoute(span.Start).Shard)
		members := w.listReplicaMachines(shard)
		survivor, lost := members[0], members[1:]
		w.crashMachines(survivor)
		w.moveFirstKey(task, func(moves []cluster.Move) bool { return len(moves) == 0 })
		w.crashMachines(lost...)
		w.restartMachines(survivor)
		task.Sleep(6 * time.Second) // The controller must not select the lost nodes.
		w.replaceShard(task, admin.RecoverShardRequest{Shard: shard.ID}, replicated, []*machine{survivor})
		w.restartMachines(lost...)
		if !hasFileWithPrefix(survivor, dataDirectory, fmt.Sprintf("fork-shard-%d-", shard.ID)) {
			w.reportViolation(ruleRecovery, "node %d has deleted its copy of %v, which may be the last one", survivor.ID, span)
		}
	})
}

func TestSuccessorSurvivesTheLossOfItsSource(t *testing.T) {
	runLossySeeds(t, 4, func(w *lossyWorkload, task *eventloop.Task) {
		source := w.recoverWithoutSource(task, func(*cluster.Shard) {})
		w.requestAllKeys(task, wire.MutationNone)
		w.restartMachines(source)
	})
}

func TestSuccessorSurvivesTheLossOfASourceWithALongerLog(t *testing.T) {
	expectLossyFailure(t, 1, "successor has no leader", func(w *lossyWorkload, task *eventloop.Task) (violation error) {
		var replacedID domain.ShardID
		source := w.recoverWithoutSource(task, func(shard *cluster.Shard) {
			replacedID = shard.ID
			leader := w.findLeader(shard)
			group := leader.process.Host.FindGroup(shard.ID)
			lastIndex := group.DescribeLog().LastIndex
			filter := w.world.Filter
			followers := listIDs(excludeMachines(w.listReplicaMachines(shard), leader))
			w.world.Filter = func(from, to domain.NodeID, message wire.Message) bool {
				return !slices.Contains(followers, to) && filter(from, to, message)
			}
			key := keys[slices.IndexFunc(keys, func(key string) bool { return w.getState().Routing.FindRoute(key).Shard == shard.ID })]
			w.sendRequest(w.drawProcess(cluster.RoleGateway), key, wire.MutationPut, func(error) {})
			w.waitUntil(task, "an entry that only the leader has", func() bool { return group.DescribeLog().LastIndex > lastIndex })
			task.Sleep(200 * time.Millisecond)
		})
		task.Sleep(30 * time.Second)
		successor := w.getState().FindShard(w.getState().FindRecovery(replacedID).Successor)
		if !slices.ContainsFunc(excludeMachines(w.listReplicaMachines(successor), source), func(m *machine) bool {
			group := m.process.Host.FindGroup(successor.ID)
			return group != nil && group.IsLeader()
		}) {
			violation = errors.New("the successor has no leader, although a majority had every acknowledged write")
		}
		w.restartMachines(source)
		return violation
	})
}

// recoverWithoutSource recovers the catalog with a plan that replaces one shard, and starts all machines but the
// returned source of its successor. prepareLogs runs right before all machines crash.
func (w *lossyWorkload) recoverWithoutSource(task *eventloop.Task, prepareLogs func(*cluster.Shard)) *machine {
	// The last step of the move never arrives, so the plan replaces its source.
	w.world.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		request, isStep := message.(*wire.MoveRequest)
		return (!isStep || request.Step != wire.StepRelease) && w.network.filterMessage(from, to, message)
	}
	shard := w.moveFirstKey(task, func(moves []cluster.Move) bool { return len(moves) > 0 && moves[0].IsDestinationFinished })
	w.isPaused = true
	task.Sleep(3 * time.Second)
	prepareLogs(w.getState().FindShard(shard))
	w.crashMachines(w.machines...)
	w.world.Filter, w.network.sentSteps = w.network.filterMessage, nil
	disks := slices.Concat(w.listMachines(cluster.RoleCoordinator), w.listMachines(cluster.RoleStorage))
	plan := w.buildPlan(task, disks)
	w.applyPlan(task, disks, plan)
	source := disks[slices.Index(listIDs(disks), plan.State.FindRecovery(shard).Source.GetNode())]
	task.Sleep(2 * time.Second) // Unlike TCP, the network would deliver their last messages to the next processes.
	w.restartMachines(excludeMachines(w.machines, source)...)
	return source
}

// moveFirstKey returns the former owner of keys[0], once another shard owns it and the moves satisfy isDone.
func (w *lossyWorkload) moveFirstKey(task *eventloop.Task, isDone func([]cluster.Move) bool) domain.ShardID {
	source := w.getState().Routing.FindRoute(keys[0]).Shard
	others := slices.DeleteFunc(slices.Clone(w.getState().Shards[1:]), func(other cluster.Shard) bool { return other.ID == source })
	w.waitUntil(task, "the move to commit", func() bool {
		w.startMove(keyspace.NewKeySpan(keys[0]), others[0].ID, false)
		return w.pollUntil(task, 5*time.Second, func() bool {
			return w.getState().Routing.FindRoute(keys[0]).Shard != source && isDone(w.getState().Moves)
		})
	})
	return source
}
