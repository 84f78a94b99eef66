package standby

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// skipBatchBytes is the size of the differences that a skip stores at once.
const skipBatchBytes = 16 << 20

// errRolledBack refuses a skip to a state whose revision leaves no room for the differences.
var errRolledBack = errors.New("the standby has reached the last revision of the log, after a rollback or a recovery")

// reusedSequenceError refuses a skip to a segment whose number does not follow that of Limit.
type reusedSequenceError struct{ missingCount uint64 }

func (e reusedSequenceError) Error() string {
	return fmt.Sprintf("the log needs %d more segments to pass the number of the standby's last one", e.missingCount)
}

// skipSegments brings the standby to a later state, as one batch that a promotion can revert. That state is the one at Limit
// if isResumption, and else the end of the archive. The batch replaces an unfinished one.
func (r *replayer) skipSegments(ctx context.Context, isResumption bool) error {
	var target archive.Target
	if isResumption {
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
	switch limit := r.record.Limit; {
	case r.record.IsSkipping && end.Revision == limit.Revision && r.isInChainOfLimit(ctx, end):
		end.Sequence = limit.Sequence // Segments without changes may have one revision.
	case isResumption:
		return fmt.Errorf("the log no longer has segment %d at revision %d", limit.Sequence, limit.Revision)
	case end.Sequence <= limit.Sequence:
		return reusedSequenceError{limit.Sequence - end.Sequence + 1}
	case end.Revision < limit.Revision:
		return fmt.Errorf("%w: revision %d is below %d", errRolledBack, end.Revision, limit.Revision)
	}
	previous := r.record
	if err := r.discardHistoryIfDue(ctx); err != nil {
		return err
	} else if err := r.advanceRecord(ctx, cluster.Standby{Limit: end.ArchivePosition, IsSkipping: true}); err != nil {
		return fmt.Errorf("%w: %w", errSkipFailed, err)
	} else if !r.record.IsSkipping || r.record.RevertRevision != 0 {
		return fmt.Errorf("%w: the standby is at revision %d", errSkipFailed, r.record.Stored.Revision)
	} else if laterLimit := r.record.Limit; laterLimit.Sequence != end.Sequence {
		// The reply is from the gateway's view, which may have later commands. The skip to laterLimit has not failed.
		r.record = previous
		return fmt.Errorf("%w: another command has begun a skip to revision %d", errSkipFailed, laterLimit.Revision)
	}
	s := &skip{replayer: r, end: end, startRevision: max(r.record.SkipRevision, r.record.Stored.Revision)}
	if err := s.storeState(ctx, file); err != nil {
		return err
	}
	r.position.ArchivePosition = r.record.Limit
	if err := r.advanceRecord(ctx, cluster.Standby{IsSkipping: true}); err != nil {
		return err
	} else if s.renumberedCount > 0 {
		r.Reporter.ReportMessage("warning: %d objects get new resourceVersions, because a recovery or a rollback has returned them to earlier ones", s.renumberedCount)
	}
	r.Reporter.ReportMessage("stored and verified %d differences to %v", s.changeCount, r.position)
	return nil
}

// isInChainOfLimit is false for the state that another history has at the revision of Limit, and if a read fails.
func (r *replayer) isInChainOfLimit(ctx context.Context, end archive.Point) bool {
	limitSegment, limitErr := r.Archive.ReadSegment(ctx, r.record.Limit.Sequence)
	endSegment, endErr := r.Archive.ReadSegment(ctx, end.Sequence)
	return limitErr == nil && endErr == nil && limitSegment.Through == end.Revision && limitSegment.StartSequence == endSegment.StartSequence
}

// skip stores the state at end. Every command computes the same versions above startRevision, because the state at that revision is final.
type skip struct {
	*replayer
	end           archive.Point
	startRevision domain.Revision
	// pending has the versions that are not stored yet.
	pending                                        []domain.KeyValue
	pendingByteCount, changeCount, renumberedCount int
}

// storeState takes the objects at end from file.
func (s *skip) storeState(ctx context.Context, file *backup.File) error {
	if s.startRevision > s.record.Stored.Revision {
		if err := s.closeUnfinishedBatch(ctx, file.ReadPages(paging.StoredValues)); err != nil {
			return err
		}
	}
	advanced, err := s.ingest.Cluster.CallGateway(ctx, ingest.Request{Operation: ingest.Advance, Revision: s.end.Revision})
	if err != nil {
		return err
	}
	stored := paging.PrefetchPages(ctx, func(ctx context.Context) paging.Pages {
		return s.readState(ctx, advanced.Revision, keyspace.Span{}, s.startRevision, false)
	})
	var expected paging.SetDigest
	err = compareStates(stored, paging.ObservePages(file.ReadPages(paging.StoredValues), expected.AddVersions), func(change domain.KeyValue, _ bool) error {
		if former := change; change.ModRevision <= s.startRevision {
			if s.end.Revision == s.startRevision {
				return fmt.Errorf("%w: key %q differs at revision %d", errRolledBack, change.Key, s.startRevision)
			}
			// A shard discards all changes of one revision in one step, so the keys need different ones.
			change.ModRevision = s.startRevision + 1 + domain.Revision(crc32.ChecksumIEEE([]byte(change.Key)))%(s.end.Revision-s.startRevision)
			if change.IsLive() {
				expected.ReplaceVersion(former, change)
				s.renumberedCount++
			}
		}
		return s.addVersion(ctx, change)
	})
	if err == nil {
		err = s.storePending(ctx)
	}
	if err == nil {
		err = s.ingest.VerifyVersions(ctx, s.end.Revision, &expected)
	}
	if err != nil {
		return err
	}
	return s.fenceVersions(ctx, s.end.Revision)
}

func (s *skip) fenceVersions(ctx context.Context, revision domain.Revision) error {
	_, err := s.ingest.Cluster.CallGateway(ctx, ingest.Request{Operation: ingest.Fence, ID: s.ingest.ID, Revision: revision})
	return err
}

// closeUnfinishedBatch stores the objects of source that belong to the replaced batch, so that they keep their revisions.
// It then fences that batch, which a paused command may still send.
func (s *skip) closeUnfinishedBatch(ctx context.Context, source paging.Pages) (err error) {
	for object := range iterateObjects(source, &err) {
		if object.ModRevision > s.record.Stored.Revision && object.ModRevision <= s.startRevision {
			if err := s.addVersion(ctx, object); err != nil {
				return err
			}
		}
	}
	if err == nil {
		err = s.storePending(ctx)
	}
	if err == nil {
		err = s.fenceVersions(ctx, s.startRevision)
	}
	return err
}

func (s *skip) addVersion(ctx context.Context, version domain.KeyValue) error {
	// The copies release the page of version, which may have no other difference.
	version.Key, version.Value = strings.Clone(version.Key), bytes.Clone(version.Value)
	s.pending, s.pendingByteCount, s.changeCount = append(s.pending, version), s.pendingByteCount+archive.GetByteCount(&version), s.changeCount+1
	if s.pendingByteCount < skipBatchBytes {
		return nil
	}
	return s.storePending(ctx)
}

func (s *skip) storePending(ctx context.Context) error {
	if err := s.checkSizes(ctx, s.pending); err != nil {
		return err
	}
	domain.ShiftDeadlines(s.pending, -time.Since(s.end.Time))
	err := s.ingest.StoreChanges(ctx, s.pending, paging.StoredValues)
	s.pending, s.pendingByteCount = nil, 0
	return err
}
