package rafthost

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// diskState is the phase in the life of the open disk.
//
//	diskChecking -> diskVerified  startDisk: the witnesses know no write that the disk lacks
//	any other    -> diskFailed    reportDamage: the log has lost writes
//	any other    -> diskClosing   stopDisk, unless the disk has failed; the process then ends
//	diskFailed   -> diskChecking  runLifecycle: the store is moved aside, and an empty one has a new identity
//
// Groups send and receive messages only in diskVerified. In diskFailed they process no raft.Ready, and no database is flushed.
type diskState uint8

const (
	diskChecking diskState = iota
	diskVerified
	diskFailed
	diskClosing
)

func (h *Host) isVerified() bool { return h.diskState == diskVerified }

// setDiskState calls the disk listeners if the result of GetDisk changes, unless the process ends.
func (h *Host) setDiskState(next diskState) {
	wasVerified := h.isVerified()
	if h.diskState = next; h.isVerified() != wasVerified && next != diskClosing {
		for _, listener := range h.diskListeners {
			listener()
		}
	}
}

func (h *Host) reportDamage(err error) {
	if h.diskState != diskFailed {
		h.loop.Logger.Error("disk is damaged or rolled back; its replicas will be replaced", "error", err)
		h.store.Alarms.RaiseAlarm(0, cluster.AlarmDamagedLog, err.Error())
		h.diskFailure = err
		h.setDiskState(diskFailed)
		h.wakeLifecycle()
	}
}

// Bootstrap creates a founding replica of a group that the catalog cannot describe yet. It does
// nothing if this disk has or ever had a replica.
func (h *Host) Bootstrap(shard domain.ShardID, id domain.ReplicaID, founders []domain.ReplicaID, seed []byte) {
	h.reconciler.bootstrap = &replicaSpecification{shard: shard, id: id, founders: founders, seed: seed}
	h.wakeLifecycle()
}

// Reconcile creates and deletes replicas until they match what state assigns to this disk. The
// seed of a shard is its InitialSpans as JSON.
func (h *Host) Reconcile(state *cluster.State) {
	h.reconciler.desiredState = state
	h.reconciler.stopReplacedReplicas()
	h.witness.StartMerge() // The node may have become a witness, and its predecessor is about to leave.
	h.wakeLifecycle()
}

func (h *Host) wakeLifecycle() {
	h.hasWork = true
	h.lifecycleWakes.Broadcast()
}

func (h *Host) isStopping() bool { return h.diskState == diskFailed || h.onClosed != nil }

// runLifecycle is the only code that opens, creates and deletes replicas. Each iteration covers
// the life of one disk.
func (h *Host) runLifecycle(task *eventloop.Task) {
	for {
		err := h.startDisk(task)
		for h.hasWork = true; err == nil && !h.isStopping(); {
			if h.hasWork {
				h.hasWork = false
				err = h.reconciler.reconcileReplicas(task)
			} else {
				h.lifecycleWakes.Wait(task, time.Hour)
			}
		}
		if err != nil {
			h.reportError(err)
		}
		h.stopDisk(task)
		err = h.store.GetLog().Close()
		if h.onClosed != nil {
			h.onClosed()
			return
		}
		if h.diskState != diskFailed {
			return // reportError halted the node.
		}
		cause := h.diskFailure
		h.setDiskState(diskChecking)
		if h.diskFailure, h.reconciler.bootstrap = nil, nil; err == nil {
			_ = h.store.TakeBackgroundError() // It belongs to the failed disk.
			err = h.replaceDisk()
		}
		if err != nil {
			h.loop.Halt(fmt.Errorf("replace the store in %q: %w", h.options.Directory, err))
			return
		}
		if errors.Is(cause, errForkedCatalog) {
			h.loop.Halt(cause)
			return
		}
		h.store.ResumeWrites()
	}
}

func (h *Host) startDisk(task *eventloop.Task) error {
	if err := h.forkArchiver.moveLastFork(); err != nil {
		return err
	}
	h.loop.StartTask(h.forkArchiver.reportPreservedDatabases)
	if description := h.store.GetLog().GetValue(wal.LostTailKey); description != nil {
		h.loop.Logger.Error("the end of the log is damaged; its replicas vote only after they have caught up", "error", string(description))
		h.store.Alarms.RaiseAlarm(0, cluster.AlarmDamagedLog, string(description))
	}
	inUse, err := h.openReplicas(task)
	if err != nil {
		return err
	}
	h.checkDisk(task)
	if h.isStopping() {
		return nil
	}
	if task.RunInBackground(func() { err = h.store.RemoveUnusedDatabases(inUse) }); err != nil || h.isStopping() {
		return err
	}
	h.setDiskState(diskVerified)
	h.loop.StartTask(h.fetchCatalogVersion)
	h.reconciler.resumePendingDrains()
	h.groups.GetScrubber().StartPasses()
	for _, group := range h.ListGroups() {
		group.StartElections()
	}
	return nil
}

// openReplicas starts the group or the rebuild of each stored replica, and returns their directories. An open is a chain of
// small reads and syncs, each of which is slow while other nodes load their caches from the same disk, so several overlap.
func (h *Host) openReplicas(task *eventloop.Task) (directoryNames []string, err error) {
	const maxOpenCount = 8
	for records := range slices.Chunk(h.store.ListReplicas(), maxOpenCount) {
		databases, errs := make([]*raftstore.Database, len(records)), make([]error, len(records))
		task.RunParallel(len(records), func(child *eventloop.Task, index int) {
			child.RunInBackground(func() { databases[index], errs[index] = h.store.OpenDatabase(records[index]) })
		})
		for index, record := range records {
			if raftstore.IsDamage(errs[index]) {
				h.groups.GetRebuilder().StartRebuild(record, errs[index])
			} else if errs[index] != nil {
				err = cmp.Or(err, errs[index])
			} else {
				err = cmp.Or(err, h.groups.AddGroup(databases[index])) // After an error too, so that stopDisk closes the database.
			}
			directoryNames = append(directoryNames, record.GetDirectoryName())
		}
		if err != nil {
			return nil, err
		}
	}
	return directoryNames, nil
}

func (h *Host) stopDisk(task *eventloop.Task) {
	if h.diskState != diskFailed {
		h.setDiskState(diskClosing)
	}
	h.groups.GetScrubber().StopPasses()
	for _, record := range h.store.ListReplicas() {
		h.groups.StopReplica(record.Shard, raftstore.Retention{ShouldFlush: h.diskState != diskFailed})
	}
	task.WaitUntil(time.Millisecond, func() bool { return !h.store.HasRetiringDatabases() && h.store.SuspendIfIdle() })
}
