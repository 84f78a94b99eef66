package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

const (
	segmentSuffix = ".wal"
	spareSuffix   = ".spare"
	maxSpareCount = 4
	// A small write that extends a file also writes zeroFillSize bytes of zeros, so that the
	// following syncs have no file metadata to commit. For writes above maxZeroFillRecordSize,
	// writing every byte twice would cost more than it saves.
	zeroFillSize          = 256 << 10
	maxZeroFillRecordSize = 32 << 10
)

var zeros [zeroFillSize]byte

// segment is one file of the log. An address is a byte position in the concatenation of all
// segments; it is meaningful only within one process.
type segment struct {
	segmentID
	file         vfs.File // nil once closed
	startAddress int64
	length       int64 // bytes of the file header and the valid records
	fileSize     int64 // at least length
}

func (s *segment) getEndAddress() int64 { return s.startAddress + s.length }

// writeDurably writes data after the valid records and syncs it. It does not advance length.
func (s *segment) writeDurably(data []byte, segmentSize int64) error {
	if _, err := s.file.WriteAt(data, s.length); err != nil {
		return err
	}
	if end := s.length + int64(len(data)); end > s.fileSize {
		s.fileSize = end
		if fillSize := min(zeroFillSize, segmentSize/16); len(data) <= maxZeroFillRecordSize {
			if _, err := s.file.WriteAt(zeros[:fillSize], end); err != nil {
				return err
			}
			s.fileSize += fillSize
		}
	}
	if failpoint.IsEnabled("acknowledgement-before-fsync") && s.length > 0 {
		return nil
	}
	return s.file.SyncData()
}

func formatFileName(sequence uint32, suffix string) string {
	return fmt.Sprintf("%010d%s", sequence, suffix)
}

// IsSegmentPath reports whether path has the suffix of a segment.
func IsSegmentPath(path string) bool { return strings.HasSuffix(path, segmentSuffix) }

func (l *Log) getPath(name string) string { return l.fs.PathJoin(l.directory, name) }

func (l *Log) getActiveSegment() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) findSegment(address int64) *segment {
	return l.segments[sort.Search(len(l.segments), func(index int) bool { return l.segments[index].startAddress > address })-1]
}

func (l *Log) openSegment(name string, id segmentID) (*segment, error) {
	file, err := l.fs.OpenReadWrite(l.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened := &segment{segmentID: id, file: file, fileSize: info.Size()}
	if len(l.segments) > 0 {
		opened.startAddress = l.getActiveSegment().getEndAddress()
	}
	return opened, nil
}

// startSegment adds a segment that holds a checkpoint.
func (l *Log) startSegment() error {
	checkpoint, sequence := l.createCheckpoint(), uint32(1)
	if len(l.segments) > 0 {
		active := l.getActiveSegment()
		sequence, checkpoint.previousLength, checkpoint.firstSequence = active.sequence+1, active.length, l.segments[0].sequence
	} else {
		checkpoint.firstSequence = sequence
	}
	id, version := segmentID{sequence: sequence}, uint32(unsaltedVersion)
	if !l.options.omitsSalt {
		salt := make([]byte, saltSize)
		rand.Read(salt)
		id.salt, version = string(salt), formatVersion
	}
	data, _ := appendRecord(encodeFileHeader(version), id, fileHeaderSize, checkpoint, nil)
	return l.installSegment(id, data)
}

// installSegment writes data to a spare or new file and only then gives it a segment's name, so that a
// segment without a valid checkpoint is always corruption. That segment becomes the active one.
func (l *Log) installSegment(id segmentID, data []byte) error {
	name := formatFileName(id.sequence, spareSuffix)
	if len(l.spareNames) > 0 {
		name, l.spareNames = l.spareNames[0], l.spareNames[1:]
	}
	next, err := l.openSegment(name, id)
	if err != nil {
		return err
	}
	if err = next.writeDurably(data, l.options.SegmentSize); err == nil {
		err = l.fs.Rename(l.getPath(name), l.getPath(formatFileName(id.sequence, segmentSuffix)))
	}
	if err == nil {
		err = l.directoryFile.Sync()
	}
	if err != nil {
		return errors.Join(err, next.file.Close())
	}
	next.length = int64(len(data))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, next)
	return nil
}

// createCheckpoint returns the state from which replay starts once all earlier segments are gone.
func (l *Log) createCheckpoint() *record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	checkpoint := &record{}
	for _, id := range slices.Sorted(maps.Keys(l.replicas)) {
		replica := l.replicas[id]
		checkpoint.updates = append(checkpoint.updates,
			updateRecord{replica: id, hasReset: true, reset: replica.getLastPosition(), state: replica.state})
	}
	for _, key := range slices.Sorted(maps.Keys(l.values)) {
		checkpoint.values = append(checkpoint.values, valueRecord{key: key, value: l.values[key]})
	}
	return checkpoint
}

// retireSegments recycles or deletes the segments before firstSequence. Only a segment with a salt can follow
// its records with the former contents of a file, and recoverTail expects those only in a file of SegmentSize.
func (l *Log) retireSegments(firstSequence uint32) error {
	count := int(firstSequence - l.segments[0].sequence)
	if count == 0 {
		return nil
	}
	l.mutex.Lock()
	retired, unusableSequence, archivedSequence := l.segments[:count], max(l.damagedSequence, l.sealedSequence), l.archivedSequence
	l.segments = l.segments[count:]
	l.mutex.Unlock()
	if err := l.closeSegments(retired); err != nil {
		return err
	}
	for _, old := range retired {
		path := l.getPath(formatFileName(old.sequence, segmentSuffix))
		var err error
		if old.sequence <= archivedSequence {
			err = l.fs.Rename(path, l.getPath(ArchivePrefix+l.fs.PathBase(path)))
		} else if len(l.spareNames) < maxSpareCount && old.sequence > unusableSequence && old.fileSize >= l.options.SegmentSize && l.getActiveSegment().salt != "" {
			name := formatFileName(old.sequence, spareSuffix)
			l.spareNames, err = append(l.spareNames, name), l.fs.Rename(path, l.getPath(name))
		} else {
			err = l.fs.Remove(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// A spare must not regain its old name in a crash after it has been overwritten.
	if err := l.directoryFile.Sync(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.retiredSequence = firstSequence - 1
	return nil
}

func (l *Log) closeSegments(segments []*segment) (err error) {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	for _, open := range segments {
		err, open.file = errors.Join(err, open.file.Close()), nil
	}
	return err
}
