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
var errUnconfirmedHistory = errors.New("a rollback of the cluster cannot be excluded without its history")

// identifyLastChange returns previous if changes is empty.
func identifyLastChange(changes []domain.KeyValue, previous archive.ChangeID) (archive.ChangeID, error) {
	if len(changes) == 0 {
		return previous, nil
	}
	last := slices.Clone(changes[len(changes)-1:])
	err := paging.DecodeValues(last)
	return archive.ChangeID{Key: []byte(last[0].Key), Revision: last[0].ModRevision, Checksum: crc32.ChecksumIEEE(last[0].Value)}, err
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
		return fmt.Errorf("%w from revision %d on, which is compacted", errUnconfirmedHistory, previous.LastChange.Revision)
	}
	return err
}

// checkLastChange fails unless the cluster has the LastChange of previous.
func (s *session) checkLastChange(ctx context.Context, previous archive.Header) error {
	expected := previous.LastChange
	if len(expected.Key) == 0 {
		return nil
	}
	span := keyspace.NewKeySpan(string(expected.Key))
	page, err := s.cluster.ReadChanges(ctx, span, expected.Revision-1, expected.Revision, minPageBytes)
	if errors.Is(err, clusterclient.ErrHistoryGap) {
		// The backup holds no history below its last segment, but a put outlasts the compaction of its change.
		page.Changes, err = s.readLiveVersion(ctx, span, max(previous.Through, s.sampler.getState().CompactRevision))
	}
	if err != nil {
		return err
	}
	actual, err := identifyLastChange(page.Changes, archive.ChangeID{})
	if err == nil && (actual.Revision != expected.Revision || actual.Checksum != expected.Checksum) {
		return fmt.Errorf("%w: it no longer has the saved change of key %.100q at revision %d", errRolledBack, expected.Key, expected.Revision)
	}
	return err
}

// readLiveVersion returns clusterclient.ErrHistoryGap if the key of span is absent at revision, or the cluster refuses the read.
func (s *session) readLiveVersion(ctx context.Context, span keyspace.Span, revision domain.Revision) ([]domain.KeyValue, error) {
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
