package rafthost

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rollback"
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
	loop          *eventloop.Loop
	store         *raftstore.Store
	groups        *raftgroup.Set
	forkArchiver  *forkArchiver
	quarantines   *quarantineList
	rollbackState *rollback.State
	host          interface {
		readRecoveries() ([]cluster.Recovery, error)
		SetValue(key string, value []byte, done func())
		removeReplica(record raftstore.ReplicaRecord)
		GetDisk() domain.DiskID
		isStopping() bool
		wakeLifecycle()
	}

	desiredState *cluster.State
	bootstrap    *replicaSpecification
	// pendingDrains are the kept databases for which deleteIfDrained runs.
	pendingDrains []pendingDrain
}

func (c *reconciler) reconcileReplicas(task *eventloop.Task) (err error) {
	if specification := c.bootstrap; specification != nil && c.store.GetCatalogVersion() == 0 && len(c.store.ListReplicas()) == 0 {
		if task.RunInBackground(func() { err = checkNoQuarantine(c.store.Files) }); err != nil {
			return err
		}
		if err = c.createReplica(task, *specification); err != nil {
			return err
		}
	}
	if err = c.groups.GetRebuilder().InstallReplacements(task); err != nil {
		return err
	}
	if err = c.forkArchiver.preserveForkedReplicas(task); err != nil {
		return err
	}
	state := c.desiredState
	if state == nil || state.Version == 0 || state.Version < c.store.GetCatalogVersion() {
		c.rollbackState.NoteReconciledState(0) // That version assigns no replica.
		return nil
	}
	if state.Sequencer.Base < state.GetLastRecoveryRevision() {
		return nil // A successor must not serve while the shard that it replaces can get revisions.
	}
	assigned, hasFormerReplicas := c.listAssignedReplicas(state)
	if err := c.followRecoveries(task, state, assigned); err != nil {
		return err
	}
	for _, record := range c.store.ListReplicas() {
		if state.FindRecovery(record.Shard) != nil {
			continue // followRecoveries still needs it.
		}
		if state.FindShard(record.Shard) == nil && record.Shard > state.LastShardID {
			continue // state has never created the shard, so it is from a fork of the catalog.
		}
		if !slices.ContainsFunc(assigned, func(s replicaSpecification) bool { return s.id == record.ID }) && c.canDeleteReplica(task, state.FindShard(record.Shard)) {
			c.store.SetCatalogVersion(state.Version)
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
		if c.store.FindReplica(specification.shard) == nil && !c.host.isStopping() {
			c.store.SetCatalogVersion(state.Version)
			if err = c.createReplica(task, specification); err != nil {
				return err
			}
		}
	}
	if !c.host.isStopping() {
		c.rollbackState.NoteReconciledState(state.Version)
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
			if replica.Disk != c.store.GetDurableLSN().Disk {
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
	record := raftstore.ReplicaRecord{Shard: specification.shard, ID: specification.id}
	var applied raftstore.AppliedState
	if len(specification.founders) > 0 && specification.source == 0 {
		// Starting above index zero means that later members always need a snapshot, which
		// carries the seed.
		applied = raftstore.AppliedState{Index: 1, Term: 1, Voters: specification.founders}
	}
	var created *raftstore.Database
	if task.RunInBackground(func() { created, err = c.store.CreateDatabase(record, applied, specification.seed) }); err != nil {
		return err
	}
	c.rollbackState.NoteCreatedReplica(record, len(specification.founders) > 0)
	return c.startCreatedReplica(task, created)
}

// startCreatedReplica commits a new replica, whose log starts after the state of its flushed database.
func (c *reconciler) startCreatedReplica(task *eventloop.Task, created *raftstore.Database) error {
	c.store.RecordReplica(created.Record)
	c.store.AddUpdate(created.BuildFirstUpdate())
	task.Wait(c.store.AddCallback)
	c.loop.Logger.Info("created replica", "shard", created.Record.Shard, "is_founder", created.Flushed.Index > 0)
	return c.groups.AddGroup(created)
}

func (c *reconciler) deleteReplica(task *eventloop.Task, record raftstore.ReplicaRecord) error {
	c.groups.StopReplicaForDeletion(task, record.Shard)
	c.host.removeReplica(record)
	task.Wait(c.store.AddCallback)
	c.loop.Logger.Info("deleted replica", "shard", record.Shard)
	c.store.Alarms.ResolveAlarms(record.Shard, cluster.ReplicaAlarmKinds...)
	return c.store.RemoveDatabases(task, record.ID)
}

// canDeleteReplica reports whether the node's replica of shard, which no longer lists it, is redundant. shard is nil if
// it has been removed. After a refusal, it schedules another reconciliation.
func (c *reconciler) canDeleteReplica(task *eventloop.Task, shard *cluster.Shard) bool {
	if shard == nil {
		return true
	}
	if group := c.groups.FindGroup(shard.ID); group == nil || slices.ContainsFunc(shard.ListVoters(), func(voter domain.ReplicaID) bool {
		return !c.host.isStopping() && group.IsRemovalConfirmed(task, voter)
	}) {
		return true
	}
	c.loop.RunAfter(deletionRetryInterval, c.host.wakeLifecycle)
	return false
}

const deletionRetryInterval = 100 * time.Millisecond
