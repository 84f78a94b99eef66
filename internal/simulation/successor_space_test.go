package simulation

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// smallDisk is half empty, but has no space for a copy of a replica until isEnlarged is set or the replaced replica is deleted.
type smallDisk struct {
	vfs.FS
	isEnlarged *atomic.Bool
	// replacedPrefix starts the name of the replaced replica's directory. If it is empty, no deletion frees space.
	replacedPrefix string
}

func (d smallDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	names, _ := d.List(d.PathJoin(dataDirectory, "store"))
	if d.isEnlarged.Load() || !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, d.replacedPrefix) }) {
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
		prefixesByNode := map[domain.NodeID]string{}
		if replacedID = shard.ID; hasLongerLog {
			w.appendOnlyToLeader(task, shard)
			for _, replica := range shard.Replicas {
				prefixesByNode[replica.ID.GetNode()] = fmt.Sprintf("replica-%x-", uint64(replica.ID))
			}
		}
		for _, m := range w.listMachines(cluster.RoleStorage) {
			m.wrapFS = func(fs vfs.FS) vfs.FS { return smallDisk{fs, &isEnlarged, prefixesByNode[m.ID]} }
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
	runLossySeedSequence(t, 1, 1, 1, func(w *lossyWorkload, task *eventloop.Task) { assert.True(t, w.recoverOnSmallDisks(task, true)) })
}
