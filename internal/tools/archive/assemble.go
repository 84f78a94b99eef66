package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// defaultMaxTimeError is how much older than Target.Time the last mark may be. A writer adds one every second.
const defaultMaxTimeError = 3 * time.Second

var errPruned = errors.New("the backup has pruned the base that was being read")

// Assembler computes the state at one revision.
type Assembler struct {
	Archive
	Target   Target
	Reporter paging.Reporter
	// These fields replace their defaults in tests.
	runBytes     int
	maxTimeError time.Duration
}

// logError ends an assembly whose base is intact. It has no Unwrap, so IsDamage is false.
type logError struct{ error }

// AssembleFile returns a temporary backup file with the state that Target selects. If a base is damaged, it uses an earlier one.
func (a Assembler) AssembleFile(ctx context.Context) (*backup.File, ReplayResult, error) {
	const maxAttemptCount = 5
	for range maxAttemptCount {
		bases, err := a.ListBases(ctx)
		if err != nil {
			return nil, ReplayResult{}, err
		} else if len(bases) == 0 {
			return nil, ReplayResult{}, fmt.Errorf("%q has no backup and no complete base of a continuous backup, so no revision can be restored: %w", a.Store, fs.ErrNotExist)
		}
		if file, result, err := a.assembleFromBases(ctx, bases); !errors.Is(err, errPruned) {
			return file, result, err
		}
		a.Reporter.ReportMessage("%v; starting again", errPruned)
	}
	return nil, ReplayResult{}, fmt.Errorf("%q: %w, %d times; raise its --retention above the duration of a restore", a.Store, errPruned, maxAttemptCount)
}

func (a Assembler) assembleFromBases(ctx context.Context, bases []Base) (_ *backup.File, _ ReplayResult, err error) {
	var firstDamage error
	for _, base := range slices.Backward(bases) {
		if !a.Target.includesMark(base.Mark) {
			continue
		}
		if firstDamage != nil {
			a.Reporter.ReportMessage("warning: %v; using the earlier %s", err, base)
		}
		var file *backup.File
		var result ReplayResult
		if file, result, err = a.assembleFromBase(ctx, base); !IsDamage(err) {
			return file, result, err
		} else if a.isPruned(ctx, base) {
			return nil, result, errPruned
		}
		firstDamage = cmp.Or(firstDamage, err)
	}
	if firstDamage == nil {
		return nil, ReplayResult{}, fmt.Errorf("the oldest state in %q is revision %d (%s)", a.Store, bases[0].Revision, formatTime(bases[0].Time))
	}
	return nil, ReplayResult{}, fmt.Errorf("%q: %w; without an earlier intact base, no revision before the next base can be restored", a.Store, firstDamage)
}

// assembleFromBase fails with IsDamage only if base is unusable.
func (a Assembler) assembleFromBase(ctx context.Context, base Base) (*backup.File, ReplayResult, error) {
	start, err := a.CheckBase(ctx, base)
	if err != nil {
		return nil, ReplayResult{}, err
	}
	changes := newSorter(ctx, a.Key, cmp.Or(a.runBytes, defaultRunBytes))
	defer changes.close()
	a.Reporter.ReportMessage("reading the changes after the base at %v", start)
	earliest, totals := start, paging.Totals{}
	result, logErr := a.replayToTarget(ctx, start, func(batch Batch) error {
		if batch.Destination.Revision > earliest.Revision {
			earliest = batch.Destination
		}
		totals.AddPage(batch.Changes)
		a.Reporter.ReportProgress("reading the changes", totals)
		return changes.addChanges(batch.Changes)
	})
	if a.Target.IsRepeatable && (logErr == nil || errors.Is(logErr, ErrGap)) {
		result.Point, logErr = earliest, nil
	} else if logErr == nil && !result.IsAtTarget && a.Target.IsPast() {
		logErr = errors.New("the log ends before the requested state")
	} else if logErr != nil && !IsDamage(logErr) && !errors.Is(logErr, ErrGap) {
		return nil, result, logErr
	}
	if before, after := result.marks[0], result.marks[1]; logErr == nil && after.Revision > before.Revision && result.HasPendingChanges() &&
		a.Target.Time.After(before.Time.Add(cmp.Or(a.maxTimeError, defaultMaxTimeError))) {
		logErr = fmt.Errorf("the log does not date the changes between %s and %s, when its backup was interrupted", formatTime(before.Time), formatTime(after.Time))
	}
	point := result.Point
	reader, err := a.openBase(ctx, base)
	if err != nil {
		return nil, result, err
	}
	defer reader.close()
	if logErr != nil {
		// The revision in the message is restorable only if the base is intact.
		if _, err := paging.CountPages(ctx, reader.readPages, a.Reporter, "checking the base"); err != nil {
			return nil, result, err
		}
		return nil, result, logError{fmt.Errorf("%q: %w\nThe last state before that is %v. To restore it, pass --revision %d", a.Store, logErr, point, point.Revision)}
	}
	if result.isInsideDeletion {
		a.Reporter.ReportMessage("%v is inside a range delete; using %v", a.Target, point)
	} else if !a.Target.IsPast() && !a.Target.IsRepeatable {
		a.Reporter.ReportMessage("%s", result.DescribeEnd())
	}
	a.Reporter.ReportMessage("assembling %v in a temporary file", point)
	file, err := backup.CreateTemporaryFile(a.Store.String(), a.Key, func(output io.Writer) error {
		return a.Key.Encrypt(output, func(output io.Writer) error { return a.writeState(ctx, output, reader, changes, point) })
	})
	return file, result, err
}

func (a Assembler) replayToTarget(ctx context.Context, start Point, visit func(Batch) error) (ReplayResult, error) {
	if !a.Target.IsPast() {
		return a.ReplayToEnd(ctx, start, visit)
	}
	lastSequence, err := a.FindLastSequence(ctx, start.Sequence)
	if err != nil {
		return ReplayResult{Point: start}, err
	}
	return a.Replay(ctx, start, a.Target, lastSequence, visit)
}

// writeState merges base and changes into a backup of point.
func (a Assembler) writeState(ctx context.Context, output io.Writer, base *baseReader, changes *sorter, point Point) error {
	manifest := base.Manifest
	manifest.Revision, manifest.Ceiling, manifest.StartTime, manifest.Indexes = point.Revision, point.Ceiling, point.Time, point.Indexes
	runs, err := changes.listSources()
	if err != nil {
		return err
	}
	// The deadlines of the result count from point.
	shiftDeadlines := func(source paging.Pages, offset time.Duration) paging.Pages {
		return paging.ObservePages(source, func(page []domain.KeyValue) { domain.ShiftDeadlines(page, offset) })
	}
	sources := []paging.Pages{shiftDeadlines(base.readPages, base.Manifest.StartTime.Sub(point.Time))}
	for _, run := range runs {
		sources = append(sources, shiftDeadlines(run, -time.Duration(point.Time.UnixNano())))
	}
	merged := paging.PrefetchPages(ctx, func(ctx context.Context) paging.Pages { return mergeSources(ctx, sources) })
	return backup.WritePages(output, manifest, paging.ReportPages(ctx, merged, &paging.Totals{}, a.Reporter, "assembling"))
}
