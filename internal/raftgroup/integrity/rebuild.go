package integrity

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

const (
	rebuildRetryInterval = 100 * time.Millisecond
	// A copy that was too old is repeated after staleSnapshotDelayFactor times its own duration.
	staleSnapshotDelayFactor = 4
	// snapshotComparisonTimeout bounds the time for which an alarm waits for the comparison of an installed copy.
	snapshotComparisonTimeout = 2 * time.Second
)

// ErrOutdated is the cause of a rebuild that first deletes the replica's database.
var ErrOutdated = errors.New("the database is outdated, and a snapshot fits only in its space")

// RebuildState is the progress of one rebuild, which passes through the states in order and ends in RebuildNone.
type RebuildState int

const (
	// RebuildNone means that the replica is running or absent.
	RebuildNone RebuildState = iota
	// RebuildPreserving lasts until a diverged database has its final name. Other causes skip it.
	RebuildPreserving
	// RebuildFetching waits for a source and copies its state.
	RebuildFetching
	// RebuildFetched has a complete database, which depends on the entries that the log has now.
	RebuildFetched
)

// rebuild replaces the database of a replica with a copy of another replica's state.
//
// A database is derived from the log. The votes and acknowledged entries of the replica are in the
// node's log and stay there, so the replica keeps its identity and its group needs no membership
// change. The group need not have a leader either, since every applied state is committed. To its
// peers, the replica is down until the copy is complete. The old files stay until then.
type rebuild struct {
	rebuilder *Rebuilder
	shard     domain.ShardID
	id        domain.ReplicaID
	cause     error
	task      *eventloop.Task
	// damaged names the old database. nextReopenTime paces reopenDatabase while source is zero.
	damaged        raftstore.ReplicaRecord
	nextReopenTime time.Duration
	// source is the last peer that was heard from, or zero. sourceTerm is snapshot.AnyReplicaTerm unless it leads.
	source     domain.ReplicaID
	sourceTerm uint64
	// sourceLogTerm is the term of the last entry in the log of source.
	sourceLogTerm uint64
	// staleSource is the last peer whose copy was too old. Its pre-votes displace no other source.
	staleSource domain.ReplicaID
	// fetched is the complete copy or the reopened old database, until the lifecycle installs it.
	fetched *raftstore.Database
	state   RebuildState
}

// rebuildOwner runs the replicas whose databases a rebuilder replaces.
type rebuildOwner interface {
	// WakeLifecycle requests a call of InstallReplacements.
	WakeLifecycle()
	// AddGroup starts the replica of opened.
	AddGroup(opened *raftstore.Database) error
	// RequireLogTerm makes the replica id vote only for logs that end in term or later.
	RequireLogTerm(id domain.ReplicaID, term uint64)
	// AcknowledgeCopy tells leader that the local replica of shard has the log through position.
	AcknowledgeCopy(shard domain.ShardID, leader domain.ReplicaID, position wal.Position)
}

// Rebuilder owns the rebuilds of a node.
type Rebuilder struct {
	loop    *eventloop.Loop
	store   *raftstore.Store
	fetcher *snapshot.Fetcher
	owner   rebuildOwner
	// rebuilds holds the replicas of the manifest that have no group because they are damaged.
	rebuilds []*rebuild
	// reopened holds the last database of each shard that was reopened after a read error.
	reopened map[domain.ShardID]raftstore.ReplicaRecord
}

// NewRebuilder returns a rebuilder without rebuilds.
func NewRebuilder(loop *eventloop.Loop, store *raftstore.Store, fetcher *snapshot.Fetcher, owner rebuildOwner) *Rebuilder {
	return &Rebuilder{loop: loop, store: store, fetcher: fetcher, owner: owner, reopened: map[domain.ShardID]raftstore.ReplicaRecord{}}
}

// HasRebuilds reports whether any replica is being rebuilt.
func (b *Rebuilder) HasRebuilds() bool { return len(b.rebuilds) > 0 }

// GetState returns the state of the rebuild of shard.
func (b *Rebuilder) GetState(shard domain.ShardID) RebuildState {
	if r := b.findRebuild(shard); r != nil {
		return r.state
	}
	return RebuildNone
}

// CancelRebuild ends the rebuild of shard, if there is one, and leaves the replica's old files.
func (b *Rebuilder) CancelRebuild(shard domain.ShardID) {
	if r := b.findRebuild(shard); r != nil {
		r.stopRebuild()
	}
}

// InstallReplacements commits and starts each replica whose state is RebuildFetched.
func (b *Rebuilder) InstallReplacements(task *eventloop.Task) error {
	for _, r := range b.rebuilds {
		if r.state != RebuildFetched {
			continue
		}
		if err := r.installReplacement(task); err != nil {
			return err
		}
	}
	return nil
}

// StartRebuild replaces the database of record, whose replica has stopped because of cause.
func (b *Rebuilder) StartRebuild(record raftstore.ReplicaRecord, cause error) {
	if failpoint.IsEnabled("damage-costs-the-disk") {
		b.store.ReportError(errors.Join(raftstore.ErrLogRolledBack, cause))
		return
	}
	b.reportCause(record.Shard, cause)
	r := &rebuild{rebuilder: b, shard: record.Shard, id: record.ID, cause: cause, damaged: record, nextReopenTime: b.loop.GetTime() + reopenInterval}
	if r.state = RebuildFetching; errors.Is(cause, ErrDiverged) {
		r.state = RebuildPreserving
	}
	r.task, b.rebuilds = b.loop.StartTask(r.fetchReplacement), append(b.rebuilds, r)
}

func (b *Rebuilder) reportCause(shard domain.ShardID, cause error) {
	if errors.Is(cause, ErrOutdated) {
		b.loop.Logger.Warn("replacing an outdated database, because the disk cannot hold it beside a snapshot", "shard", shard)
		return
	}
	b.loop.Logger.Error("replica is damaged; it will be rebuilt from another replica", "shard", shard, "error", cause.Error())
	kind := cluster.AlarmDamaged
	if errors.Is(cause, ErrDiverged) {
		kind = cluster.AlarmDiverged
	}
	b.store.Alarms.RaiseAlarm(shard, kind, cause.Error())
}

func (b *Rebuilder) findRebuild(shard domain.ShardID) *rebuild {
	if index := slices.IndexFunc(b.rebuilds, func(r *rebuild) bool { return r.shard == shard }); index >= 0 {
		return b.rebuilds[index]
	}
	return nil
}

// OfferLeader makes the sender of header, a leader, the source of its recipient's rebuild. A database that
// does not open names no members, but each of them contacts the replica as a leader or as a candidate.
func (b *Rebuilder) OfferLeader(header raftstore.PeerHeader) {
	if r := b.findRebuild(header.Shard); r != nil && r.id == header.To {
		r.source, r.sourceTerm, r.sourceLogTerm = header.From, header.Term, header.Term
	}
}

// OfferPeer is OfferLeader for a sender that does not lead. Its log ends in logTerm, which is zero if unknown.
func (b *Rebuilder) OfferPeer(header raftstore.PeerHeader, logTerm uint64) {
	if r := b.findRebuild(header.Shard); r != nil && r.id == header.To && (header.From != r.staleSource || r.source == 0) {
		r.source, r.sourceTerm, r.sourceLogTerm = header.From, snapshot.AnyReplicaTerm, logTerm
	}
}

func (r *rebuild) fetchReplacement(task *eventloop.Task) {
	b := r.rebuilder
	task.Wait(b.store.AddCallback) // The stopped group's last writes may include a snapshot.
	record := *b.store.FindReplica(r.shard)
	if errors.Is(r.cause, ErrDiverged) {
		b.store.MoveDivergedDatabase(task, record)
		r.state = RebuildFetching
	} else if errors.Is(r.cause, ErrOutdated) {
		b.store.DeleteOutdatedDatabase(task, record)
	}
	record.Generation++
	for ; ; task.Sleep(rebuildRetryInterval) {
		// An incomplete snapshot or an earlier attempt may still use the directory.
		b.store.WaitForRetiredDatabases(task, r.id)
		if r.fetched = r.reopenDatabase(task); r.fetched != nil {
			r.state = RebuildFetched
			b.owner.WakeLifecycle()
			return
		}
		source, sourceLogTerm, startTime := r.source, r.sourceLogTerm, b.loop.GetTime()
		if source == 0 {
			continue
		}
		r.source = 0
		fetched := b.fetcher.FetchSnapshot(task, record, source, r.sourceTerm)
		if fetched == nil {
			continue
		}
		if r.isRecentEnough(&fetched.Flushed) || r.canCatchUpAfterFork(sourceLogTerm) {
			r.fetched = fetched
			r.state = RebuildFetched
			b.owner.WakeLifecycle()
			return
		}
		r.staleSource = source
		duration := b.loop.GetTime() - startTime
		b.loop.Logger.Warn("the source of a rebuild lacks entries that the damaged replica had", "shard", r.shard, "source_node", source.GetNode())
		b.store.RetireDatabase(fetched, raftstore.Retention{ShouldDelete: true})
		delete(b.reopened, r.shard) // This peer cannot replace the old database.
		task.Sleep(time.Second + staleSnapshotDelayFactor*duration)
	}
}

// isRecentEnough reports whether copied and the readable part of the log together hold every entry
// that the replica has acknowledged and that can be committed. A copy that ends before the last lost
// entry qualifies only with a higher term, which shows that a leader has overwritten that entry.
// The log of an empty or a forked replica starts at index zero, and only the term counts.
func (r *rebuild) isRecentEnough(copied *raftstore.AppliedState) bool {
	lastLost, _ := r.rebuilder.store.GetLog().GetBounds(r.id)
	if damaged, ok := errors.AsType[*wal.EntryError](r.cause); ok && damaged.Index > lastLost.Index {
		lastLost = damaged.Position
	}
	return lastLost.Index > 0 && copied.Index >= lastLost.Index || copied.Term > lastLost.Term
}

// canCatchUpAfterFork reports whether a forked replica may take any copy from a source whose log ends in sourceLogTerm.
// That source has the missing entries, but may need this replica to commit them.
func (r *rebuild) canCatchUpAfterFork(sourceLogTerm uint64) bool {
	lastLost, _ := r.rebuilder.store.GetLog().GetBounds(r.id)
	return lastLost.Index == 0 && lastLost.Term > 0 && sourceLogTerm > lastLost.Term
}

// guardVotes makes a replica with such a copy vote only for the logs that have a term after the fork.
func (r *rebuild) guardVotes(copied *raftstore.AppliedState) {
	if lastLost, _ := r.rebuilder.store.GetLog().GetBounds(r.id); lastLost.Index == 0 && lastLost.Term >= max(copied.Term, 1) {
		r.rebuilder.owner.RequireLogTerm(r.id, lastLost.Term+1)
	}
}

// stopRebuild leaves the replica's old files.
func (r *rebuild) stopRebuild() {
	b := r.rebuilder
	b.rebuilds = slices.DeleteFunc(slices.Clone(b.rebuilds), func(other *rebuild) bool { return other == r })
	r.state = RebuildNone
	r.task.Cancel()
	if r.fetched != nil {
		b.store.RetireDatabase(r.fetched, raftstore.Retention{ShouldDelete: r.fetched.Record != r.damaged})
	}
}

// installReplacement commits r.fetched with one log write, and starts the replica as after a restart.
func (r *rebuild) installReplacement(task *eventloop.Task) error {
	b, fetched := r.rebuilder, r.fetched
	r.fetched = nil
	r.stopRebuild()
	position := wal.Position{Index: fetched.Flushed.Index, Term: fetched.Flushed.Term}
	update := wal.Update{Replica: r.id}
	// As in Raft's own snapshots: no entry after position can be committed if the log lacks position.
	if term, err := b.store.GetLog().GetTerm(r.id, position.Index); err != nil || term != position.Term {
		update.Reset, update.HardState = &position, b.store.GetLog().GetHardState(r.id)
		if update.HardState.GetTerm() < position.Term {
			update.HardState = &raftpb.HardState{Term: new(position.Term)}
		}
		update.HardState.Commit = new(position.Index)
	}
	r.guardVotes(&fetched.Flushed)
	b.store.RecordReplica(fetched.Record)
	b.store.AddUpdate(update)
	task.Wait(b.store.AddCallback)
	b.loop.Logger.Info("rebuilt replica", "shard", r.shard, "index", position.Index)
	b.loop.StartTask(func(task *eventloop.Task) { r.resolveAlarms(task, fetched) })
	if err := errors.Join(b.store.RemoveDatabases(task, r.id, fetched.Record.GetDirectoryName()), b.owner.AddGroup(fetched)); err != nil {
		return err
	}
	if r.source != 0 && r.sourceTerm == position.Term {
		// A leader that has truncated its log meanwhile would otherwise send a second copy.
		b.owner.AcknowledgeCopy(r.shard, r.source, position)
	}
	return nil
}

// resolveAlarms first lets the comparison of a small copy finish. An operator may stop the next node as soon
// as the alarm ends, and the copy would then have no vote of its own until that node returns.
func (r *rebuild) resolveAlarms(task *eventloop.Task, installed *raftstore.Database) {
	b := r.rebuilder
	for deadline := b.loop.GetTime() + snapshotComparisonTimeout; len(installed.Lineage) > 1 && b.loop.GetTime() < deadline; {
		task.Sleep(minChecksumPollInterval)
	}
	if b.findRebuild(r.shard) == nil {
		b.store.Alarms.ResolveAlarms(r.shard, cluster.AlarmDamaged, cluster.AlarmDiverged)
	}
}

// reopenInterval is the time between two calls of reopenDatabase while the rebuild has no source.
const reopenInterval = time.Second

// reopenDatabase returns the replica's old database if the read that stopped it now succeeds, and otherwise
// nil. A database that has failed twice is reopened only while no peer can replace it.
func (r *rebuild) reopenDatabase(task *eventloop.Task) (reopened *raftstore.Database) {
	b := r.rebuilder
	opened := &raftstore.Database{Record: r.damaged}
	if (r.source == 0 && b.loop.GetTime() < r.nextReopenTime) || (r.source != 0 && b.reopened[r.shard] == r.damaged) {
		return nil
	}
	defer func() {
		if r.nextReopenTime = b.loop.GetTime() + reopenInterval; reopened == nil {
			b.store.RetireDatabase(opened, raftstore.Retention{})
		}
	}()
	if !r.repeatFailedRead(task) || !b.store.AwaitDatabase(task, opened, func() error { return b.store.LoadDatabase(opened) }) {
		return nil
	}
	b.loop.Logger.Warn("a failed read has succeeded again; the replica keeps its database", "shard", r.shard)
	b.reopened[r.shard] = r.damaged
	return opened
}

// repeatFailedRead reports whether the cause of the rebuild is a read that no longer fails.
func (r *rebuild) repeatFailedRead(task *eventloop.Task) (isReadable bool) {
	fs, log := r.rebuilder.store.Files.FS, r.rebuilder.store.GetLog()
	if entry, ok := errors.AsType[*wal.EntryError](r.cause); ok {
		_, err := log.GetEntries(r.id, entry.Index, entry.Index+1, 0)
		return err == nil
	}
	if failed, ok := errors.AsType[*raftstore.ReadError](r.cause); ok {
		// Any other error, such as that of a directory or of a file that a compaction has deleted, is left to the open.
		task.RunInBackground(func() { isReadable = !raftstore.IsMediaError(readWholeFile(fs, failed.Path)) })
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
