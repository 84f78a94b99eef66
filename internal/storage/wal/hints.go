package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// The hint file holds facts that become true only after a sync, so that no record can state them
// without a second one. It is written before anything is acknowledged, and synced once per segment: a
// process crash keeps it, and a power loss may leave older hints, which are still true. Release 0.3 ignores it.
//
//	slot 0:      sequence (8) | length (8) | kind (8) | checksum (4)    the durable end of the log
//	other slots: replica (8)  | index (8)  | term (8) | checksum (4)    a committed entry
const (
	hintFileName = "0.hints"
	hintSize     = 24
	hintSlotSize = hintSize + 4
	// endHintKind states that the segment has a salt or was not recycled. Release v0.4.0 writes zero.
	endHintKind = 1
)

type hint [3]uint64

// hintFile is open for writing. Different slots may be written concurrently.
type hintFile struct{ vfs.File }

func (f hintFile) writeHint(slot int, fields hint) error {
	encoded := make([]byte, 0, hintSlotSize)
	for _, field := range fields {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	_, err := f.WriteAt(binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable)), int64(slot*hintSlotSize))
	return err
}

// readHints returns at least one slot. A missing or damaged slot is zero.
func readHints(fs vfs.FS, directory string) ([]hint, error) {
	var contents []byte
	file, err := fs.Open(fs.PathJoin(directory, hintFileName))
	if err == nil {
		contents, err = io.ReadAll(file)
		err = errors.Join(err, file.Close())
	}
	if err != nil && !isDamage(err) {
		return nil, err
	}
	hints := make([]hint, max(len(contents)/hintSlotSize, 1))
	for slot := range len(contents) / hintSlotSize {
		encoded := contents[slot*hintSlotSize:]
		if binary.LittleEndian.Uint32(encoded[hintSize:]) == crc32.Checksum(encoded[:hintSize], checksumTable) {
			for index := range hints[slot] {
				hints[slot][index] = binary.LittleEndian.Uint64(encoded[8*index:])
			}
		}
	}
	return hints, nil
}

// ReadDurableLength returns the length of the newest segment of the closed log in directory after its last completed sync.
func ReadDurableLength(fs vfs.FS, directory string) (int, error) {
	hints, err := readHints(fs, directory)
	if err != nil {
		return 0, err
	}
	return int(hints[0][1]), nil
}

// createHintFile replaces the hints of the previous process with the durable end of the log.
func (l *Log) createHintFile() (err error) {
	temporaryPath := l.getPath(hintFileName + spareSuffix)
	if l.hintFile.File, err = l.fs.OpenReadWrite(temporaryPath, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if err := errors.Join(l.hintFile.writeEndHint(l.getActiveSegment()), l.hintFile.SyncData()); err != nil {
		return err
	}
	return errors.Join(l.fs.Rename(temporaryPath, l.getPath(hintFileName)), l.directoryFile.Sync())
}

func (f hintFile) writeEndHint(active *segment) error {
	return f.writeHint(0, hint{uint64(active.sequence), uint64(active.length), endHintKind})
}

// isBeforeEndHint reports whether the replayed log ends before a record that was durable.
func isBeforeEndHint(active *segment, end hint) bool {
	return slices.Compare([]uint64{uint64(active.sequence), uint64(active.length)}, end[:2]) < 0
}

// RecordCommit makes the next Open raise the replica's commit index to committed, if its log has that
// entry. It does not sync, so a power loss may undo it. It must not run concurrently with Close.
func (l *Log) RecordCommit(id domain.ReplicaID, committed Position) error {
	l.mutex.Lock()
	index := slices.Index(l.hintOwners, id)
	if index < 0 {
		index = slices.IndexFunc(l.hintOwners, func(owner domain.ReplicaID) bool { return l.replicas[owner] == nil })
	}
	if index < 0 {
		index, l.hintOwners = len(l.hintOwners), append(l.hintOwners, id)
	}
	l.hintOwners[index] = id
	l.mutex.Unlock()
	return l.hintFile.writeHint(index+1, hint{uint64(id), committed.Index, committed.Term})
}

// buildCommitUpdates returns the updates that store the commit indexes of hints.
func (l *Log) buildCommitUpdates(hints []hint) (updates []updateRecord) {
	for _, fields := range hints {
		id, index := domain.ReplicaID(fields[0]), fields[1]
		replica := l.getReplica(id)
		if term, err := replica.getTerm(index); err == nil && term == fields[2] && index > replica.state.commit {
			update := updateRecord{replica: id, state: replica.state}
			update.state.commit = index
			updates = append(updates, update)
		}
	}
	return updates
}
