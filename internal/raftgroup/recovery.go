package raftgroup

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// recoveriesKey holds State.Recoveries as JSON, unless that is empty. Without the catalog, nothing else
// tells a replica of a replaced shard from a current one.
const recoveriesKey = "replication/recoveries"

// DetachedMachine is a state machine without a group. It runs in the background only.
type DetachedMachine interface {
	Applier
	// AdoptSeed makes the state the first one of a group that is founded with seed.
	AdoptSeed(seed []byte) error
}

// DescribeLog returns the durable end of the replica's log, and its applied voters.
func (g *Group) DescribeLog() wire.ReplicaLog { return g.host.describeLog(g.ID, g.applied.Voters) }

func (h *Host) describeLog(id domain.ReplicaID, voters []domain.ReplicaID) wire.ReplicaLog {
	_, lastIndex := h.log.GetBounds(id)
	lastTerm, _ := h.log.GetTerm(id, lastIndex) // fails only for an index outside the bounds
	return wire.ReplicaLog{ID: id, LastIndex: lastIndex, LastTerm: lastTerm, Voters: voters}
}

// stopReplacedReplicas must run in the same event in which the node learns of a recovery or opens a replica.
// From then on the node can get revisions that the replaced shard must never close; see cluster.Recovery.
func (h *Host) stopReplacedReplicas() {
	for _, group := range h.groups {
		if h.desiredState != nil && h.desiredState.FindRecovery(group.Shard) != nil {
			h.stopReplica(group.Shard, retention{})
		}
	}
}

// followRecoveries disposes of the node's replicas of replaced shards. The source of a recovery becomes the
// only founder of the successor that has data. Any other replica is preserved if it may have later
// writes. Otherwise it is deleted once a majority of the successor has its entries.
func (h *Host) followRecoveries(task *eventloop.Task, state *cluster.State, assigned []replicaSpecification) (err error) {
	h.storeRecoveries(task, state.Recoveries)
	for _, listed := range slices.Clone(h.manifest.Replicas) {
		recovery := state.FindRecovery(listed.Shard)
		if recovery == nil || h.isStopping() {
			continue
		}
		h.stopReplica(listed.Shard, retention{})
		task.Wait(h.writer.addCallback) // The stopped group's last writes may include a snapshot.
		h.databases.waitForRetiredDatabases(task, listed.ID)
		record := *h.manifest.findReplica(listed.Shard)
		h.manifest.CatalogVersion = state.Version
		index := slices.IndexFunc(assigned, func(s replicaSpecification) bool { return s.source == record.ID })
		if index < 0 {
			result := h.compareWithSuccessor(task, state, recovery, record.ID)
			if result.IsForked {
				err = h.preserveReplacedReplica(task, record)
			} else if !result.IsRedundant {
				h.loop.RunAfter(deletionRetryInterval, h.wakeLifecycle)
				continue
			}
		} else if h.manifest.findReplica(recovery.Successor) == nil {
			err = h.createSuccessor(task, record, assigned[index])
		}
		if err != nil {
			return err
		}
		if err := h.deleteReplica(task, record); err != nil {
			return err
		}
	}
	return nil
}

// compareWithSuccessor sets IsForked unless the log of the replaced replica id is known to be a prefix of the
// source's: both end in one term, or it was committed before the source's last term.
func (h *Host) compareWithSuccessor(task *eventloop.Task, state *cluster.State, recovery *cluster.Recovery, id domain.ReplicaID) deletionReply {
	last, successor := h.describeLog(id, nil), state.FindShard(recovery.Successor)
	isCommitted := last.LastTerm < recovery.SourceTerm && last.LastIndex <= h.log.GetHardState(id).GetCommit()
	if recovery.Source == 0 || successor == nil || last.LastIndex > recovery.SourceIndex || (last.LastTerm != recovery.SourceTerm && !isCommitted) {
		return deletionReply{IsForked: true}
	}
	query := &deletionQuery{Shard: successor.ID, Replica: id, Last: historyPoint{Index: last.LastIndex, Term: last.LastTerm}}
	voters, redundantCount, isForked := successor.ListVoters(), 0, false
	// The node neither creates a replica nor stops during these calls.
	task.RunParallel(len(voters), func(task *eventloop.Task, index int) {
		message, _ := task.Call(voters[index].GetNode(), query, deletionQueryTimeout)
		if reply, ok := message.(*deletionReply); ok && reply.IsForked {
			isForked = true
		} else if ok && reply.IsRedundant {
			redundantCount++
		}
	})
	return deletionReply{IsForked: isForked, IsRedundant: !isForked && 2*redundantCount > len(voters)}
}

// storeRecoveries also leaves the quarantines to the operator if the node hosted a newly replaced shard. The
// catalog no longer lists their replicas, although the successor may lack their writes.
func (h *Host) storeRecoveries(task *eventloop.Task, recoveries []cluster.Recovery) {
	stored, _ := h.readRecoveries() // An unreadable record is replaced.
	if !cluster.AreRecoveriesNewer(recoveries, stored) {
		return
	}
	if slices.ContainsFunc(recoveries[len(stored):], func(r cluster.Recovery) bool { return slices.Contains(r.Nodes, h.loop.ID) }) {
		h.quarantines.retainQuarantines()
	}
	encoded, _ := json.Marshal(recoveries) // strings and numbers always encode
	task.Wait(func(resolve func()) { h.SetValue(recoveriesKey, encoded, resolve) })
}

func (h *Host) readRecoveries() (recoveries []cluster.Recovery, err error) {
	if data := h.GetValue(recoveriesKey); data != nil {
		err = json.Unmarshal(data, &recoveries)
	}
	return recoveries, err
}

// createSuccessor creates nothing if source is damaged. The successor then elects no leader.
func (h *Host) createSuccessor(task *eventloop.Task, source replicaRecord, specification replicaSpecification) (err error) {
	created := &database{record: replicaRecord{Shard: specification.shard, ID: specification.id}}
	task.RunInBackground(func() {
		err = h.databases.checkpointReplica(source, created, func(machine DetachedMachine) error {
			applied := appliedState{Index: created.flushed.Index, Term: created.flushed.Term, Voters: specification.founders}
			db := created.db
			return errors.Join(machine.AdoptSeed(specification.seed), db.Set(appliedKey, codec.Append(nil, &applied)), db.Set(seedKey, specification.seed))
		})
		if err == nil {
			err = h.databases.reopenCheckpoint(created)
		}
	})
	if isDamage(err) {
		h.loop.Logger.Error("the source of a recovery is damaged; recover the successor without it", "shard", specification.shard, "error", err)
		return h.preserveReplacedReplica(task, source)
	} else if err != nil {
		return err
	}
	return h.startCreatedReplica(task, created)
}

// preserveReplacedReplica keeps the data of record like that of a fork, unless an earlier attempt has done so.
func (h *Host) preserveReplacedReplica(task *eventloop.Task, record replicaRecord) (err error) {
	last := h.describeLog(record.ID, nil)
	if last.LastIndex == 0 {
		return nil
	}
	name, copied := fmt.Sprintf(forkNameFormat, record.Shard, last.LastTerm, last.LastIndex), &database{record: record}
	copied.record.Generation++
	task.RunInBackground(func() {
		if _, statErr := h.options.FS.Stat(h.options.FS.PathJoin(h.options.Directory, name)); statErr == nil {
			return
		}
		err = h.databases.checkpointReplica(record, copied, func(DetachedMachine) error { return nil })
		if err == nil {
			err = h.files.moveOutOfStore(copied.record.getDirectoryName(), name)
		} else if isDamage(err) {
			err = h.files.moveOutOfStore(record.getDirectoryName(), name)
		}
	})
	h.loop.StartTask(h.raiseForkAlarms)
	return err
}

// checkpointReplica creates the files of target, with the state of the stopped replica source at the end of its log,
// as changed by edit. The two share their tables through hard links, and the state of source does not change.
func (s *databaseSet) checkpointReplica(source replicaRecord, target *database, edit func(DetachedMachine) error) error {
	opened, err := s.openDatabase(source)
	if err != nil {
		return err
	}
	path := s.files.getStorePath(target.record.getDirectoryName())
	if err := errors.Join(s.files.fs.RemoveAll(path), opened.db.CreateCheckpoint(path), opened.db.Close()); err != nil {
		return err
	}
	if err := s.reopenCheckpoint(target); err != nil {
		return err
	}
	machine, err := s.options.OpenDetachedMachine(source.Shard, target.db, target.seed)
	if err == nil {
		target.flushed, err = s.applyLog(source.ID, target.db, machine, target.flushed)
	}
	if err == nil {
		err = edit(machine)
	}
	return errors.Join(err, target.db.Flush(), target.db.Close(), target.getDamage())
}

func (s *databaseSet) reopenCheckpoint(copied *database) error {
	copied.flushed = appliedState{} // Decoding keeps the fields that a record omits.
	if err := s.openPebble(copied, modeReadWrite); err != nil {
		return err
	}
	if err := copied.loadState(); err != nil {
		return errors.Join(err, copied.db.Close())
	}
	return nil
}
