package replica

import (
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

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

// checkScanVisibility returns StatusOK unless request could see a part of an ingest.
func (r *replica) checkScanVisibility(request *wire.ScanRequest) wire.Status {
	// Closed is the IngestRevision of a client's gateway. A higher value than in the replica's view
	// comes from the ingest's own verification, or from a gateway that has seen the finish.
	switch catalog := r.service.view.GetState(); {
	case (catalog.IngestID >= r.state.IngestID && request.Closed > catalog.IngestRevision) || failpoint.IsEnabled("scan-ignores-ingest"):
		return wire.StatusOK
	case r.isIngesting():
		return wire.StatusBusy
	case max(request.Revision, request.Closed) < catalog.IngestRevision:
		// The list may have read other shards before the ingest added versions at its revision.
		return wire.StatusCompacted
	}
	return wire.StatusOK
}

// checkChangesVisibility returns StatusOK unless the watch behind request could miss ingested versions.
func (r *replica) checkChangesVisibility(request *wire.ChangesRequest) wire.Status {
	switch catalog := r.service.view.GetState(); {
	case r.isIngesting():
		return wire.StatusBusy
	case request.CompactRevision < catalog.HistoryFloor && !failpoint.IsEnabled("only-gateway-checks-history-floor") && request.After < max(catalog.IngestRevision, catalog.HistoryFloor):
		// The floor and the compaction revision rise together, so the gateway has not checked the floor.
		return wire.StatusCompacted
	}
	return wire.StatusOK
}
