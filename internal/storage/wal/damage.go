package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Damage costs as little as the evidence allows:
//
//   - While the log is open, memory holds everything but the entries' data. The next Write starts a
//     segment if the active one is damaged, and damaged segments are retired early.
//   - Open keeps a record whose metadata is provably intact. Only its damaged entries are unreadable.
//   - For any other damage before the last segment, Open starts from the next checkpoint. That loses
//     the earlier entries, but no hard state, last position or value.
//   - Any other damage in the last segment may hide a vote of any replica, so Open fails.

// ArchivePrefix starts the names of the segments that Open has skipped or Archive has released. They
// may hold the last copy of an entry, so the log never deletes them.
const ArchivePrefix = "archived-"

// EntryError reports an entry whose data is unreadable. It wraps ErrCorrupt.
type EntryError struct {
	Position
	cause error
}

func (e *EntryError) Error() string {
	return fmt.Sprintf("%v: entry %d: %v", ErrCorrupt, e.Index, e.cause)
}

func (*EntryError) Unwrap() error { return ErrCorrupt }

// isDamage reports whether err, from a read of a segment, shows that its contents are lost.
func isDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}

func (l *Log) recordDamage(sequence uint32, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.damagedSequence, l.damage = max(l.damagedSequence, sequence), fmt.Errorf("segment %s: %w", formatFileName(sequence, segmentSuffix), err)
}

// TakeDamage returns the last damage that was found since the previous call, or nil.
func (l *Log) TakeDamage() (damage error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	damage, l.damage = l.damage, nil
	return damage
}

// HasDamagedSegment reports whether a live segment is damaged. It is retired by the second Write
// after every replica has been truncated to its GetRetentionIndex.
func (l *Log) HasDamagedSegment() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findLiveSegment(l.damagedSequence) != nil
}

func (l *Log) findLiveSegment(sequence uint32) *segment {
	if index := int64(sequence) - int64(l.segments[0].sequence); index >= 0 && index < int64(len(l.segments)) {
		return l.segments[index]
	}
	return nil
}

// GetSegmentRange returns the sequence numbers of the oldest and the newest live segment.
func (l *Log) GetSegmentRange() (first, last uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.segments[0].sequence, l.getActiveSegment().sequence
}

// getSegmentLength returns zero for a segment that is not live.
func (l *Log) getSegmentLength(sequence uint32) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if live := l.findLiveSegment(sequence); live != nil {
		return int(live.length)
	}
	return 0
}

// VerifySegment reads a segment by its name, as the next Open would, and returns its size. Damage
// is reported by TakeDamage and not as an error.
func (l *Log) VerifySegment(sequence uint32) (byteCount int, err error) {
	contents := make([]byte, l.getSegmentLength(sequence))
	file, err := l.fs.Open(l.getPath(formatFileName(sequence, segmentSuffix)))
	if err == nil {
		_, err = file.ReadAt(contents, 0)
		err = errors.Join(err, file.Close())
	}
	id := segmentID{sequence: sequence}
	if err == nil {
		id.salt, err = readSalt(contents)
	}
	for offset := fileHeaderSize; err == nil && offset < len(contents); {
		encoded := findRecord(contents, id, offset)
		if encoded == nil {
			err = newRecordError(int64(offset))
		}
		offset += len(encoded)
	}
	switch {
	case l.getSegmentLength(sequence) == 0: // The file may have been recycled during the read.
	case isDamage(err):
		l.recordDamage(sequence, err)
	default:
		return len(contents), err
	}
	return len(contents), nil
}

func newRecordError(offset int64) error {
	return fmt.Errorf("%w: the record at offset %d is invalid", ErrCorrupt, offset)
}

// findRecordWithDamagedData returns the record at offset if a valid one follows it, so that it is
// not torn, and if its checksum would be valid with the data that the entries' own checksums describe.
func findRecordWithDamagedData(contents []byte, id segmentID, offset int) []byte {
	encoded := delimitRecord(contents, id, offset)
	if encoded == nil || findRecord(contents, id, offset+len(encoded)) == nil {
		return nil
	}
	metadata, end, err := decodeRecord(encoded, id)
	if err != nil {
		return nil
	}
	checksum, zeroData := crc32.Checksum(encoded[12:end], checksumTable), make([]byte, len(encoded))
	for _, update := range metadata.updates {
		for _, entry := range update.entries {
			// A CRC is linear: crc(a + b) = crc(a + zeros) ^ crc(zeros) ^ crc(b), with len(b) zeros.
			data := zeroData[:entry.length]
			checksum = crc32.Update(checksum, checksumTable, data) ^ crc32.Checksum(data, checksumTable) ^ entry.checksum
			end += int64(entry.length)
		}
	}
	if crc32.Update(checksum, checksumTable, zeroData[end:]) != binary.LittleEndian.Uint32(encoded[8:]) {
		return nil
	}
	return encoded
}

// skipSegments makes the replay forget the segments through sequence, because of damage.
func (l *Log) skipSegments(sequence uint32, damage error) error {
	l.recordDamage(sequence, damage)
	count := int(sequence-l.segments[0].sequence) + 1
	err := l.closeSegments(l.segments[:count])
	l.segments = slices.Delete(l.segments, 0, count)
	clear(l.replicas)
	clear(l.values)
	return err
}

// FindSuffix returns the lowest index from which the replica's entries have at most maxBytes of data.
func (l *Log) FindSuffix(id domain.ReplicaID, maxBytes int64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	replica := l.getReplica(id)
	count := len(replica.entries)
	for ; count > 0 && int64(replica.entries[count-1].length) <= maxBytes; count-- {
		maxBytes -= int64(replica.entries[count-1].length)
	}
	return replica.base.Index + uint64(count) + 1
}

// Archive is Truncate for entries that no database holds. Their segments get ArchivePrefix when they retire.
func (l *Log) Archive(id domain.ReplicaID, index uint64) {
	l.mutex.Lock()
	if last := l.getReplica(id).findEntry(index); last != nil {
		l.archivedSequence = max(l.archivedSequence, l.findSegment(last.address).sequence)
	}
	l.mutex.Unlock()
	l.Truncate(id, index)
}
