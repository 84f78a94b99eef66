package raftgroup

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// replicaSpecification describes a replica to create. One without founders starts empty and
// receives a snapshot.
type replicaSpecification struct {
	shard    domain.ShardID
	id       domain.ReplicaID
	founders []domain.ReplicaID
	seed     []byte
	// source, unless zero, is the replica of another shard with whose data the group is founded.
	source domain.ReplicaID
}

// Bootstrap creates a founding replica of a group that the catalog cannot describe yet. It does
// nothing if this disk has or ever had a replica.
func (h *Host) Bootstrap(shard domain.ShardID, id domain.ReplicaID, founders []domain.ReplicaID, seed []byte) {
	h.bootstrap = &replicaSpecification{shard: shard, id: id, founders: founders, seed: seed}
	h.wakeLifecycle()
}

// Reconcile creates and deletes replicas until they match what state assigns to this disk. The
// seed of a shard is its InitialSpans as JSON.
func (h *Host) Reconcile(state *cluster.State) {
	h.desiredState = state
	h.stopReplacedReplicas()
	h.wakeLifecycle()
}

func (h *Host) wakeLifecycle() {
	h.hasWork = true
	h.lifecycleWakes.Broadcast()
}

func (h *Host) isStopping() bool { return h.diskFailure != nil || h.onClosed != nil }

// runLifecycle is the only code that opens, creates and deletes replicas. Each iteration covers
// the life of one disk.
func (h *Host) runLifecycle(task *eventloop.Task) {
	for {
		err := h.startDisk(task)
		for h.hasWork = true; err == nil && !h.isStopping(); {
			if h.hasWork {
				h.hasWork = false
				err = h.reconcileReplicas(task)
			} else {
				h.lifecycleWakes.Wait(task, time.Hour)
			}
		}
		if err != nil {
			h.reportError(err)
		}
		h.stopDisk(task)
		err = h.log.Close()
		if h.onClosed != nil {
			h.onClosed()
			return
		}
		if h.diskFailure == nil {
			return // reportError halted the node.
		}
		if h.diskFailure, h.bootstrap = nil, nil; err == nil {
			h.databases.backgroundError.Store(nil)
			err = h.replaceDisk()
		}
		if err != nil {
			h.loop.Halt(fmt.Errorf("replace the store in %q: %w", h.options.Directory, err))
			return
		}
		h.writer.resume()
	}
}

func (h *Host) startDisk(task *eventloop.Task) (err error) {
	if err := h.moveLastFork(); err != nil {
		return err
	}
	h.loop.StartTask(h.raiseForkAlarms)
	if description := h.log.GetValue(wal.LostTailKey); description != nil {
		h.loop.Logger.Error("the end of the log is damaged; its replicas vote only after they have caught up", "error", string(description))
		h.alarms.raiseAlarm(0, cluster.AlarmDamagedLog, string(description))
	}
	var inUse []string
	for _, record := range slices.Clone(h.manifest.Replicas) {
		var opened *database
		task.RunInBackground(func() { opened, err = h.databases.openDatabase(record) })
		if isDamage(err) {
			h.rebuilder.startRebuild(record, err)
		} else if err != nil {
			return err
		} else if err := h.addGroup(opened); err != nil {
			return err
		}
		inUse = append(inUse, record.getDirectoryName())
	}
	diskCheck{h}.checkDisk(task)
	if h.isStopping() {
		return nil
	}
	if task.RunInBackground(func() { err = h.files.removeDirectories(h.files.getStorePath(""), replicaPrefix, inUse) }); err != nil || h.isStopping() {
		return err
	}
	h.setVerified(true)
	h.loop.StartTask(h.fetchCatalogVersion)
	h.scrubber.task = h.loop.StartTask(h.scrubber.runPasses)
	for _, group := range h.groups {
		group.start()
	}
	return nil
}

func (h *Host) stopDisk(task *eventloop.Task) {
	h.isVerified = false
	h.scrubber.task.Cancel()
	for _, record := range h.manifest.Replicas {
		h.stopReplica(record.Shard, retention{shouldFlush: h.diskFailure == nil})
	}
	for len(h.databases.retiring) > 0 || !h.writer.suspendIfIdle() {
		task.Sleep(time.Millisecond)
	}
}

// stopReplica ends the group or the rebuild of shard.
func (h *Host) stopReplica(shard domain.ShardID, policy retention) {
	if r := h.rebuilder.findRebuild(shard); r != nil {
		r.stopRebuild()
	} else if index, found := h.findGroupIndex(shard); found {
		group := h.groups[index]
		h.groups = slices.Delete(slices.Clone(h.groups), index, index+1)
		group.close(policy)
	}
}

func (h *Host) addGroup(opened *database) error {
	group, err := newGroup(h, opened)
	if err != nil {
		h.databases.retireDatabase(opened, retention{})
		if !isDamage(err) {
			return fmt.Errorf("open replica of shard %d: %w", opened.record.Shard, err)
		}
		h.rebuilder.startRebuild(opened.record, err)
		return nil
	}
	if opened.wasDisputed {
		h.alarms.raiseDisputeAlarm(opened.record, "found before the last restart; the next comparison lists the checksums")
	}
	index, _ := h.findGroupIndex(group.Shard)
	// Callers may be iterating over the old slice.
	h.groups = slices.Insert(slices.Clone(h.groups), index, group)
	if h.isVerified {
		group.start()
	}
	h.stopReplacedReplicas()
	return nil
}

func (h *Host) reconcileReplicas(task *eventloop.Task) (err error) {
	if specification := h.bootstrap; specification != nil && h.manifest.CatalogVersion == 0 && len(h.manifest.Replicas) == 0 {
		if task.RunInBackground(func() { err = h.files.checkNoQuarantine() }); err != nil {
			return err
		}
		if err = h.createReplica(task, *specification); err != nil {
			return err
		}
	}
	for _, r := range h.rebuilder.rebuilds {
		if r.fetched == nil {
			continue
		}
		if err := r.installReplacement(task); err != nil {
			return err
		}
	}
	if err = h.preserveForkedReplicas(task); err != nil {
		return err
	}
	state := h.desiredState
	if state == nil || state.Version == 0 || state.Version < h.manifest.CatalogVersion {
		h.suspicion.noteReconciledState(0) // That version assigns no replica.
		return nil
	}
	if state.Sequencer.Base < state.GetLastRecoveryRevision() {
		return nil // A successor must not serve while the shard that it replaces can get revisions.
	}
	assigned, hasFormerReplicas := h.listAssignedReplicas(state)
	if err := h.followRecoveries(task, state, assigned); err != nil {
		return err
	}
	for _, record := range slices.Clone(h.manifest.Replicas) {
		if state.FindRecovery(record.Shard) != nil {
			continue // followRecoveries still needs it.
		}
		if !slices.ContainsFunc(assigned, func(s replicaSpecification) bool { return s.id == record.ID }) && h.canDeleteReplica(task, state.FindShard(record.Shard)) {
			h.manifest.CatalogVersion = state.Version
			if err := h.deleteReplica(task, record); err != nil {
				return err
			}
		}
	}
	for _, specification := range assigned {
		if h.manifest.findReplica(specification.shard) == nil && !h.isStopping() {
			h.manifest.CatalogVersion = state.Version
			if err = h.createReplica(task, specification); err != nil {
				return err
			}
		}
	}
	if !h.isStopping() {
		h.suspicion.noteReconciledState(state.Version)
	}
	return h.quarantines.removeReplacedQuarantines(task, state, hasFormerReplicas)
}

// listAssignedReplicas also reports whether state still lists replicas on former disks of this node.
func (h *Host) listAssignedReplicas(state *cluster.State) (assigned []replicaSpecification, hasFormerReplicas bool) {
	for _, shard := range state.Shards {
		for _, replica := range shard.Replicas {
			if replica.ID.GetNode() != h.loop.ID {
				continue
			}
			if replica.Disk != h.witness.own.Disk {
				hasFormerReplicas = true
				continue
			}
			specification := replicaSpecification{shard: shard.ID, id: replica.ID}
			if shard.ID != domain.CatalogShard && slices.Contains(shard.Founders, replica.ID) {
				specification.founders = shard.Founders
				specification.seed, _ = json.Marshal(shard.InitialSpans) // strings always encode
				if origin := state.FindOrigin(shard.ID); origin != nil {
					specification.source = origin.Source
				}
			}
			assigned = append(assigned, specification)
		}
	}
	return assigned, hasFormerReplicas
}

func (h *Host) createReplica(task *eventloop.Task, specification replicaSpecification) (err error) {
	record := replicaRecord{Shard: specification.shard, ID: specification.id}
	var applied appliedState
	if len(specification.founders) > 0 && specification.source == 0 {
		// Starting above index zero means that later members always need a snapshot, which
		// carries the seed.
		applied = appliedState{Index: 1, Term: 1, Voters: specification.founders}
	}
	var created *database
	if task.RunInBackground(func() { created, err = h.databases.createDatabase(record, applied, specification.seed) }); err != nil {
		return err
	}
	h.suspicion.noteCreatedReplica(record, len(specification.founders) > 0)
	return h.startCreatedReplica(task, created)
}

// startCreatedReplica commits a new replica, whose log starts after the state of its flushed database.
func (h *Host) startCreatedReplica(task *eventloop.Task, created *database) error {
	h.recordReplica(created.record)
	h.writer.addUpdate(created.buildFirstUpdate())
	task.Wait(h.writer.addCallback)
	h.loop.Logger.Info("created replica", "shard", created.record.Shard, "is_founder", created.flushed.Index > 0)
	return h.addGroup(created)
}

func (d *database) buildFirstUpdate() wal.Update {
	return wal.Update{
		Replica:   d.record.ID,
		Reset:     &wal.Position{Index: d.flushed.Index, Term: d.flushed.Term},
		HardState: &raftpb.HardState{Term: new(d.flushed.Term), Commit: new(d.flushed.Index)},
	}
}

func (h *Host) deleteReplica(task *eventloop.Task, record replicaRecord) error {
	h.stopReplica(record.Shard, retention{})
	h.recordReplica(replicaRecord{Shard: record.Shard})
	h.writer.addUpdate(wal.Update{Replica: record.ID, Remove: true})
	task.Wait(h.writer.addCallback)
	h.loop.Logger.Info("deleted replica", "shard", record.Shard)
	h.alarms.resolveAlarms(record.Shard, cluster.ReplicaAlarmKinds...)
	return h.databases.removeDatabases(task, record.ID)
}

// removeDatabases deletes the directories of the stopped replica id that are not in keep.
func (s *databaseSet) removeDatabases(task *eventloop.Task, id domain.ReplicaID, keep ...string) (err error) {
	s.waitForRetiredDatabases(task, id)
	task.RunInBackground(func() { err = s.files.removeDirectories(s.files.getStorePath(""), getDirectoryPrefix(id), keep) })
	return err
}

// stopDamagedGroups replaces each group whose database has failed with a rebuild.
func (h *Host) stopDamagedGroups() {
	for _, group := range h.groups {
		if cause := group.database.getDamage(); cause != nil && !group.isStopped {
			// A diverged database is kept, and must then be complete without the log.
			h.stopReplica(group.Shard, retention{shouldFlush: errors.Is(cause, errDiverged)})
			h.rebuilder.startRebuild(group.database.record, cause)
		}
	}
}
