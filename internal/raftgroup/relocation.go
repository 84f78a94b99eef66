package raftgroup

import (
	"errors"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// maxRelocatedBytes is well above the entries that a leader may have uncommitted.
const maxRelocatedBytes = 32 << 20

// relocator keeps a stalled replica, which has no leader or waits for a snapshot or a rebuild, from filling the
// disk. The log retires its segments in order, so one old entry would retain the writes of all other
// replicas. The relocator writes such entries again, at the end of the log.
type relocator struct {
	set *Set
	// isActive forbids any other truncation, since the log refuses an append before its base.
	isActive bool
}

// relocateEntries handles at most one replica, because it reads the entries on the loop.
func (r *relocator) relocateEntries() {
	s := r.set
	if r.isActive || s.store.GetLog().GetSize() <= s.store.GetLaggingLogBytes() {
		return
	}
	r.isActive = true
	// No write is in progress during a callback. The copies precede the pending updates, which may replace them.
	s.store.AddCallback(func() {
		for _, record := range s.store.ListReplicas() {
			if entries := r.readStalledEntries(record); len(entries) > 0 {
				s.store.RewriteEntries(record.ID, entries)
				break
			}
		}
		s.store.AddCallback(func() { r.isActive = false })
	})
}

func (r *relocator) readStalledEntries(record raftstore.ReplicaRecord) []*raftpb.Entry {
	s := r.set
	group := s.FindGroup(record.Shard)
	// A complete copy relies on the entries that the log had when isRecentEnough accepted it.
	canArchive := s.owner.IsDiskVerified() && s.rebuilder.GetState(record.Shard) == integrity.RebuildFetching
	oldIndex := s.store.GetLog().GetRetentionIndex(record.ID, s.store.GetLaggingLogBytes())
	// An entry that is known to be committed is released once it has been applied.
	isStalled := group != nil && (group.leader == 0 || oldIndex > group.hardState.GetCommit())
	if (!canArchive && !isStalled) || oldIndex == 0 {
		return nil
	}
	// A replica with a database has truncated all but its uncommitted entries. One without may have
	// many, of which any source of a rebuild is likely to lack only the newest.
	start := s.store.GetLog().FindSuffix(record.ID, maxRelocatedBytes)
	if canArchive {
		start = s.store.GetLog().FindSuffix(record.ID, max(s.store.GetMaxLogBytes()/32, 1<<20))
		s.store.GetLog().Archive(record.ID, start-1)
	}
	base, lastIndex := s.store.GetLog().GetBounds(record.ID)
	if start > base.Index+1 {
		return nil
	}
	entries, err := s.store.GetLog().GetEntries(record.ID, start, lastIndex+1, math.MaxUint64)
	if damaged, ok := errors.AsType[*wal.EntryError](err); ok && canArchive {
		s.store.GetLog().Archive(record.ID, damaged.Index)
	}
	return entries
}
