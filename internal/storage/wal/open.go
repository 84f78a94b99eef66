package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Open replays the log in directory, or creates it. All that it returns is durable. It discards a torn last
// write, and sets LostTailKey if the last records are damaged or missing. For other damage that may hide
// more than entries it returns an error that wraps ErrCorrupt. See TakeDamage for the rest.
func Open(fs vfs.FS, directory string, options Options) (*Log, error) {
	options.SegmentSize = cmp.Or(options.SegmentSize, defaultSegmentSize)
	options.CacheSize = cmp.Or(options.CacheSize, min(defaultCacheSize, 2*options.SegmentSize))
	if options.SegmentSize < 0 || options.SegmentSize > maxSegmentSize || options.CacheSize < 0 {
		return nil, fmt.Errorf("SegmentSize %d must be in [0, %d] and CacheSize %d must not be negative",
			options.SegmentSize, maxSegmentSize, options.CacheSize)
	}
	l := &Log{
		fs: fs, directory: directory, options: options,
		replicas: map[domain.ReplicaID]*replicaLog{}, values: map[string][]byte{},
	}
	err := CreateDirectory(fs, directory)
	if err == nil {
		l.directoryFile, err = fs.OpenDir(directory)
	}
	if err == nil {
		if err = l.replaySegments(); err == nil {
			err = l.createHintFile()
		}
		if err != nil {
			err = errors.Join(err, l.Close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open log %s: %w", directory, err)
	}
	return l, nil
}

// CreateDirectory creates directory and its ancestors, private to their owner, and makes their
// names durable.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for parent := fileSystem.PathDir(directory); parent != directory; directory, parent = parent, fileSystem.PathDir(parent) {
		file, err := fileSystem.OpenDir(parent)
		if errors.Is(err, fs.ErrPermission) {
			// This process did not create a directory that it cannot read.
			return nil
		}
		if err != nil {
			return err
		}
		// An ancestor may be on a read-only file system, where nothing needs a sync.
		if err := errors.Join(file.Sync(), file.Close()); err != nil && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
	return nil
}

// listSegments returns the sorted sequence numbers of the segments, and deletes the spare files.
func (l *Log) listSegments() ([]uint32, error) {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var sequences []uint32
	for _, name := range names {
		sequence, _ := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32)
		if name == formatFileName(uint32(sequence), segmentSuffix) {
			sequences = append(sequences, uint32(sequence))
		} else if strings.HasSuffix(name, spareSuffix) {
			if err := l.fs.Remove(l.getPath(name)); err != nil {
				return nil, err
			}
		}
	}
	return sequences, nil
}

func (l *Log) replaySegments() error {
	sequences, err := l.listSegments()
	if err != nil {
		return err
	}
	if len(sequences) == 0 {
		return l.startSegment()
	}
	// Segments before a gap are left over from an interrupted deletion, unless the last record
	// requires them.
	start := len(sequences) - 1
	for start > 0 && sequences[start-1] == sequences[start]-1 {
		start--
	}
	hints, err := readHints(l.fs, l.directory)
	if err != nil {
		return err
	}
	var contents, trimmed []byte
	var firstSequence uint32
	for _, sequence := range sequences[start:] {
		name := formatFileName(sequence, segmentSuffix)
		current, err := l.openSegment(name, segmentID{sequence: sequence})
		if err != nil {
			return err
		}
		l.segments = append(l.segments, current)
		contents = slices.Grow(contents[:0], int(current.fileSize))[:current.fileSize]
		if count, err := current.file.ReadAt(contents, 0); count < len(contents) {
			return fmt.Errorf("read segment %s: %w", name, err)
		}
		if current.salt, err = readSalt(contents); err == nil {
			if trimmed = contents; sequence == slices.Max(sequences) {
				trimmed = l.trimFormerContents(contents, hints[0])
			}
			firstSequence, err = l.replayActiveSegment(trimmed)
		}
		if errors.Is(err, ErrCorrupt) && sequence < slices.Max(sequences) {
			err = l.skipSegments(sequence, err)
		}
		if err != nil {
			return fmt.Errorf("segment %s: %w", name, err)
		}
	}
	if firstSequence < l.segments[0].sequence && l.damage == nil {
		l.recordDamage(l.segments[0].sequence-1, fmt.Errorf("%w: the file is missing", ErrCorrupt))
	}
	if err := l.recoverTail(contents, len(trimmed), firstSequence, hints); err != nil {
		return err
	}
	for _, sequence := range sequences[:len(sequences)-len(l.segments)] {
		if name := formatFileName(sequence, segmentSuffix); sequence < firstSequence {
			err = errors.Join(err, l.fs.Remove(l.getPath(name)))
		} else {
			err = errors.Join(err, l.fs.Rename(l.getPath(name), l.getPath(ArchivePrefix+name)))
		}
	}
	return errors.Join(err, l.directoryFile.Sync())
}

// replayActiveSegment applies the valid prefix of contents, and returns the firstSequence of its
// last record.
func (l *Log) replayActiveSegment(contents []byte) (firstSequence uint32, err error) {
	active, checkpointFirstSequence := l.getActiveSegment(), uint32(0)
	for active.length = fileHeaderSize; ; {
		isCheckpoint := active.length == fileHeaderSize
		encoded := findRecord(contents, active.segmentID, int(active.length))
		if encoded == nil && isCheckpoint {
			return 0, fmt.Errorf("%w: checkpoint is invalid", ErrCorrupt)
		}
		if encoded == nil {
			encoded = findRecordWithDamagedData(contents, active.segmentID, int(active.length))
			if encoded == nil {
				return firstSequence, nil
			}
			l.recordDamage(active.sequence, newRecordError(active.length))
		}
		metadata, dataOffset, err := decodeRecord(encoded, active.segmentID)
		if err == nil && isCheckpoint {
			checkpointFirstSequence = metadata.firstSequence
		}
		if err == nil && (active.length+recordAddressSize)%sectorSize == 0 && metadata.firstSequence < checkpointFirstSequence {
			// A torn write has put its address in front of a former record of the recycled file.
			return firstSequence, nil
		}
		if previous := l.findLiveSegment(active.sequence - 1); err == nil && isCheckpoint && previous != nil && previous.length != metadata.previousLength {
			err = l.skipSegments(previous.sequence, newRecordError(previous.length))
		}
		if err == nil && (!isCheckpoint || len(l.segments) == 1) {
			err = l.applyRecord(metadata, active.getEndAddress()+dataOffset)
		}
		if err != nil {
			return 0, fmt.Errorf("%w: record at offset %d: %w", ErrCorrupt, active.length, err)
		}
		firstSequence = metadata.firstSequence
		active.length += int64(len(encoded))
	}
}
