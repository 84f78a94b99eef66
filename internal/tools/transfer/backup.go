package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
)

// BackupOptions select what a backup holds. The zero value is the cluster as of Connect.
type BackupOptions struct {
	// Revision, unless zero, is a past revision.
	Revision domain.Revision
	// Time is when the cluster was at Revision, or zero if that is unknown.
	Time time.Time
	// SkipsUnreachableShards allows a partial backup.
	SkipsUnreachableShards bool
	// MaxByteRate, unless zero, limits the bytes of keys and stored values per second.
	MaxByteRate float64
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

// WriteBackup saves the cluster to target.
func (c *Cluster) WriteBackup(ctx context.Context, target backup.Target, options BackupOptions, reporter Reporter) (Result, error) {
	for {
		revision := cmp.Or(options.Revision, c.revision)
		manifest, err := c.buildManifest(ctx, revision, options.SkipsUnreachableShards)
		if err != nil {
			return Result{Revision: revision}, err
		}
		if len(manifest.MissingSpans) > 0 {
			ReportMissingSpans(reporter, manifest)
		}
		stateTime, err := c.findStateTime(ctx, options)
		result, isRepeatable := Result{Revision: revision}, true
		if err == nil && target.Stream != nil {
			err = c.checkReadable(ctx, manifest)
		}
		if err == nil {
			source := c.ReadSnapshot(ctx, manifest, stateTime, options.MaxByteRate)
			err, isRepeatable = target.WriteBackup(ctx, manifest, reportPages(ctx, source, &result.Totals, reporter, "saving")), target.Stream == nil
		}
		if err == nil && options.Revision == 0 && len(manifest.MissingSpans) == 0 {
			c.RecordBackup(ctx, manifest.StartTime, reporter.ReportMessage)
		}
		if !errors.Is(err, admin.ErrRevisionRefused) || !isRepeatable {
			return result, err
		}
		// A current backup must have all acknowledged writes, and one of the past no later state.
		if options.Revision == 0 {
			var reply ingest.Reply
			reply, err = c.callGateway(ctx, ingest.Request{Operation: ingest.Describe})
			c.state, c.revision, c.revisionTime = cmp.Or(reply.State, c.state), reply.Revision, time.Now()
		} else {
			options.Revision, err = c.findReadableRevision(ctx, manifest)
		}
		if err != nil {
			return result, err
		}
		reporter.ReportMessage("revision %d is inside a range delete; starting again at revision %d", revision, cmp.Or(options.Revision, c.revision))
	}
}

// findStateTime returns when the cluster had the state that options select. A cluster in an earlier format cannot date a revision.
func (c *Cluster) findStateTime(ctx context.Context, options BackupOptions) (time.Time, error) {
	if options.Revision == 0 || c.state.GetFormatVersion() < codec.Version6 {
		return c.revisionTime, nil
	} else if !options.Time.IsZero() {
		return options.Time, nil
	}
	var age time.Duration
	err := c.callController(ctx, admin.MethodFindAge, admin.FindAgeRequest{Revision: options.Revision}, &age)
	return time.Now().Add(-age), err
}

// findReadableRevision returns a revision before the range deletions that hide keys of manifest, except its MissingSpans.
func (c *Cluster) findReadableRevision(ctx context.Context, manifest backup.Manifest) (domain.Revision, error) {
	revision := manifest.Revision
	for _, span := range keyspace.SubtractSpans([]keyspace.Span{{}}, manifest.MissingSpans) {
		reply, err := c.callGateway(ctx, ingest.Request{Operation: ingest.FindReadable, ID: manifest.ClusterID, Span: span, Revision: manifest.Revision})
		if err != nil {
			return 0, err
		}
		revision = min(revision, reply.Revision)
	}
	return revision, nil
}

// buildManifest describes a backup of revision. Only with allowsMissingSpans can it have MissingSpans.
func (c *Cluster) buildManifest(ctx context.Context, revision domain.Revision, allowsMissingSpans bool) (backup.Manifest, error) {
	manifest := backup.Manifest{
		ClusterID: c.state.ClusterID, KeyPrefix: c.state.KeyPrefix, Revision: revision, Ceiling: c.state.Sequencer.Ceiling, StartTime: time.Now().UTC(),
		Indexes: c.state.Indexes,
	}
	if c.state.IsIngesting {
		return manifest, ErrIngesting
	}
	if oldest := max(c.state.CompactRevision, 1); revision < oldest || revision > c.revision {
		return manifest, fmt.Errorf("revision %d is outside the retained history, which has the revisions %d to %d", revision, oldest, c.revision)
	}
	replaced := c.listReplacedSpans(revision)
	if !allowsMissingSpans {
		if len(replaced) > 0 {
			return manifest, fmt.Errorf("the keys in %v were recovered after revision %d, and have no earlier state; --skip-unreachable saves the others", replaced, revision)
		}
		return manifest, nil
	}
	unreachable, err := c.findUnreachableSpans(ctx, newPageRequest(manifest))
	manifest.MissingSpans = slices.Concat(replaced, unreachable)
	return manifest, err
}

func newPageRequest(manifest backup.Manifest) ingest.Request {
	return ingest.Request{Operation: ingest.ReadPage, ID: manifest.ClusterID, Revision: manifest.Revision}
}

// checkReadable returns admin.ErrRevisionRefused if a range deletion hides keys of manifest.
func (c *Cluster) checkReadable(ctx context.Context, manifest backup.Manifest) error {
	revision, err := c.findReadableRevision(ctx, manifest)
	if err == nil && revision != manifest.Revision {
		return admin.ErrRevisionRefused
	}
	return err
}

// RecordBackup updates the monitoring. It only reports a failure, because the file is complete.
func (c *Cluster) RecordBackup(ctx context.Context, startTime time.Time, reportMessage func(string, ...any)) {
	if err := c.callController(ctx, admin.MethodRecordBackup, admin.RecordBackupRequest{StartTime: startTime}, nil); err != nil {
		reportMessage("warning: the backup is complete, but kshard_last_backup_timestamp_seconds was not updated: %v", err)
	}
}
