package rafthost

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// recoveriesKey holds State.Recoveries as JSON, unless that is empty. Without the catalog, nothing else
// tells a replica of a replaced shard from a current one.
const recoveriesKey = "replication/recoveries"

// losslessRevisionKey holds, in decimal, the Recovery.Revision of the last catalog's plan if that has lost no key.
const losslessRevisionKey = "replication/lossless-revision"

// StopReplacedReplicas must run in the same event in which the node learns of a recovery or opens a replica.
// From then on the node can get revisions that the replaced shard must never close; see cluster.Recovery.
func (c *reconciler) stopReplacedReplicas() {
	for _, group := range c.groups.ListGroups() {
		if c.desiredState != nil && c.desiredState.FindRecovery(group.Shard) != nil {
			c.groups.StopReplica(group.Shard, raftstore.Retention{})
		}
	}
}

func (c *reconciler) listReplacedShards() (shards []domain.ShardID) {
	if c.desiredState != nil {
		for _, recovery := range c.desiredState.Recoveries {
			shards = append(shards, recovery.Shard)
		}
	}
	return shards
}

// followRecoveries disposes of the node's replicas of replaced shards. The source of a recovery, and each replica with
// the same log, becomes a founder of the successor with data. Any other replica stays until a majority of the successor has
// that data, so that another recovery can use it; but see canYieldSpace. It is then preserved if it may have later writes, and else deleted.
func (c *reconciler) followRecoveries(task *eventloop.Task, state *cluster.State, assigned []replicaSpecification) (err error) {
	c.storeRecoveries(task, state.Recoveries)
	for _, listed := range c.store.ListReplicas() {
		recovery := state.FindRecovery(listed.Shard)
		if recovery == nil || c.host.isStopping() {
			continue
		}
		c.groups.StopReplicaForDeletion(task, listed.Shard)
		task.Wait(c.store.AddCallback) // The stopped group's last writes may include a snapshot.
		c.store.WaitForRetiredDatabases(task, listed.ID)
		record := *c.store.FindReplica(listed.Shard)
		c.store.SetCatalogVersion(state.Version)
		isSource := record.ID == recovery.Source && !c.mayOutvoteFounder(state, recovery) || c.canReplaceSource(recovery, record.ID)
		index := slices.IndexFunc(assigned, func(s replicaSpecification) bool { return isSource && s.source == recovery.Source })
		if index < 0 {
			result := c.compareWithSuccessor(task, state, recovery, record.ID)
			if recovery.Successor == 0 && c.isLosslessRecovery(recovery.Revision) && !hasEarlierRecovery(state, recovery) {
				// Every key has an owner with all its writes, so the replica has missed the removal of its shard.
				err = c.preserveUndrainedReplica(task, record)
			} else if recovery.Source == 0 && recovery.Successor == 0 {
				// The plan has removed a shard without known keys, such as one that was being created.
				err = c.forkArchiver.preserveAsFork(task, record, raftstore.DetachedMachine.HasStoredSpans)
			} else if result.IsForked {
				err = c.forkArchiver.preserveReplacedReplica(task, record)
			} else if !result.IsRedundant && !c.canYieldSpace(task, state, recovery, record.ID) {
				c.loop.RunAfter(deletionRetryInterval, c.host.wakeLifecycle)
				continue
			}
		} else if c.store.FindReplica(recovery.Successor) == nil {
			err = c.createSuccessor(task, record, assigned[index], recovery.Revision)
		}
		if err != nil {
			return err
		}
		if err := c.deleteReplica(task, record); err != nil {
			return err
		}
	}
	return nil
}

// hasEarlierRecovery reports whether a recovery before last may have given up writes of last.Shard. That includes a
// catalog's plan with keys that no report had, since it could not name their shard.
func hasEarlierRecovery(state *cluster.State, last *cluster.Recovery) bool {
	return slices.ContainsFunc(state.Recoveries, func(r cluster.Recovery) bool {
		isShardUnknown := r.Successor != 0 && r.Source == 0 && len(r.Nodes) == 0
		return r.Revision < last.Revision && (r.Shard == last.Shard || isShardUnknown)
	})
}

// mayOutvoteFounder reports whether the source has received entries since its selection, while another replica may found the
// successor with the selected log. A later term of the replaced shard would win against the successor's own writes.
func (c *reconciler) mayOutvoteFounder(state *cluster.State, recovery *cluster.Recovery) bool {
	selected, successor := wire.ReplicaLog{LastTerm: recovery.SourceTerm, LastIndex: recovery.SourceIndex}, state.FindShard(recovery.Successor)
	return successor != nil && selected.LastIndex > 0 && wire.CompareLogs(c.store.DescribeLog(recovery.Source, nil), selected) > 0 &&
		slices.ContainsFunc(successor.Founders, func(id domain.ReplicaID) bool {
			return id.GetNode() != c.loop.ID && slices.Contains(recovery.Nodes, id.GetNode())
		})
}

// canReplaceSource reports whether the replaced replica id has the source's log, and the node has no empty successor.
func (c *reconciler) canReplaceSource(recovery *cluster.Recovery, id domain.ReplicaID) bool {
	if successor := c.store.FindReplica(recovery.Successor); successor != nil && c.store.DescribeLog(successor.ID, nil).LastIndex == 0 {
		return false
	}
	last := c.store.DescribeLog(id, nil)
	return last.LastIndex > 0 && last.LastIndex == recovery.SourceIndex && last.LastTerm == recovery.SourceTerm
}

// isSourcePrefix reports whether the log of the replaced replica id is known to be a prefix of the source's: both end in
// one term, or it was committed before the source's last term.
func (c *reconciler) isSourcePrefix(recovery *cluster.Recovery, id domain.ReplicaID) bool {
	last := c.store.DescribeLog(id, nil)
	isCommitted := last.LastTerm < recovery.SourceTerm && last.LastIndex <= c.store.GetLog().GetHardState(id).GetCommit()
	return last.LastIndex <= recovery.SourceIndex && (last.LastTerm == recovery.SourceTerm || isCommitted)
}

// compareWithSuccessor sets no field while the successor lacks a majority with data. It then sets IsForked unless isSourcePrefix.
func (c *reconciler) compareWithSuccessor(task *eventloop.Task, state *cluster.State, recovery *cluster.Recovery, id domain.ReplicaID) raftgroup.DeletionReply {
	last, successor := c.store.DescribeLog(id, nil), state.FindShard(recovery.Successor)
	if failpoint.IsEnabled("recovery-from-a-survivor-deletes-later-entries") && recovery.Source != 0 {
		return raftgroup.DeletionReply{IsRedundant: true}
	}
	if recovery.Source == 0 || successor == nil {
		return raftgroup.DeletionReply{IsForked: true}
	}
	isPrefix := c.isSourcePrefix(recovery, id)
	if !isPrefix {
		last.LastIndex, last.LastTerm = recovery.SourceIndex, recovery.SourceTerm
	}
	query := &raftgroup.DeletionQuery{Shard: successor.ID, Replica: id, Last: raftstore.HistoryPoint{Index: last.LastIndex, Term: last.LastTerm}}
	voters, redundantCount, isForked := successor.ListVoters(), 0, false
	// The node neither creates a replica nor stops during these calls.
	task.RunParallel(len(voters), func(task *eventloop.Task, index int) {
		message, _ := task.Call(voters[index].GetNode(), query, raftgroup.DeletionQueryTimeout)
		if reply, ok := message.(*raftgroup.DeletionReply); ok && reply.IsForked {
			isForked = true
		} else if ok && reply.IsRedundant {
			redundantCount++
		}
	})
	hasMajority := 2*redundantCount > len(voters)
	isForked = isForked || hasMajority && !isPrefix
	return raftgroup.DeletionReply{IsForked: isForked, IsRedundant: hasMajority && !isForked}
}

// storeRecoveries also leaves the quarantines to the operator if the node hosted a newly replaced shard. The
// catalog no longer lists their replicas, although the successor may lack their writes.
func (c *reconciler) storeRecoveries(task *eventloop.Task, recoveries []cluster.Recovery) {
	stored, _ := c.host.readRecoveries() // An unreadable record is replaced.
	if !cluster.AreRecoveriesNewer(recoveries, stored) {
		return
	}
	if slices.ContainsFunc(recoveries[len(stored):], func(r cluster.Recovery) bool { return slices.Contains(r.Nodes, c.loop.ID) }) {
		c.quarantines.retainQuarantines()
	}
	encoded, _ := json.Marshal(recoveries) // strings and numbers always encode
	task.Wait(func(resolve func()) { c.host.SetValue(recoveriesKey, encoded, resolve) })
}

func (h *Host) readRecoveries() (recoveries []cluster.Recovery, err error) {
	if data := h.GetValue(recoveriesKey); data != nil {
		err = json.Unmarshal(data, &recoveries)
	}
	return recoveries, err
}

// SetLosslessRecovery records whether every key has an owner with all its writes after the recoveries at revision.
func (s *OfflineStore) SetLosslessRecovery(revision domain.Revision, isLossless bool) {
	var value []byte
	if isLossless {
		value = fmt.Append(nil, revision)
	}
	s.SetValue(losslessRevisionKey, value)
}

func (c *reconciler) isLosslessRecovery(revision domain.Revision) bool {
	return string(c.store.GetLog().GetValue(losslessRevisionKey)) == fmt.Sprint(revision)
}

// createSuccessor creates nothing if source is damaged. The successor then elects no leader.
// It first preserves a source with keys that the successor lacks, unless the plan has found their owner intact.
func (c *reconciler) createSuccessor(task *eventloop.Task, source raftstore.ReplicaRecord, specification replicaSpecification, revision domain.Revision) (err error) {
	created := &raftstore.Database{Record: raftstore.ReplicaRecord{Shard: specification.shard, ID: specification.id}}
	hasDeletedKeys := false
	task.RunInBackground(func() {
		err = c.store.CheckpointReplica(source, created, func(machine raftstore.DetachedMachine) (err error) {
			applied := raftstore.AppliedState{Index: created.Flushed.Index, Term: created.Flushed.Term, Voters: specification.founders}
			hasDeletedKeys, err = machine.AdoptSeed(specification.seed)
			return errors.Join(err, created.SetInitialState(applied, specification.seed))
		})
	})
	if err == nil && hasDeletedKeys && !c.isLosslessRecovery(revision) {
		err = c.forkArchiver.preserveReplacedReplica(task, source)
	}
	if err == nil {
		task.RunInBackground(func() { err = c.store.ReopenCheckpoint(created) })
	}
	if raftstore.IsDamage(err) {
		c.loop.Logger.Error("the source of a recovery is damaged; recover the successor without it", "shard", specification.shard, "error", err)
		return c.forkArchiver.preserveReplacedReplica(task, source)
	} else if err != nil {
		return err
	}
	return c.startCreatedReplica(task, created)
}
