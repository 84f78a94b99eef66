package simulation

import (
	"errors"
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
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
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
// divergeLogs is nil for equal logs.
func (w *lossyWorkload) recoverOnSmallDisks(task *eventloop.Task, divergeLogs func(*cluster.Shard)) bool {
	var replacedID domain.ShardID
	var isEnlarged atomic.Bool
	defer isEnlarged.Store(true)
	w.restartMachines(w.recoverWithoutSource(task, func(shard *cluster.Shard) {
		prefixesByNode := map[domain.NodeID]string{}
		if replacedID = shard.ID; divergeLogs != nil {
			divergeLogs(shard)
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
	runLossySeedSequence(t, 1, 1, 1, func(w *lossyWorkload, task *eventloop.Task) { assert.True(t, w.recoverOnSmallDisks(task, nil)) })
}

func TestSuccessorOfUnequalLogsNeedsNoSpaceForACopy(t *testing.T) {
	runLossySeedSequence(t, 1, 1, 1, func(w *lossyWorkload, task *eventloop.Task) {
		assert.True(t, w.recoverOnSmallDisks(task, func(shard *cluster.Shard) { w.appendOnlyToLeader(task, shard) }))
	})
}

// The former leader may have a lost write, and the follower has the only second copy of the later entries, so neither yields its space.
func TestKnownIssueSuccessorOfThreeDifferentLogsNeedsSpaceForACopy(t *testing.T) {
	runLossySeedSequence(t, 1, 1, 1, func(w *lossyWorkload, task *eventloop.Task) {
		var violation error
		if !w.recoverOnSmallDisks(task, func(shard *cluster.Shard) {
			filter := w.world.Filter
			former := w.appendOnlyToLeader(task, shard)
			w.world.Filter = filter
			defer w.network.partitionMachines([]*machine{former}, excludeMachines(w.machines, former))()
			task.Sleep(5 * time.Second)
			w.appendOnlyToLeader(task, shard)
		}) {
			violation = errors.New("the successor has no leader")
		}
		knownissue.ExpectFailure(t, violation, "has no leader")
	})
}
