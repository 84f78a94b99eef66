package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
)

func TestRecoveryDuringTheCreationOfAShardLeavesNoFork(t *testing.T) {
	runLossySeedSequence(t, 1, 1, 1, func(w *lossyWorkload, task *eventloop.Task) {
		w.isPaused = true
		task.Sleep(3 * time.Second)
		founders, id := w.listMachines(cluster.RoleStorage)[:3], w.getState().LastShardID+1
		w.crashMachines(founders[1:]...)
		w.runOnCoordinator(func(task *eventloop.Task, p *process) {
			w.executeCommand(task, p, catalog.AddShards{FirstID: id, Nodes: [][]domain.NodeID{listIDs(founders)}})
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
