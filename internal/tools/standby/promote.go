package standby

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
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

// Promote stores the remaining changes of the archive, if there is one, and opens the standby to clients. It may be repeated.
func Promote(ctx context.Context, options Options) (archive.Point, error) {
	c, err := options.Connect(ctx)
	if err != nil {
		return archive.Point{}, err
	}
	defer c.Close()
	record := c.State.GetStandby()
	if record == nil {
		return archive.Point{}, errors.New("the cluster is no standby, or is still being loaded; nothing was changed")
	}
	r := newReplayer(options, c, *record)
	clock, err := restore.StartFloorClock(ctx, c, record.Limit.Ceiling, record.Limit.Time, options.MinRevision)
	if err != nil {
		return r.position, err
	}
	if r.Archive != nil && !record.IsPromoting {
		if err := r.checkSourceStopped(ctx); err != nil && !errors.Is(err, errPromoting) {
			return r.position, err
		}
	}
	if err := r.advanceRecord(ctx, r.position.ArchivePosition, true); err != nil {
		return r.position, err
	}
	if err := r.storeThroughLimit(ctx); err != nil {
		return r.position, fmt.Errorf("%w\nThe standby has a part of the changes through revision %d, and stays closed. Repeat the command with the LOCATION", err, r.record.Limit.Revision)
	}
	if err = clock.WaitForFloor(ctx); err == nil {
		err = r.ingest.FinishWithoutHistory(ctx, max(clock.GetRevision(), r.record.Limit.Ceiling))
	}
	return archive.Point{ArchivePosition: r.record.Limit}, err
}

// checkSourceStopped stores the archive's changes. It fails if clients still write to the source. Its waits overlap that for the floor.
func (r *replayer) checkSourceStopped(ctx context.Context) error {
	for _, delay := range []time.Duration{0, settleDelay, quietPeriod} {
		if err := backoff.Sleep(ctx, delay); err != nil {
			return err
		}
		r.hasStoredPut = false
		if err := r.replayToEnd(ctx); errors.Is(err, errPromoting) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w\nThe standby has %v. To promote that state, omit the LOCATION", err, r.position)
		}
	}
	if r.hasStoredPut {
		return fmt.Errorf("the backup still receives writes, now at %v; stop the source's API servers, and repeat the command", r.position)
	}
	return nil
}

// storeThroughLimit follows the start of the promotion.
func (r *replayer) storeThroughLimit(ctx context.Context) (err error) {
	for deadline := time.Now().Add(followerTimeout); err == nil && r.record.Stored.Revision < r.record.Limit.Revision; {
		if time.Now().After(deadline) {
			return errors.New("no command stores the last changes")
		} else if r.Archive != nil {
			err = r.replaySegments(ctx, r.record.Limit.Sequence)
		} else if err = backoff.Sleep(ctx, pollInterval); err == nil {
			err = r.advanceRecord(ctx, r.position.ArchivePosition, true)
		}
	}
	return err
}
