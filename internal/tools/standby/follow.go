package standby

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
)

const (
	// listInterval is the time without progress after which a command looks for later segments.
	listInterval  = 5 * time.Second
	maxRetryDelay = 10 * time.Second
)

var errReplaced = errors.New("the cluster is no longer this standby: another command has aborted or replaced it")

// follower is the state of Follow that outlasts a connection.
type follower struct {
	loader
	// ingestID is zero until the command has followed.
	ingestID uint64
	// retryDelay doubles with each failure, until a segment is stored.
	retryDelay time.Duration
}

// Follow loads the empty cluster, or continues a standby. It returns nil once a promotion has begun or ctx has ended.
// After it has started to follow, it fails only at the replacement of the standby, an oversized object or expired credentials.
func Follow(ctx context.Context, options Options) error {
	for f := (&follower{loader: loader{Options: options}}); ; {
		err := f.runSession(ctx)
		switch {
		case errors.Is(err, errPromoting):
			f.Reporter.ReportMessage("stopped, because %v", err)
			return nil
		case f.ingestID != 0 && ctx.Err() != nil:
			return nil
		case f.ingestID == 0 || errors.Is(err, errReplaced) || errors.Is(err, errUnverified) || errors.Is(err, objectstore.ErrCredentialsExpired):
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
	case state.IsIngesting && record == nil && restore.IsPromotionIngest(state.IngestID):
		return errPromoting
	case f.ingestID != 0 && state.IngestID != f.ingestID:
		return errReplaced
	case (f.ingestID != 0 && !state.IsIngesting) || (record != nil && record.IsPromoting):
		return errPromoting
	case record == nil:
		return f.loadAndRecordIngest(ctx, c, 0)
	}
	r := newReplayer(f.Options, c, *record)
	err = f.followSegments(ctx, r)
	if errors.Is(err, errPromoting) {
		return err
	}
	hasLaterBase, listErr := r.canLoadLaterBase(ctx, err)
	if r.record.IsPromoting {
		return errPromoting
	} else if err = fmt.Errorf("the standby stays at %v: %w", r.position, err); !hasLaterBase {
		return errors.Join(err, listErr)
	}
	f.Reporter.ReportMessage("warning: %v; loading a later base", err)
	return f.loadAndRecordIngest(ctx, c, record.ArchiveID)
}

func (f *follower) loadAndRecordIngest(ctx context.Context, c *clusterclient.Cluster, archiveID uint64) error {
	ingestID, err := f.loadCluster(ctx, c, archiveID)
	if err == nil || errors.Is(err, errSkipFailed) || (ingestID != 0 && f.ingestID != 0) {
		f.ingestID = ingestID
	}
	return err
}

// followSegments returns only with an error.
func (f *follower) followSegments(ctx context.Context, r *replayer) error {
	_, err := r.replayToEnd(ctx)
	if err == nil {
		f.ingestID = r.ingest.ID
		f.Reporter.ReportMessage("ready for the promotion: following after %v", r.position)
	} else if errors.Is(err, archive.ErrGap) {
		f.ingestID = r.ingest.ID // The next base ends it.
	}
	for progressTime := time.Now(); err == nil; {
		previous := r.position.Sequence
		if time.Since(progressTime) < listInterval {
			_, err = r.replayUntilAbsent(ctx)
		} else if _, err = r.replayToEnd(ctx); err == nil {
			progressTime, err = time.Now(), r.advanceRecord(ctx, cluster.Standby{}) // This notices a promotion.
		}
		if r.position.Sequence > previous {
			progressTime, f.retryDelay = time.Now(), 0
		}
		if err == nil && r.record.IsPromoting {
			return errPromoting
		}
		if err == nil {
			err = r.discardHistoryIfDue(ctx)
		}
		if err == nil {
			err = backoff.Sleep(ctx, pollInterval)
		}
	}
	return err
}
