// Package wal is the write-ahead log that all Raft groups of a node share, so that one fdatasync
// serves many shards.
//
// The log is a sequence of segment files. Each Write appends one checksummed record and syncs it
// before the next begins, so only the last record can be torn: an invalid record that precedes a
// valid one is corruption. Each segment starts with a checkpoint of everything except the entries,
// which allows the oldest segment to be recycled as soon as no replica needs its entries.
//
// The package owns its directory and starts no goroutine. Log states which methods may run concurrently.
package wal

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// ErrCorrupt reports damage anywhere but in a torn last write.
var ErrCorrupt = errors.New("write-ahead log is corrupt")

var errClosed = errors.New("write-ahead log is closed")

const (
	defaultSegmentSize = 16 << 20
	defaultCacheSize   = 32 << 20
	// maxSegmentSize and maxRecordSize keep file offsets below 2^32.
	maxSegmentSize = 1 << 30
	maxRecordSize  = 1 << 30
	// maxRetainedBufferSize bounds the encoding buffer that is kept between writes.
	maxRetainedBufferSize = 8 << 20
)

// Options configure a Log. Zero values select the defaults.
type Options struct {
	// SegmentSize is the size in bytes at which a new segment starts.
	SegmentSize int64
	// CacheSize bounds the bytes of recent entries in memory. The default is at most two segments.
	CacheSize int64
	// GetSecret returns a number that clients do not know, if the value of key holds one, and otherwise zero.
	// Release v0.4.0 must have written the same number in every Batch with Updates. See trimFormerContents.
	GetSecret func(key string, value []byte) uint64
	// omitsSalt lets tests write the segments of release v0.4.0.
	omitsSalt bool
}

// Position identifies a Raft entry.
type Position struct{ Index, Term uint64 }

// Update changes one replica's state. Its fields are applied in the order of their declaration.
type Update struct {
	Replica domain.ReplicaID
	// Remove forgets the replica.
	Remove bool
	// Reset drops all entries. The replica's log then starts after this position.
	Reset *Position
	// Entries replace any suffix from Entries[0].Index. The log keeps references to them, so
	// they must not be modified afterwards.
	Entries []*raftpb.Entry
	// HardState is nil if it is unchanged.
	HardState *raftpb.HardState
}

// Batch is the unit of atomicity.
type Batch struct {
	Updates []Update
	// Values are small node-level records that survive segment deletion. A nil value deletes.
	Values map[string][]byte
}

// Log is an open write-ahead log. Write and Close allow one caller at a time. All other methods
// are safe on any goroutine, never wait for an fdatasync, and see only completed writes.
type Log struct {
	fs        vfs.FS
	directory string
	options   Options
	hintFile  hintFile // not open during Open

	// The fields of this group belong to the caller of Write.
	directoryFile vfs.File
	spareNames    []string
	buffer        []byte
	writeError    error // sticky, since a failed sync leaves the file's contents unknown

	// fileMutex is held for reading while a segment is read, and for writing while one is closed.
	// It is acquired before mutex.
	fileMutex sync.RWMutex

	// mutex guards the fields below. Only Write modifies segments and values.
	mutex    sync.Mutex
	segments []*segment // consecutive, oldest first, never empty after Open
	replicas map[domain.ReplicaID]*replicaLog
	values   map[string][]byte
	cache    entryCache
	// damagedSequence is the newest segment that was found damaged, and damage the result of TakeDamage.
	damagedSequence uint32
	damage          error
	// archivedSequence is the newest segment with entries that Archive has released.
	archivedSequence uint32
	// The segments through sealedSequence are never reused, those through expiredSequence are not retained, and
	// those through retiredSequence have lost their names. shouldSeal makes the next Write raise sealedSequence.
	sealedSequence, expiredSequence, retiredSequence uint32
	shouldSeal                                       bool
	// hintOwners[i] is the replica that uses slot i+1 of the hint file.
	hintOwners []domain.ReplicaID
}

// Write applies batch atomically and returns once it is durable. An invalid batch changes nothing.
// After an I/O error, every later Write fails.
func (l *Log) Write(batch Batch) error {
	if l.writeError != nil {
		return l.writeError
	}
	metadata, err := l.describeBatch(batch)
	if err != nil {
		return err
	}
	if err := l.appendBatch(metadata, batch); err != nil {
		l.writeError = fmt.Errorf("write to log %s: %w", l.directory, err)
	}
	return l.writeError
}

func (l *Log) needsNewSegment() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	active := l.getActiveSegment()
	return active.length >= l.options.SegmentSize || active.sequence == max(l.damagedSequence, l.sealedSequence) || active.salt == "" && !l.options.omitsSalt
}

func (l *Log) appendBatch(metadata *record, batch Batch) error {
	if err := l.applySeal(); err != nil {
		return err
	}
	if l.needsNewSegment() {
		if err := l.startSegment(); err != nil {
			return err
		}
		// The loss of the whole segment must be evident after a power loss too.
		if err := errors.Join(l.hintFile.writeEndHint(l.getActiveSegment()), l.hintFile.SyncData()); err != nil {
			return err
		}
	}
	active := l.getActiveSegment()
	buffer, dataOffset := appendRecord(l.buffer[:0], active.segmentID, active.length, metadata, batch.Updates)
	if cap(buffer) <= maxRetainedBufferSize {
		l.buffer = buffer
	}
	if err := active.writeDurably(buffer, l.options.SegmentSize); err != nil {
		return err
	}

	l.mutex.Lock()
	err := l.applyRecord(metadata, active.getEndAddress()+int64(dataOffset))
	active.length += int64(len(buffer))
	if err == nil {
		l.cacheEntries(batch.Updates)
	}
	l.mutex.Unlock()
	if err := errors.Join(err, l.hintFile.writeEndHint(active)); err != nil {
		return err
	}
	return l.retireSegments(metadata.firstSequence)
}

// describeBatch validates batch and returns its record.
func (l *Log) describeBatch(batch Batch) (*record, error) {
	metadata := &record{updates: make([]updateRecord, len(batch.Updates))}
	size := 0
	for _, key := range slices.Sorted(maps.Keys(batch.Values)) {
		value := batch.Values[key]
		metadata.values = append(metadata.values, valueRecord{key: key, value: value, isDeleted: value == nil})
		size += len(key) + len(value)
	}
	for index, update := range batch.Updates {
		described := &metadata.updates[index]
		described.replica, described.isRemoved = update.Replica, update.Remove
		if update.Reset != nil {
			described.hasReset, described.reset = true, *update.Reset
		}
		if state := update.HardState; state != nil {
			described.state = hardState{isSet: true, term: state.GetTerm(), vote: state.GetVote(), commit: state.GetCommit()}
		}
		described.entries = make([]entryRecord, len(update.Entries))
		for offset, entry := range update.Entries {
			if expected := update.Entries[0].GetIndex() + uint64(offset); entry.GetIndex() != expected {
				return nil, fmt.Errorf("replica %d: entry has index %d, expected %d", update.Replica, entry.GetIndex(), expected)
			}
			described.entries[offset] = entryRecord{
				term: entry.GetTerm(), entryType: entry.GetType(),
				length: uint32(len(entry.Data)), checksum: crc32.Checksum(entry.Data, checksumTable),
			}
			size += len(entry.Data)
		}
	}
	if size > maxRecordSize {
		return nil, fmt.Errorf("batch of %d bytes exceeds the limit of %d bytes", size, maxRecordSize)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, update := range batch.Updates {
		if len(update.Entries) == 0 {
			continue
		}
		previousIndex := update.Entries[0].GetIndex() - 1
		term, err := l.findPreviousTerm(batch.Updates[:index+1], previousIndex)
		if err != nil {
			return nil, fmt.Errorf("replica %d: append after index %d: %w", update.Replica, previousIndex, err)
		}
		metadata.updates[index].previous = Position{Index: previousIndex, Term: term}
	}
	metadata.firstSequence = l.findFirstRequiredSequence()
	return metadata, nil
}

// findPreviousTerm returns the term at index just before the entries of the last of updates are
// appended. The earlier updates belong to the same batch and have not been applied yet.
func (l *Log) findPreviousTerm(updates []Update, index uint64) (uint64, error) {
	id := updates[len(updates)-1].Replica
	for position, update := range slices.Backward(updates) {
		if update.Replica != id {
			continue
		}
		if position < len(updates)-1 && len(update.Entries) > 0 && index >= update.Entries[0].GetIndex() {
			offset := index - update.Entries[0].GetIndex()
			if offset >= uint64(len(update.Entries)) {
				return 0, errors.New("index is beyond the last entry")
			}
			return update.Entries[offset].GetTerm(), nil
		}
		if update.Reset != nil {
			return (&replicaLog{base: *update.Reset}).getTerm(index)
		}
		if update.Remove {
			return emptyReplica.getTerm(index)
		}
	}
	return l.getReplica(id).getTerm(index)
}

// findFirstRequiredSequence returns the oldest segment that holds a live entry, or else the active one.
func (l *Log) findFirstRequiredSequence() uint32 {
	address := l.getActiveSegment().startAddress
	for _, replica := range l.replicas {
		if len(replica.entries) > 0 {
			address = min(address, replica.entries[0].address)
		}
	}
	return l.findSegment(address).sequence
}

// applyRecord updates the memory state. dataAddress is the address of the record's first entry.
func (l *Log) applyRecord(metadata *record, dataAddress int64) error {
	for _, value := range metadata.values {
		if value.isDeleted {
			delete(l.values, value.key)
		} else {
			l.values[value.key] = append([]byte{}, value.value...)
		}
	}
	for index := range metadata.updates {
		update := &metadata.updates[index]
		if update.isRemoved {
			if replica := l.replicas[update.replica]; replica != nil {
				replica.entries = nil
				delete(l.replicas, update.replica)
			}
		}
		if !update.hasReset && !update.state.isSet && len(update.entries) == 0 {
			continue
		}
		replica := l.replicas[update.replica]
		if replica == nil {
			replica = &replicaLog{}
			l.replicas[update.replica] = replica
		}
		l.shouldSeal = l.shouldSeal || l.replacesSealedEntry(replica, update)
		var err error
		if dataAddress, err = replica.applyUpdate(update, dataAddress); err != nil {
			return err
		}
	}
	return nil
}

// GetValue returns a copy of the value of key, or nil.
func (l *Log) GetValue(key string) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return bytes.Clone(l.values[key])
}

// GetSize returns the bytes in live segments.
func (l *Log) GetSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getActiveSegment().getEndAddress() - l.segments[0].startAddress
}

// Close releases the files. It writes nothing, so it is equivalent to a crash.
func (l *Log) Close() error {
	if errors.Is(l.writeError, errClosed) {
		return nil
	}
	l.writeError = errClosed
	err := errors.Join(l.closeSegments(l.segments), l.directoryFile.Close())
	if l.hintFile.File != nil {
		err = errors.Join(err, l.hintFile.Close())
	}
	return err
}
