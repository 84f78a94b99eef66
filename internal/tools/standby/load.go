package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
)

// skipBatchBytes is the size of the differences that a skip stores at once.
const skipBatchBytes = 16 << 20

// errSkipFailed marks a failure after which loadCluster may be called again.
var errSkipFailed = errors.New("store the differences to the later base")

// canLoadLaterBase reports whether a base of the archive is past replayErr, the failure of a replay.
// A key that does not match is no reason for a load, since the key file may get it.
func (r *replayer) canLoadLaterBase(ctx context.Context, replayErr error) (bool, error) {
	if (!archive.IsDamage(replayErr) && !errors.Is(replayErr, archive.ErrGap)) || errors.Is(replayErr, encryption.ErrKeyMismatch) {
		return false, nil
	}
	bases, err := r.Archive.ListBases(ctx)
	if err != nil || !slices.ContainsFunc(bases, func(base archive.Base) bool { return base.Sequence > r.position.Sequence || r.record.IsSkipping }) {
		return false, err
	}
	// A command that was paused may miss pruned segments which another one has stored.
	err = r.advanceRecord(ctx, cluster.Standby{})
	return err == nil && r.record.Stored.Sequence == r.position.Sequence, err
}

// loadCluster brings the cluster to the end of the archive without its earlier segments. The archive must have archiveID unless
// that is zero. It keeps the standby's state wherever a skip is possible. It returns the ID of an ingest that it has begun also with an error.
func (o Options) loadCluster(ctx context.Context, c *clusterclient.Cluster, archiveID uint64) (ingestID uint64, err error) {
	if knownID := c.State.IngestID; archiveID != 0 {
		if err := c.Refresh(ctx); err != nil {
			return 0, err
		} else if c.State.IngestID != knownID {
			return 0, errReplaced
		}
	}
	if err := restore.CheckEmpty(ctx, c); err != nil {
		return 0, err
	}
	file, end, err := archive.Assembler{Archive: *o.Archive, Reporter: o.Reporter}.AssembleFile(ctx)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if archiveID != 0 && end.ArchiveID != archiveID {
		return 0, fmt.Errorf("the cluster is the standby of backup %x, but the location has backup %x; to replace it, run `kshard restore --abort` first", archiveID, end.ArchiveID)
	}
	record := c.State.GetStandby()
	if record != nil && !record.IsPromoting && record.Stored.Sequence == record.Limit.Sequence && record.Stored.Sequence < end.Sequence && c.State.GetFormatVersion() >= codec.Version7 {
		return record.IngestID, newReplayer(o, c, *record).skipToFile(ctx, file, end.Point)
	} else if record != nil {
		o.Reporter.ReportMessage("warning: replacing the standby's data; until that has finished, a promotion needs the LOCATION")
	}
	loaded, err := restore.LoadFile(ctx, c, file, o.MinRevision, o.Reporter)
	if err == nil {
		position := end.ArchivePosition
		_, err = loaded.AdvanceStandby(ctx, cluster.Standby{IngestID: loaded.ID, ArchiveID: end.ArchiveID, Stored: position, Limit: position})
	}
	if err == nil {
		o.Reporter.ReportMessage("loaded and verified %d objects at %v", loaded.ObjectCount, end.Point)
	}
	return loaded.ID, err
}

// skipToFile stores the differences between the state at Stored and file, which has the state at end, as one batch that a promotion can revert.
func (r *replayer) skipToFile(ctx context.Context, file *backup.File, end archive.Point) error {
	if err := r.discardHistoryIfDue(ctx); err != nil {
		return err
	} else if err := r.advanceRecord(ctx, cluster.Standby{Limit: end.ArchivePosition, IsSkipping: true}); err != nil {
		return fmt.Errorf("%w: %w", errSkipFailed, err)
	} else if !r.record.IsSkipping || r.record.Limit.Sequence != end.Sequence {
		return fmt.Errorf("%w: %w", errSkipFailed, errPromoting)
	}
	var expected paging.SetDigest
	changeCount, err := r.storeDifferences(ctx, paging.ObservePages(file.ReadPages(paging.StoredValues), expected.AddVersions), end)
	if err == nil {
		err = r.ingest.VerifyVersions(ctx, end.Revision, &expected)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errSkipFailed, err)
	}
	r.position = end
	if err = r.advanceRecord(ctx, cluster.Standby{IsSkipping: true}); err == nil {
		r.Reporter.ReportMessage("stored and verified %d differences to %v", changeCount, end)
	}
	return err
}

// storeDifferences takes the objects at end from source.
func (r *replayer) storeDifferences(ctx context.Context, source paging.Pages, end archive.Point) (changeCount int, err error) {
	storedRevision := r.record.Stored.Revision
	advanced, err := r.ingest.Cluster.CallGateway(ctx, ingest.Request{Operation: ingest.Advance, Revision: end.Revision})
	if err != nil {
		return 0, err
	}
	var changes []domain.KeyValue
	byteCount := 0
	storeChanges := func() error {
		if err := r.checkSizes(ctx, changes); err != nil {
			return err
		}
		domain.ShiftDeadlines(changes, -time.Since(end.Time))
		err := r.ingest.StoreChanges(ctx, changes, paging.StoredValues)
		changes, byteCount = nil, 0
		return err
	}
	err = compareStates(r.readState(ctx, advanced.Revision, keyspace.Span{}, storedRevision, true), source, func(change domain.KeyValue, _ bool) error {
		if !change.IsLive() && end.Revision > storedRevision {
			// A shard discards all changes of one revision in one step, so the tombstones need different ones.
			change.ModRevision = storedRevision + 1 + domain.Revision(changeCount)%(end.Revision-storedRevision)
		} else if change.ModRevision <= storedRevision {
			return fmt.Errorf("a recovery of the source has returned key %q to revision %d", change.Key, change.ModRevision)
		}
		changes, byteCount, changeCount = append(changes, change), byteCount+archive.GetByteCount(&change), changeCount+1
		if byteCount < skipBatchBytes {
			return nil
		}
		return storeChanges()
	})
	if err != nil {
		return 0, err
	}
	return changeCount, storeChanges()
}
