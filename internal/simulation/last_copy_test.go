package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/tools/recovery"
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

func TestLosslessRecoveryDuringAMoveLeavesNoFork(t *testing.T) {
	runLossySeeds(t, 2, func(w *lossyWorkload, task *eventloop.Task) {
		w.restartMachines(w.recoverWithoutSource(task, func(*cluster.Shard) {}))
		w.requestAllKeys(task, wire.MutationNone)
		for _, m := range w.machines {
			assert.False(t, hasFileWithPrefix(m, dataDirectory, "fork-"), "node %d has a fork", m.ID)
		}
	})
}

// The followers may be rolled back, so only the operator can give up the source's last entry.
func TestSuccessorSurvivesTheLossOfASourceWithALongerLog(t *testing.T) {
	runLossySeeds(t, 2, func(w *lossyWorkload, task *eventloop.Task) {
		var replacedID domain.ShardID
		source := w.recoverWithoutSource(task, func(shard *cluster.Shard) {
			replacedID = shard.ID
			w.appendOnlyToLeader(task, shard)
		})
		task.Sleep(30 * time.Second)
		request := admin.RecoverShardRequest{Shard: w.getState().FindRecovery(replacedID).Successor}
		_, err := w.callRecoverShard(task, w.drawProcess(cluster.RoleGateway), request)
		assert.ErrorContains(t, err, "`kshard recover catalog` uses the other replicas")
		w.waitForProblem(task, "`kshard recover catalog` uses the other replicas")
		w.loseDisk(source)
		w.recoverAfterPowerLoss(task)
		w.restartMachines(w.machines...)
		w.requestAllKeys(task, wire.MutationNone)
	})
}

// appendOnlyToLeader returns the leader of shard, whose log then has an entry that the other replicas lack.
func (w *lossyWorkload) appendOnlyToLeader(task *eventloop.Task, shard *cluster.Shard) *machine {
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
	return leader
}

// After a restart of their machines, the followers cannot be told from snapshots that have lost an acknowledged entry.
func TestShorterLogsElectNoLeaderAfterACatalogRecovery(t *testing.T) {
	for _, isHolderLost := range []bool{false, true} {
		runLossySeeds(t, 2, func(w *lossyWorkload, task *eventloop.Task) {
			replicated := w.recordReplicatedRevisions(task)
			w.isPaused = true
			shard := w.getState().FindShard(w.getState().Routing.FindRoute(keys[0]).Shard)
			holder := w.appendOnlyToLeader(task, shard)
			followers := excludeMachines(w.listReplicaMachines(shard), holder)
			w.recoverAfterPowerLoss(task)
			w.restartMachines(excludeMachines(w.machines, holder)...)
			task.Sleep(10 * time.Second)
			w.waitForProblem(task, fmt.Sprintf("needs its longest log: start nodes [%d], or run `kshard recover shard %d`", holder.ID, shard.ID))
			if isHolderLost {
				w.replaceShard(task, admin.RecoverShardRequest{Shard: shard.ID}, replicated, followers)
			}
			w.restartMachines(holder)
			w.requestAllKeys(task, wire.MutationNone)
		})
	}
}

// The entry was never acknowledged, but no disk shows that.
func TestMajorityElectsALeaderWithoutTheLongestLogAfterACatalogRecovery(t *testing.T) {
	expectLossyFailure(t, 1, "has no leader", func(w *lossyWorkload, task *eventloop.Task) (violation error) {
		w.isPaused = true
		shard := w.getState().FindShard(w.getState().Routing.FindRoute(keys[0]).Shard)
		holder := w.appendOnlyToLeader(task, shard)
		w.recoverAfterPowerLoss(task)
		w.restartMachines(excludeMachines(w.machines, holder)...)
		task.Sleep(10 * time.Second)
		if !slices.ContainsFunc(excludeMachines(w.listReplicaMachines(shard), holder), func(m *machine) bool {
			group := m.process.Host.FindGroup(shard.ID)
			return group != nil && group.IsLeader()
		}) {
			violation = fmt.Errorf("shard %d has no leader", shard.ID)
		}
		w.restartMachines(holder)
		w.requestAllKeys(task, wire.MutationNone)
		return violation
	})
}

func TestShardRecoversIfTheLongestLogIsCopiedAfterACatalogRecovery(t *testing.T) {
	runLossySeeds(t, 2, func(w *lossyWorkload, task *eventloop.Task) {
		replicated := w.recordReplicatedRevisions(task)
		w.isPaused = true
		shard := w.getState().FindShard(w.getState().Routing.FindRoute(keys[0]).Shard)
		holder := w.appendOnlyToLeader(task, shard)
		lost := excludeMachines(w.listReplicaMachines(shard), holder)[0]
		w.recoverAfterPowerLoss(task)
		w.loseDisk(lost)
		holder.fileIdentity++
		w.restartMachines(w.machines...)
		task.Sleep(10 * time.Second)
		w.replaceShard(task, admin.RecoverShardRequest{Shard: shard.ID}, replicated, []*machine{holder})
		w.requestAllKeys(task, wire.MutationNone)
	})
}

// waitForProblem returns once the status has a problem with expectedText.
func (w *lossyWorkload) waitForProblem(task *eventloop.Task, expectedText string) {
	w.waitUntil(task, "the problem "+expectedText, func() bool {
		var status admin.Status
		err := w.callController(task, w.drawProcess(cluster.RoleGateway), admin.MethodStatus, struct{}{}, &status)
		return err == nil && slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool { return strings.Contains(problem.Description, expectedText) })
	})
}

// recoverAfterPowerLoss crashes all machines, and applies one plan to all disks.
func (w *lossyWorkload) recoverAfterPowerLoss(task *eventloop.Task) *recovery.Plan {
	for _, m := range w.machines {
		if m.process != nil {
			w.killProcess(m)
		}
		m.bootRecord.RestartMachine()
	}
	return w.recoverStoppedCluster(task)
}

// recoverStoppedCluster applies one plan to all disks.
func (w *lossyWorkload) recoverStoppedCluster(task *eventloop.Task) *recovery.Plan {
	w.world.Filter, w.network.sentSteps = w.network.filterMessage, nil
	disks := slices.Concat(w.listMachines(cluster.RoleCoordinator), w.listMachines(cluster.RoleStorage))
	plan := w.buildPlan(task, disks)
	w.applyPlan(task, disks, plan)
	task.Sleep(2 * time.Second) // Unlike TCP, the network would deliver their last messages to the next processes.
	return plan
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
	source := w.machines[slices.Index(listIDs(w.machines), w.recoverStoppedCluster(task).State.FindRecovery(shard).Source.GetNode())]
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
