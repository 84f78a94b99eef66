package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// addShardWithLostFounders creates a shard of which two of the three founders have lost their disks.
func (c topology) addShardWithLostFounders(task *eventloop.Task) domain.ShardID {
	selected, id := c.storageNodes[0], c.getState().LastShardID+1
	c.addMachines(2, cluster.RoleStorage)
	lost := c.machines[len(c.machines)-2:]
	c.restartMachines(lost...)
	c.waitUntil(task, "the new nodes to register", func() bool { return canLoseDisk(c.simulation, lost[0]) && canLoseDisk(c.simulation, lost[1]) })
	for _, m := range lost {
		crashAndReplaceDisk(c.simulation, m, vfs.NewCrashableMem())
	}
	c.runOnCoordinator(func(task *eventloop.Task, p *process) {
		c.executeCommand(task, p, catalogstate.AddShards{FirstID: id, Nodes: [][]domain.NodeID{{selected.ID, lost[0].ID, lost[1].ID}}})
	})
	c.waitUntil(task, "one founder to create its replica", func() bool { return selected.process.Host.FindGroup(id) != nil })
	c.restartMachines(lost...)
	return id
}

func TestShardWithLostFoundersCanBeRemoved(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		id := c.addShardWithLostFounders(task)
		removeShardWithLostFounders(c.simulation, task, c.getState().FindShard(id))
		assert.Nil(t, c.getState().FindShard(id))
	})
}

func TestKnownIssueShardWithLostFoundersGetsNoLeader(t *testing.T) {
	var violation error
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		id := c.addShardWithLostFounders(task)
		if !c.pollUntil(task, 30*time.Second, func() bool {
			return c.getState().FindShard(id) == nil || slices.ContainsFunc(c.listMachines(cluster.RoleStorage), func(m *machine) bool {
				return m.process.Host.FindGroup(id) != nil && m.process.Host.FindGroup(id).IsLeader()
			})
		}) {
			violation = errors.New("the new shard has no leader")
			removeShardWithLostFounders(c.simulation, task, c.getState().FindShard(id))
		}
	})
	knownissue.ExpectFailure(t, violation, "has no leader")
}

func TestRecoveryDuringTheCreationOfAShardLeavesNoFork(t *testing.T) {
	runLossySeedSequence(t, 1, 1, 1, func(w *lossyWorkload, task *eventloop.Task) {
		w.isPaused = true
		task.Sleep(3 * time.Second)
		founders, id := w.listMachines(cluster.RoleStorage)[:3], w.getState().LastShardID+1
		w.crashMachines(founders[1:]...)
		w.runOnCoordinator(func(task *eventloop.Task, p *process) {
			w.executeCommand(task, p, catalogstate.AddShards{FirstID: id, Nodes: [][]domain.NodeID{listIDs(founders)}})
		})
		w.waitUntil(task, "one founder to create its replica", func() bool { return founders[0].process.Host.FindGroup(id) != nil })
		assert.NotNil(t, w.recoverAfterPowerLoss(task).State.FindRecovery(id))
		w.restartMachines(w.machines...)
		w.waitUntil(task, "the founder to delete its replica", func() bool {
			task.Sleep(5 * time.Second)
			return founders[0].process.Host.GetDisk() != 0 && founders[0].process.Host.FindGroup(id) == nil
		})
		assert.False(t, hasFileWithPrefix(founders[0], dataDirectory, "fork-"))
	})
}

func TestLosslessRecoveryLeavesNoForkOfARemovedShard(t *testing.T) {
	runLossySeedSequence(t, 1, 1, 1, func(w *lossyWorkload, task *eventloop.Task) {
		shard := w.getState().FindShard(w.getState().Routing.FindRoute(keys[0]).Shard)
		absent := w.listReplicaMachines(shard)[0]
		w.crashMachines(absent)
		w.waitUntil(task, "the removal", func() bool {
			_ = w.callController(task, w.drawProcess(cluster.RoleGateway), admin.MethodRemoveShard, admin.ShardRequest{Shard: shard.ID}, new(any))
			return w.getState().FindShard(shard.ID) == nil
		})
		w.isPaused = true
		task.Sleep(10 * time.Second)
		assert.False(t, w.recoverAfterPowerLoss(task).MayLoseKeys)
		w.restartMachines(w.machines...)
		w.waitUntil(task, "the replica to be kept without an alarm", func() bool { return hasFileWithPrefix(absent, dataDirectory, "removed-shard-") })
		assert.False(t, hasFileWithPrefix(absent, dataDirectory, "fork-"))
	})
}

func TestLosslessRecoveryKeepsTheForksOfAShardReplacedAfterALostMajority(t *testing.T) {
	runLossySeedSequence(t, 1, 1, 1, func(w *lossyWorkload, task *eventloop.Task) {
		replicated := w.recordReplicatedRevisions(task)
		shard := w.getState().FindShard(w.getState().Routing.FindRoute(keys[0]).Shard)
		members := w.listReplicaMachines(shard)
		survivor, absent := members[0], members[1:]
		w.crashMachines(survivor)
		task.Sleep(3 * time.Second)
		w.crashMachines(absent...)
		w.restartMachines(survivor)
		task.Sleep(6 * time.Second) // The controller must not select the absent nodes.
		w.replaceShard(task, admin.RecoverShardRequest{Shard: shard.ID}, replicated, []*machine{survivor})
		w.isPaused = true
		task.Sleep(10 * time.Second)
		assert.False(t, w.recoverAfterPowerLoss(task).MayLoseKeys)
		w.restartMachines(w.machines...)
		for _, m := range absent {
			w.waitUntil(task, "a returned node to remove its replica from the store", func() bool { return !hasReplicaDirectory(m, shard) })
			assert.True(t, hasFileWithPrefix(m, dataDirectory, "fork-shard-"), "node %d has no fork", m.ID)
		}
	})
}

// No replica can prove that the last entry of the former leader was never committed.
func TestKnownIssueLosslessRecoveryLeavesAForkOfAFormerLeader(t *testing.T) {
	runLossySeedSequence(t, 1, 1, 1, func(w *lossyWorkload, task *eventloop.Task) {
		w.isPaused = true
		task.Sleep(3 * time.Second)
		shard, filter := w.getState().FindShard(w.getState().Routing.FindRoute(keys[0]).Shard), w.world.Filter
		leader := w.appendOnlyToLeader(task, shard)
		w.crashMachines(leader)
		task.Sleep(200 * time.Millisecond)
		w.world.Filter = filter
		w.moveFirstKey(task, func(moves []cluster.Move) bool { return len(moves) == 0 })
		task.Sleep(3 * time.Second)
		assert.False(t, w.recoverAfterPowerLoss(task).MayLoseKeys)
		w.restartMachines(w.machines...)
		w.waitUntil(task, "the former leader to remove its replica from the store", func() bool { return !hasReplicaDirectory(leader, shard) })
		var violation error
		if hasFileWithPrefix(leader, dataDirectory, "fork-shard-") {
			violation = errors.New("the former leader has a fork, although no write is lost")
		}
		knownissue.ExpectFailure(t, violation, "has a fork")
	})
}
