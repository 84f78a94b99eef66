package replica

import (
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// This file decides whether a replica may serve a key or a span. Each operation calls one function, which applies all fences:
//
//	Operation     Function            Ingest   Fence of a move       Range deletion
//	Point read    checkKeyAccess      refused  refused               refused at its fence and in its hidden interval
//	Scan          checkScanAccess     refused  through the fence     the same, unless the client named the revision
//	History       checkChangesAccess  refused  through the fence     served
//	Feed          canServeFeed        refused  refused               served
//	Client write  canAccessKey        waits    refused               refused at its fence
//
// All require ownership. readInBackground extends a decision to the end of the read.

// checkKeyAccess returns StatusOK if the shard is authoritative for key at revision, which is at least that of a current read.
func (r *replica) checkKeyAccess(key string, revision domain.Revision) wire.Status {
	switch s := &r.state; {
	case !r.canServeRead(revision):
		return wire.StatusBusy
	case !s.canAccessKey(key, anyRoutingVersion), s.deletions.isHidden(revision, func(span keyspace.Span) bool { return span.ContainsKey(key) }):
		return wire.StatusNotOwner
	}
	return wire.StatusOK
}

// checkScanAccess returns the refusal of request, or nil. It applies to every way of reading the span: with a filter, an index or neither.
func (r *replica) checkScanAccess(request *wire.ScanRequest) wire.ShardReply {
	// Closed is the IngestRevision of a client's gateway. A higher value than in the replica's view
	// comes from the ingest's own verification, or from a gateway that has seen the finish.
	switch catalog := r.service.view.GetState(); {
	case (catalog.IngestID >= r.state.IngestID && request.Closed > catalog.IngestRevision) || failpoint.IsEnabled("scan-ignores-ingest"):
	case r.isIngesting():
		return newRefusal(wire.StatusBusy)
	case max(request.Revision, request.Closed) < catalog.IngestRevision:
		// The list may have read other shards before the ingest added versions at its revision.
		return newRefusal(wire.StatusCompacted)
	}
	if !r.state.canReadSpan(request.Span, request.Revision) {
		return newRefusal(wire.StatusNotOwner)
	}
	switch s := &r.state.deletions; {
	case request.IsPinned:
		return nil
	case s.isHidden(request.Revision, request.Span.Overlaps) && !failpoint.IsEnabled("scan-inside-range-deletion"):
		return newDeletionRefusal(s.findInterval(request.Revision, request.Span.Overlaps).After)
	case !s.isFenced(request.Span) || request.Revision <= s.Active.Revision:
		return nil
	case s.Active.IsCommitted && request.Revision <= r.closed:
		return newDeletionRefusal(s.Active.Revision)
	}
	// The commit may be at or above the revision, or the finish at or below it.
	return newRefusal(wire.StatusBusy)
}

// checkChangesAccess returns the refusal of request, or nil.
func (r *replica) checkChangesAccess(request *wire.ChangesRequest) wire.ShardReply {
	switch catalog := r.service.view.GetState(); {
	case r.isIngesting():
		return newRefusal(wire.StatusBusy)
	case request.CompactRevision < catalog.HistoryFloor && !failpoint.IsEnabled("only-gateway-checks-history-floor") && request.After < max(catalog.IngestRevision, catalog.HistoryFloor):
		// The floor and the compaction revision rise together, so the gateway has not checked the floor.
		return newRefusal(wire.StatusCompacted)
	case !r.state.canReadSpan(request.Span, max(request.After+1, request.Closed)):
		return newRefusal(wire.StatusNotOwner)
	}
	return nil
}

// canServeFeed is false during an ingest, whose versions bypass feeds. The next feed then starts with
// a gap, for which the gateway reads the store.
func (r *replica) canServeFeed(span keyspace.Span) bool {
	return r.state.ownsSpan(span) && !r.state.isFenced(span) && (!r.isIngesting() || failpoint.IsEnabled("feed-spans-ingest"))
}

func newRefusal(status wire.Status) *wire.Refusal {
	return &wire.Refusal{Header: wire.Header{Status: status}}
}

// newDeletionRefusal refuses a scan that could see a part of a range deletion. The span is readable at previousRevision.
func newDeletionRefusal(previousRevision domain.Revision) *wire.ScanReply {
	return &wire.ScanReply{Header: wire.Header{Status: wire.StatusDeleting}, PreviousRevision: previousRevision}
}

func (o *ownership) isFenced(span keyspace.Span) bool {
	return o.Move.Fence != 0 && o.Move.Span.Overlaps(span)
}

// canReadSpan reports whether the shard is authoritative for span at revision.
func (o *ownership) canReadSpan(span keyspace.Span, revision domain.Revision) bool {
	return o.ownsSpan(span) && (revision <= o.Move.Fence || failpoint.IsEnabled("scan-above-fence") || !o.isFenced(span))
}

// canAccessKey reports whether the shard owns key, unfenced, for a request routed at routingVersion.
func (s *state) canAccessKey(key string, routingVersion uint64) bool {
	return s.ownsKey(key, routingVersion) && (s.deletions.Active.ID == 0 || failpoint.IsEnabled("request-passes-deletion-fence") || !s.deletions.Active.Span.ContainsKey(key))
}

// canApplyWrite is canAccessKey, except that the leader's own deletes pass the fence of a deletion above its commit revision.
func (s *state) canApplyWrite(write *orderedWrite) bool {
	if write.RoutingVersion == anyRoutingVersion && s.deletions.Active.IsCommitted && write.Revision > s.deletions.Active.Revision {
		return s.ownsKey(write.Key, anyRoutingVersion)
	}
	return s.canAccessKey(write.Key, write.RoutingVersion)
}

// ownsKey is canAccessKey without the fence of a range deletion.
func (o *ownership) ownsKey(key string, routingVersion uint64) bool {
	owned := o.findSpan(key)
	return owned != nil && (routingVersion >= owned.RoutingVersion || failpoint.IsEnabled("attempt-of-another-ownership")) && (o.Move.Fence == 0 || failpoint.IsEnabled("write-after-fence") || !o.Move.Span.ContainsKey(key))
}

// An ingest is a transaction over all shards. Its first log entry, the reset, closes a shard to
// clients. The catalog then records the finish, and the last log entry, the seal, opens the shard.
//
// Every view of the catalog may be stale, so a replica compares its own with its log. Once it has
// applied the reset, it serves only with a view that includes the finish, and so knows the history
// floor even if its caller does not.

// isIngesting reports whether the replica may be between a reset and its seal.
func (r *replica) isIngesting() bool {
	catalog := r.service.view.GetState()
	return r.state.mayBeInIngest(catalog) || r.state.LastRevision < catalog.IngestRevision
}

// mayBeInIngest reports whether catalog shows an unfinished ingest, or is older than the last reset.
func (s *state) mayBeInIngest(catalog *cluster.State) bool {
	return catalog.IsIngesting || catalog.IngestID < s.IngestID
}

// canServeRead reports whether the state at the revision of a round has all of each ingest or none.
func (r *replica) canServeRead(revision domain.Revision) bool {
	return (!r.isIngesting() && revision >= r.service.view.GetState().IngestRevision) || failpoint.IsEnabled("read-ignores-ingest")
}
