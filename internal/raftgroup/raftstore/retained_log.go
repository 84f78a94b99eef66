package raftstore

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// retainedBatchBytes bounds the entries of one write to a RetainedLog.
const retainedBatchBytes = 4 << 20

// RetainedLog is a leader's copy of the applied entries that a follower needs after its snapshot. In the shared log
// they would also retain the writes of all other shards, which this leader cannot limit. It is never opened again,
// and any failure only costs the follower another snapshot.
type RetainedLog struct {
	loop        *eventloop.Loop
	shard       domain.ShardID
	id          domain.ReplicaID
	shared      *wal.Log
	files       Files
	segmentSize int64

	// log is nil until the first copy has ended, and after release.
	log  *wal.Log
	Path string
	// isBusy is true during background work. shouldRelease defers a release until its end.
	isBusy, shouldRelease bool
	// uncopiedBytes is the size of the proposals since the start of the last finished copy.
	uncopiedBytes int64
}

// GetBounds returns the range (baseIndex, lastIndex] of the entries. isValid requires that the shared log continues it.
func (r *RetainedLog) GetBounds() (baseIndex, lastIndex uint64, isValid bool) {
	if r.log == nil {
		return 0, 0, false
	}
	base, lastIndex := r.log.GetBounds(r.id)
	sharedBase, _ := r.shared.GetBounds(r.id)
	return base.Index, lastIndex, lastIndex >= sharedBase.Index
}

// GetBaseIndex returns the index after which either log has the replica's entries.
func (r *RetainedLog) GetBaseIndex() uint64 {
	sharedBase, _ := r.shared.GetBounds(r.id)
	if baseIndex, _, isValid := r.GetBounds(); isValid {
		return min(baseIndex, sharedBase.Index)
	}
	return sharedBase.Index
}

// GetSize returns the size of the retained entries.
func (r *RetainedLog) GetSize() int64 {
	if r.log == nil {
		return 0
	}
	return r.log.GetSize()
}

// RetainEntries keeps the entries after baseIndex, and starts to copy those through appliedIndex. The leader's term names the directory.
func (r *RetainedLog) RetainEntries(baseIndex, appliedIndex, term uint64) {
	id, log := r.id, r.log
	_, lastIndex, isValid := r.GetBounds()
	if r.isBusy {
		return
	} else if log != nil && (!isValid || lastIndex < baseIndex) {
		r.DeleteCopy()
		return
	} else if log == nil {
		r.Path = r.files.GetStorePath(fmt.Sprint(getDirectoryPrefix(id), "log-", term))
		r.loop.Logger.Warn("keeping a separate log for a repeated snapshot; writes are delayed if it does not fit", "shard", r.shard)
	}
	r.isBusy = true
	copiedBytes := r.uncopiedBytes
	var err error
	r.loop.RunInBackground(func() {
		if log == nil {
			log, err = r.createLog(baseIndex)
		}
		if err == nil {
			log.Truncate(id, baseIndex)
			err = r.copyEntries(log, appliedIndex)
		}
	}, func() {
		r.log, r.isBusy, r.uncopiedBytes = log, false, r.uncopiedBytes-copiedBytes
		if err != nil {
			r.loop.Logger.Warn("copying entries for a snapshot failed", "shard", r.shard, "error", err)
		}
		if err != nil || r.shouldRelease {
			r.DeleteCopy()
		}
	})
}

func (r *RetainedLog) createLog(baseIndex uint64) (log *wal.Log, err error) {
	term, err := r.shared.GetTerm(r.id, baseIndex)
	if err = errors.Join(err, r.files.FS.RemoveAll(r.Path)); err == nil {
		log, err = wal.Open(r.files.FS, r.Path, wal.Options{SegmentSize: r.segmentSize, CacheSize: 1})
	}
	if err != nil {
		return nil, err
	}
	return log, log.Write(wal.Batch{Updates: []wal.Update{{Replica: r.id, Reset: &wal.Position{Index: baseIndex, Term: term}}}})
}

// copyEntries ends with an empty write, which deletes the truncated segments even if no entry is new.
func (r *RetainedLog) copyEntries(log *wal.Log, throughIndex uint64) error {
	for {
		_, lastIndex := log.GetBounds(r.id)
		if lastIndex >= throughIndex {
			return log.Write(wal.Batch{})
		}
		entries, err := r.shared.GetEntries(r.id, lastIndex+1, throughIndex+1, retainedBatchBytes)
		if err == nil {
			err = log.Write(wal.Batch{Updates: []wal.Update{{Replica: r.id, Entries: entries}}})
		}
		if err != nil {
			return err
		}
	}
}

// DeleteCopy deletes the copy. The next start of the node deletes whatever remains.
func (r *RetainedLog) DeleteCopy() {
	log := r.log
	if r.shouldRelease = r.isBusy; r.isBusy || log == nil {
		return
	}
	r.log, r.isBusy = nil, true
	r.loop.RunInBackground(func() { _ = errors.Join(log.Close(), r.files.FS.RemoveAll(r.Path)) }, func() { r.isBusy, r.shouldRelease = false, false })
}

// NewRetainedLog returns an empty RetainedLog for the replica of record.
func (s *Store) NewRetainedLog(record ReplicaRecord) *RetainedLog {
	return &RetainedLog{loop: s.loop, shard: record.Shard, id: record.ID, shared: s.log, files: s.Files, segmentSize: s.options.WAL.SegmentSize}
}

// RecordProposal counts an entry of byteCount bytes that a later copy will include.
func (r *RetainedLog) RecordProposal(byteCount int) { r.uncopiedBytes += int64(byteCount) }

// ExceedsSize reports whether a copy exists that, with the proposals that it still lacks, has at least maxBytes.
func (r *RetainedLog) ExceedsSize(maxBytes int64) bool {
	return r.log != nil && r.GetSize()+r.uncopiedBytes >= maxBytes
}

// GetEntries is that of the shared log, extended by the retained entries.
func (r *RetainedLog) GetEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := r.shared.GetEntries(r.id, low, high, maxBytes)
	if _, lastIndex, isValid := r.GetBounds(); isValid && errors.Is(err, raft.ErrCompacted) {
		if entries, err = r.log.GetEntries(r.id, low, min(high, lastIndex+1), maxBytes); err != nil {
			err = raft.ErrCompacted
		}
	}
	return entries, err
}

// GetTerm is that of the shared log, extended by the retained entries.
func (r *RetainedLog) GetTerm(index uint64) (uint64, error) {
	term, err := r.shared.GetTerm(r.id, index)
	if _, _, isValid := r.GetBounds(); isValid && errors.Is(err, raft.ErrCompacted) {
		return r.log.GetTerm(r.id, index)
	}
	return term, err
}

// HasCopy reports whether a separate log exists.
func (r *RetainedLog) HasCopy() bool { return r.log != nil }
