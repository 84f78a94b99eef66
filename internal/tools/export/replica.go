package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/atomicfile"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// WriteReplica writes the stored objects of one replica, as of revision, to a new backup file. A replica
// knows neither its cluster nor all of its spans, so the file has no cluster ID and is partial in all keys.
func WriteReplica(ctx context.Context, path, keyPrefix string, revision domain.Revision, stored iter.Seq2[[]domain.KeyValue, error], reporter paging.Reporter) (paging.Result, error) {
	result := paging.Result{Revision: revision}
	manifest := backup.Manifest{KeyPrefix: keyPrefix, Revision: revision, Ceiling: revision, StartTime: time.Now().UTC(), MissingSpans: []keyspace.Span{{}}}
	checkAbsence := func() error {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("refusing to replace %q; pass a PATH that does not exist", path), err)
		}
		return nil
	}
	err := atomicfile.WriteStream(path, checkAbsence, func(output io.Writer) error {
		return backup.WritePages(output, manifest, paging.ReportPages(ctx, stored, &result.Totals, reporter, "saving"))
	})
	return result, err
}
