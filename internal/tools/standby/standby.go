// Package standby keeps a closed cluster current with an archive, and promotes it.
//
// A standby is an ingest that does not finish, with a cluster.Standby record in the catalog:
//
//	loading    the ingest has no record yet. A command that starts now loads the cluster again, but a follower
//	           leaves the load of a promotion alone.
//	following  any command may continue from the record's Stored position. It raises Limit, stores, and raises Stored.
//	skipping   the log does not continue Stored. A command stores the differences to the state at Limit, and raises Stored.
//	           A skip to a later Limit may replace a partly stored segment or skip, which it fences. A command loads the
//	           cluster again only if no skip is possible.
//	promoting  Limit is final. A command stores the remainder, and finishes the ingest.
//	reverting  no command could store the remainder, so Stored is final too. A command undoes the changes above it, and
//	           finishes the ingest.
//
// Every command stores the same versions of a key in the same order, and a shard skips one that is not newer. So a
// repeated, concurrent or paused command changes nothing through Stored, and none stores a version above the final Limit.
// A skip omits versions, so it ends with a fence against all of those.
// History is discarded only through the catalog's Stored, so the state at that revision is always readable.
// The promoted cluster therefore has exactly the state at Limit, or after a revert that at Stored.
//
// Only a new ingest lifts a final Limit, because it also fences a paused command that is about to finish the former one.
package standby

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
)

const (
	pollInterval = 250 * time.Millisecond
	// A command discards the history after discardInterval, or once it has stored discardBytes.
	discardInterval, discardBytes = 30 * time.Second, 32 << 20
)

var (
	// errPromoting stops a command at a change above the final position.
	errPromoting = errors.New("a promotion has begun")
	// errLimitNotInLog means that the location has lost the segment at Stored or Limit, and that the backup has used its number again.
	errLimitNotInLog = fmt.Errorf("%w for this standby, which has changes of a segment that was written again", archive.ErrGap)
	// errUnverified marks a change that only the operator can accept.
	errUnverified = errors.New("a later change is refused")
)

// Options configure Follow and Promote.
type Options struct {
	// Archive may be nil for Promote.
	Archive *archive.Archive
	// Connect returns a new connection to the standby.
	Connect func(context.Context) (*clusterclient.Cluster, error)
	// MinRevision is as for restore.LoadCluster.
	MinRevision domain.Revision
	Reporter    paging.Reporter
}

// replayer stores the changes of an archive. It serves one goroutine.
type replayer struct {
	Options
	ingest restore.Ingest
	sizes  clusterclient.SizeCheck
	// record is the catalog's as of the last call.
	record cluster.Standby
	// position is how far this command knows the changes to be stored.
	position archive.Point
	// indexes are the cluster's, unless another command has changed them.
	indexes cluster.IndexSettings
	// storedByteCount covers the changes since discardTime.
	discardTime     time.Time
	storedByteCount int
}

func newReplayer(options Options, c *clusterclient.Cluster, record cluster.Standby) *replayer {
	return &replayer{
		Options: options, ingest: restore.Ingest{Cluster: c, ID: record.IngestID}, sizes: clusterclient.SizeCheck{Cluster: c}, record: record,
		position: archive.Point{ArchiveID: record.ArchiveID, ArchivePosition: record.Stored}, indexes: c.State.Indexes,
	}
}

// advanceRecord merges position and proposal into the catalog's record.
func (r *replayer) advanceRecord(ctx context.Context, proposal cluster.Standby) error {
	proposal.IngestID, proposal.ArchiveID, proposal.Stored = r.ingest.ID, r.position.ArchiveID, r.position.ArchivePosition
	if proposal.Limit.Sequence < proposal.Stored.Sequence {
		proposal.Limit = proposal.Stored
	}
	record, err := r.ingest.AdvanceStandby(ctx, proposal)
	if err == nil {
		r.record = record
	}
	return err
}

// replayToEnd stores all segments. It fails if one before the last is missing, or if the location is not that of the standby's archive.
func (r *replayer) replayToEnd(ctx context.Context) (archive.ReplayResult, error) {
	end, err := r.Archive.ReplayToEnd(ctx, r.position, func(batch archive.Batch) error { return r.storeBatch(ctx, batch) })
	if err == nil {
		r.updateIndexes(ctx, end.Indexes)
	}
	return end, err
}

// replayUntilAbsent needs no listing, but takes the first missing segment for the end.
func (r *replayer) replayUntilAbsent(ctx context.Context) (archive.ReplayResult, error) {
	end, err := r.replaySegments(ctx, math.MaxUint64)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return end, err
}

func (r *replayer) replaySegments(ctx context.Context, lastSequence uint64) (archive.ReplayResult, error) {
	return r.Archive.Replay(ctx, r.position, archive.Target{}, lastSequence, func(batch archive.Batch) error { return r.storeBatch(ctx, batch) })
}

func (r *replayer) storeBatch(ctx context.Context, batch archive.Batch) error {
	destination := batch.Destination.ArchivePosition
	if destination.Sequence <= r.record.Stored.Sequence {
		return r.passStoredBatch(batch)
	} else if r.record.IsSkipping {
		return fmt.Errorf("%w for this standby, which is between two complete states", archive.ErrGap)
	} else if err := r.checkSizes(ctx, batch.Changes); err != nil {
		return err
	} else if err := r.discardHistoryIfDue(ctx); err != nil {
		return err
	}
	if !r.record.IsPromoting && destination.Sequence > r.record.Limit.Sequence && destination.CanBeInOneLog(r.record.Limit) {
		if err := r.advanceRecord(ctx, cluster.Standby{Limit: destination}); err != nil {
			return err
		} else if destination.Sequence <= r.record.Stored.Sequence {
			return r.passStoredBatch(batch)
		}
	}
	if !destination.CanBeInOneLog(r.record.Limit) {
		return errLimitNotInLog
	} else if destination.Sequence > r.record.GetFinalPosition().Sequence {
		if len(batch.Changes) > 0 {
			return errPromoting
		}
		return nil
	}
	r.storedByteCount += archive.CountBytes(batch.Changes)
	domain.ShiftDeadlines(batch.Changes, -time.Duration(time.Now().UnixNano()))
	if err := r.ingest.StoreChanges(ctx, batch.Changes, paging.StoredValues); err != nil || !batch.IsComplete {
		return err
	}
	r.updateIndexes(ctx, batch.Destination.Indexes)
	r.position = batch.Destination
	return r.advanceRecord(ctx, cluster.Standby{})
}

// passStoredBatch takes a batch whose number another command has stored or skipped.
func (r *replayer) passStoredBatch(batch archive.Batch) error {
	if !batch.Destination.CanBeInOneLog(r.record.Stored) {
		return errLimitNotInLog
	}
	r.position = batch.Destination
	return nil
}

func (r *replayer) checkSizes(ctx context.Context, changes []domain.KeyValue) error {
	if err := r.sizes.CheckPage(ctx, changes, paging.StoredValues); err != nil {
		return err
	} else if err := r.ingest.Cluster.Checklist.CheckVerified(r.Reporter); err != nil {
		return fmt.Errorf("%w: %w", errUnverified, err)
	}
	return nil
}

func (r *replayer) updateIndexes(ctx context.Context, indexes cluster.IndexSettings) {
	restore.UpdateIndexes(ctx, r.ingest.Cluster, r.indexes, indexes, r.Reporter)
	r.indexes = indexes
}

// discardHistoryIfDue is due at its first call, which frees a disk that an earlier command has filled.
func (r *replayer) discardHistoryIfDue(ctx context.Context) error {
	if time.Since(r.discardTime) < discardInterval && r.storedByteCount < discardBytes {
		return nil
	}
	r.discardTime, r.storedByteCount = time.Now(), 0
	return r.ingest.DiscardHistory(ctx, r.record.Stored.Revision)
}
