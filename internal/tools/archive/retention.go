package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// Prune deletes the objects that no restore to oldestTime or later needs, and the remains of interrupted uploads.
// It deletes a base only after it has read a later one whole. No base may be in progress.
func (a Archive) Prune(ctx context.Context, oldestTime time.Time) error {
	bases, err := a.ListBases(ctx)
	if err != nil {
		return err
	}
	for index, base := range slices.Backward(bases) {
		if base.Time.After(oldestTime) {
			continue
		}
		if index > 0 {
			_, _, _, err = a.VerifyBase(ctx, base)
		} else {
			_, err = a.CheckBase(ctx, base)
		}
		if err == nil {
			err = a.deleteEarlierObjects(ctx, bases[:index], base.Sequence)
		}
		if !IsDamage(err) {
			break
		}
		err = nil
	}
	return errors.Join(err, a.Store.DeletePartialObjects(ctx, baseDirectory), a.Store.DeletePartialObjects(ctx, logDirectory))
}

// deleteEarlierObjects deletes bases first, so that an interruption leaves none without its segments.
func (a Archive) deleteEarlierObjects(ctx context.Context, bases []Base, firstKeptSequence uint64) error {
	var baseNames, segmentNames []string
	for _, base := range bases {
		baseNames = append(baseNames, base.getName())
	}
	if err := a.Store.DeleteObjects(ctx, baseDirectory, baseNames); err != nil {
		return err
	}
	sequences, err := a.ListSegments(ctx, 0)
	for _, sequence := range sequences {
		if sequence < firstKeptSequence {
			segmentNames = append(segmentNames, formatSequence(sequence))
		}
	}
	return errors.Join(err, a.Store.DeleteObjects(ctx, logDirectory, segmentNames))
}

// CheckHistory fails with IsDamage if an object of the retention period through head is missing. It reads only names.
// It returns the bases that the period needs.
func (a Archive) CheckHistory(ctx context.Context, head Header) ([]Base, error) {
	// Prune deletes in the opposite order, so it cannot cause a missing segment after a listed base.
	sequences, err := a.ListSegments(ctx, 0)
	if err != nil {
		return nil, err
	}
	bases, err := a.ListBases(ctx)
	if err != nil || len(bases) == 0 {
		return nil, err
	}
	var problems []error
	pruneTime := slices.MaxFunc([]time.Time{time.Now(), head.WriteTime}, time.Time.Compare)
	expected := slices.MaxFunc([]time.Time{head.RetainedSince, pruneTime.Add(-head.Retention)}, time.Time.Compare)
	if !head.RetainedSince.IsZero() && bases[0].Time.After(expected) {
		problems = append(problems, newDamageError("a base is missing, so no state from %s until %s can be restored", formatTime(expected), formatTime(bases[0].Time)))
	}
	for head.Retention > 0 && len(bases) > 1 && !bases[1].Time.After(head.WriteTime.Add(-head.Retention)) {
		bases = bases[1:]
	}
	first, _ := slices.BinarySearch(sequences, bases[0].Sequence+1)
	end, _ := slices.BinarySearch(sequences, head.Sequence+1)
	previous := bases[0].Sequence
	for _, sequence := range append(sequences[first:max(first, end)], head.Sequence+1) {
		if sequence > previous+1 {
			problems = append(problems, newDamageError("%d segments are missing, of which the first is %s", head.Sequence-bases[0].Sequence-uint64(end-first), getSegmentName(previous+1)))
			break
		}
		previous = sequence
	}
	return bases, errors.Join(problems...)
}

// VerifyHistory reads every base and segment of the retention period, and fails if a restore could not use one of them.
func (a Archive) VerifyHistory(ctx context.Context, reporter paging.Reporter) error {
	lastSequence, head, err := a.FindHead(ctx)
	if err != nil || head == nil {
		return err
	}
	bases, err := a.CheckHistory(ctx, head.Header)
	if err != nil && !IsDamage(err) {
		return err
	}
	problems, totals := []error{err}, paging.Totals{}
	for index, base := range bases {
		endSequence := lastSequence
		if index+1 < len(bases) {
			endSequence = bases[index+1].Sequence
		}
		start, objectCount, byteCount, err := a.VerifyBase(ctx, base)
		if err == nil {
			totals.ObjectCount, totals.ByteCount = totals.ObjectCount+objectCount, totals.ByteCount+byteCount
			var result ReplayResult
			result, err = a.Replay(ctx, start, Target{}, endSequence, func(batch Batch) error {
				totals.AddPage(batch.Changes)
				reporter.ReportProgress("checking the earlier states", totals)
				return nil
			})
			if errors.Is(err, ErrGap) {
				reporter.ReportMessage("no state between %v and the next base was saved: %v", result.Point, err)
				continue
			} else if err != nil {
				err = fmt.Errorf("%w; no state between %v and the next base can be restored", err, result.Point)
			}
		}
		if err != nil && !IsDamage(err) {
			return err
		} else if err != nil && !a.isPruned(ctx, base) {
			problems = append(problems, err)
		}
	}
	if err := errors.Join(problems...); err != nil {
		return fmt.Errorf("%q has damage within its retention period:\n%w", a.Store, err)
	}
	return nil
}

// isPruned reports whether base, which an earlier listing had, is gone together with all earlier ones.
func (a Archive) isPruned(ctx context.Context, base Base) bool {
	bases, err := a.ListBases(ctx)
	return err == nil && len(bases) > 0 && bases[0].Sequence > base.Sequence
}
