package raftgroup

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

const (
	rebuildRetryInterval = 100 * time.Millisecond
	// A copy that was too old is repeated after staleSnapshotDelayFactor times its own duration.
	staleSnapshotDelayFactor = 4
	// snapshotComparisonTimeout bounds the time for which an alarm waits for the comparison of an installed copy.
	snapshotComparisonTimeout = 2 * time.Second
)

// rebuild replaces the database of a replica with a copy of another replica's state.
//
// A database is derived from the log. The votes and acknowledged entries of the replica are in the
// node's log and stay there, so the replica keeps its identity and its group needs no membership
// change. The group need not have a leader either, since every applied state is committed. To its
// peers, the replica is down until the copy is complete. The old files stay until then.
type rebuild struct {
	rebuilder *rebuilder
	shard     domain.ShardID
	id        domain.ReplicaID
	cause     error
	task      *eventloop.Task
	// damaged names the old database. nextReopenTime paces reopenDatabase while source is zero.
	damaged        replicaRecord
	nextReopenTime time.Duration
	// source is the last peer that was heard from, or zero. sourceTerm is anyReplicaTerm unless it leads.
	source     domain.ReplicaID
	sourceTerm uint64
	// sourceLogTerm is the term of the last entry in the log of source.
	sourceLogTerm uint64
	// staleSource is the last peer whose copy was too old. Its pre-votes displace no other source.
	staleSource domain.ReplicaID
	// fetched is the complete copy or the reopened old database, until the lifecycle installs it.
	fetched *database
	// isPreserving is true until a diverged database has its final name.
	isPreserving bool
}

// rebuilder owns the rebuilds of a node.
type rebuilder struct {
	loop      *eventloop.Loop
	store     *diskStore
	fetcher   *snapshotFetcher
	suspicion *suspicion
	host      interface {
		addGroup(opened *database) error
		FindGroup(shard domain.ShardID) *Group
		wakeLifecycle()
	}
	// rebuilds holds the replicas of the manifest that have no group because they are damaged.
	rebuilds []*rebuild
	// reopened holds the last database of each shard that was reopened after a read error.
	reopened map[domain.ShardID]replicaRecord
}

func (b *rebuilder) startRebuild(record replicaRecord, cause error) {
	if failpoint.IsEnabled("damage-costs-the-disk") {
		b.host.(*Host).reportDamage(cause)
		return
	}
	b.reportCause(record.Shard, cause)
	r := &rebuild{rebuilder: b, shard: record.Shard, id: record.ID, cause: cause, damaged: record, nextReopenTime: b.loop.GetTime() + reopenInterval}
	r.isPreserving = errors.Is(cause, errDiverged)
	r.task, b.rebuilds = b.loop.StartTask(r.fetchReplacement), append(b.rebuilds, r)
}

func (b *rebuilder) reportCause(shard domain.ShardID, cause error) {
	if errors.Is(cause, errOutdated) {
		b.loop.Logger.Warn("replacing an outdated database, because the disk cannot hold it beside a snapshot", "shard", shard)
		return
	}
	b.loop.Logger.Error("replica is damaged; it will be rebuilt from another replica", "shard", shard, "error", cause.Error())
	kind := cluster.AlarmDamaged
	if errors.Is(cause, errDiverged) {
		kind = cluster.AlarmDiverged
	}
	b.store.alarms.raiseAlarm(shard, kind, cause.Error())
}

func (b *rebuilder) findRebuild(shard domain.ShardID) *rebuild {
	if index := slices.IndexFunc(b.rebuilds, func(r *rebuild) bool { return r.shard == shard }); index >= 0 {
		return b.rebuilds[index]
	}
	return nil
}

// offerRebuildSource takes a message for which no group runs. A database that does not open names no
// members, but each of them contacts the replica as a leader or as a candidate.
func (b *rebuilder) offerRebuildSource(message *raftMessage) {
	r := b.findRebuild(message.Shard)
	if r == nil || r.id != message.To {
		return
	}
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgHeartbeat:
		r.source, r.sourceTerm, r.sourceLogTerm = message.From, message.Term, message.Term
	case raftpb.MsgPreVote:
		if message.From != r.staleSource || r.source == 0 {
			r.source, r.sourceTerm, r.sourceLogTerm = message.From, anyReplicaTerm, message.LogTerm
		}
	}
}

func (r *rebuild) fetchReplacement(task *eventloop.Task) {
	b := r.rebuilder
	task.Wait(b.store.addCallback) // The stopped group's last writes may include a snapshot.
	record := *b.store.findReplica(r.shard)
	if errors.Is(r.cause, errDiverged) {
		b.store.moveDivergedDatabase(task, record)
		r.isPreserving = false
	} else if errors.Is(r.cause, errOutdated) {
		b.store.deleteOutdatedDatabase(task, record)
	}
	record.Generation++
	for ; ; task.Sleep(rebuildRetryInterval) {
		// An incomplete snapshot or an earlier attempt may still use the directory.
		b.store.waitForRetiredDatabases(task, r.id)
		if r.fetched = r.reopenDatabase(task); r.fetched != nil {
			b.host.wakeLifecycle()
			return
		}
		source, sourceLogTerm, startTime := r.source, r.sourceLogTerm, b.loop.GetTime()
		if source == 0 {
			continue
		}
		r.source = 0
		fetched := b.fetcher.fetchSnapshot(task, record, source, r.sourceTerm)
		if fetched == nil {
			continue
		}
		if r.isRecentEnough(&fetched.flushed) || r.canCatchUpAfterFork(sourceLogTerm) {
			r.fetched = fetched
			b.host.wakeLifecycle()
			return
		}
		r.staleSource = source
		duration := b.loop.GetTime() - startTime
		b.loop.Logger.Warn("the source of a rebuild lacks entries that the damaged replica had", "shard", r.shard, "source_node", source.GetNode())
		b.store.retireDatabase(fetched, retention{shouldDelete: true})
		delete(b.reopened, r.shard) // This peer cannot replace the old database.
		task.Sleep(time.Second + staleSnapshotDelayFactor*duration)
	}
}

// isRecentEnough reports whether copied and the readable part of the log together hold every entry
// that the replica has acknowledged and that can be committed. A copy that ends before the last lost
// entry qualifies only with a higher term, which shows that a leader has overwritten that entry.
// The log of an empty or a forked replica starts at index zero, and only the term counts.
func (r *rebuild) isRecentEnough(copied *appliedState) bool {
	lastLost, _ := r.rebuilder.store.getLog().GetBounds(r.id)
	if damaged, ok := errors.AsType[*wal.EntryError](r.cause); ok && damaged.Index > lastLost.Index {
		lastLost = damaged.Position
	}
	return lastLost.Index > 0 && copied.Index >= lastLost.Index || copied.Term > lastLost.Term
}

// canCatchUpAfterFork reports whether a forked replica may take any copy from a source whose log ends in sourceLogTerm.
// That source has the missing entries, but may need this replica to commit them.
func (r *rebuild) canCatchUpAfterFork(sourceLogTerm uint64) bool {
	lastLost, _ := r.rebuilder.store.getLog().GetBounds(r.id)
	return lastLost.Index == 0 && lastLost.Term > 0 && sourceLogTerm > lastLost.Term && r.rebuilder.loop.IsVersionActive(codec.Version4)
}

// guardVotes makes a replica with such a copy vote only for the logs that have a term after the fork.
func (r *rebuild) guardVotes(copied *appliedState) {
	b := r.rebuilder
	lastLost, _ := b.store.getLog().GetBounds(r.id)
	if lastLost.Index > 0 || lastLost.Term < max(copied.Term, 1) {
		return
	}
	guard := b.suspicion.guards[r.id]
	if guard == nil {
		guard = b.suspicion.suspectReplica(r.id)
		guard.hasBounds = true
	}
	if guard.last.Term <= lastLost.Term {
		guard.last = wal.Position{Term: lastLost.Term + 1}
	}
}

// stopRebuild leaves the replica's old files.
func (r *rebuild) stopRebuild() {
	b := r.rebuilder
	b.rebuilds = slices.DeleteFunc(slices.Clone(b.rebuilds), func(other *rebuild) bool { return other == r })
	r.task.Cancel()
	if r.fetched != nil {
		b.store.retireDatabase(r.fetched, retention{shouldDelete: r.fetched.record != r.damaged})
	}
}

// installReplacement commits r.fetched with one log write, and starts the replica as after a restart.
func (r *rebuild) installReplacement(task *eventloop.Task) error {
	b, fetched := r.rebuilder, r.fetched
	r.fetched = nil
	r.stopRebuild()
	position := wal.Position{Index: fetched.flushed.Index, Term: fetched.flushed.Term}
	update := wal.Update{Replica: r.id}
	// As in Raft's own snapshots: no entry after position can be committed if the log lacks position.
	if term, err := b.store.getLog().GetTerm(r.id, position.Index); err != nil || term != position.Term {
		update.Reset, update.HardState = &position, b.store.getLog().GetHardState(r.id)
		if update.HardState.GetTerm() < position.Term {
			update.HardState = &raftpb.HardState{Term: new(position.Term)}
		}
		update.HardState.Commit = new(position.Index)
	}
	r.guardVotes(&fetched.flushed)
	b.store.recordReplica(fetched.record)
	b.store.addUpdate(update)
	task.Wait(b.store.addCallback)
	b.loop.Logger.Info("rebuilt replica", "shard", r.shard, "index", position.Index)
	b.loop.StartTask(func(task *eventloop.Task) { r.resolveAlarms(task, fetched) })
	if err := errors.Join(b.store.removeDatabases(task, r.id, fetched.record.getDirectoryName()), b.host.addGroup(fetched)); err != nil {
		return err
	}
	if group := b.host.FindGroup(r.shard); group != nil && r.source != 0 && r.sourceTerm == position.Term {
		// A leader that has truncated its log meanwhile would otherwise send a second copy.
		group.outbox.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), To: new(uint64(r.source)), Term: new(position.Term), Index: new(position.Index)})
	}
	return nil
}

// resolveAlarms first lets the comparison of a small copy finish. An operator may stop the next node as soon
// as the alarm ends, and the copy would then have no vote of its own until that node returns.
func (r *rebuild) resolveAlarms(task *eventloop.Task, installed *database) {
	b := r.rebuilder
	for deadline := b.loop.GetTime() + snapshotComparisonTimeout; len(installed.lineage) > 1 && b.loop.GetTime() < deadline; {
		task.Sleep(minChecksumPollInterval)
	}
	if b.findRebuild(r.shard) == nil {
		b.store.alarms.resolveAlarms(r.shard, cluster.AlarmDamaged, cluster.AlarmDiverged)
	}
}

// reopenInterval is the time between two calls of reopenDatabase while the rebuild has no source.
const reopenInterval = time.Second

// reopenDatabase returns the replica's old database if the read that stopped it now succeeds, and otherwise
// nil. A database that has failed twice is reopened only while no peer can replace it.
func (r *rebuild) reopenDatabase(task *eventloop.Task) (reopened *database) {
	b := r.rebuilder
	opened := &database{record: r.damaged}
	if (r.source == 0 && b.loop.GetTime() < r.nextReopenTime) || (r.source != 0 && b.reopened[r.shard] == r.damaged) {
		return nil
	}
	defer func() {
		if r.nextReopenTime = b.loop.GetTime() + reopenInterval; reopened == nil {
			b.store.retireDatabase(opened, retention{})
		}
	}()
	if !r.repeatFailedRead(task) || !b.store.awaitDatabase(task, opened, func() error { return b.store.loadDatabase(opened) }) {
		return nil
	}
	b.loop.Logger.Warn("a failed read has succeeded again; the replica keeps its database", "shard", r.shard)
	b.reopened[r.shard] = r.damaged
	return opened
}

// repeatFailedRead reports whether the cause of the rebuild is a read that no longer fails.
func (r *rebuild) repeatFailedRead(task *eventloop.Task) (isReadable bool) {
	fs, log := r.rebuilder.store.files.fs, r.rebuilder.store.getLog()
	if entry, ok := errors.AsType[*wal.EntryError](r.cause); ok {
		_, err := log.GetEntries(r.id, entry.Index, entry.Index+1, 0)
		return err == nil
	}
	if failed, ok := errors.AsType[*readError](r.cause); ok {
		// Any other error, such as that of a directory or of a file that a compaction has deleted, is left to the open.
		task.RunInBackground(func() { isReadable = !isMediaError(readWholeFile(fs, failed.path)) })
	}
	return isReadable
}

func readWholeFile(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, file)
	return errors.Join(err, file.Close())
}
