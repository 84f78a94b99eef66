package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/atomicfile"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
)

// BackupOptions select what a backup holds. The zero value is the cluster as of Connect.
type BackupOptions struct {
	// Revision, unless zero, is a past revision.
	Revision domain.Revision
	// SkipsUnreachableShards allows a partial backup.
	SkipsUnreachableShards bool
}

// FindRevision returns a revision that the cluster had reached at or shortly before pastTime.
func (c *Cluster) FindRevision(ctx context.Context, pastTime time.Time) (revision domain.Revision, err error) {
	// The cluster measures the age from the request's arrival, so margin must cover the call's duration.
	for margin := 50 * time.Millisecond; ; margin *= 2 {
		startTime := time.Now()
		err = c.callController(ctx, admin.MethodFindRevision, admin.FindRevisionRequest{Age: startTime.Sub(pastTime) + margin}, &revision)
		if err != nil || time.Since(startTime) <= margin {
			return revision, err
		}
	}
}

// WriteBackup saves the cluster. path changes only once the backup is complete, and only if
// checkReplacement allows it.
func (c *Cluster) WriteBackup(ctx context.Context, path string, options BackupOptions, reporter Reporter) (Result, error) {
	for {
		result, err := c.writeSnapshot(ctx, path, options, reporter)
		if !errors.Is(err, admin.ErrRevisionRefused) {
			return result, err
		}
		// A current backup must have all acknowledged writes, and one of the past no later state.
		var reply ingest.Reply
		if options.Revision == 0 {
			reply, err = c.callGateway(ctx, ingest.Request{Operation: ingest.Describe})
			c.state, c.revision = cmp.Or(reply.State, c.state), reply.Revision
		} else {
			reply, err = c.callGateway(ctx, ingest.Request{Operation: ingest.FindReadable, ID: c.state.ClusterID, Revision: options.Revision})
			options.Revision = reply.Revision
		}
		if err != nil {
			return result, err
		}
		reporter.ReportMessage("revision %d is inside a range delete; starting again at revision %d", result.Revision, reply.Revision)
	}
}

func (c *Cluster) writeSnapshot(ctx context.Context, path string, options BackupOptions, reporter Reporter) (Result, error) {
	result := Result{Revision: cmp.Or(options.Revision, c.revision)}
	if c.state.IsIngesting {
		return result, errors.New("a restore or an import has not finished, so the cluster has no consistent state to back up")
	}
	if oldest := max(c.state.CompactRevision, 1); result.Revision < oldest || result.Revision > c.revision {
		return result, fmt.Errorf("revision %d is outside the retained history, which has the revisions %d to %d", result.Revision, oldest, c.revision)
	}
	manifest := backup.Manifest{
		ClusterID: c.state.ClusterID, KeyPrefix: c.state.KeyPrefix, Revision: result.Revision, Ceiling: c.state.Sequencer.Ceiling, StartTime: time.Now().UTC(),
	}
	request := ingest.Request{Operation: ingest.ReadPage, ID: c.state.ClusterID, Revision: result.Revision}
	replaced := c.listReplacedSpans(result.Revision)
	if len(replaced) > 0 && !options.SkipsUnreachableShards {
		return result, fmt.Errorf("the keys in %v were recovered after revision %d, and have no earlier state; --skip-unreachable saves the others", replaced, result.Revision)
	}
	if options.SkipsUnreachableShards {
		missing, err := c.findUnreachableSpans(ctx, request)
		if err != nil {
			return result, err
		}
		manifest.MissingSpans = slices.Concat(replaced, missing)
		ReportMissingSpans(reporter, manifest)
	}
	isEmpty := false
	checkTarget := func() error { return checkReplacement(path, manifest, isEmpty) }
	err := atomicfile.WriteStream(path, checkTarget, func(output io.Writer) (err error) {
		result.Totals, err = writeVerifiedBackup(ctx, output, manifest, c.readObjectsOutside(ctx, request, manifest.MissingSpans), reporter)
		isEmpty = result.ObjectCount == 0
		return err
	})
	if err == nil && options.Revision == 0 && len(manifest.MissingSpans) == 0 {
		c.recordBackup(ctx, manifest.StartTime, reporter)
	}
	return result, err
}

// recordBackup only reports a failure, because the file is complete.
func (c *Cluster) recordBackup(ctx context.Context, startTime time.Time, reporter Reporter) {
	if err := c.callController(ctx, admin.MethodRecordBackup, admin.RecordBackupRequest{StartTime: startTime}, nil); err != nil {
		reporter.ReportMessage("warning: the backup is complete, but kshard_last_backup_timestamp_seconds was not updated: %v", err)
	}
}
