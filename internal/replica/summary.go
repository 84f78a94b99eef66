package replica

import (
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Summary is what a replica knows about the catalog.
type Summary struct {
	// OwnedSpans are part of StoredSpans, which also has the complete copy of an incoming move.
	OwnedSpans  []keyspace.Span `json:"owned_spans"`
	StoredSpans []keyspace.Span `json:"stored_spans"`
	// SealedSpans are the OwnedSpans that refuse the writes of a fill.
	SealedSpans []keyspace.Span `json:"sealed_spans,omitempty"`
	// LastMove is the last move that the shard took part in. IsMoving is true until it has finished that part.
	LastMove domain.MoveID `json:"last_move"`
	IsMoving bool          `json:"is_moving"`
	// IngestID is the last restore or import. IsIngesting is true until the shard has learned of its finish.
	IngestID    uint64 `json:"ingest_id"`
	IsIngesting bool   `json:"is_ingesting"`
	// CompleteRevision is the revision through which that ingest has stored all its versions, or zero.
	CompleteRevision domain.Revision `json:"complete_revision,omitempty"`
	// Deletion is the range deletion for which the shard has a fence, without PendingShards, or nil.
	Deletion *cluster.Deletion `json:"deletion,omitempty"`
	// CommittedDeletionIDs are the finished range deletions that are not compacted.
	CommittedDeletionIDs []uint64 `json:"committed_deletion_ids,omitempty"`
	// CatalogVersion and LastRevision are the highest in the state.
	CatalogVersion uint64          `json:"catalog_version"`
	LastRevision   domain.Revision `json:"last_revision"`
}

// SummarizeState describes the applied state. It does not read the database.
func (m *DetachedMachine) SummarizeState() Summary {
	s := &m.applier.state
	summary := Summary{
		StoredSpans: s.listStoredSpans(), LastMove: s.LastMove, IsMoving: s.Move.ID != 0, IngestID: s.IngestID, IsIngesting: s.hasOnlyIngestedData(),
		LastRevision: max(s.LastRevision, s.IngestedRevision, s.Move.Progress.getRevision()), CompleteRevision: s.CompleteRevision,
	}
	summary.CatalogVersion = s.deletions.LastID
	if active := s.deletions.Active; active.ID != 0 {
		summary.Deletion = &cluster.Deletion{ID: active.ID, Span: keyspace.BinarySpan{Span: active.Span}, Phase: cluster.DeletionFencing, Revision: active.Revision}
		if active.IsCommitted {
			summary.Deletion.Phase = cluster.DeletionCommitted
		}
	}
	for _, interval := range s.deletions.Hidden {
		summary.CommittedDeletionIDs = append(summary.CommittedDeletionIDs, interval.DeletionID)
	}
	for _, owned := range s.Spans {
		summary.OwnedSpans, summary.CatalogVersion = append(summary.OwnedSpans, owned.Span), max(summary.CatalogVersion, owned.RoutingVersion)
		if owned.RoutingVersion > wire.FillRoutingVersion {
			summary.SealedSpans = append(summary.SealedSpans, owned.Span)
		}
	}
	return summary
}
