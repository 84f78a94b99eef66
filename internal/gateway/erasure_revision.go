package gateway

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// A compaction at revision R keeps the value that the write at R has replaced, for that write's event. etcd does not.
// To erase that value, Defragment compacts R+1 if that has no write, and records it as State.ErasureRevision.
// Both revisions then have the same state, so a read at R is served at R+1.

// IsUnchangedAt reports whether span is known to have no event at revision, which must have been issued.
func (g *Gateway) IsUnchangedAt(task *eventloop.Task, span keyspace.Span, revision domain.Revision) (bool, error) {
	for {
		state := g.getState()
		if state.IsReplacedRevision(span, revision-1) {
			return false, nil
		}
		reply, scanned := g.dependencies.Shards.ReadChanges(task, wire.ChangesRequest{
			Span: span, After: revision - 1, Through: revision, Closed: revision, CompactRevision: state.CompactRevision, MaxBytes: 1,
		})
		switch {
		case reply.Status == wire.StatusCompacted || len(reply.Events) > 0:
			return false, nil
		case reply.Status != wire.StatusOK || reply.Through < revision:
			return false, fmt.Errorf("%w: the shard of %v has not reported the changes at revision %d", ErrUnavailable, scanned, revision)
		case scanned.End == span.End:
			return true, nil
		}
		span.Start = scanned.End
	}
}

// precedesErasure reports whether the revision after revision is State.ErasureRevision, and has been issued.
func (g *Gateway) precedesErasure(revision domain.Revision) bool {
	state := g.getState()
	return revision > 0 && revision == state.ErasureRevision-1 && revision < max(state.RequestedCompactRevision, g.GetKnownRevision())
}

// resolveErasedSnapshot raises a snapshot that only Defragment compacts. It does not trust State.ErasureRevision to have
// no write, since v0.6.0 has selected such revisions too.
func (r *listReader) resolveErasedSnapshot(task *eventloop.Task) error {
	state := r.gateway.getState()
	if !r.gateway.precedesErasure(r.snapshot) || r.request.Span.IsEmpty() {
		return nil
	}
	isUnchanged, err := r.gateway.IsUnchangedAt(task, r.request.Span, state.ErasureRevision)
	if isUnchanged {
		r.snapshot = state.ErasureRevision
	}
	return err
}
