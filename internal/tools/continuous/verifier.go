package continuous

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
)

// verifier reads the last base and each later segment once, with the code of a restore. It outlasts a session, and
// serves one goroutine at a time.
//
// It uses only the first key, so that a rotation leads to a base from which no restore needs the former key.
type verifier struct {
	Options
	// A restore from base reaches point. Both are zero while the current chain has no such base.
	base  archive.Base
	point archive.Point
	// No base through rejectedSequence leads to the last segment.
	rejectedSequence uint64
	// uploads has the bases above base that this command has tried to write, by their sequence numbers.
	uploads map[uint64]baseUpload
	// headDigest is that of the segment with which the last session has ended.
	headDigest []byte
}

// baseUpload has the time and the progress.addedByteCount at the start of a base.
type baseUpload struct {
	startTime      time.Time
	addedByteCount int64
}

// startSession discards the earlier results unless the log still ends where the last session left it.
func (v *verifier) startSession(head link) {
	if head.digest == nil || !bytes.Equal(head.digest, v.headDigest) {
		*v = verifier{Options: v.Options, uploads: map[uint64]baseUpload{}}
	}
}

func (v *verifier) getArchive() archive.Archive {
	return archive.Archive{Store: v.Archive.Store, Key: v.Archive.Key.GetCurrent().GetFirst()}
}

// getLastSegment returns the last published header, and discards a base of an earlier chain.
func (v *verifier) getLastSegment(p *progress) archive.Header {
	last := p.getLastSegment()
	if v.base.Sequence < last.StartSequence {
		v.base, v.point = archive.Base{}, archive.Point{}
	}
	return last
}

// checkChain finds the last base, and checks that all later segments exist. It reads a new base whole, and reports whether this command has written it.
func (v *verifier) checkChain(ctx context.Context, p *progress) (isOwnBase bool, err error) {
	last, source := v.getLastSegment(p), v.getArchive()
	bases, err := source.ListBases(ctx)
	if err != nil {
		return false, err
	} else if len(bases) > 0 {
		p.setRetainedSince(bases[0].Time)
	}
	bases = slices.DeleteFunc(bases, func(base archive.Base) bool {
		return base.Sequence < last.StartSequence || base.Sequence <= v.rejectedSequence || base.Sequence > last.Sequence
	})
	if len(bases) == 0 || bases[len(bases)-1].Sequence < v.base.Sequence {
		if v.base.Sequence > 0 {
			return false, v.rejectBase(ctx, p, v.base, fmt.Errorf("%w: object %s is missing", backup.ErrDamaged, v.base))
		}
		sendSignal(p.changed) // The first base needs the hold of a report.
		return false, nil
	}
	base := bases[len(bases)-1]
	sequences, err := source.ListSegments(ctx, base.Sequence)
	if err == nil {
		_, err = source.CheckBase(ctx, base)
	}
	if count, _ := slices.BinarySearch(sequences, last.Sequence+1); err == nil && uint64(count) != last.Sequence-base.Sequence {
		err = fmt.Errorf("%w: segments after revision %d are missing", backup.ErrDamaged, base.Revision)
	}
	if err != nil {
		return false, v.rejectBase(ctx, p, base, err)
	}
	// The lag does not wait for the read, which follows each restart.
	if p.setBase(base); base == v.base {
		return false, nil
	}
	return v.adoptBase(ctx, p, base)
}

func (v *verifier) adoptBase(ctx context.Context, p *progress, base archive.Base) (isOwnBase bool, err error) {
	point, objectCount, byteCount, err := v.getArchive().VerifyBase(ctx, base)
	if err != nil {
		return false, v.rejectBase(ctx, p, base, err)
	}
	upload, isOwnBase := v.uploads[base.Sequence]
	v.base, v.point = base, point
	p.update(func() { p.baseByteCount, p.addedByteCount = byteCount, max(p.addedByteCount-upload.addedByteCount, 0) })
	maps.DeleteFunc(v.uploads, func(sequence uint64, _ baseUpload) bool { return sequence <= base.Sequence })
	if isOwnBase {
		v.ReportMessage("saved a base of %d objects at revision %d in %.1f s", objectCount, base.Revision, time.Since(upload.startTime).Seconds())
	}
	return isOwnBase, nil
}

// verifySegments raises point to the last segment that ends outside all range deletions.
func (v *verifier) verifySegments(ctx context.Context, p *progress) error {
	var lastSequence uint64
	p.update(func() { lastSequence = p.visibleSequence })
	if v.getLastSegment(p); v.base.Sequence == 0 {
		return nil
	}
	result, err := v.getArchive().Replay(ctx, v.point, archive.Target{}, lastSequence, nil)
	if v.point = result.Point; err != nil {
		return v.rejectBase(ctx, p, v.base, err)
	}
	return nil
}

// rejectBase makes a new base due if cause is permanent, and otherwise returns cause.
func (v *verifier) rejectBase(ctx context.Context, p *progress, base archive.Base, cause error) error {
	if !archive.IsDamage(cause) && !errors.Is(cause, archive.ErrGap) {
		return cause
	}
	v.base, v.point, v.rejectedSequence = archive.Base{}, archive.Point{}, base.Sequence
	if errors.Is(cause, encryption.ErrKeyMismatch) {
		if _, err := v.Archive.CheckBase(ctx, base); err == nil {
			v.ReportMessage("the first key of --encryption-key has changed; taking a new base")
			return nil
		}
	}
	v.ReportMessage("warning: %v; taking a new base", cause)
	p.setBase(archive.Base{})
	return nil
}
