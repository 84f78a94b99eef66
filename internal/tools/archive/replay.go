package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// ErrGap marks the end of a chain.
var ErrGap = errors.New("the log has a gap")

// Point is a state that an archive can restore.
type Point struct {
	// ClusterID and digest are zero if they are unknown.
	ArchiveID, ClusterID uint64
	cluster.ArchivePosition
	// Indexes are those that the cluster had when the segment was written.
	Indexes cluster.IndexSettings
	// digest is that of the segment.
	digest []byte
}

func (p Point) String() string {
	return fmt.Sprintf("revision %d (%s)", p.Revision, formatTime(p.Time))
}

// formatTime omits no digit, so that the result selects the same state as a Target.Time.
func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339Nano) }

func (s *Segment) getEndPoint() Point {
	return Point{s.ArchiveID, s.ClusterID, cluster.ArchivePosition{Sequence: s.Sequence, Revision: s.Through, Ceiling: s.Ceiling, Time: s.GetLastMark().Time}, s.Indexes, s.Digest}
}

// checkSuccessor returns nil if segment continues the one that ends at p.
func (p Point) checkSuccessor(segment *Segment) (err error) {
	switch {
	case segment.ArchiveID != p.ArchiveID:
		err = newDamageError("it belongs to another continuous backup, of cluster %x", segment.ClusterID)
	case segment.StartSequence == segment.Sequence:
		err = fmt.Errorf("%w from revision %d to %d", ErrGap, p.Revision, segment.Through)
	case segment.After != p.Revision || (p.ClusterID != 0 && segment.ClusterID != p.ClusterID) || (p.digest != nil && !bytes.Equal(segment.PreviousDigest, p.digest)):
		err = newDamageError("it does not continue the previous segment")
	default:
		return nil
	}
	return fmt.Errorf("object %s: %w", getSegmentName(segment.Sequence), err)
}

// CheckPoint fails unless the archive has the segment that ends at point.
func (a Archive) CheckPoint(ctx context.Context, point Point) error {
	_, err := a.readSegmentAt(ctx, point)
	return err
}

func (a Archive) readSegmentAt(ctx context.Context, point Point) (*Segment, error) {
	segment, err := a.ReadSegment(ctx, point.Sequence)
	if err == nil && (segment.ArchiveID != point.ArchiveID || segment.Through != point.Revision) {
		err = newDamageError("object %s belongs to another continuous backup", getSegmentName(point.Sequence))
	}
	if err != nil {
		return nil, fmt.Errorf("%q does not have the backup %x through %v: %w", a.Store, point.ArchiveID, point, err)
	}
	return segment, nil
}

// Target selects the last state at or before Revision or Time, of which at most one is set. Without both, it selects the end of the log.
type Target struct {
	Revision domain.Revision
	Time     time.Time
	// IsRepeatable selects a state that stays the same until the next change: the end of the last chain that has a base,
	// as of the first segment that has reached it.
	IsRepeatable bool
}

// String describes a past Target.
func (t Target) String() string {
	if t.Revision != 0 {
		return fmt.Sprint("revision ", t.Revision)
	}
	return "the time " + formatTime(t.Time)
}

// IsPast reports whether t has a Revision or a Time.
func (t Target) IsPast() bool { return t.Revision != 0 || !t.Time.IsZero() }

// includesMark reports whether the state of mark is at or before t.
func (t Target) includesMark(mark Mark) bool {
	return (t.Revision == 0 || mark.Revision <= t.Revision) && (t.Time.IsZero() || !mark.Time.After(t.Time))
}

// isReachedAt reports whether no state after point is at or before t.
func (t Target) isReachedAt(point Point) bool {
	return (t.Revision != 0 && point.Revision >= t.Revision) || (!t.Time.IsZero() && !point.Time.Before(t.Time))
}

// Batch is a part of the changes that lead to Destination. The last part has IsComplete.
type Batch struct {
	Changes     []domain.KeyValue
	Destination Point
	IsComplete  bool
}

// ReplayResult is the one definition of what an archive has saved.
type ReplayResult struct {
	// Point is the last restorable state that the replay has reached.
	Point
	IsAtTarget bool
	// The remaining fields cover all segments that the replay has read, also those beyond Point.
	// LastMark has the last revision of the last segment, and the time of its last mark.
	LastMark Mark
	// LastPutRevision and LastChangeRevision are zero if there is no such change.
	LastPutRevision, LastChangeRevision domain.Revision
	// IsStopped reports that the last segment records a clean stop, and that no change is pending.
	IsStopped bool
	// isInsideDeletion reports that Point precedes the target because of a range deletion.
	isInsideDeletion bool
	// marks are the last one at or before the target and the next one, if there are both.
	marks [2]Mark
}

// HasPendingChanges reports whether the log has changes beyond Point. At the end of the log, they wait for a range deletion.
func (r ReplayResult) HasPendingChanges() bool { return r.LastChangeRevision > r.Revision }

// DescribeEnd tells the operator whether writes may be missing from the result of ReplayToEnd.
func (r ReplayResult) DescribeEnd() string {
	const unclean = "warning: the log does not end with a clean stop of its backup, so any write after %s is missing"
	switch {
	case r.IsStopped:
		return "the log ends with a clean stop of its backup, and has every write through " + formatTime(r.Time)
	case r.HasPendingChanges():
		return fmt.Sprintf(unclean+"; its changes from then until %s are inside a range delete that it has only in part", formatTime(r.Time), formatTime(r.LastMark.Time))
	}
	return fmt.Sprintf(unclean, formatTime(r.Time))
}

func (r *ReplayResult) addSegment(segment *Segment) {
	r.LastMark, r.IsStopped = Mark{segment.Through, segment.GetLastMark().Time}, segment.IsStopped && segment.IsRestorable()
	for index := range segment.Changes {
		change := &segment.Changes[index]
		if r.LastChangeRevision = change.ModRevision; change.IsLive() {
			r.LastPutRevision = change.ModRevision
		}
	}
}

// ReplayToEnd is Replay through the last segment. It fails if an earlier one is missing, or if start is not of this archive.
func (a Archive) ReplayToEnd(ctx context.Context, start Point, visit func(Batch) error) (ReplayResult, error) {
	result := ReplayResult{Point: start, LastMark: Mark{start.Revision, start.Time}}
	lastSequence, err := a.FindLastSequence(ctx, start.Sequence)
	if err != nil {
		return result, err
	} else if lastSequence > start.Sequence {
		return a.Replay(ctx, start, Target{}, lastSequence, visit)
	}
	segment, err := a.readSegmentAt(ctx, start)
	if err == nil {
		result.Point, result.IsStopped = segment.getEndPoint(), segment.IsStopped
	}
	return result, err
}

// Replay passes the changes from start toward target to visit, in revision order, and reads no segment above lastSequence.
// The result has the last complete Destination, also with an error. start must be the end of a segment. visit may be nil.
func (a Archive) Replay(ctx context.Context, start Point, target Target, lastSequence uint64, visit func(Batch) error) (ReplayResult, error) {
	result := ReplayResult{Point: start, IsAtTarget: target.isReachedAt(start), LastMark: Mark{start.Revision, start.Time}}
	if result.IsAtTarget {
		return result, nil
	}
	// pending has the segments after result.Point. All but the last lack their changes, which bounds the memory.
	var pending []*Segment
	for segment, err := range a.readChain(ctx, start, lastSequence) {
		if err != nil {
			result.IsStopped = false
			return result, err
		}
		if len(pending) > 0 {
			pending[len(pending)-1].Changes = nil
		}
		pending = append(pending, segment)
		result.addSegment(segment)
		destination := segment.getEndPoint()
		isAtTarget := target.isReachedAt(destination)
		if isAtTarget {
			destination = result.findDestination(pending, target)
		} else if !segment.IsRestorable() || (!target.Time.IsZero() && segment.GetLastMark().Revision < segment.Through) {
			continue // A later segment decides how much of this one applies.
		}
		if visit != nil {
			if err := a.visitSegments(ctx, pending, destination, visit); err != nil {
				result.IsStopped = false
				return result, err
			}
		}
		if result.Point, result.IsAtTarget, pending = destination, isAtTarget, nil; isAtTarget {
			break
		}
	}
	return result, nil
}

// findDestination returns the last restorable state for target, which is in pending or else r.Point. It records why that precedes target.
func (r *ReplayResult) findDestination(pending []*Segment, target Target) Point {
	start, destination := r.Point, pending[len(pending)-1].getEndPoint()
	marks, hidden := []Mark{{start.Revision, start.Time}}, []Interval(nil)
	for _, segment := range pending {
		marks, hidden = append(marks, segment.Marks[1:]...), append(hidden, segment.Hidden...)
	}
	if index := slices.IndexFunc(marks, func(mark Mark) bool { return !target.includesMark(mark) }); index > 0 {
		r.marks, marks = [2]Mark(marks[index-1:]), marks[:index]
	}
	limit := max(target.Revision, marks[len(marks)-1].Revision)
	destination.Revision, destination.Time, destination.digest = max(FindVisibleRevision(limit, hidden), start.Revision), start.Time, nil
	for _, mark := range marks {
		if mark.Revision <= destination.Revision {
			destination.Time = mark.Time
		}
	}
	r.isInsideDeletion = destination.Revision < limit
	return destination
}

func (a Archive) visitSegments(ctx context.Context, pending []*Segment, destination Point, visit func(Batch) error) error {
	for index, segment := range pending {
		changes, isLast := segment.Changes, index == len(pending)-1
		if !isLast {
			reread, err := a.ReadSegment(ctx, segment.Sequence)
			if err != nil {
				return err
			} else if changes = reread.Changes; !bytes.Equal(reread.Digest, segment.Digest) {
				return newDamageError("object %s has changed", getSegmentName(segment.Sequence))
			}
		}
		count := sort.Search(len(changes), func(index int) bool { return changes[index].ModRevision > destination.Revision })
		if err := visit(Batch{changes[:count], destination, isLast}); err != nil {
			return err
		}
	}
	return nil
}

// readChain yields the segments after start. It reads ahead as far as the last segment's size allows.
func (a Archive) readChain(ctx context.Context, start Point, lastSequence uint64) iter.Seq2[*Segment, error] {
	const maxReadCount, readAheadBytes = 16, 4 * TargetSegmentBytes
	type result struct {
		segment *Segment
		err     error
	}
	return func(yield func(*Segment, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var reads []chan result
		for previous, readCount := start, 1; previous.Sequence < lastSequence; {
			for len(reads) < readCount && previous.Sequence+uint64(len(reads)) < lastSequence {
				read, sequence := make(chan result, 1), previous.Sequence+uint64(len(reads))+1
				reads = append(reads, read)
				go func() {
					segment, err := a.ReadSegment(ctx, sequence)
					read <- result{segment, err}
				}()
			}
			next := <-reads[0]
			if reads = reads[1:]; next.err == nil {
				next.err = previous.checkSuccessor(next.segment)
			}
			if next.err != nil {
				yield(nil, next.err)
				return
			}
			previous, readCount = next.segment.getEndPoint(), max(min(readCount+1, maxReadCount, readAheadBytes/(CountBytes(next.segment.Changes)+1)), 1)
			if !yield(next.segment, nil) {
				return
			}
		}
	}
}
