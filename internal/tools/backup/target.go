package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// Target is the destination of one backup.
type Target struct {
	// Stream, unless nil, takes the place of Store. A failed write to it cannot be repeated.
	Stream io.Writer
	Store  objectstore.Store
	Key    *encryption.Key
}

// WriteBackup saves source, which has stored values. The object changes only once the backup is complete, and only if that supersedes it.
func (t Target) WriteBackup(ctx context.Context, manifest Manifest, source paging.Pages) error {
	objectCount, isEmpty := 0, false
	counted := func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range source {
			if objectCount += len(page); !yield(page, err) {
				return
			}
		}
		isEmpty = objectCount == 0
	}
	produce := func(output io.Writer) error {
		return t.Key.Encrypt(output, func(output io.Writer) error { return WritePages(output, manifest, counted) })
	}
	if t.Stream != nil {
		return produce(t.Stream)
	}
	return t.Store.WriteObject(ctx, "", func() error { return t.checkReplacement(ctx, manifest, isEmpty) }, produce)
}

// checkReplacement returns an error unless a backup with manifest supersedes whatever the object holds,
// which may be the last copy of its data. isEmpty is true once that backup is known to have no object.
func (t Target) checkReplacement(ctx context.Context, manifest Manifest, isEmpty bool) error {
	if path, isLocal := objectstore.GetLocalPath(t.Store); isLocal {
		if info, err := os.Stat(path); err == nil && info.Size() == 0 {
			return nil
		}
	}
	existing, err := t.Store.OpenObject(ctx, "")
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if errors.Is(err, fs.ErrPermission) {
		// S3 also denies the read of an absent key to credentials that cannot list.
		return fmt.Errorf("%w: %w", objectstore.ErrCreateOnly, err)
	} else if err != nil {
		return err
	}
	defer func() { _ = existing.Close() }()
	if reason := t.findRefusalReason(existing, manifest, isEmpty); reason != "" {
		return fmt.Errorf("refusing to replace %q: %s; pass another PATH, or move the file away", t.Store, reason)
	}
	return nil
}

func (t Target) findRefusalReason(input io.Reader, manifest Manifest, isEmpty bool) string {
	var reader *Reader
	input, err := t.Key.Decrypt(input)
	if err == nil {
		reader, err = NewReader(input, paging.StoredValues)
	}
	if err != nil {
		return fmt.Sprintf("it is not a readable kshard backup (%v)", err)
	}
	switch existing := reader.Manifest; {
	case existing.ClusterID != manifest.ClusterID:
		return fmt.Sprintf("it is a backup of another cluster (%x, started %s), and --endpoints names cluster %x",
			existing.ClusterID, existing.StartTime.Format(time.RFC3339), manifest.ClusterID)
	case existing.Revision > manifest.Revision:
		return fmt.Sprintf("it is a newer backup, at revision %d instead of %d", existing.Revision, manifest.Revision)
	case len(keyspace.SubtractSpans(manifest.MissingSpans, existing.MissingSpans)) > 0:
		return "it covers keys that this partial backup lacks"
	case isEmpty:
		if _, err := reader.ReadObjects(); !errors.Is(err, io.EOF) {
			return "it holds objects, and the cluster has none"
		}
	}
	return ""
}
