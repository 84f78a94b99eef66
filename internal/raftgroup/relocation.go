package raftgroup

import (
	"errors"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// maxRelocatedBytes is well above the entries that a leader may have uncommitted.
const maxRelocatedBytes = 32 << 20

// relocator keeps a stalled replica, which has no leader or waits for a snapshot or a rebuild, from filling the
// disk. The log retires its segments in order, so one old entry would retain the writes of all other
// replicas. The relocator writes such entries again, at the end of the log.
type relocator struct {
	host *Host
	// isActive forbids any other truncation, since the log refuses an append before its base.
	isActive bool
}

// relocateEntries handles at most one replica, because it reads the entries on the loop.
func (r *relocator) relocateEntries() {
	h := r.host
	if r.isActive || h.log.GetSize() <= h.getLaggingLogBytes() {
		return
	}
	r.isActive = true
	// No write is in progress during a callback. The copies precede the pending updates, which may replace them.
	h.writer.addCallback(func() {
		for _, record := range h.manifest.Replicas {
			if entries := r.readStalledEntries(record); len(entries) > 0 {
				h.writer.pending.Updates = slices.Insert(h.writer.pending.Updates, 0, wal.Update{Replica: record.ID, Entries: entries})
				h.writer.advanceSequence()
				break
			}
		}
		h.writer.addCallback(func() { r.isActive = false })
	})
}

func (r *relocator) readStalledEntries(record replicaRecord) []*raftpb.Entry {
	h := r.host
	group, rebuilding := h.FindGroup(record.Shard), h.rebuilder.findRebuild(record.Shard)
	// A complete copy relies on the entries that the log had when isRecentEnough accepted it.
	canArchive := h.isVerified && rebuilding != nil && rebuilding.fetched == nil
	oldIndex := h.log.GetRetentionIndex(record.ID, h.getLaggingLogBytes())
	// An entry that is known to be committed is released once it has been applied.
	isStalled := group != nil && (group.leader == 0 || oldIndex > group.hardState.GetCommit())
	if (!canArchive && !isStalled) || oldIndex == 0 {
		return nil
	}
	// A replica with a database has truncated all but its uncommitted entries. One without may have
	// many, of which any source of a rebuild is likely to lack only the newest.
	start := h.log.FindSuffix(record.ID, maxRelocatedBytes)
	if canArchive {
		start = h.log.FindSuffix(record.ID, max(h.getMaxLogBytes()/32, 1<<20))
		h.log.Archive(record.ID, start-1)
	}
	base, lastIndex := h.log.GetBounds(record.ID)
	if start > base.Index+1 {
		return nil
	}
	entries, err := h.log.GetEntries(record.ID, start, lastIndex+1, math.MaxUint64)
	if damaged, ok := errors.AsType[*wal.EntryError](err); ok && canArchive {
		h.log.Archive(record.ID, damaged.Index)
	}
	return entries
}
