package standby

import (
	"context"
	"errors"
	"fmt"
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

var (
	// errSkipFailed marks a failure after which loadCluster may be called again.
	errSkipFailed = errors.New("store the differences to the later base")
	// errRolledBack refuses a skip to a state that does not follow the standby's.
	errRolledBack = errors.New("a recovery or a rollback of the source or the location has returned")
)

// canLoadLaterBase reports whether loadCluster can get past replayErr, the failure of a replay.
// A key that does not match is no reason for a load, since the key file may get it.
func (r *replayer) canLoadLaterBase(ctx context.Context, replayErr error) (bool, error) {
	if (!archive.IsDamage(replayErr) && !errors.Is(replayErr, archive.ErrGap)) || errors.Is(replayErr, encryption.ErrKeyMismatch) {
		return false, nil
	}
	if hasLaterState, err := r.hasLaterState(ctx); !hasLaterState && !errors.Is(replayErr, errLimitNotInLog) {
		return false, err
	}
	// A command that was paused may miss pruned segments which another one has stored.
	err := r.advanceRecord(ctx, cluster.Standby{})
	return err == nil && r.record.Stored.Sequence == r.position.Sequence, err
}

// hasLaterState reports whether a restore may reach a state after position without the segment that has failed.
func (r *replayer) hasLaterState(ctx context.Context) (bool, error) {
	bases, err := r.Archive.ListBases(ctx)
	if err != nil || len(bases) == 0 {
		return false, err
	} else if r.record.IsSkipping || bases[len(bases)-1].Sequence > r.position.Sequence {
		return true, nil
	} else if err := r.Archive.CheckPoint(ctx, r.position); !archive.IsDamage(err) {
		return false, err
	}
	// The location has lost the standby's last segments, and the backup may have used their numbers again.
	_, head, err := r.Archive.FindHead(ctx)
	return err == nil && head != nil && head.ArchiveID == r.position.ArchiveID && head.Through > r.position.Revision, err
}

// loader is the state of one command's loads.
type loader struct {
	Options
	// failedSkipSequence is the Limit at which a skip of this command has failed, or zero.
	failedSkipSequence uint64
}

// loadCluster brings the cluster to a later state of the archive without its earlier segments. The archive must have archiveID unless
// that is zero. It keeps the standby's state wherever a skip is possible. It returns the ID of the ingest that it has changed also with an error.
func (l *loader) loadCluster(ctx context.Context, c *clusterclient.Cluster, archiveID uint64) (ingestID uint64, err error) {
	if knownID := c.State.IngestID; archiveID != 0 {
		if err := c.Refresh(ctx); err != nil {
			return 0, err
		} else if c.State.IngestID != knownID {
			return 0, errReplaced
		}
	}
	if record := c.State.GetStandby(); record != nil && l.canSkip(c, record) {
		r := newReplayer(l.Options, c, *record)
		if err = r.skipSegments(ctx); err != nil && (r.record.IsSkipping || errors.Is(err, errRolledBack)) {
			l.failedSkipSequence, err = r.record.Limit.Sequence, fmt.Errorf("%w: %w", errSkipFailed, err)
		}
		return record.IngestID, err
	} else if err := restore.CheckEmpty(ctx, c); err != nil {
		return 0, err
	}
	file, end, err := l.assembleFile(ctx, archive.Target{}, archiveID)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if archiveID != 0 {
		l.Reporter.ReportMessage("warning: replacing the standby's data; until that has finished, a promotion needs the LOCATION")
	}
	loaded, err := restore.LoadFile(ctx, c, file, l.MinRevision, l.Reporter)
	if err == nil {
		position := end.ArchivePosition
		_, err = loaded.AdvanceStandby(ctx, cluster.Standby{IngestID: loaded.ID, ArchiveID: end.ArchiveID, Stored: position, Limit: position})
	}
	if err == nil {
		l.Reporter.ReportMessage("loaded and verified %d objects at %v", loaded.ObjectCount, end)
	}
	return loaded.ID, err
}

// canSkip reports whether the command may begin or continue a skip.
func (l *loader) canSkip(c *clusterclient.Cluster, record *cluster.Standby) bool {
	if record.IsPromoting || c.State.GetFormatVersion() < codec.Version7 {
		return false
	}
	return record.Limit.Sequence != l.failedSkipSequence && (record.IsSkipping || record.Stored.Sequence == record.Limit.Sequence)
}

func (o Options) assembleFile(ctx context.Context, target archive.Target, archiveID uint64) (*backup.File, archive.Point, error) {
	file, end, err := archive.Assembler{Archive: *o.Archive, Target: target, Reporter: o.Reporter}.AssembleFile(ctx)
	if err == nil && archiveID != 0 && end.ArchiveID != archiveID {
		file.Close()
		err = fmt.Errorf("the cluster is the standby of backup %x, but the location has backup %x; to replace it, run `kshard restore --abort` first", archiveID, end.ArchiveID)
	}
	return file, end.Point, err
}

// skipSegments stores the differences between the state at Stored and a later one, as one batch that a promotion can revert.
// That state is the one at Limit if a skip has begun, and else the end of the archive.
func (r *replayer) skipSegments(ctx context.Context) error {
	var target archive.Target
	if r.record.IsSkipping {
		// The Limit of a recovered catalog is in no segment.
		if _, err := r.Archive.ReadSegment(ctx, r.record.Limit.Sequence); err != nil {
			return err
		}
		target.Revision = r.record.Limit.Revision
	}
	file, end, err := r.assembleFile(ctx, target, r.record.ArchiveID)
	if err != nil {
		return err
	}
	defer file.Close()
	if end.Revision < r.record.Stored.Revision || (!r.record.IsSkipping && end.Sequence <= r.record.Stored.Sequence) {
		return fmt.Errorf("%w the log to segment %d at revision %d", errRolledBack, end.Sequence, end.Revision)
	} else if r.record.IsSkipping && end.Revision == r.record.Limit.Revision {
		end.Sequence = r.record.Limit.Sequence // Segments without changes may have one revision.
	}
	if err := r.discardHistoryIfDue(ctx); err != nil {
		return err
	} else if err := r.advanceRecord(ctx, cluster.Standby{Limit: end.ArchivePosition, IsSkipping: true}); err != nil {
		return fmt.Errorf("%w: %w", errSkipFailed, err)
	} else if !r.record.IsSkipping || r.record.RevertRevision != 0 {
		return fmt.Errorf("%w: the standby is at revision %d", errSkipFailed, r.record.Stored.Revision)
	}
	var expected paging.SetDigest
	changeCount, err := r.storeDifferences(ctx, paging.ObservePages(file.ReadPages(paging.StoredValues), expected.AddVersions), end)
	if err == nil {
		err = r.ingest.VerifyVersions(ctx, end.Revision, &expected)
	}
	if err != nil {
		return err
	}
	r.position.ArchivePosition = r.record.Limit
	if err = r.advanceRecord(ctx, cluster.Standby{IsSkipping: true}); err == nil {
		r.Reporter.ReportMessage("stored and verified %d differences to %v", changeCount, r.position)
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
	stored := paging.PrefetchPages(ctx, func(ctx context.Context) paging.Pages {
		return r.readState(ctx, advanced.Revision, keyspace.Span{}, storedRevision, false)
	})
	err = compareStates(stored, source, func(change domain.KeyValue, _ bool) error {
		if !change.IsLive() && end.Revision > storedRevision {
			// A shard discards all changes of one revision in one step, so the tombstones need different ones.
			change.ModRevision = storedRevision + 1 + domain.Revision(changeCount)%(end.Revision-storedRevision)
		} else if change.ModRevision <= storedRevision {
			return fmt.Errorf("%w key %q to revision %d", errRolledBack, change.Key, change.ModRevision)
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
