package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
)

const (
	// listInterval is the time without progress after which a command looks for later segments.
	listInterval    = 5 * time.Second
	discardInterval = 30 * time.Second
	maxRetryDelay   = 10 * time.Second
)

var errReplaced = errors.New("the cluster is no longer this standby: another command has aborted or replaced it")

// follower is the state of Follow that outlasts a connection.
type follower struct {
	Options
	// ingestID is zero until the command has followed.
	ingestID uint64
	// retryDelay doubles with each failure, until a segment is stored.
	retryDelay time.Duration
}

// Follow loads the empty cluster, or continues a standby. It returns nil once a promotion has begun or ctx has ended.
// After it has started to follow, only the replacement of the standby makes it fail.
func Follow(ctx context.Context, options Options) error {
	for f := (&follower{Options: options}); ; {
		err := f.runSession(ctx)
		switch {
		case errors.Is(err, errPromoting):
			f.Reporter.ReportMessage("stopped, because %v", err)
			return nil
		case f.ingestID != 0 && ctx.Err() != nil:
			return nil
		case f.ingestID == 0 || errors.Is(err, errReplaced):
			return err
		case err != nil:
			// The first failure may be the end of a promotion, which the next session reports.
			if f.retryDelay = min(max(2*f.retryDelay, pollInterval), maxRetryDelay); f.retryDelay > pollInterval {
				f.Reporter.ReportMessage("warning: %v; retrying in %v", err, f.retryDelay)
			}
			_ = backoff.Sleep(ctx, f.retryDelay) // The next session reports the end of ctx.
		}
	}
}

// runSession returns nil after it has loaded the cluster.
func (f *follower) runSession(ctx context.Context) error {
	c, err := f.Connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	state := c.State
	record := state.GetStandby()
	switch {
	case state.GetFormatVersion() < codec.Version6:
		return fmt.Errorf("a standby needs format version %d; run `kshard finish-upgrade`", codec.Version6)
	case f.ingestID != 0 && state.IngestID != f.ingestID:
		return errReplaced
	case (f.ingestID != 0 && !state.IsIngesting) || (record != nil && record.IsPromoting):
		return errPromoting
	case record == nil:
		return f.loadCluster(ctx, c, 0)
	}
	r := newReplayer(f.Options, c, *record)
	if err = f.followSegments(ctx, r); !archive.IsDamage(err) && !errors.Is(err, archive.ErrGap) {
		return err
	}
	err = fmt.Errorf("the standby stays at %v: %w", r.position, err)
	bases, listErr := f.Archive.ListBases(ctx)
	if !slices.ContainsFunc(bases, func(base archive.Base) bool { return base.Sequence > r.position.Sequence }) {
		return errors.Join(err, listErr)
	}
	f.Reporter.ReportMessage("warning: %v; loading a later base, during which no promotion is possible", err)
	return f.loadCluster(ctx, c, record.ArchiveID)
}

// loadCluster replaces the cluster's data by the end of the archive, which must have archiveID unless that is zero.
func (f *follower) loadCluster(ctx context.Context, c *clusterclient.Cluster, archiveID uint64) error {
	if err := restore.CheckEmpty(ctx, c); err != nil {
		return err
	}
	file, point, err := archive.Assembler{Archive: *f.Archive, Reporter: f.Reporter}.AssembleFile(ctx)
	if err != nil {
		return err
	}
	defer file.Close()
	if archiveID != 0 && point.ArchiveID != archiveID {
		return fmt.Errorf("the cluster is the standby of backup %x, but the location has backup %x; to replace it, run `kshard restore --abort` first", archiveID, point.ArchiveID)
	}
	loaded, err := restore.LoadFile(ctx, c, file, f.MinRevision, f.Reporter)
	if loaded.ID != 0 && f.ingestID != 0 {
		f.ingestID = loaded.ID
	}
	if err == nil {
		position := point.ArchivePosition
		_, err = loaded.AdvanceStandby(ctx, cluster.Standby{IngestID: loaded.ID, ArchiveID: point.ArchiveID, Stored: position, Limit: position})
	}
	if err == nil {
		f.ingestID = loaded.ID
		f.Reporter.ReportMessage("loaded and verified %d objects at %v", loaded.ObjectCount, point)
	}
	return err
}

func (f *follower) followSegments(ctx context.Context, r *replayer) error {
	err := r.replayToEnd(ctx)
	if err == nil {
		f.ingestID = r.ingest.ID
		f.Reporter.ReportMessage("ready for the promotion: following after %v", r.position)
	} else if errors.Is(err, archive.ErrGap) {
		f.ingestID = r.ingest.ID // The next base ends it.
	}
	for progressTime, discardTime := time.Now(), (time.Time{}); err == nil; {
		previous := r.position.Sequence
		if time.Since(progressTime) < listInterval {
			err = r.replayUntilAbsent(ctx)
		} else if progressTime, err = time.Now(), r.replayToEnd(ctx); err == nil {
			err = r.advanceRecord(ctx, r.position.ArchivePosition, false) // This notices a promotion.
		}
		if r.position.Sequence > previous {
			progressTime, f.retryDelay = time.Now(), 0
		}
		if err == nil && r.record.IsPromoting {
			return errPromoting
		}
		if err == nil && time.Since(discardTime) >= discardInterval {
			discardTime, err = time.Now(), r.ingest.DiscardHistory(ctx, r.position.Revision)
		}
		if err == nil {
			err = backoff.Sleep(ctx, pollInterval)
		}
	}
	return err
}
