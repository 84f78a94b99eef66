package logengine

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const manifestName = "MANIFEST"

// manifest is the durable state as of one Apply. It names sealed, synced segments only. The Raft log
// supplies the entries above LastRevision.
type manifest struct {
	LastRevision, CompactRevision, DiscardedThrough domain.Revision
	LastSegmentNumber                               uint64
	Segments                                        []segmentState
	Marks                                           map[string]*domain.Revision
}

// GetLastRevision returns the highest appended revision. Only the writer may call it.
func (s *Store) GetLastRevision() domain.Revision { return s.lastRevision }

func (s *Store) waitForCheckpoint() (err error) {
	if s.syncResult != nil {
		err, s.syncResult = <-s.syncResult, nil
	}
	return err
}

// startCheckpoint seals the open segments. A goroutine then syncs them, replaces the manifest and
// deletes the retired segments, in that order.
func (s *Store) startCheckpoint() error {
	if err := s.waitForCheckpoint(); err != nil {
		return err
	}
	var sealed []*segment
	for _, g := range [...]*segment{s.active, s.base} {
		if g != nil {
			footer := appendChecksum(g.footer)
			if _, err := g.file.WriteAt(footer, g.RecordBytes); err != nil {
				return err
			}
			g.FooterBytes, g.footer, g.pending, sealed = int64(len(footer)), nil, nil, append(sealed, g)
		}
	}
	state := manifest{s.lastRevision, s.compactRevision, s.discardedThrough, s.lastSegmentNumber, nil, s.marks}
	for _, g := range s.segments {
		state.Segments = append(state.Segments, g.segmentState)
	}
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(&state); err != nil {
		return err
	}
	retired, result := s.retired, make(chan error, 1)
	s.active, s.base, s.retired, s.syncResult = nil, nil, nil, result
	go func() { result <- s.writeCheckpoint(appendChecksum(buffer.Bytes()), sealed, retired) }()
	return nil
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (s *Store) writeCheckpoint(data []byte, sealed, retired []*segment) error {
	path := filepath.Join(s.directory, manifestName)
	err := errors.Join(os.WriteFile(path+".tmp", data, 0o600), syncPath(path+".tmp"))
	for _, g := range sealed {
		err = errors.Join(err, g.file.Sync())
	}
	if err != nil {
		return err
	}
	if err := errors.Join(os.Rename(path+".tmp", path), syncPath(s.directory)); err != nil {
		return err
	}
	for _, g := range retired {
		s.fileMutex.Lock()
		s.slots[g.Slot].Store(nil)
		s.fileMutex.Unlock()
		err = errors.Join(err, g.closeFile(), os.Remove(g.file.Name()))
	}
	return err
}

// Flush makes all applied changes durable.
func (s *Store) Flush() error { return errors.Join(s.startCheckpoint(), s.waitForCheckpoint()) }

// Close does not flush: Open returns to the last checkpoint, as after a crash.
func (s *Store) Close() error {
	err := s.waitForCheckpoint()
	for _, g := range slices.Concat(s.segments, s.retired) {
		err = errors.Join(err, g.closeFile())
	}
	return err
}

// Open rebuilds the index from the manifest and the footers in directory, which must exist.
func Open(directory string, options Options) (*Store, error) {
	options.SegmentBytes, options.GarbageRatio = cmp.Or(options.SegmentBytes, 64<<20), cmp.Or(options.GarbageRatio, 0.3)
	s := &Store{directory: directory, options: options, table: newKeyTable()}
	s.ordered = orderedIndex{table: s.table, maxKeyCount: cmp.Or(options.BlockKeyCount, 2048)}
	state := manifest{Marks: map[string]*domain.Revision{}}
	path := filepath.Join(directory, manifestName)
	data, err := os.ReadFile(path)
	if err == nil {
		if data, err = verifyChecksum(data, path); err == nil {
			err = gob.NewDecoder(bytes.NewReader(data)).Decode(&state)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s.lastRevision, s.compactRevision, s.discardedThrough = state.LastRevision, state.CompactRevision, state.DiscardedThrough
	s.lastSegmentNumber, s.marks = state.LastSegmentNumber, state.Marks
	if err = s.openSegments(state.Segments); err == nil {
		err = s.rebuildIndex()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// openSegments also deletes the segment files that states does not name.
func (s *Store) openSegments(states []segmentState) error {
	isReferenced := map[string]bool{}
	for _, state := range states {
		g, err := s.openSegment(state, os.O_RDONLY)
		if err != nil {
			return err
		}
		isReferenced[g.file.Name()] = true
	}
	paths, err := filepath.Glob(filepath.Join(s.directory, "*.segment"))
	for _, path := range paths {
		if !isReferenced[path] {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

func (s *Store) rebuildIndex() error {
	// Base segments come first, so that each key's versions arrive in ascending order.
	cursors := make(chan footerCursor, 4)
	var readErr error
	go func() {
		defer close(cursors)
		for _, isBase := range [...]bool{true, false} {
			for _, g := range s.segments {
				if g.IsBase == isBase && readErr == nil {
					cursor := footerCursor{segment: g}
					cursor.data, readErr = g.readFooter()
					cursors <- cursor
				}
			}
		}
	}()
	var ids []keyID
	for cursor := range cursors {
		for version, address, isFound := cursor.readNext(); isFound; version, address, isFound = cursor.readNext() {
			id := s.table.findKey(version.Key)
			if id == 0 {
				id = s.table.insertKey(version.Key)
				ids = append(ids, id)
			}
			entry := s.table.getEntry(id)
			if version.ModRevision > s.discardedThrough {
				s.logChange(id, entry, &version, address)
			}
			entry.setVersion(&version, address)
		}
	}
	if readErr != nil {
		return readErr
	}
	s.ordered.buildBlocks(ids)
	for _, id := range ids {
		s.indexDeadline(id, s.table.getEntry(id))
	}
	// The first pass rewinds each block's count to discardedThrough, and the second replays the deltas.
	for _, isReplay := range [...]bool{false, true} {
		for id := s.log.first; id != s.log.end; id++ {
			retained := s.log.getChange(id)
			if difference := retained.getCountDifference(); difference != 0 {
				if b := s.ordered.blocksByID[s.table.getEntry(retained.id).blockID]; isReplay {
					b.addDelta(retained.revision, retained.id, difference)
				} else {
					b.liveCount -= difference
				}
			}
		}
	}
	return nil
}
