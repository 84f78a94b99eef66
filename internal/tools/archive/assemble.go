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
)

// Assembler computes the state at one revision.
type Assembler struct {
	Archive
	Target        Target
	ReportMessage func(format string, arguments ...any)
	// runBytes replaces defaultRunBytes in tests.
	runBytes int
}

// logError ends an assembly whose base is intact. It has no Unwrap, so IsDamage is false.
type logError struct{ error }

// AssembleFile returns a temporary backup file with the state that Target selects. If a base is damaged, it uses an earlier one.
func (a Assembler) AssembleFile(ctx context.Context) (*backup.File, Point, error) {
	bases, err := a.ListBases(ctx)
	if err != nil {
		return nil, Point{}, err
	} else if len(bases) == 0 {
		return nil, Point{}, fmt.Errorf("%q has no backup and no complete base of a continuous backup, so no revision can be restored: %w", a.Store, fs.ErrNotExist)
	}
	var firstDamage error
	for _, base := range slices.Backward(bases) {
		if !a.Target.includesMark(base.Mark) {
			continue
		}
		if firstDamage != nil {
			a.ReportMessage("warning: %v; using the earlier %s", err, base)
		}
		var file *backup.File
		var point Point
		if file, point, err = a.assembleFromBase(ctx, base); !IsDamage(err) {
			return file, point, err
		}
		firstDamage = cmp.Or(firstDamage, err)
	}
	if firstDamage == nil {
		return nil, Point{}, fmt.Errorf("the oldest state in %q is revision %d (%s)", a.Store, bases[0].Revision, bases[0].Time.Format(time.RFC3339))
	}
	return nil, Point{}, fmt.Errorf("%q: %w; without an earlier intact base, no revision before the next base can be restored", a.Store, firstDamage)
}

// assembleFromBase fails with IsDamage only if base is unusable.
func (a Assembler) assembleFromBase(ctx context.Context, base Base) (*backup.File, Point, error) {
	start, err := a.CheckBase(ctx, base)
	if err != nil {
		return nil, start, err
	}
	lastSequence, err := a.FindLastSequence(ctx, base.Sequence)
	if err != nil {
		return nil, start, err
	}
	changes := &sorter{key: a.Key, runBytes: cmp.Or(a.runBytes, defaultRunBytes)}
	defer changes.close()
	a.ReportMessage("reading the changes after the base at %v", start)
	earliest := start
	point, isAtTarget, logErr := a.Replay(ctx, start, a.Target, lastSequence, func(batch Batch) error {
		if batch.Destination.Revision > earliest.Revision {
			earliest = batch.Destination
		}
		return changes.addChanges(batch.Changes)
	})
	if a.Target.IsRepeatable && (logErr == nil || errors.Is(logErr, ErrGap)) {
		point, logErr = earliest, nil
	} else if logErr == nil && !isAtTarget && a.Target.IsPast() {
		logErr = errors.New("the log ends before the requested state")
	} else if logErr != nil && !IsDamage(logErr) && !errors.Is(logErr, ErrGap) {
		return nil, point, logErr
	}
	reader, err := a.openBase(ctx, base)
	if err != nil {
		return nil, point, err
	}
	defer reader.close()
	if logErr != nil {
		// The revision in the message is restorable only if the base is intact.
		if err := mergeSources([]pageSource{reader.readPage}, func(domain.KeyValue) error { return nil }); err != nil {
			return nil, point, err
		}
		return nil, point, logError{fmt.Errorf("%q: %w\nThe last state before that is %v. To restore it, pass --revision %d", a.Store, logErr, point, point.Revision)}
	}
	if a.Target.Revision > point.Revision {
		a.ReportMessage("revision %d is inside a range delete; using revision %d", a.Target.Revision, point.Revision)
	}
	a.ReportMessage("assembling %v in a temporary file", point)
	file, err := backup.CreateTemporaryFile(a.Store.String(), a.Key, func(output io.Writer) error {
		return a.Key.Encrypt(output, func(output io.Writer) error { return writeState(ctx, output, reader, changes, point) })
	})
	return file, point, err
}

// writeState merges base and changes into a backup of point.
func writeState(ctx context.Context, output io.Writer, base *baseReader, changes *sorter, point Point) error {
	manifest := base.Manifest
	manifest.Revision, manifest.Ceiling, manifest.StartTime, manifest.Indexes = point.Revision, point.Ceiling, point.Time, point.Indexes
	writer, err := backup.NewWriter(output, manifest)
	if err != nil {
		return err
	}
	// The deadlines of the result count from point.
	shiftDeadlines := func(source pageSource, offset time.Duration) pageSource {
		return func() ([]domain.KeyValue, error) {
			page, err := source()
			domain.ShiftDeadlines(page, offset)
			return page, cmp.Or(context.Cause(ctx), err)
		}
	}
	sources := []pageSource{shiftDeadlines(base.readPage, base.Manifest.StartTime.Sub(point.Time))}
	for _, source := range changes.listSources() {
		sources = append(sources, shiftDeadlines(source, -time.Duration(point.Time.UnixNano())))
	}
	if err := mergeSources(sources, writer.AddObject); err != nil {
		return err
	}
	return writer.Finish()
}
