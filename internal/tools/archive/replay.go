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
	// ClusterID and digest, which is that of the segment, are zero if they are unknown.
	ArchiveID, ClusterID uint64
	cluster.ArchivePosition
	// Indexes are those that the cluster had when the segment was written.
	Indexes cluster.IndexSettings
	digest  []byte
}

func (p Point) String() string {
	return fmt.Sprintf("revision %d (%s)", p.Revision, p.Time.UTC().Format(time.RFC3339))
}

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
	segment, err := a.ReadSegment(ctx, point.Sequence)
	if err == nil && (segment.ArchiveID != point.ArchiveID || segment.Through != point.Revision) {
		err = newDamageError("object %s belongs to another continuous backup", getSegmentName(point.Sequence))
	}
	if err != nil {
		return fmt.Errorf("%q does not have the backup %x through %v: %w", a.Store, point.ArchiveID, point, err)
	}
	return nil
}

// Target selects the last state at or before Revision or Time, of which at most one is set. Without both, it selects the end of the log.
type Target struct {
	Revision domain.Revision
	Time     time.Time
	// IsRepeatable selects a state that stays the same until the next change: the end of the last chain that has a base,
	// as of the first segment that has reached it.
	IsRepeatable bool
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

// Replay passes the changes from start toward target to visit, in revision order, and reads no segment above lastSequence.
// It returns the last complete Destination, also with an error. start must be the end of a segment.
func (a Archive) Replay(ctx context.Context, start Point, target Target, lastSequence uint64, visit func(Batch) error) (reached Point, isAtTarget bool, err error) {
	if reached = start; target.isReachedAt(start) {
		return reached, true, nil
	}
	// pending has the segments after reached. All but the last lack their changes, which bounds the memory.
	var pending []*Segment
	for segment, err := range a.readChain(ctx, start, lastSequence) {
		if err != nil {
			return reached, false, err
		}
		if len(pending) > 0 {
			pending[len(pending)-1].Changes = nil
		}
		pending = append(pending, segment)
		destination := segment.getEndPoint()
		if isAtTarget = target.isReachedAt(destination); isAtTarget {
			destination = findDestination(reached, pending, target)
		} else if !segment.IsRestorable() || (!target.Time.IsZero() && segment.GetLastMark().Revision < segment.Through) {
			continue // A later segment decides how much of this one applies.
		}
		if err := a.visitSegments(ctx, pending, destination, visit); err != nil {
			return reached, false, err
		}
		if reached, pending = destination, nil; isAtTarget {
			break
		}
	}
	return reached, isAtTarget, nil
}

// findDestination returns the last restorable state for target, which is in pending or else start.
func findDestination(start Point, pending []*Segment, target Target) Point {
	destination := pending[len(pending)-1].getEndPoint()
	marks, hidden := []Mark{{start.Revision, start.Time}}, []Interval(nil)
	for _, segment := range pending {
		marks, hidden = append(marks, segment.Marks[1:]...), append(hidden, segment.Hidden...)
	}
	if index := slices.IndexFunc(marks, func(mark Mark) bool { return !target.includesMark(mark) }); index > 0 {
		marks = marks[:index]
	}
	limit := max(target.Revision, marks[len(marks)-1].Revision)
	destination.Revision, destination.Time, destination.digest = max(findVisibleRevision(limit, hidden), start.Revision), start.Time, nil
	for _, mark := range marks {
		if mark.Revision <= destination.Revision {
			destination.Time = mark.Time
		}
	}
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
