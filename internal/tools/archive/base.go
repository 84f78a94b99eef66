package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// Base identifies the snapshot at the end of segment Sequence, as its name does.
type Base struct {
	Sequence uint64
	Mark
}

func (b Base) getName() string {
	return fmt.Sprintf("%s-%d-%d", formatSequence(b.Sequence), b.Revision, b.Time.UnixMicro())
}

func (b Base) String() string { return baseDirectory + "/" + b.getName() }

// ListBases returns the bases in ascending order.
func (a Archive) ListBases(ctx context.Context) (bases []Base, err error) {
	names, err := a.Store.ListObjects(ctx, baseDirectory, "")
	for _, name := range names {
		var base Base
		var microseconds int64
		_, err := fmt.Sscanf(name, "%d-%d-%d", &base.Sequence, &base.Revision, &microseconds)
		if base.Time = time.UnixMicro(microseconds).UTC(); err == nil && base.getName() == name {
			bases = append(bases, base)
		}
	}
	slices.SortFunc(bases, func(a, b Base) int { return strings.Compare(a.getName(), b.getName()) })
	return bases, err
}

// WriteBase saves source, which has stored values, and is the state of manifest and that at the end of the published segment sequence.
func (a Archive) WriteBase(ctx context.Context, sequence uint64, manifest backup.Manifest, source paging.Pages) error {
	base := Base{sequence, Mark{manifest.Revision, manifest.StartTime}}
	return a.Store.WriteObject(ctx, base.String(), ctx.Err, func(output io.Writer) error {
		return a.Key.GetCurrent().Encrypt(output, func(output io.Writer) error { return backup.WritePages(output, manifest, source) })
	})
}

// baseReader streams one base.
type baseReader struct {
	*backup.Reader
	base   Base
	object *errorRecorder
}

// errorRecorder tells a failed download from a failed decryption.
type errorRecorder struct {
	io.ReadCloser
	err error
}

func (r *errorRecorder) Read(data []byte) (int, error) {
	count, err := r.ReadCloser.Read(data)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}

func (a Archive) openBase(ctx context.Context, base Base) (*baseReader, error) {
	object, err := a.Store.OpenObject(ctx, base.String())
	if err != nil {
		return nil, err
	}
	r := &baseReader{base: base, object: &errorRecorder{ReadCloser: object}}
	plaintext, err := a.Key.GetCurrent().Decrypt(r.object)
	if err == nil {
		r.Reader, err = backup.NewReader(plaintext, paging.StoredValues)
	}
	if err == nil && (r.Manifest.Revision != base.Revision || len(r.Manifest.MissingSpans) > 0) {
		err = newDamageError("the content is a partial backup, or one of revision %d", r.Manifest.Revision)
	}
	if err != nil {
		r.close()
		return nil, r.convertError(err)
	}
	return r, nil
}

func (r *baseReader) close() { _ = r.object.Close() }

func (r *baseReader) convertError(err error) error {
	if r.object.err != nil {
		err = r.object.err
	} else if !IsDamage(err) {
		err = newDamageError("%v", err)
	}
	return fmt.Errorf("object %s: %w", r.base, err)
}

// readPages is a paging.Pages. It ends without an error only if the base is intact.
func (r *baseReader) readPages(yield func([]domain.KeyValue, error) bool) {
	for {
		if page, err := r.ReadObjects(); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			yield(nil, r.convertError(err))
			return
		} else if !yield(page, nil) {
			return
		}
	}
}

// CheckBase reads the manifest of base, and returns its Point if its segment or the next one confirms it.
func (a Archive) CheckBase(ctx context.Context, base Base) (Point, error) {
	reader, err := a.openBase(ctx, base)
	if err != nil {
		return Point{}, err
	}
	reader.close()
	manifest := reader.Manifest
	for _, sequence := range []uint64{base.Sequence, base.Sequence + 1} {
		segment, err := a.ReadSegment(ctx, sequence)
		if IsDamage(err) {
			continue
		} else if err != nil {
			return Point{}, err
		}
		point := Point{ArchiveID: segment.ArchiveID, ClusterID: manifest.ClusterID, Indexes: manifest.Indexes}
		point.Sequence, point.Revision, point.Ceiling, point.Time = base.Sequence, base.Revision, manifest.Ceiling, manifest.StartTime
		if segment.ClusterID == manifest.ClusterID && sequence == base.Sequence && segment.Through == base.Revision {
			point.digest = segment.Digest
			return point, nil
		} else if sequence > base.Sequence && point.checkSuccessor(segment) == nil {
			return point, nil
		}
	}
	return Point{}, fmt.Errorf("object %s: %w", base,
		newDamageError("no segment confirms that this backup of cluster %x belongs here; to restore it by itself, pass its own URL", manifest.ClusterID))
}

// VerifyBase is CheckBase, but reads every object, as a restore does. byteCount is the sum of GetByteCount.
func (a Archive) VerifyBase(ctx context.Context, base Base) (point Point, objectCount, byteCount int64, err error) {
	if point, err = a.CheckBase(ctx, base); err != nil {
		return point, 0, 0, err
	}
	reader, err := a.openBase(ctx, base)
	if err != nil {
		return point, 0, 0, err
	}
	defer reader.close()
	for page, err := range reader.readPages {
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
			return point, 0, 0, err
		}
		objectCount, byteCount = objectCount+int64(len(page)), byteCount+int64(CountBytes(page))
	}
	return point, objectCount, byteCount, nil
}
