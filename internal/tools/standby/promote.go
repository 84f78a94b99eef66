package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
)

const (
	// settleDelay is how long the writes from before a promotion may take to reach the archive.
	settleDelay = 3 * time.Second
	// quietPeriod follows it, and has at least one segment of a running backup.
	quietPeriod = 2 * time.Second
	// followerTimeout is how long a promotion without an archive waits for a batch of a running follower.
	followerTimeout = 10 * time.Second
)

// errOvertaken means that a promotion must start again at the catalog's Stored.
var errOvertaken = errors.New("another command has advanced the standby meanwhile; repeat the command")

// loadRequiredError means that only loadCluster can bring the standby to the end of the archive.
type loadRequiredError struct{ error }

// Promote brings the standby to the end of the archive, if there is one, and opens it to clients. It may be repeated
// after any failure, and after its success.
func Promote(ctx context.Context, options Options) (archive.Point, error) {
	c, err := options.Connect(ctx)
	if err != nil {
		return archive.Point{}, err
	}
	defer c.Close()
	l := &loader{Options: options}
	c.IsPromotion = true
	// A follower may begin a skip first, that skip and the one to the end of the log may fail, and the follower may begin the following load first.
	const maxLoadCount = 5
	for loadCount := 0; ; loadCount++ {
		ingestID := c.State.IngestID
		position, err := promoteCluster(ctx, options, c)
		_, needsLoad := errors.AsType[loadRequiredError](err)
		if err != nil && !needsLoad && loadCount < maxLoadCount && c.Refresh(ctx) == nil && (errors.Is(err, errOvertaken) || isReplacedByFollower(c, ingestID)) {
			continue
		}
		if !needsLoad || options.Archive == nil || loadCount == maxLoadCount {
			return archive.Point{ArchivePosition: position}, err
		}
		options.Reporter.ReportMessage("warning: %v; loading the backup from a base", err)
		if err := l.loadForPromotion(ctx, c); err != nil {
			return archive.Point{}, err
		}
	}
}

// loadForPromotion refreshes c. It returns nil also after a failure that another load can overcome.
func (l *loader) loadForPromotion(ctx context.Context, c *clusterclient.Cluster) error {
	previousID := c.State.IngestID
	ingestID, err := l.loadCluster(ctx, c, c.State.Standby.ArchiveID)
	if refreshErr := c.Refresh(ctx); refreshErr != nil || err == nil {
		return cmp.Or(err, refreshErr)
	}
	if errors.Is(err, errUnverified) || (!isReplacedByFollower(c, cmp.Or(ingestID, previousID)) && !errors.Is(err, errSkipFailed)) {
		return err
	}
	l.Reporter.ReportMessage("warning: %v", err)
	return nil
}

func isReplacedByFollower(c *clusterclient.Cluster, ingestID uint64) bool {
	return c.State.IngestID != ingestID && !restore.IsPromotionIngest(c.State.IngestID)
}

func promoteCluster(ctx context.Context, options Options, c *clusterclient.Cluster) (position cluster.ArchivePosition, err error) {
	state, record := c.State, c.State.Standby
	switch {
	case record == nil || (record.IngestID != state.IngestID && !state.IsIngesting):
		return position, errors.New("the cluster is no standby, or is still being loaded; nothing was changed")
	case record.IngestID != state.IngestID:
		return position, loadRequiredError{errors.New("a load of the standby is unfinished, which only a command with the LOCATION can complete")}
	}
	r := newReplayer(options, c, *record)
	if state.IsIngesting {
		err = r.promoteStandby(ctx)
	} else {
		err = r.confirmPromotion(ctx)
	}
	return r.record.GetFinalPosition(), err
}

// promoteStandby makes Limit final only after its waits, so that an interruption rarely costs a load.
func (r *replayer) promoteStandby(ctx context.Context) error {
	clock, err := restore.StartFloorClock(ctx, r.ingest.Cluster, r.record.Limit.Ceiling, r.record.Limit.Time, r.MinRevision)
	if err != nil {
		return err
	}
	endDescription := "without the LOCATION, the command cannot tell whether the backup has later writes"
	if r.Archive != nil {
		end, err := r.checkSourceStopped(ctx, clock)
		if err != nil {
			return err
		}
		endDescription = end.DescribeEnd()
	} else if err := clock.WaitForFloor(ctx); err != nil {
		return err
	}
	if err := r.advanceRecord(ctx, cluster.Standby{IsPromoting: true}); err != nil {
		return err
	} else if err := r.storeThroughLimit(ctx, clock); err != nil {
		return err
	}
	revision := r.record.Limit.Ceiling
	if r.record.RevertRevision != 0 {
		if revision, err = r.revertChanges(ctx); err != nil {
			return fmt.Errorf("undo the changes after revision %d: %w\nThe standby stays closed. Repeat the command", r.record.Stored.Revision, err)
		}
	}
	if err := r.ingest.FinishWithoutHistory(ctx, max(clock.GetRevision(), revision)); err != nil {
		return err
	}
	r.Reporter.ReportMessage("%s", endDescription)
	return nil
}

// checkSourceStopped stores the archive's changes. It fails if the source still changes. It includes the wait for the floor.
func (r *replayer) checkSourceStopped(ctx context.Context, clock restore.FloorClock) (end archive.ReplayResult, err error) {
	// Only the last replay lists the log, which may take long.
	var previous archive.ReplayResult
	for _, delay := range []time.Duration{settleDelay, quietPeriod} {
		if previous, err = r.replayUntilAbsent(ctx); err != nil {
			return end, r.explainReplayFailure(ctx, err)
		} else if err := backoff.Sleep(ctx, delay); err != nil {
			return end, err
		}
	}
	if err := clock.WaitForFloor(ctx); err != nil {
		return end, err
	} else if end, err = r.replayToEnd(ctx); err != nil {
		return end, r.explainReplayFailure(ctx, err)
	}
	// A running backup that is inside a range delete has saved changes which only its next segments make restorable.
	if end.LastChangeRevision > previous.LastMark.Revision || (end.HasPendingChanges() && end.LastMark.Time.After(previous.LastMark.Time)) {
		return end, fmt.Errorf("the backup still receives writes or deletes, now at revision %d; stop the source's API servers and then its backup command, and repeat the command",
			end.LastMark.Revision)
	}
	return end, nil
}

func (r *replayer) explainReplayFailure(ctx context.Context, err error) error {
	if errors.Is(err, errPromoting) {
		return loadRequiredError{fmt.Errorf("an unfinished promotion has fixed the standby at revision %d, but the backup has later changes", r.record.GetFinalPosition().Revision)}
	}
	hasLaterBase, listErr := r.canLoadLaterBase(ctx, err)
	if hasLaterBase {
		return loadRequiredError{err}
	} else if r.record.Stored.Sequence > r.position.Sequence && (archive.IsDamage(err) || errors.Is(err, archive.ErrGap)) {
		return errOvertaken
	}
	return fmt.Errorf("%w\nThe standby has %v. To promote that state, omit the LOCATION", errors.Join(err, listErr), r.position)
}

// storeThroughLimit follows the start of the promotion. Without an archive, it starts a revert unless a follower does the work.
func (r *replayer) storeThroughLimit(ctx context.Context, clock restore.FloorClock) (err error) {
	if r.Archive != nil {
		if _, err = r.replaySegments(ctx, r.record.Limit.Sequence); err == nil && r.record.Stored.Revision < r.record.Limit.Revision {
			err = errPromoting // Another command has started a revert.
		}
		if err != nil {
			return r.explainReplayFailure(ctx, err)
		}
		return nil
	}
	for startTime := time.Now(); err == nil && r.record.Stored.Revision < r.record.GetFinalPosition().Revision; {
		var proposal cluster.Standby
		if err = backoff.Sleep(ctx, pollInterval); time.Since(startTime) >= followerTimeout {
			if r.ingest.Cluster.State.GetFormatVersion() < codec.Version7 {
				return fmt.Errorf("the standby has a part of the changes through revision %d, and stays closed; undoing them needs format version %d. "+
					"Pass the LOCATION, or upgrade the standby's nodes, run `kshard finish-upgrade` and repeat the command", r.record.Limit.Revision, codec.Version7)
			}
			proposal.RevertRevision = max(clock.GetRevision(), r.record.Limit.Ceiling)
		}
		if err == nil {
			err = r.advanceRecord(ctx, proposal)
		}
	}
	if err != nil {
		return fmt.Errorf("%w\nThe standby has a part of the changes through revision %d, and stays closed. Repeat the command", err, r.record.Limit.Revision)
	}
	return nil
}

// confirmPromotion completes a promotion that has opened the cluster. It fails if the archive has later changes.
func (r *replayer) confirmPromotion(ctx context.Context) error {
	r.position.ArchivePosition = r.record.GetFinalPosition()
	if r.Archive != nil {
		end, err := r.Archive.ReplayToEnd(ctx, r.position, nil)
		if err == nil && end.LastChangeRevision > r.position.Revision && end.Revision > r.position.Revision {
			err = fmt.Errorf("the backup has later changes, through revision %d", end.LastChangeRevision)
		}
		if err != nil {
			return fmt.Errorf("the cluster is no standby: it was promoted at %v, and serves clients. Nothing was changed, although %w", r.position, err)
		}
		r.Reporter.ReportMessage("%s", end.DescribeEnd())
	}
	r.Reporter.ReportMessage("an earlier command has opened the cluster")
	return r.ingest.FinishWithoutHistory(ctx, r.position.Revision)
}
