package cluster

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// MaxUncheckedWriteAge is the age above which a gateway checks for a recovery before it answers a write. A lost write
// began before its recovery, so from this long afterward not even a gateway with a stale view acknowledges it.
const MaxUncheckedWriteAge = 2 * time.Second

// Recovery records that the operator has replaced a shard without a majority by a new one.
//
// The successor has a new ID, so no term, vote or log entry of the old group means anything to it. The old group
// may still regain a majority on nodes with a stale view. It can close no revision from Revision on, because the
// sequencer issues those only to nodes whose view has this record, and such a node has stopped its replica.
type Recovery struct {
	Shard domain.ShardID `json:"shard"`
	// Nodes hosted its replicas. It is empty after a recovery of the catalog.
	Nodes []domain.NodeID `json:"nodes,omitempty"`
	// Successor is zero if the shard was dropped without one.
	Successor domain.ShardID `json:"successor"`
	// Source is the replica of Shard whose data the successor starts with, or zero for an empty successor.
	Source domain.ReplicaID `json:"source,omitempty"`
	// SourceTerm and SourceIndex identify the last entry in the log of Source when it was selected.
	SourceTerm  uint64 `json:"source_term,omitempty"`
	SourceIndex uint64 `json:"source_index,omitempty"`
	// Spans have no history below Revision, which is above every revision issued before the recovery.
	Spans    []keyspace.Span `json:"spans,omitempty"`
	Revision domain.Revision `json:"revision"`
	// LastMoveID is that of the catalog. Spans reflects all moves through it.
	LastMoveID domain.MoveID `json:"last_move_id"`
	// IsRestoring makes gateways refuse clients in Spans until a backup has been written to them, since
	// controllers would act on the missing objects. It is set together with the routes, and never again.
	IsRestoring bool `json:"is_filling,omitempty"`
	// Confirmation is that of the accepted plan, with which the same command continues an interrupted fill.
	Confirmation string `json:"confirmation,omitempty"`
	// FilledRevision is above the revisions of those writes, or zero. Spans may be incomplete below it.
	FilledRevision domain.Revision `json:"filled_revision,omitempty"`
}

// AreRecoveriesNewer reports whether a is a later value of State.Recoveries than b.
func AreRecoveriesNewer(a, b []Recovery) bool {
	if len(a) != len(b) {
		return len(a) > len(b)
	}
	for index := range a {
		if b[index].IsRestoring && !a[index].IsRestoring {
			return true
		}
	}
	return false
}

// FindRecovery returns the last recovery that has replaced shard, or nil.
func (s *State) FindRecovery(shard domain.ShardID) *Recovery {
	return s.findLastRecovery(func(r *Recovery) bool { return r.Shard == shard })
}

// FindReplacement returns the last recovery that has given shard a successor, or nil.
func (s *State) FindReplacement(shard domain.ShardID) *Recovery {
	return s.findLastRecovery(func(r *Recovery) bool { return r.Shard == shard && r.Successor != 0 })
}

// FindOrigin returns the recovery that has created the data shard successor, or nil.
func (s *State) FindOrigin(successor domain.ShardID) *Recovery {
	return s.findLastRecovery(func(r *Recovery) bool { return r.Successor == successor && successor != domain.CatalogShard })
}

// GetRecoveryRevision returns the revision below which lists and watches of span have expired, or zero.
func (s *State) GetRecoveryRevision(span keyspace.Span) (revision domain.Revision) {
	for index := range s.Recoveries {
		if r := &s.Recoveries[index]; slices.ContainsFunc(r.Spans, span.Overlaps) {
			revision = max(revision, r.Revision, r.FilledRevision)
		}
	}
	return revision
}

// FindFill returns a recovery with IsRestoring that has keys of span, or nil.
func (s *State) FindFill(span keyspace.Span) *Recovery {
	return s.findLastRecovery(func(r *Recovery) bool {
		return r.IsRestoring && slices.ContainsFunc(r.Spans, span.Overlaps) && !failpoint.IsEnabled("clients-reach-a-filling-shard")
	})
}

// FindShardFill returns a recovery with IsRestoring that has keys of shard, or nil.
func (s *State) FindShardFill(shard domain.ShardID) *Recovery {
	return s.findLastRecovery(func(r *Recovery) bool {
		return r.IsRestoring && len(keyspace.IntersectSpans(r.Spans, s.ListShardSpans(shard))) > 0
	})
}

// IsRestoringKey reports whether key belongs to a recovery with IsRestoring.
func (s *State) IsRestoringKey(key string) bool {
	return len(s.Recoveries) > 0 && s.FindFill(keyspace.NewKeySpan(key)) != nil
}

// GetLastRecoveryRevision returns the highest Recovery.Revision, or zero.
func (s *State) GetLastRecoveryRevision() domain.Revision {
	if len(s.Recoveries) == 0 {
		return 0
	}
	return s.Recoveries[len(s.Recoveries)-1].Revision
}

func (s *State) findLastRecovery(isMatch func(*Recovery) bool) *Recovery {
	for index := len(s.Recoveries) - 1; index >= 0; index-- {
		if isMatch(&s.Recoveries[index]) {
			return &s.Recoveries[index]
		}
	}
	return nil
}

// ListShardSpans returns the spans that the routing table assigns to shard. They are sorted and do not touch.
func (s *State) ListShardSpans(shard domain.ShardID) (spans []keyspace.Span) {
	for _, route := range s.Routing.Partition(keyspace.Span{}) {
		if route.Shard == shard {
			spans = append(spans, route.Span)
		}
	}
	return spans
}
