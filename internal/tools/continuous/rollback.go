package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// errRolledBack ends a chain whose cluster has restarted on older copies of its disks, and has issued its revisions again.
var errRolledBack = errors.New("the cluster was rolled back")

// errUnconfirmedHistory ends a chain for which checkHistory cannot exclude a rollback.
var errUnconfirmedHistory = errors.New("a rollback of the cluster cannot be excluded")

// identifyLastChange returns previous if changes is empty.
func identifyLastChange(changes []domain.KeyValue, previous archive.ChangeID) (archive.ChangeID, error) {
	if len(changes) == 0 {
		return previous, nil
	}
	last := slices.Clone(changes[len(changes)-1:])
	err := paging.DecodeValues(last)
	return archive.ChangeID{Key: []byte(last[0].Key), Revision: last[0].ModRevision, Checksum: crc32.ChecksumIEEE(last[0].Value)}, err
}

// identifyLiveVersion returns the newest put of changes that they do not delete, or else previous unless they delete that.
func identifyLiveVersion(changes []domain.KeyValue, previous archive.ChangeID) (archive.ChangeID, error) {
	deletedKeys := map[string]bool{}
	for index := len(changes) - 1; index >= 0; index-- {
		if change := &changes[index]; !change.IsLive() {
			deletedKeys[change.Key] = true
		} else if !deletedKeys[change.Key] {
			return identifyLastChange(changes[:index+1], previous)
		}
	}
	if deletedKeys[string(previous.Key)] {
		return archive.ChangeID{}, nil
	}
	return previous, nil
}

// identifyNewestVersion returns previous unless page has a version with a higher revision.
func identifyNewestVersion(page []domain.KeyValue, previous archive.ChangeID) archive.ChangeID {
	if len(page) == 0 {
		return previous
	}
	newest := slices.MaxFunc(page, func(a, b domain.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	// The base itself reports a damaged value.
	if version, err := identifyLastChange([]domain.KeyValue{newest}, previous); err == nil && version.Revision > previous.Revision {
		return version
	}
	return previous
}

// checkHistory follows the read of the changes from previous to target. It fails if they may belong to another history than previous.
// Calls outlast a restart of the cluster, so every segment needs it.
func (s *session) checkHistory(ctx context.Context, previous archive.Header, target archive.Mark) error {
	if target.Revision < previous.Through {
		return fmt.Errorf("%w from revision %d to %d", errRolledBack, previous.Through, target.Revision)
	}
	err := s.checkLastChange(ctx, previous)
	if err == nil {
		err = s.checkEmptyInterval(ctx, previous)
	}
	if errors.Is(err, clusterclient.ErrHistoryGap) {
		return fmt.Errorf("%w: it confirms no saved state at revision %d", errUnconfirmedHistory, previous.Through)
	}
	return err
}

// checkLastChange fails unless the cluster has the LastChange of previous. If there is none, or it has left no version, it checks the LiveVersion.
func (s *session) checkLastChange(ctx context.Context, previous archive.Header) error {
	expected := previous.LastChange
	if len(expected.Key) == 0 {
		return s.checkLiveVersion(ctx, previous)
	}
	page, err := s.cluster.ReadChanges(ctx, keyspace.NewKeySpan(string(expected.Key)), expected.Revision-1, expected.Revision, minPageBytes)
	if errors.Is(err, clusterclient.ErrHistoryGap) {
		// The backup holds no history below its last segment, but a put outlasts the compaction of its change.
		if page.Changes, err = s.readLiveVersion(ctx, expected.Key, previous.Through); errors.Is(err, clusterclient.ErrHistoryGap) {
			return s.checkLiveVersion(ctx, previous)
		}
	}
	if err != nil {
		return err
	}
	return compareLastChange(page.Changes, expected)
}

// checkLiveVersion fails unless the cluster has the LiveVersion of previous. It refuses reads inside a range deletion.
func (s *session) checkLiveVersion(ctx context.Context, previous archive.Header) error {
	if len(previous.LiveVersion.Key) == 0 || !previous.IsRestorable() {
		return nil
	}
	versions, err := s.readLiveVersion(ctx, previous.LiveVersion.Key, previous.Through)
	if err != nil {
		return err
	}
	return compareLastChange(versions, previous.LiveVersion)
}

// compareLastChange returns errRolledBack unless changes end with expected.
func compareLastChange(changes []domain.KeyValue, expected archive.ChangeID) error {
	actual, err := identifyLastChange(changes, archive.ChangeID{})
	if err == nil && (actual.Revision != expected.Revision || actual.Checksum != expected.Checksum) {
		return fmt.Errorf("%w: it no longer has the saved change of key %.100q at revision %d", errRolledBack, expected.Key, expected.Revision)
	}
	return err
}

// readLiveVersion reads at through, or at a higher compaction revision.
// It returns clusterclient.ErrHistoryGap if key is absent, or the cluster refuses the read.
func (s *session) readLiveVersion(ctx context.Context, key []byte, through domain.Revision) ([]domain.KeyValue, error) {
	span, revision := keyspace.NewKeySpan(string(key)), max(through, s.sampler.getState().CompactRevision)
	reply, err := s.cluster.CallGateway(ctx, ingest.Request{Operation: ingest.ReadPage, ID: s.cluster.State.ClusterID, Span: span, Revision: revision})
	if len(reply.KeyValues) > 0 || errors.Is(err, admin.ErrUnavailable) || ctx.Err() != nil {
		return reply.KeyValues, cmp.Or(err, context.Cause(ctx))
	}
	return nil, clusterclient.ErrHistoryGap
}

// checkEmptyInterval fails if the cluster has a change between the LastChange of previous and its end.
func (s *session) checkEmptyInterval(ctx context.Context, previous archive.Header) error {
	// After a rollback, revisions continue at a ceiling, which is always far above the last change. That spares a busy cluster the calls.
	const minSkippedCount = 1024
	after := previous.LastChange.Revision
	if previous.Through-after < minSkippedCount {
		return nil
	}
	changes := &collector{read: s.cluster.ReadChanges, segmentBytes: 1, taken: after, merged: after}
	segment, err := changes.collectSegment(ctx, s.sampler.getState().Routing, previous.Through)
	if err == nil && len(segment.Changes)+len(changes.changes) > 0 {
		return fmt.Errorf("%w: it has changes between the revisions %d and %d, where the backup has saved none", errRolledBack, after, previous.Through)
	}
	return err
}
