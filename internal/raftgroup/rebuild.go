package raftgroup

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

const (
	rebuildRetryInterval = 100 * time.Millisecond
	// A copy that was too old is repeated after staleCopyDelayFactor times its own duration.
	staleCopyDelayFactor = 4
	// copyComparisonTimeout bounds the time for which an alarm waits for the comparison of an installed copy.
	copyComparisonTimeout = 2 * time.Second
)

// rebuild replaces the database of a replica with a copy of another replica's state.
//
// A database is derived from the log. The votes and acknowledged entries of the replica are in the
// node's log and stay there, so the replica keeps its identity and its group needs no membership
// change. The group need not have a leader either, since every applied state is committed. To its
// peers, the replica is down until the copy is complete. The old files stay until then.
type rebuild struct {
	host  *Host
	shard domain.ShardID
	id    domain.ReplicaID
	cause error
	task  *eventloop.Task
	// damaged names the old database. nextReopenTime paces reopenDatabase while source is zero.
	damaged        replicaRecord
	nextReopenTime time.Duration
	// source is the last peer that was heard from, or zero. sourceTerm is anyReplicaTerm unless it leads.
	source     domain.ReplicaID
	sourceTerm uint64
	// fetched is the complete copy or the reopened old database, until the lifecycle installs it.
	fetched *database
}

// stopDamagedGroups replaces each group whose database has failed with a rebuild.
func (h *Host) stopDamagedGroups() {
	for _, group := range h.groups {
		if cause := group.database.getDamage(); cause != nil && !group.isStopped {
			// A diverged database is kept, and must then be complete without the log.
			h.stopReplica(group.Shard, retention{shouldFlush: errors.Is(cause, errDiverged)})
			h.startRebuild(group.database.record, cause)
		}
	}
}

func (h *Host) startRebuild(record replicaRecord, cause error) {
	h.loop.Logger.Error("replica is damaged; it will be rebuilt from another replica", "shard", record.Shard, "error", cause.Error())
	kind := cluster.AlarmDamaged
	if errors.Is(cause, errDiverged) {
		kind = cluster.AlarmDiverged
	}
	h.alarms.raiseAlarm(record.Shard, kind, cause.Error())
	r := &rebuild{host: h, shard: record.Shard, id: record.ID, cause: cause, damaged: record, nextReopenTime: h.loop.GetTime() + reopenInterval}
	r.task, h.rebuilds = h.loop.StartTask(r.fetchCopy), append(h.rebuilds, r)
}

func (h *Host) findRebuild(shard domain.ShardID) *rebuild {
	if index := slices.IndexFunc(h.rebuilds, func(r *rebuild) bool { return r.shard == shard }); index >= 0 {
		return h.rebuilds[index]
	}
	return nil
}

// offerRebuildSource takes a message for which no group runs. A database that does not open names no
// members, but each of them contacts the replica as a leader or as a candidate.
func (h *Host) offerRebuildSource(message *raftMessage) {
	r := h.findRebuild(message.Shard)
	if r == nil || r.id != message.To || !h.isVerified {
		return
	}
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgHeartbeat:
		r.source, r.sourceTerm = message.From, message.Term
	case raftpb.MsgPreVote:
		r.source, r.sourceTerm = message.From, anyReplicaTerm
	}
}

func (r *rebuild) fetchCopy(task *eventloop.Task) {
	h := r.host
	task.Wait(h.writer.addCallback) // The stopped group's last writes may include a snapshot.
	record := *h.manifest.findReplica(r.shard)
	if errors.Is(r.cause, errDiverged) {
		h.moveDivergedDatabase(task, record)
	}
	record.Generation++
	for ; ; task.Sleep(rebuildRetryInterval) {
		// An incomplete snapshot or an earlier attempt may still use the directory.
		h.waitForRetiredDatabases(task, r.id)
		if r.fetched = r.reopenDatabase(task); r.fetched != nil {
			h.wakeLifecycle()
			return
		}
		source, startTime := r.source, h.loop.GetTime()
		if source == 0 {
			continue
		}
		r.source = 0
		fetched := h.fetchSnapshot(task, record, source, r.sourceTerm)
		if fetched == nil {
			continue
		}
		if r.isRecentEnough(&fetched.flushed) {
			r.fetched = fetched
			h.wakeLifecycle()
			return
		}
		duration := h.loop.GetTime() - startTime
		h.loop.Logger.Warn("the source of a rebuild lacks entries that the damaged replica had", "shard", r.shard, "source_node", source.GetNode())
		h.retireDatabase(fetched, retention{shouldDelete: true})
		delete(h.reopened, r.shard) // This peer cannot replace the old database.
		task.Sleep(time.Second + staleCopyDelayFactor*duration)
	}
}

// isRecentEnough reports whether copied and the readable part of the log together hold every entry
// that the replica has acknowledged and that can be committed. A copy that ends before the last lost
// entry qualifies only with a higher term, which shows that a leader has overwritten that entry.
// The log of an empty or a forked replica starts at index zero, and only the term counts.
func (r *rebuild) isRecentEnough(copied *appliedState) bool {
	lastLost, _ := r.host.log.GetBounds(r.id)
	if damaged, ok := errors.AsType[*wal.EntryError](r.cause); ok && damaged.Index > lastLost.Index {
		lastLost = damaged.Position
	}
	return lastLost.Index > 0 && copied.Index >= lastLost.Index || copied.Term > lastLost.Term
}

// stopRebuild leaves the replica's old files.
func (r *rebuild) stopRebuild() {
	h := r.host
	h.rebuilds = slices.DeleteFunc(slices.Clone(h.rebuilds), func(other *rebuild) bool { return other == r })
	r.task.Cancel()
	if r.fetched != nil {
		h.retireDatabase(r.fetched, retention{shouldDelete: r.fetched.record != r.damaged})
	}
}

// installCopy commits r.fetched with one log write, and starts the replica as after a restart.
func (r *rebuild) installCopy(task *eventloop.Task) error {
	h, fetched := r.host, r.fetched
	r.fetched = nil
	r.stopRebuild()
	position := wal.Position{Index: fetched.flushed.Index, Term: fetched.flushed.Term}
	update := wal.Update{Replica: r.id}
	// As in Raft's own snapshots: no entry after position can be committed if the log lacks position.
	if term, err := h.log.GetTerm(r.id, position.Index); err != nil || term != position.Term {
		update.Reset, update.HardState = &position, h.log.GetHardState(r.id)
		if update.HardState.GetTerm() < position.Term {
			update.HardState = &raftpb.HardState{Term: new(position.Term)}
		}
		update.HardState.Commit = new(position.Index)
	}
	h.recordReplica(fetched.record)
	h.writer.addUpdate(update)
	task.Wait(h.writer.addCallback)
	h.loop.Logger.Info("rebuilt replica", "shard", r.shard, "index", position.Index)
	h.loop.StartTask(func(task *eventloop.Task) { r.resolveAlarms(task, fetched) })
	if err := errors.Join(h.removeDatabases(task, r.id, fetched.record.getDirectoryName()), h.addGroup(fetched)); err != nil {
		return err
	}
	if group := h.FindGroup(r.shard); group != nil && r.source != 0 && r.sourceTerm == position.Term {
		// A leader that has truncated its log meanwhile would otherwise send a second copy.
		group.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), To: new(uint64(r.source)), Term: new(position.Term), Index: new(position.Index)})
	}
	return nil
}

// resolveAlarms first lets the comparison of a small copy finish. An operator may stop the next node as soon
// as the alarm ends, and the copy would then have no vote of its own until that node returns.
func (r *rebuild) resolveAlarms(task *eventloop.Task, installed *database) {
	h := r.host
	for deadline := h.loop.GetTime() + copyComparisonTimeout; len(installed.lineage) > 1 && h.loop.GetTime() < deadline; {
		task.Sleep(minChecksumPollInterval)
	}
	if h.findRebuild(r.shard) == nil {
		h.alarms.resolveAlarms(r.shard, cluster.AlarmDamaged, cluster.AlarmDiverged)
	}
}
