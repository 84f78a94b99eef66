// Package export saves a cluster at one revision, or a replica, as a backup.
package export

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
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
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

// WriteBackup saves the cluster to target.
func WriteBackup(ctx context.Context, c *clusterclient.Cluster, target backup.Target, options BackupOptions, reporter paging.Reporter) (paging.Result, error) {
	firstRevision, isCurrent := c.Revision, options.Revision == 0
	for {
		revision := cmp.Or(options.Revision, c.Revision)
		manifest, err := buildManifest(ctx, c, revision, options.SkipsUnreachableShards)
		if err != nil {
			return paging.Result{Revision: revision}, err
		}
		if len(manifest.MissingSpans) > 0 {
			manifest.ReportMissingSpans(reporter)
		}
		stateTime, err := findStateTime(ctx, c, options)
		result, isRepeatable := paging.Result{Revision: revision}, true
		if err == nil && target.Stream != nil {
			err = checkReadable(ctx, c, manifest)
		}
		if err == nil {
			source := ReadSnapshot(ctx, c, manifest, stateTime, options.MaxByteRate)
			err, isRepeatable = target.WriteBackup(ctx, manifest, paging.ReportPages(ctx, source, &result.Totals, reporter, "saving")), target.Stream == nil
		}
		if err == nil && isCurrent && len(manifest.MissingSpans) == 0 {
			RecordBackup(ctx, c, manifest.StartTime, reporter.ReportMessage)
		}
		if !errors.Is(err, admin.ErrRevisionRefused) || !isRepeatable {
			return result, err
		}
		// A current backup must have all acknowledged writes, and one of the past no later state.
		if isCurrent {
			options.Revision, err = findCurrentRevision(ctx, c, manifest, firstRevision)
		} else {
			options.Revision, err = findReadableRevision(ctx, c, manifest)
		}
		if err != nil {
			return result, err
		}
		reporter.ReportMessage("revision %d is inside a range delete; starting again at revision %d", revision, cmp.Or(options.Revision, c.Revision))
	}
}

// findStateTime returns when the cluster had the state that options select. A cluster in an earlier format cannot date a revision.
func findStateTime(ctx context.Context, c *clusterclient.Cluster, options BackupOptions) (time.Time, error) {
	if options.Revision == 0 || c.State.GetFormatVersion() < codec.Version6 {
		return c.RevisionTime, nil
	} else if !options.Time.IsZero() {
		return options.Time, nil
	}
	var age time.Duration
	err := c.CallController(ctx, admin.MethodFindAge, admin.FindAgeRequest{Revision: options.Revision}, &age)
	return time.Now().Add(-age), err
}

// findReadableRevision returns a revision before the range deletions that hide keys of manifest, except its MissingSpans.
func findReadableRevision(ctx context.Context, c *clusterclient.Cluster, manifest backup.Manifest) (domain.Revision, error) {
	revision := manifest.Revision
	for _, span := range keyspace.SubtractSpans([]keyspace.Span{{}}, manifest.MissingSpans) {
		reply, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.FindReadable, ID: manifest.ClusterID, Span: span, Revision: manifest.Revision})
		if err != nil {
			return 0, err
		}
		revision = min(revision, reply.Revision)
	}
	return revision, nil
}

// findCurrentRevision refreshes c until it finds a readable revision from minRevision on, and returns that, or zero if it is c.Revision.
// It need not hit the short gap between two range deletions, since the revision before the later one qualifies.
func findCurrentRevision(ctx context.Context, c *clusterclient.Cluster, manifest backup.Manifest, minRevision domain.Revision) (domain.Revision, error) {
	for {
		if err := c.Refresh(ctx); err != nil {
			return 0, err
		}
		manifest.Revision = c.Revision
		switch revision, err := findReadableRevision(ctx, c, manifest); {
		case err != nil || revision == c.Revision:
			return 0, err
		case revision >= max(minRevision, c.State.CompactRevision) && len(c.ListReplacedSpans(revision)) == 0:
			return revision, nil
		}
	}
}

// buildManifest describes a backup of revision. Only with allowsMissingSpans can it have MissingSpans.
func buildManifest(ctx context.Context, c *clusterclient.Cluster, revision domain.Revision, allowsMissingSpans bool) (backup.Manifest, error) {
	manifest := backup.Manifest{
		ClusterID: c.State.ClusterID, KeyPrefix: c.State.KeyPrefix, Revision: revision, Ceiling: c.State.Sequencer.Ceiling, StartTime: time.Now().UTC(),
		Indexes: c.State.Indexes,
	}
	if c.State.IsIngesting {
		return manifest, ErrIngesting
	}
	if oldest := max(c.State.CompactRevision, 1); revision < oldest || revision > c.Revision {
		return manifest, fmt.Errorf("revision %d is outside the retained history, which has the revisions %d to %d", revision, oldest, c.Revision)
	}
	replaced := c.ListReplacedSpans(revision)
	if !allowsMissingSpans {
		if len(replaced) > 0 {
			return manifest, fmt.Errorf("the keys in %v were recovered after revision %d, and have no earlier state; --skip-unreachable saves the others", replaced, revision)
		}
		return manifest, nil
	}
	unreachable, err := c.FindUnreachableSpans(ctx, newPageRequest(manifest))
	manifest.MissingSpans = slices.Concat(replaced, unreachable)
	return manifest, err
}

func newPageRequest(manifest backup.Manifest) ingest.Request {
	return ingest.Request{Operation: ingest.ReadPage, ID: manifest.ClusterID, Revision: manifest.Revision}
}

// checkReadable returns admin.ErrRevisionRefused if a range deletion hides keys of manifest.
func checkReadable(ctx context.Context, c *clusterclient.Cluster, manifest backup.Manifest) error {
	revision, err := findReadableRevision(ctx, c, manifest)
	if err == nil && revision != manifest.Revision {
		return admin.ErrRevisionRefused
	}
	return err
}

// RecordBackup updates the monitoring. It only reports a failure, because the file is complete.
func RecordBackup(ctx context.Context, c *clusterclient.Cluster, startTime time.Time, reportMessage func(string, ...any)) {
	if err := c.CallController(ctx, admin.MethodRecordBackup, admin.RecordBackupRequest{StartTime: startTime}, nil); err != nil {
		reportMessage("warning: the backup is complete, but kshard_last_backup_timestamp_seconds was not updated: %v", err)
	}
}

// ErrIngesting refuses a backup during an ingest.
var ErrIngesting = errors.New("a restore or an import has not finished, so the cluster has no consistent state to back up")
