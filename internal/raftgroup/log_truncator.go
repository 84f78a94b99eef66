package raftgroup

import (
	"cmp"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// maxWriteDelay is how long a follower may stop all ordinary writes. The leader then drops the entries for its current snapshot.
const maxWriteDelay = 5 * time.Second

// logTruncator flushes the database of one replica, and releases the entries that nothing needs any more.
type logTruncator struct {
	loop   *eventloop.Loop
	core   *raftCore
	peers  *peerSet
	log    *wal.Log
	store  *raftstore.Store
	sender *snapshot.Sender

	flushedIndex uint64
	isFlushing   bool

	retained *raftstore.RetainedLog
	// pacingBytes is the size of retained at which writes wait, or zero if they do not.
	pacingBytes int64
	// admissionTime is the last time at which an ordinary write did not have to wait.
	admissionTime time.Duration
}

// truncateLog releases the entries that are old, flushed, and not needed by a lagging follower.
func (t *logTruncator) truncateLog() {
	index := t.log.GetRetentionIndex(t.core.ID, t.store.GetMaxLogBytes())
	if index > t.flushedIndex && t.core.applied.Index > t.flushedIndex && !t.isFlushing {
		t.flushThrough(min(index, t.core.applied.Index))
	}
	t.updateRetainedLog()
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
	t.store.UseDatabase(d, func() (err error) {
		if durableIndex, err = d.ReadDurableIndex(); err != nil || durableIndex >= index {
			return err
		}
		return d.DB.FlushAtPace()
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
	needed, keepBytes := matchIndex, t.store.GetLaggingLogBytes()
	if matchIndex >= max(t.sender.GetProgress(id).Index, defaultIndex) {
		t.sender.ReleaseLog(id)
		follower.hasExceededLogLimit = false
	}
	if t.isCatchingUp(id) {
		// Without the entries written during its snapshot, the follower would need the next one at
		// once, for as long as the load lasts.
		needed, keepBytes = max(needed, t.sender.GetProgress(id).Index), max(keepBytes, t.getSnapshotLogBytes(follower, t.log.GetSize()))
		if baseIndex, lastIndex, isValid := t.retained.GetBounds(); isValid && baseIndex <= needed {
			needed = max(needed, lastIndex)
		}
		follower.hasExceededLogLimit = follower.hasExceededLogLimit || t.log.GetRetentionIndex(t.core.ID, keepBytes) > needed
	} else {
		needed = max(needed, t.sender.GetTransferIndex(id))
	}
	return max(needed, t.log.GetRetentionIndex(t.core.ID, keepBytes))
}

// isCatchingUp is true from the start of a follower's snapshot until it has caught up, unless it is silent.
func (t *logTruncator) isCatchingUp(id domain.ReplicaID) bool {
	return t.sender.GetProgress(id).Index != 0 && t.loop.GetTime()-t.peers.getPeer(id).contactTime < snapshot.TransferTimeout
}

// updateRetainedLog serves the followers for which the shared log has once been too short.
func (t *logTruncator) updateRetainedLog() {
	baseIndex, size := uint64(math.MaxUint64), t.retained.GetSize()
	isStalled := t.shouldDelayWrites(false) && t.loop.GetTime()-t.admissionTime >= maxWriteDelay
	t.pacingBytes = 0
	t.core.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := domain.ReplicaID(raftID)
		follower := t.peers.getPeer(id)
		needed, maxBytes := max(progress.Match, t.sender.GetProgress(id).Index), t.getSnapshotLogBytes(follower, size)
		if !t.core.isRaftLeader || !follower.hasExceededLogLimit || !t.isCatchingUp(id) || needed < t.retained.GetBaseIndex() || size > maxBytes {
			return
		}
		if isStalled {
			t.loop.Logger.Warn("a follower is too slow for the write rate, and will need another snapshot", "shard", t.core.Shard, "node", id.GetNode())
			t.sender.ReleaseLog(id)
			return
		}
		baseIndex = min(baseIndex, needed)
		if position := needed + uint64(t.sender.GetProgress(id).AcknowledgedBytes); position != follower.catchUpPosition {
			follower.catchUpPosition, follower.catchUpTime = position, t.loop.GetTime()
		}
		// The writes get their space evenly over the snapshot. A follower that makes no progress delays none.
		if t.loop.GetTime()-follower.catchUpTime < snapshot.TransferTimeout {
			const initialShare, finalShare = 0.25, 0.75
			byteCount := int64(float64(maxBytes)*(initialShare+(finalShare-initialShare)*t.sender.GetProgress(id).GetFraction())) + 1
			t.pacingBytes = min(byteCount, cmp.Or(t.pacingBytes, byteCount))
		}
	})
	if baseIndex == math.MaxUint64 {
		t.retained.DeleteCopy()
	} else {
		t.retained.RetainEntries(baseIndex, t.core.applied.Index, t.core.GetTerm())
	}
}

// ShouldDelayWrites reports whether the leader lacks the space to keep more entries for a follower's repeated
// snapshot. An urgent write has a further eighth of that space.
func (g *Group) ShouldDelayWrites(isUrgent bool) bool { return g.truncator.shouldDelayWrites(isUrgent) }

// ShouldDelayBackgroundWork is ShouldDelayWrites for entries that no client awaits. It leaves half of that space to the others.
func (g *Group) ShouldDelayBackgroundWork() bool {
	t := &g.truncator
	return t.pacingBytes > 0 && t.retained.ExceedsSize(t.pacingBytes/2)
}

// shouldDelayWrites also updates admissionTime.
func (t *logTruncator) shouldDelayWrites(isUrgent bool) bool {
	maxBytes := t.pacingBytes
	if isUrgent {
		maxBytes += maxBytes / 8
	}
	shouldDelay := maxBytes > 0 && t.retained.ExceedsSize(maxBytes)
	if !shouldDelay && !isUrgent {
		t.admissionTime = t.loop.GetTime()
	}
	return shouldDelay
}

// getSnapshotLogBytes returns how large a log of usedBytes may become for the snapshot of follower: a quarter of the space that it could
// have or, if that has not sufficed, almost all. It makes only a disk with little room low on space, which costs history.
func (t *logTruncator) getSnapshotLogBytes(follower *peer, usedBytes int64) int64 {
	usage := t.store.Space.GetUsage()
	if usage.TotalBytes == 0 {
		return raftstore.DefaultLaggingLogBytes
	}
	availableBytes, thresholdBytes := usage.FreeBytes+usedBytes, usage.GetLowSpaceBytes()
	if !follower.hasExceededLogLimit {
		return availableBytes / 4
	}
	if availableBytes < 2*thresholdBytes {
		thresholdBytes = usage.GetThresholdBytes(diskspace.ThresholdGrowth)
	}
	return max(availableBytes/4, availableBytes-thresholdBytes/8*9)
}
