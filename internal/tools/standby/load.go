package standby

import (
	"context"
	"errors"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/restore"
)

// maxAwaitedSegmentCount is how many segment numbers a follower waits for, about one in each second, if the location
// has lost segments and the backup uses their numbers again.
const maxAwaitedSegmentCount = 600

// errSkipFailed marks a failure after which loadCluster may be called again.
var errSkipFailed = errors.New("store the differences to the later base")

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
	// failedSkipSequence is the Limit at which a skip of this command has failed, or zero. The next one goes to the end of the log.
	failedSkipSequence uint64
	// abandonedSkipSequence is the Limit at which this command tries no further skip, or zero.
	abandonedSkipSequence uint64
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
		return record.IngestID, l.runSkip(ctx, newReplayer(l.Options, c, *record))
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
	return record.Limit.Sequence != l.abandonedSkipSequence
}

// runSkip returns errSkipFailed if the next call of loadCluster takes another step.
func (l *loader) runSkip(ctx context.Context, r *replayer) error {
	isResumption := r.record.IsSkipping && r.record.Limit.Sequence != l.failedSkipSequence
	err := r.skipSegments(ctx, isResumption)
	_, isReused := errors.AsType[reusedSequenceError](err)
	if err == nil || (!r.record.IsSkipping && !isReused && !isSkipImpossible(err)) {
		return err
	}
	// A promotion cannot wait for a later segment, or for the end of a failure.
	if l.failedSkipSequence = r.record.Limit.Sequence; !isResumption && (isSkipImpossible(err) || r.ingest.Cluster.IsPromotion) {
		l.abandonedSkipSequence = r.record.Limit.Sequence
	}
	return fmt.Errorf("%w: %w", errSkipFailed, err)
}

// isSkipImpossible reports whether a follower must give up its data after err, the failure of a skip to the end of the log.
// A standby without space for both versions of the changed objects cannot revert either.
func isSkipImpossible(err error) bool {
	reused, _ := errors.AsType[reusedSequenceError](err)
	return errors.Is(err, errRolledBack) || reused.missingCount > maxAwaitedSegmentCount || ingest.IsNoSpace(err)
}

func (o Options) assembleFile(ctx context.Context, target archive.Target, archiveID uint64) (*backup.File, archive.Point, error) {
	file, end, err := archive.Assembler{Archive: *o.Archive, Target: target, Reporter: o.Reporter}.AssembleFile(ctx)
	if err == nil && archiveID != 0 && end.ArchiveID != archiveID {
		file.Close()
		err = fmt.Errorf("the cluster is the standby of backup %x, but the location has backup %x; to replace it, run `kshard restore --abort` first", archiveID, end.ArchiveID)
	}
	return file, end.Point, err
}
