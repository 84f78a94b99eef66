package raftgroup

import (
	"errors"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// maxRelocatedBytes is well above the entries that a leader may have uncommitted.
const maxRelocatedBytes = 32 << 20

// relocator keeps a stalled replica, which has no leader or waits for a snapshot or a rebuild, from filling the
// disk. The log retires its segments in order, so one old entry would retain the writes of all other
// replicas. The relocator writes such entries again, at the end of the log.
type relocator struct {
	set *groupSet
	// isActive forbids any other truncation, since the log refuses an append before its base.
	isActive bool
}

// relocateEntries handles at most one replica, because it reads the entries on the loop.
func (r *relocator) relocateEntries() {
	s := r.set
	if r.isActive || s.store.getLog().GetSize() <= s.store.getLaggingLogBytes() {
		return
	}
	r.isActive = true
	// No write is in progress during a callback. The copies precede the pending updates, which may replace them.
	s.store.addCallback(func() {
		for _, record := range s.store.listReplicas() {
			if entries := r.readStalledEntries(record); len(entries) > 0 {
				s.store.rewriteEntries(record.ID, entries)
				break
			}
		}
		s.store.addCallback(func() { r.isActive = false })
	})
}

func (r *relocator) readStalledEntries(record replicaRecord) []*raftpb.Entry {
	s := r.set
	group, rebuilding := s.FindGroup(record.Shard), s.rebuilder.findRebuild(record.Shard)
	// A complete copy relies on the entries that the log had when isRecentEnough accepted it.
	canArchive := s.owner.isDiskVerified() && rebuilding != nil && rebuilding.fetched == nil
	oldIndex := s.store.getLog().GetRetentionIndex(record.ID, s.store.getLaggingLogBytes())
	// An entry that is known to be committed is released once it has been applied.
	isStalled := group != nil && (group.leader == 0 || oldIndex > group.hardState.GetCommit())
	if (!canArchive && !isStalled) || oldIndex == 0 {
		return nil
	}
	// A replica with a database has truncated all but its uncommitted entries. One without may have
	// many, of which any source of a rebuild is likely to lack only the newest.
	start := s.store.getLog().FindSuffix(record.ID, maxRelocatedBytes)
	if canArchive {
		start = s.store.getLog().FindSuffix(record.ID, max(s.store.getMaxLogBytes()/32, 1<<20))
		s.store.getLog().Archive(record.ID, start-1)
	}
	base, lastIndex := s.store.getLog().GetBounds(record.ID)
	if start > base.Index+1 {
		return nil
	}
	entries, err := s.store.getLog().GetEntries(record.ID, start, lastIndex+1, math.MaxUint64)
	if damaged, ok := errors.AsType[*wal.EntryError](err); ok && canArchive {
		s.store.getLog().Archive(record.ID, damaged.Index)
	}
	return entries
}
