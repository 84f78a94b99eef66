package logengine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Writer has the methods of mvcc.Writer that writes and discard steps use.
type Writer struct {
	store *Store
	// lookupID is the result of the last GetLatest, for lookupKey.
	lookupKey string
	lookupID  keyID
	hasLookup bool
}

// Apply runs one Raft entry's changes and writes their records without a sync. After an error the
// store must be reopened.
func (s *Store) Apply(run func(*Writer) error) error {
	w := s.NewWriter()
	if err := run(w); err != nil {
		return err
	}
	return w.Commit()
}

// NewWriter invalidates the previous Writer.
func (s *Store) NewWriter() *Writer {
	s.writer = Writer{store: s}
	return &s.writer
}

// Commit writes the appended records without a sync.
func (w *Writer) Commit() error {
	s := w.store
	if err := s.active.writePending(); err != nil {
		return err
	}
	if s.isFull(s.active) || s.isFull(s.base) {
		return s.startCheckpoint()
	}
	return nil
}

func (s *Store) isFull(g *segment) bool {
	return g != nil && (g.RecordBytes >= s.options.SegmentBytes || g.RecordCount > maxRecordCount-maxBatchCount)
}

// readRecord also reads the records of the current batch.
func (w *Writer) readRecord(address location) (domain.StoredVersion, error) {
	if g := w.store.active; g != nil && g.Slot == address.slot {
		if start := int64(address.offset) - g.RecordBytes + int64(len(g.pending)); start >= 0 {
			return decodeRecord(bytes.Clone(g.pending[start:][:address.getSize()]))
		}
	}
	return w.store.readRecord(address)
}

// GetLatest returns the newest version of key, or zero if it is absent or deleted.
func (w *Writer) GetLatest(key string, withValue bool) (domain.KeyValue, error) {
	w.lookupKey, w.lookupID, w.hasLookup = key, w.store.table.findKey(key), true
	if w.lookupID == 0 {
		return domain.KeyValue{}, nil
	}
	entry := w.store.table.getEntry(w.lookupID)
	if entry.version == 0 {
		return domain.KeyValue{}, nil
	}
	if !withValue {
		return entry.getMetadata(key), nil
	}
	version, err := w.readRecord(entry.location)
	return version.KeyValue, err
}

// Append adds a put or a tombstone above all earlier revisions. previous is the result of GetLatest.
func (w *Writer) Append(version domain.StoredVersion, previous domain.KeyValue) (err error) {
	s, id := w.store, w.lookupID
	if !w.hasLookup || w.lookupKey != version.Key {
		id = s.table.findKey(version.Key)
	}
	w.hasLookup = false
	var latest domain.Revision
	if id != 0 && s.table.getEntry(id).version != 0 {
		latest = s.table.getEntry(id).modRevision
	}
	switch {
	case previous.ModRevision != latest:
		return fmt.Errorf("append key %q: previous revision is %d, expected %d", version.Key, previous.ModRevision, latest)
	case version.ModRevision <= s.lastRevision:
		return fmt.Errorf("append key %q: revision is %d, expected above %d", version.Key, version.ModRevision, s.lastRevision)
	case len(version.Key) > maxKeyBytes:
		return fmt.Errorf("key has %d bytes, expected at most %d", len(version.Key), maxKeyBytes)
	case s.active == nil:
		if s.active, err = s.createSegment(false); err != nil {
			return err
		}
	case s.active.RecordCount == maxRecordCount:
		return fmt.Errorf("batch has more than %d records", maxBatchCount)
	}
	s.lastRevision = version.ModRevision
	address := s.active.appendRecord(&version)

	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	if id == 0 {
		id = s.table.insertKey(version.Key)
		s.ordered.insertKey(id, version.Key)
	}
	entry := s.table.getEntry(id)
	s.logChange(id, entry, &version.KeyValue, address)
	if difference := s.log.getChange(entry.latestChange).getCountDifference(); difference != 0 {
		s.ordered.blocksByID[entry.blockID].addDelta(version.ModRevision, id, difference)
	}
	if entry.deadline != 0 {
		s.deadlineCount--
	}
	entry.setVersion(&version.KeyValue, address)
	s.indexDeadline(id, entry)
	return nil
}

// FindRequest returns the change that request made to key above since.
func (w *Writer) FindRequest(key string, request domain.RequestID, since domain.Revision) (event domain.Event, isFound bool, err error) {
	s := w.store
	id := s.table.findKey(key)
	if id == 0 {
		return event, false, nil
	}
	entry := s.table.getEntry(id)
	for index, isRetained := entry.latestChange, entry.modRevision > s.discardedThrough; isRetained; index, isRetained = s.log.getPrevious(index) {
		candidate := s.log.getChange(index)
		if candidate.revision <= since {
			break
		}
		current, err := w.readRecord(candidate.current)
		if err != nil {
			return event, false, err
		}
		if current.Request == request {
			var previous domain.StoredVersion
			if candidate.previous.isLive() {
				previous, err = w.readRecord(candidate.previous)
			}
			return domain.Event{Current: current.KeyValue, Previous: previous.KeyValue}, true, err
		}
	}
	return event, false, nil
}

// Discard raises the compaction revision, discards up to limit changes below it, and relocates up to
// limit records. Relocation changes no logical state, so replicas need not agree on it.
func (w *Writer) Discard(compactRevision domain.Revision, limit int, _ time.Duration) (isComplete bool, err error) {
	w.hasLookup = false
	isComplete = w.store.discardChanges(compactRevision, limit)
	isCollected, err := w.store.collectSegments(min(limit, maxBatchCount))
	return isComplete && isCollected, err
}

func (s *Store) discardChanges(compactRevision domain.Revision, limit int) (isComplete bool) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	s.compactRevision = max(s.compactRevision, compactRevision)
	for l := &s.log; l.first != l.end && l.getChange(l.first).revision < s.compactRevision; limit-- {
		if limit == 0 {
			return false
		}
		oldest := l.getChange(l.first)
		entry := s.table.getEntry(oldest.id)
		scope := s.options.Layout.ParseScope(entry.getKey())
		s.raiseMark(scope.Type, oldest.revision)
		s.raiseMark(scope.Namespace, oldest.revision)
		if oldest.previous.isLive() {
			s.markDead(oldest.previous)
		}
		if oldest.getCountDifference() != 0 {
			b := s.ordered.blocksByID[entry.blockID]
			if b.deltas = b.deltas[1:]; len(b.deltas) == 0 {
				b.deltas = nil
			}
		}
		s.discardedThrough = oldest.revision
		if !oldest.current.isLive() {
			s.markDead(oldest.current)
			if entry.modRevision == oldest.revision {
				s.ordered.deleteKey(oldest.id)
				s.table.deleteKey(oldest.id)
			}
		}
		if l.first++; l.first-l.base == changeChunkSize {
			l.chunks, l.base = slices.Delete(l.chunks, 0, 1), l.first
		}
	}
	return true
}

func (s *Store) raiseMark(prefix string, revision domain.Revision) {
	mark := s.marks[prefix]
	if mark == nil {
		mark = new(domain.Revision)
		s.marks[strings.Clone(prefix)] = mark
	}
	*mark = revision
}

func (s *Store) markDead(address location) {
	g := s.slots[address.slot].Load()
	g.DeadBitmap[address.ordinal/8] |= 1 << (address.ordinal % 8)
	g.LiveBytes -= int64(address.getSize())
}

// selectVictim retires the empty segments, and returns the one with the lowest fraction of live bytes if
// the dead bytes exceed GarbageRatio plus a margin of one segment and a tenth of the history. Without
// the margin it would relocate versions just before their discard.
func (s *Store) selectVictim() (victim *segment) {
	var totalBytes, liveBytes, historyBytes int64
	s.segments = slices.DeleteFunc(s.segments, func(g *segment) bool {
		if g.FooterBytes == 0 || g.LastRevision > s.discardedThrough {
			historyBytes += g.RecordBytes
			return false
		}
		if g.LiveBytes == 0 {
			s.retired = append(s.retired, g)
			return true
		}
		totalBytes, liveBytes = totalBytes+g.RecordBytes, liveBytes+g.LiveBytes
		if victim = cmp.Or(victim, g); g.LiveBytes*victim.RecordBytes < victim.LiveBytes*g.RecordBytes {
			victim = g
		}
		return false
	})
	if float64(totalBytes-liveBytes-s.options.SegmentBytes-historyBytes/10) <= s.options.GarbageRatio*float64(totalBytes) {
		return nil
	}
	return victim
}

func (s *Store) collectSegments(limit int) (isComplete bool, err error) {
	if s.victim == nil {
		g := s.selectVictim()
		if g == nil {
			return true, nil
		}
		s.victim = &footerCursor{segment: g}
		if s.victim.data, err = g.readFooter(); err != nil {
			return false, err
		}
	}
	var buffer []byte
	var fields []*location
	var targets []location
	for range limit {
		_, source, isFound := s.victim.readNext()
		if !isFound {
			s.victim = nil
			break
		}
		buffer = slices.Grow(buffer[:0], source.getSize())[:source.getSize()]
		if err := s.victim.segment.readBytes(buffer, source.offset); err != nil {
			return false, err
		}
		version, err := decodeRecord(buffer)
		if err == nil && s.base == nil {
			s.base, err = s.createSegment(true)
		}
		if err != nil {
			return false, err
		}
		field := s.findVersion(s.table.getEntry(s.table.findKey(version.Key)), s.discardedThrough)
		if *field != source {
			return false, fmt.Errorf("key %q: indexed location is %v, expected %v", version.Key, *field, source)
		}
		s.markDead(source)
		fields, targets = append(fields, field), append(targets, s.base.appendRecord(&version))
	}
	if err := s.base.writePending(); err != nil {
		return false, err
	}
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	for index, field := range fields {
		*field = targets[index]
	}
	return false, nil
}
