package mvcc

import (
	"errors"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// skippedEntryCost is the share of a page's byte limit that a log entry outside the span takes, in
// bytes of wire.MaxPageBytes. It bounds the work of a call that finds few changes.
const skippedEntryCost = 8

// maxChangeCount bounds the work of a call whose changes are small, since each needs a seek.
const maxChangeCount = 2048

// maxRevisionBytes bounds the decoded size of the changes that share a revision in one reply. Only an import brings
// such revisions, and one response must hold all their events.
const maxRevisionBytes = 16 << 20

// ErrRevisionTooLarge means that the changes of a span at the first requested revision exceed maxRevisionBytes.
var ErrRevisionTooLarge = errors.New("the changes of one revision are too large for a reply")

// revisionMeter sums the events of the last revision that it was given.
type revisionMeter struct {
	revision              domain.Revision
	eventCount, byteCount int
}

func (m *revisionMeter) addEvent(event *domain.Event) error {
	if revision := event.Current.ModRevision; revision != m.revision {
		*m = revisionMeter{revision: revision}
	}
	for _, version := range [...]*domain.KeyValue{&event.Current, &event.Previous} {
		decodedLength, _ := payload.GetDecodedLength(version.Value) // The caller verifies the values.
		m.byteCount += itemOverhead + len(version.Key) + max(decodedLength, len(version.Value))
	}
	if m.eventCount++; m.eventCount > 1 && m.byteCount > maxRevisionBytes {
		return ErrRevisionTooLarge
	}
	return nil
}

// changeQuery selects the changes of span in (after, through].
type changeQuery struct {
	span           keyspace.Span
	after, through domain.Revision
	maxBytes       int
	// visit is called per change, in revision order, and returns the bytes that it added.
	visit func(change) (int, error)
}

// change identifies a stored version.
type change struct {
	key         string
	revision    domain.Revision
	isTombstone bool
	// isCreation is true only if the change replaced no live version.
	isCreation bool
}

// visitLog runs query on the change log. It returns the revision through which it visited every
// change, and never stops within a revision.
func (s *Store) visitLog(v *view, stored *state, query changeQuery) (reached domain.Revision, err error) {
	scope := s.layout.FindSpanScope(query.span)
	reader, err := v.openLog(stored, getNarrowestPrefix(scope), query.after)
	if err != nil {
		return 0, err
	}
	byteCount, changeCount, skippedCount := 0, 0, 0
	for {
		entry, err := reader.readEntry()
		if err != nil || entry == nil || entry.revision > query.through {
			return query.through, err
		}
		isFull := byteCount >= query.maxBytes || changeCount >= maxChangeCount || skippedCount*skippedEntryCost >= wire.MaxPageBytes
		if isFull && entry.revision > reached {
			return entry.revision - 1, nil
		}
		reached = entry.revision
		if !entry.isInSpan(query.span) || stored.isInvalidated(entry) {
			skippedCount++
			continue
		}
		size, err := query.visit(change{string(entry.key), entry.revision, entry.isTombstone, len(entry.previousSuffix) == 0})
		if err != nil {
			return 0, err
		}
		byteCount, changeCount = byteCount+size, changeCount+1
	}
}

// visitKey is visitLog for a span of one key, whose versions are its changes.
func visitKey(v *view, query changeQuery) (reached domain.Revision, err error) {
	key := query.span.Start
	versions, err := v.openVersions(newNameRange(tableVersions, key))
	if err != nil {
		return 0, err
	}
	byteCount := 0
	for versions.SeekLT(appendSeekKey(nil, key, query.after)); versions.Valid(); versions.Prev() {
		revision := versions.getRevision()
		if revision > query.through {
			break
		}
		if byteCount >= query.maxBytes {
			return revision - 1, nil
		}
		size, err := query.visit(change{key: key, revision: revision, isTombstone: !versions.isLive()})
		if err != nil {
			return 0, err
		}
		byteCount += size
	}
	return query.through, versions.Error()
}

// seekChange moves to the version that c created.
func (i *versionIterator) seekChange(c change) error {
	if !i.seekVersion(c.key, c.revision) || i.getRevision() != c.revision {
		return fmt.Errorf("version %d of key %q is missing: %w", c.revision, c.key, errCorrupt)
	}
	return nil
}

func (i *versionIterator) copyChange(c change, values *arena) (domain.StoredVersion, error) {
	if err := i.seekChange(c); err != nil {
		return domain.StoredVersion{}, err
	}
	return i.copyVersion(c.key, values)
}

// ReadChanges returns the events of the request's span above After and at or below through. It
// sets Events, Through and HasMore, or else Status and CompactRevision. A reply with HasMore may
// have no events, but its Through is above After unless it declines a hint. The error may be ErrRevisionTooLarge.
func (s *Store) ReadChanges(request *wire.ChangesRequest, through domain.Revision) (reply *wire.ChangesReply, err error) {
	v := view{db: s.db}
	defer v.close(&err)
	versions, err := v.openVersions(newTableRange(tableVersions))
	if err != nil {
		return nil, err
	}
	span, after := request.Span, max(request.After, 0)
	isKey := span == keyspace.NewKeySpan(span.Start)
	reader := eventReader{store: s, versions: versions, omitsPrevious: request.IsForBackup}
	if !isKey && request.Hint == nil {
		if reply, err := s.readRecentChanges(&reader, request, through); reply != nil || err != nil {
			return reply, err
		}
	}
	stored, err := v.readState()
	if err != nil {
		return nil, err
	}
	compactRevision := max(stored.getCompaction().findRevision(span.Overlaps), request.CompactRevision)
	compacted := &wire.ChangesReply{Header: wire.Header{Status: wire.StatusCompacted}, CompactRevision: max(compactRevision, after+2)}
	if after < stored.rootWatermark.Floor {
		return compacted, nil
	}
	// Changes are discarded in order, so a key with a version at or below after has all later ones.
	if after < stored.rootWatermark.Highest && !failpoint.IsEnabled("watch-skips-discarded-events") && (!isKey || !versions.seekVersion(span.Start, after)) {
		if discarded, err := v.findDiscardedInSpan(&stored, s.layout, span); err != nil || after < discarded {
			return compacted, err
		}
	}
	reply = &wire.ChangesReply{Through: max(after, through)}
	if through <= after || span.IsEmpty() {
		return reply, nil
	}
	query := changeQuery{span: span, after: after, through: through, maxBytes: getByteLimit(request.MaxBytes)}
	query.visit = func(c change) (int, error) {
		if c.revision < compactRevision {
			return 0, ErrCompacted
		}
		return reader.addEvent(c)
	}
	switch {
	case isKey:
		reply.Through, err = visitKey(&v, query)
	case request.Hint == nil:
		reply.Through, err = s.visitLog(&v, &stored, query)
	case after < compactRevision:
		reply.Through = after
	default:
		reply.Through, err = s.visitIndex(&v, versions, query, request.Hint)
	}
	if errors.Is(err, ErrCompacted) {
		return compacted, nil
	}
	reply.Events = reader.events
	if meter := &reader.meter; errors.Is(err, ErrRevisionTooLarge) && meter.revision-1 > after {
		reply.Events, reply.Through, err = reply.Events[:len(reply.Events)-meter.eventCount], meter.revision-1, nil
	}
	if err == nil {
		err = reader.loadValues()
	}
	reply.HasMore = reply.Through < through
	return reply, err
}
