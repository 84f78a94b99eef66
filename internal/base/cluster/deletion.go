package cluster

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// DeletionPhase is the state of a Deletion's two-phase commit.
type DeletionPhase string

// The phases of a Deletion. It leaves DeletionFencing once, by a compare-and-swap in the catalog.
const (
	DeletionFencing   DeletionPhase = "fencing"
	DeletionCommitted DeletionPhase = "committed"
	DeletionAborted   DeletionPhase = "aborted"
)

// Deletion is an unfinished range deletion. No key of Span moves from or to one of PendingShards.
type Deletion struct {
	// ID is the catalog version that started it.
	ID    uint64              `json:"id"`
	Span  keyspace.BinarySpan `json:"span"`
	Phase DeletionPhase       `json:"phase"`
	// Revision is below the revisions of all its deletes. The commit raises it.
	Revision domain.Revision `json:"revision"`
	// RoundTrip is the longest from its gateway to a node that it needs. The timeouts of DeletionFencing grow with it.
	RoundTrip time.Duration `json:"round_trip"`
	// PendingShards are the owners of Span whose requests gateways still hold. One that has finished its part stays while the others progress.
	PendingShards []domain.ShardID `json:"pending_shards"`
}

// FindDeletion returns the unfinished deletion with the given ID, or nil.
func (s *State) FindDeletion(id uint64) *Deletion {
	return findByID(s.Deletions, id, func(deletion *Deletion) uint64 { return deletion.ID })
}

// HasPendingDeletion reports whether shard has not finished a deletion that overlaps span.
func (s *State) HasPendingDeletion(shard domain.ShardID, span keyspace.Span) bool {
	return slices.ContainsFunc(s.Deletions, func(d Deletion) bool { return d.Span.Overlaps(span) && slices.Contains(d.PendingShards, shard) })
}

// IsDeletingSpan reports whether a read of span at revision must wait for a deletion.
func (s *State) IsDeletingSpan(span keyspace.Span, revision domain.Revision) bool {
	return slices.ContainsFunc(s.Deletions, func(d Deletion) bool {
		return d.Phase != DeletionAborted && !failpoint.IsEnabled("recovered-shard-serves-deleted-keys") && revision > d.Revision && d.Span.Overlaps(span) &&
			slices.ContainsFunc(s.Routing.Partition(d.Span.Intersect(span)), func(route keyspace.Route) bool { return slices.Contains(d.PendingShards, route.Shard) })
	})
}

// IsDeletingKey reports whether a point request for key must wait for a deletion. The owner of key enforces that too,
// unless it was recovered from a replica without the fence. A view that routes to such a shard has the deletion.
func (s *State) IsDeletingKey(key string) bool {
	return len(s.Deletions) > 0 && !failpoint.IsEnabled("request-passes-deletion-fence") && s.IsDeletingSpan(keyspace.NewKeySpan(key), MaxRevision)
}

// IsMoveBlockedByDeletion reports whether move must wait for an earlier deletion. No later one can start before its end.
func (s *State) IsMoveBlockedByDeletion(move *Move) bool {
	return s.HasPendingDeletion(move.Source, move.Span) || s.HasPendingDeletion(move.Destination, move.Span)
}
