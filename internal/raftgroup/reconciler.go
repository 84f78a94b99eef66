package raftgroup

import (
	"encoding/json"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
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

// reconciler creates and deletes the replicas of a node until they match the catalog. Its methods that
// take a task run only in Host.runLifecycle.
type reconciler struct {
	loop         *eventloop.Loop
	files        storeFiles
	databases    *databaseSet
	writer       *logWriter
	rebuilder    *rebuilder
	forkArchiver *forkArchiver
	quarantines  *quarantineList
	alarms       *alarmList
	suspicion    *suspicion
	manifest     *manifest
	space        *spaceMonitor
	// mark is the disk's, and only read.
	mark *witness.DurableLSN
	host interface {
		getLog() *wal.Log
		describeLog(id domain.ReplicaID, voters []domain.ReplicaID) wire.ReplicaLog
		readRecoveries() ([]cluster.Recovery, error)
		SetValue(key string, value []byte, done func())
		recordReplica(record replicaRecord)
		FindGroup(shard domain.ShardID) *Group
		ListGroups() []*Group
		addGroup(opened *database) error
		stopReplica(shard domain.ShardID, policy retention)
		stopReplicaForDeletion(task *eventloop.Task, shard domain.ShardID)
		isStopping() bool
		wakeLifecycle()
	}

	desiredState *cluster.State
	bootstrap    *replicaSpecification
}

func (c *reconciler) reconcileReplicas(task *eventloop.Task) (err error) {
	if specification := c.bootstrap; specification != nil && c.manifest.CatalogVersion == 0 && len(c.manifest.Replicas) == 0 {
		if task.RunInBackground(func() { err = c.files.checkNoQuarantine() }); err != nil {
			return err
		}
		if err = c.createReplica(task, *specification); err != nil {
			return err
		}
	}
	for _, r := range c.rebuilder.rebuilds {
		if r.fetched == nil {
			continue
		}
		if err := r.installReplacement(task); err != nil {
			return err
		}
	}
	if err = c.forkArchiver.preserveForkedReplicas(task); err != nil {
		return err
	}
	state := c.desiredState
	if state == nil || state.Version == 0 || state.Version < c.manifest.CatalogVersion {
		c.suspicion.noteReconciledState(0) // That version assigns no replica.
		return nil
	}
	if state.Sequencer.Base < state.GetLastRecoveryRevision() {
		return nil // A successor must not serve while the shard that it replaces can get revisions.
	}
	assigned, hasFormerReplicas := c.listAssignedReplicas(state)
	if err := c.followRecoveries(task, state, assigned); err != nil {
		return err
	}
	for _, record := range slices.Clone(c.manifest.Replicas) {
		if state.FindRecovery(record.Shard) != nil {
			continue // followRecoveries still needs it.
		}
		if state.FindShard(record.Shard) == nil && record.Shard > state.LastShardID {
			continue // state has never created the shard, so it is from a fork of the catalog.
		}
		if !slices.ContainsFunc(assigned, func(s replicaSpecification) bool { return s.id == record.ID }) && c.canDeleteReplica(task, state.FindShard(record.Shard)) {
			c.manifest.CatalogVersion = state.Version
			if state.FindShard(record.Shard) == nil {
				if err := c.preserveUndrainedReplica(task, record); err != nil {
					return err
				}
			}
			if err := c.deleteReplica(task, record); err != nil {
				return err
			}
		}
	}
	for _, specification := range assigned {
		if c.manifest.findReplica(specification.shard) == nil && !c.host.isStopping() {
			c.manifest.CatalogVersion = state.Version
			if err = c.createReplica(task, specification); err != nil {
				return err
			}
		}
	}
	if !c.host.isStopping() {
		c.suspicion.noteReconciledState(state.Version)
	}
	return c.quarantines.removeReplacedQuarantines(task, state, hasFormerReplicas)
}

// listAssignedReplicas also reports whether state still lists replicas on former disks of this node.
func (c *reconciler) listAssignedReplicas(state *cluster.State) (assigned []replicaSpecification, hasFormerReplicas bool) {
	for _, shard := range state.Shards {
		for _, replica := range shard.Replicas {
			if replica.ID.GetNode() != c.loop.ID {
				continue
			}
			if replica.Disk != c.mark.Disk {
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

func (c *reconciler) createReplica(task *eventloop.Task, specification replicaSpecification) (err error) {
	record := replicaRecord{Shard: specification.shard, ID: specification.id}
	var applied appliedState
	if len(specification.founders) > 0 && specification.source == 0 {
		// Starting above index zero means that later members always need a snapshot, which
		// carries the seed.
		applied = appliedState{Index: 1, Term: 1, Voters: specification.founders}
	}
	var created *database
	if task.RunInBackground(func() { created, err = c.databases.createDatabase(record, applied, specification.seed) }); err != nil {
		return err
	}
	c.suspicion.noteCreatedReplica(record, len(specification.founders) > 0)
	return c.startCreatedReplica(task, created)
}

// startCreatedReplica commits a new replica, whose log starts after the state of its flushed database.
func (c *reconciler) startCreatedReplica(task *eventloop.Task, created *database) error {
	c.host.recordReplica(created.record)
	c.writer.addUpdate(created.buildFirstUpdate())
	task.Wait(c.writer.addCallback)
	c.loop.Logger.Info("created replica", "shard", created.record.Shard, "is_founder", created.flushed.Index > 0)
	return c.host.addGroup(created)
}

func (d *database) buildFirstUpdate() wal.Update {
	return wal.Update{
		Replica:   d.record.ID,
		Reset:     &wal.Position{Index: d.flushed.Index, Term: d.flushed.Term},
		HardState: &raftpb.HardState{Term: new(d.flushed.Term), Commit: new(d.flushed.Index)},
	}
}

func (c *reconciler) deleteReplica(task *eventloop.Task, record replicaRecord) error {
	c.host.stopReplicaForDeletion(task, record.Shard)
	c.host.recordReplica(replicaRecord{Shard: record.Shard})
	c.writer.addUpdate(wal.Update{Replica: record.ID, Remove: true})
	task.Wait(c.writer.addCallback)
	c.loop.Logger.Info("deleted replica", "shard", record.Shard)
	c.alarms.resolveAlarms(record.Shard, cluster.ReplicaAlarmKinds...)
	return c.databases.removeDatabases(task, record.ID)
}

// removeDatabases deletes the directories of the stopped replica id that are not in keep.
func (s *databaseSet) removeDatabases(task *eventloop.Task, id domain.ReplicaID, keep ...string) (err error) {
	s.waitForRetiredDatabases(task, id)
	task.RunInBackground(func() { err = s.files.removeDirectories(s.files.getStorePath(""), getDirectoryPrefix(id), keep) })
	return err
}
