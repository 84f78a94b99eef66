package standby

import (
	"bytes"
	"context"
	"iter"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// readState returns the standby's objects of span at revision. closedRevision is a result of ingest.Advance or ingest.Fence.
func (r *replayer) readState(ctx context.Context, closedRevision domain.Revision, span keyspace.Span, revision domain.Revision, isKeysOnly bool) paging.Pages {
	return r.ingest.Cluster.ReadPages(ctx, ingest.Request{
		Operation: ingest.ReadStoredHistory, ID: r.ingest.ID, Span: span, Revision: closedRevision, After: revision, IsKeysOnly: isKeysOnly,
	})
}

// compareStates visits each key that only one of two states has, or whose versions differ, in ascending order. change is the
// version in current, or else has only the Key. followsChange is true if the preceding key of the two states has changed too.
func compareStates(former, current paging.Pages, visit func(change domain.KeyValue, followsChange bool) error) (err error) {
	pullFormer, stopFormer := iter.Pull(iterateObjects(former, &err))
	defer stopFormer()
	pullCurrent, stopCurrent := iter.Pull(iterateObjects(current, &err))
	defer stopCurrent()
	left, hasLeft := pullFormer()
	right, hasRight := pullCurrent()
	for followsChange := false; (hasLeft || hasRight) && err == nil; {
		change, isDeleted := right, hasLeft && (!hasRight || left.Key < right.Key)
		if isDeleted {
			change = domain.KeyValue{Key: left.Key}
		}
		isInFormer := hasLeft && left.Key == change.Key
		isChanged := !isInFormer || isDeleted || !isSameVersion(left, change)
		if isChanged {
			if err := visit(change, followsChange); err != nil {
				return err
			}
		}
		if followsChange = isChanged; isInFormer {
			left, hasLeft = pullFormer()
		}
		if !isDeleted {
			right, hasRight = pullCurrent()
		}
	}
	return err
}

// isSameVersion ignores the TTL. After a rollback of the source, two versions may have one revision.
func isSameVersion(a, b domain.KeyValue) bool {
	return a.ModRevision == b.ModRevision && a.CreateRevision == b.CreateRevision && a.Version == b.Version && a.Lease == b.Lease &&
		(bytes.Equal(a.Value, b.Value) || bytes.Equal(payload.AddChecksum(a.Key, a.Value), payload.AddChecksum(b.Key, b.Value)))
}

// iterateObjects ends at an error of source, which it stores in *failure.
func iterateObjects(source paging.Pages, failure *error) iter.Seq[domain.KeyValue] {
	return func(yield func(domain.KeyValue) bool) {
		for page, err := range source {
			if err != nil {
				*failure = err
				return
			}
			for _, object := range page {
				if !yield(object) {
					return
				}
			}
		}
	}
}
