package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// entryOverhead approximates the bytes that an entry takes in a message besides its data.
const entryOverhead = 16

// storedEntry locates an entry on disk.
type storedEntry struct {
	entryRecord
	address int64
	cached  *raftpb.Entry // nil once evicted
}

// replicaLog is the memory state of one replica.
type replicaLog struct {
	state hardState
	base  Position
	// entries[i] has index base.Index+1+i. Addresses never decrease.
	entries []storedEntry
}

// emptyReplica stands for every unknown replica. It is never modified.
var emptyReplica = &replicaLog{}

func (r *replicaLog) getLastIndex() uint64 { return r.base.Index + uint64(len(r.entries)) }

func (r *replicaLog) getLastPosition() Position {
	if len(r.entries) == 0 {
		return r.base
	}
	return Position{Index: r.getLastIndex(), Term: r.entries[len(r.entries)-1].term}
}

func (r *replicaLog) getTerm(index uint64) (uint64, error) {
	switch {
	case index < r.base.Index:
		return 0, raft.ErrCompacted
	case index == r.base.Index:
		return r.base.Term, nil
	case index > r.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return r.entries[index-r.base.Index-1].term, nil
}

// applyUpdate applies update, whose first entry is at address, and returns the address after its last.
func (r *replicaLog) applyUpdate(update *updateRecord, address int64) (int64, error) {
	if update.hasReset {
		r.base, r.entries = update.reset, nil
	}
	if update.state.isSet {
		r.state = update.state
	}
	if len(update.entries) == 0 {
		return address, nil
	}
	switch previous := update.previous; {
	case previous.Index > r.getLastIndex():
		return 0, fmt.Errorf("replica %d: entries follow index %d, but the last index is %d", update.replica, previous.Index, r.getLastIndex())
	case previous.Index < r.base.Index:
		// In a replay, the replaced suffix may start in a segment that is gone.
		r.base, r.entries = previous, nil
	default:
		keptCount := previous.Index - r.base.Index
		clear(r.entries[keptCount:])
		r.entries = r.entries[:keptCount]
	}
	for _, entry := range update.entries {
		r.entries = append(r.entries, storedEntry{entryRecord: entry, address: address})
		address += int64(entry.length)
	}
	return address, nil
}

func (l *Log) getReplica(id domain.ReplicaID) *replicaLog {
	if replica := l.replicas[id]; replica != nil {
		return replica
	}
	return emptyReplica
}

// GetHardState returns the replica's last hard state, or nil.
func (l *Log) GetHardState(id domain.ReplicaID) *raftpb.HardState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.getReplica(id).state
	if !state.isSet {
		return nil
	}
	return &raftpb.HardState{Term: &state.term, Vote: &state.vote, Commit: &state.commit}
}

// GetBounds returns the range (base.Index, lastIndex] of the replica's entries.
func (l *Log) GetBounds(id domain.ReplicaID) (base Position, lastIndex uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	replica := l.getReplica(id)
	return replica.base, replica.getLastIndex()
}

// GetTerm returns the term at index, which may be the base. Outside the bounds it returns
// raft.ErrCompacted or raft.ErrUnavailable.
func (l *Log) GetTerm(id domain.ReplicaID, index uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getReplica(id).getTerm(index)
}

// GetEntries returns the longest prefix of [low, high) that fits in maxBytes, but at least one
// entry. The caller owns the slice and must not modify the entries. Outside the bounds it returns
// raft.ErrCompacted or raft.ErrUnavailable, and for damaged data an EntryError.
func (l *Log) GetEntries(id domain.ReplicaID, low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	entries, reads, err := l.locateEntries(id, low, high, maxBytes)
	if err != nil {
		return nil, err
	}
	for _, read := range reads {
		entries[read.index-low], err = read.execute()
		if errors.Is(err, ErrCorrupt) {
			l.recordDamage(read.segment.sequence, err)
		}
		if err != nil {
			return nil, fmt.Errorf("read replica %x from log %s: %w", uint64(id), l.directory, err)
		}
	}
	return entries, nil
}

// entryRead is a pending disk read of an entry that is not cached.
type entryRead struct {
	storedEntry
	index   uint64
	segment *segment
}

func (r entryRead) execute() (*raftpb.Entry, error) {
	if r.segment.file == nil {
		return nil, errClosed
	}
	var data []byte
	var err error
	if r.length > 0 {
		data = make([]byte, r.length)
		_, err = r.segment.file.ReadAt(data, r.address-r.segment.startAddress)
	}
	if err == nil && crc32.Checksum(data, checksumTable) != r.checksum {
		err = errors.New("checksum mismatch")
	} else if err != nil && !isDamage(err) {
		return nil, err
	}
	if err != nil {
		return nil, &EntryError{Position{Index: r.index, Term: r.term}, err}
	}
	return &raftpb.Entry{Index: new(r.index), Term: new(r.term), Type: new(r.entryType), Data: data}, nil
}

func (l *Log) locateEntries(id domain.ReplicaID, low, high, maxBytes uint64) ([]*raftpb.Entry, []entryRead, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	replica := l.getReplica(id)
	if low <= replica.base.Index {
		return nil, nil, raft.ErrCompacted
	}
	if high > replica.getLastIndex()+1 || low > high {
		return nil, nil, raft.ErrUnavailable
	}
	entries := make([]*raftpb.Entry, 0, min(high-low, 64))
	var reads []entryRead
	var size uint64
	for index := low; index < high; index++ {
		stored := &replica.entries[index-replica.base.Index-1]
		if size += uint64(stored.length) + entryOverhead; size > maxBytes && index > low {
			break
		}
		if entries = append(entries, stored.cached); stored.cached == nil {
			reads = append(reads, entryRead{*stored, index, l.findSegment(stored.address)})
		}
	}
	return entries, reads, nil
}

// Truncate declares that the replica's entries up to index are no longer needed. A later Write
// frees their segments. After a restart the base may be lower again, but never higher.
func (l *Log) Truncate(id domain.ReplicaID, index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	replica := l.getReplica(id)
	if index = min(index, replica.getLastIndex()); index <= replica.base.Index {
		return
	}
	count := index - replica.base.Index
	replica.base = Position{Index: index, Term: replica.entries[count-1].term}
	clear(replica.entries[:count])
	replica.entries = replica.entries[count:]
}

// GetRetentionIndex returns the replica's highest index outside the newest keepBytes of the log or in a
// damaged or expired segment, or zero. Truncating every replica to it bounds the log at keepBytes plus one segment.
func (l *Log) GetRetentionIndex(id domain.ReplicaID, keepBytes int64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	replica := l.getReplica(id)
	limit := l.getActiveSegment().getEndAddress() - keepBytes
	if expired := l.findLiveSegment(max(l.damagedSequence, l.expiredSequence)); expired != nil {
		limit = max(limit, expired.getEndAddress())
	}
	count := sort.Search(len(replica.entries), func(index int) bool { return replica.entries[index].address >= limit })
	if count == 0 {
		return 0
	}
	return replica.base.Index + uint64(count)
}
