package transfer

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/rovana-cloud/kshard/internal/atomicfile"
	"github.com/rovana-cloud/kshard/internal/backup"
	"github.com/rovana-cloud/kshard/internal/ingest"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// WriteBackup saves the cluster as of Connect. path changes only once the backup is complete, and
// only if checkReplacement allows it.
func (c *Cluster) WriteBackup(ctx context.Context, path string, reporter Reporter) (Result, error) {
	result := Result{Revision: c.revision}
	if c.state.IsIngesting {
		return result, errors.New("a restore or an import has not finished, so the cluster has no consistent state to back up")
	}
	manifest := backup.Manifest{
		ClusterID: c.state.ClusterID, KeyPrefix: c.state.KeyPrefix, Revision: c.revision, Ceiling: c.state.Sequencer.Ceiling, StartTime: time.Now().UTC(),
	}
	isEmpty := false
	checkTarget := func() error { return checkReplacement(path, manifest, isEmpty) }
	err := atomicfile.WriteStream(path, checkTarget, func(output io.Writer) error {
		writer, err := backup.NewWriter(output, manifest)
		if err != nil {
			return err
		}
		source := c.readObjects(ctx, ingest.Request{Operation: ingest.ReadPage, ID: c.state.ClusterID, Revision: c.revision})
		result.Totals, err = visitPages(ctx, source, 1, reporter, "saving", func(_ context.Context, page []wire.KeyValue) error {
			for _, object := range page {
				if err := writer.AddObject(object); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		isEmpty = result.ObjectCount == 0
		return writer.Finish()
	})
	return result, err
}
