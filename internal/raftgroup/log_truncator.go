package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// logTruncator flushes the database of one replica, and releases the entries that nothing needs any more.
type logTruncator struct {
	loop           *eventloop.Loop
	core           *raftCore
	peers          *peerSet
	log            *wal.Log
	databases      *databaseSet
	space          *diskspace.Usage
	getMaxLogBytes func() int64
	findTransfer   func(to domain.ReplicaID) *transfer

	flushedIndex uint64
	isFlushing   bool
}

// truncateLog releases the entries that are old, flushed, and not needed by a lagging follower.
func (t *logTruncator) truncateLog() {
	index := t.log.GetRetentionIndex(t.core.ID, t.getMaxLogBytes())
	if index > t.flushedIndex && t.core.applied.Index > t.flushedIndex && !t.isFlushing {
		t.flushThrough(min(index, t.core.applied.Index))
	}
	if t.core.isRaftLeader {
		defaultIndex := index
		t.core.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			index = min(index, t.findRetentionIndex(domain.ReplicaID(id), progress.Match, defaultIndex))
		})
	}
	t.log.Truncate(t.core.ID, min(index, t.flushedIndex))
}

// flushThrough raises flushedIndex to at least index, which is applied. A busy database has usually
// flushed that entry by itself, and each additional flush adds compaction work.
func (t *logTruncator) flushThrough(index uint64) {
	d := t.core.database
	var durableIndex uint64
	t.isFlushing = true
	t.databases.useDatabase(d, func() (err error) {
		if durableIndex, err = d.readDurableIndex(); err != nil || durableIndex >= index {
			return err
		}
		return d.db.Flush()
	}, func(err error) {
		t.isFlushing = false
		if err == nil && t.core.database == d {
			t.flushedIndex = max(index, min(durableIndex, t.core.applied.Index))
		}
	})
}

// findRetentionIndex returns the index above which the leader keeps its log for the follower id.
// defaultIndex is where the log would start if no follower lagged.
func (t *logTruncator) findRetentionIndex(id domain.ReplicaID, matchIndex, defaultIndex uint64) uint64 {
	follower := t.peers.getPeer(id)
	needed, keepBytes := matchIndex, t.getMaxLogBytes()*laggingLogFactor
	if t.space.IsNearFull() {
		keepBytes = t.getMaxLogBytes()
	}
	if matchIndex >= max(follower.snapshotIndex, defaultIndex) {
		follower.snapshotIndex, follower.hasExceededLogLimit = 0, false
	}
	if follower.snapshotIndex != 0 && t.loop.GetTime()-follower.contactTime < transferTimeout {
		// Without the entries written during its snapshot, the follower would need the next one at
		// once, for as long as the load lasts.
		needed, keepBytes = max(needed, follower.snapshotIndex), max(keepBytes, t.getSnapshotLogBytes(follower))
		follower.hasExceededLogLimit = follower.hasExceededLogLimit || t.log.GetRetentionIndex(t.core.ID, keepBytes) > needed
	} else if transfer := t.findTransfer(id); transfer != nil {
		needed = max(needed, transfer.index)
	}
	return max(needed, t.log.GetRetentionIndex(t.core.ID, keepBytes))
}

// getSnapshotLogBytes returns how large the log may become for the snapshot of follower: a quarter of the space that it could
// have or, if that has not sufficed, almost all. It makes only a disk with little room low on space, which costs history.
func (t *logTruncator) getSnapshotLogBytes(follower *peer) int64 {
	if t.space.TotalBytes == 0 {
		return laggingLogFactor * defaultMaxLogBytes
	}
	availableBytes, floorBytes := t.space.FreeBytes+t.log.GetSize(), t.space.GetLowSpaceBytes()
	if !follower.hasExceededLogLimit {
		return availableBytes / 4
	}
	if availableBytes < 2*floorBytes {
		floorBytes = t.space.GetFloorBytes(diskspace.FloorGrowth)
	}
	return max(availableBytes/4, availableBytes-floorBytes/8*9)
}
