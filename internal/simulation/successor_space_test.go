package simulation

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// smallDisk is half empty, but has no space for a copy of a replica until isEnlarged is set.
type smallDisk struct {
	vfs.FS
	isEnlarged *atomic.Bool
}

func (d smallDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.isEnlarged.Load() {
		return d.FS.GetDiskUsage(path)
	}
	return vfs.DiskUsage{TotalBytes: 2 << 10, AvailBytes: 1 << 10}, nil
}

// recoverOnSmallDisks reports whether the successor of a catalog recovery has a leader before the disks are enlarged.
func (w *lossyWorkload) recoverOnSmallDisks(task *eventloop.Task, hasLongerLog bool) bool {
	var replacedID domain.ShardID
	var isEnlarged atomic.Bool
	defer isEnlarged.Store(true)
	w.restartMachines(w.recoverWithoutSource(task, func(shard *cluster.Shard) {
		if replacedID = shard.ID; hasLongerLog {
			w.appendOnlyToLeader(task, shard)
		}
		for _, m := range w.listMachines(cluster.RoleStorage) {
			m.wrapFS = func(fs vfs.FS) vfs.FS { return smallDisk{fs, &isEnlarged} }
		}
	}))
	task.Sleep(30 * time.Second)
	successor := w.getState().FindShard(w.getState().FindRecovery(replacedID).Successor)
	group := w.findLeader(successor).process.Host.FindGroup(successor.ID)
	return group != nil && group.IsLeader()
}

func TestSuccessorOfEqualLogsNeedsNoSpaceForACopy(t *testing.T) {
	runLossySeedSequence(t, 1, 1, 1, func(w *lossyWorkload, task *eventloop.Task) { assert.True(t, w.recoverOnSmallDisks(task, false)) })
}

func TestSuccessorOfUnequalLogsNeedsNoSpaceForACopy(t *testing.T) {
	const symptom = "the successor has no leader"
	expectLossyFailure(t, 1, symptom, func(w *lossyWorkload, task *eventloop.Task) error {
		if !w.recoverOnSmallDisks(task, true) {
			return errors.New(symptom)
		}
		return nil
	})
}
