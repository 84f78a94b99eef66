package cluster

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// Recovery records that the operator has replaced a shard without a majority by a new one.
//
// The successor has a new ID, so no term, vote or log entry of the old group means anything to it. The old group
// may still regain a majority on nodes with a stale view. It can close no revision from Revision on, because the
// sequencer issues those only to nodes whose view has this record, and such a node has stopped its replica.
type Recovery struct {
	Shard wire.ShardID `json:"shard"`
	// Nodes hosted its replicas. It is empty after a recovery of the catalog.
	Nodes []wire.NodeID `json:"nodes,omitempty"`
	// Successor is zero if the shard was dropped without one.
	Successor wire.ShardID `json:"successor"`
	// Source is the replica of Shard whose data the successor starts with, or zero for an empty successor.
	Source wire.ReplicaID `json:"source,omitempty"`
	// Spans have no history below Revision, which is above every revision issued before the recovery.
	Spans    []keyspace.Span `json:"spans,omitempty"`
	Revision wire.Revision   `json:"revision"`
	// LastMoveID is that of the catalog. Spans reflects all moves through it.
	LastMoveID wire.MoveID `json:"last_move_id"`
}

// FindRecovery returns the last recovery that has replaced shard, or nil.
func (s *State) FindRecovery(shard wire.ShardID) *Recovery {
	return s.findLastRecovery(func(r *Recovery) bool { return r.Shard == shard })
}

// FindOrigin returns the recovery that has created the data shard successor, or nil.
func (s *State) FindOrigin(successor wire.ShardID) *Recovery {
	return s.findLastRecovery(func(r *Recovery) bool { return r.Successor == successor && successor != wire.CatalogShard })
}

// GetRecoveryRevision returns the revision below which lists and watches of span have expired, or zero.
func (s *State) GetRecoveryRevision(span keyspace.Span) wire.Revision {
	if last := s.findLastRecovery(func(r *Recovery) bool { return slices.ContainsFunc(r.Spans, span.Overlaps) }); last != nil {
		return last.Revision
	}
	return 0
}

// GetLastRecoveryRevision returns the highest Recovery.Revision, or zero.
func (s *State) GetLastRecoveryRevision() wire.Revision {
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
func (s *State) ListShardSpans(shard wire.ShardID) (spans []keyspace.Span) {
	for _, route := range s.Routing.Partition(keyspace.Span{}) {
		if route.Shard == shard {
			spans = append(spans, route.Span)
		}
	}
	return spans
}
