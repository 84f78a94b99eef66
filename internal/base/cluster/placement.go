package cluster

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// PlacementRule constrains the shards that may own the keys under Prefix.
type PlacementRule struct {
	// Prefix is a key prefix, such as "/registry/events/".
	Prefix string `json:"prefix"`
	// End, if not empty, makes the rule cover the keys in [Prefix, End) instead.
	End string `json:"end,omitempty"`
	// Shards, if not empty, pins the keys to these shards.
	Shards []domain.ShardID `json:"shards,omitempty"`
	// IsExclusive reserves Shards: they own only keys that a rule pins to them.
	IsExclusive bool `json:"is_exclusive,omitempty"`
	// SpreadCount, if positive, is the number of shards to spread the keys over.
	SpreadCount int `json:"spread_count,omitempty"`
	// ParentShards, if not empty, are those that the operator chose for the keys before a split. Some may no longer exist.
	ParentShards []domain.ShardID `json:"parent_shards,omitempty" since:"5"`
}

// GetSpan returns the keys that the rule covers.
func (r PlacementRule) GetSpan() keyspace.Span {
	if r.End != "" {
		return keyspace.Span{Start: r.Prefix, End: r.End}
	}
	return keyspace.NewPrefixSpan(r.Prefix)
}

// MovePhase is the catalog's decision about a move. It changes once, from MoveCopying.
type MovePhase string

// The phases of a move.
const (
	MoveCopying   MovePhase = "copying"
	MoveCommitted MovePhase = "committed"
	MoveAborted   MovePhase = "aborted"
)

// Move transfers a span between two shards. A shard has at most one move that it has not finished.
type Move struct {
	ID          domain.MoveID  `json:"id"`
	Span        keyspace.Span  `json:"span"`
	Source      domain.ShardID `json:"source"`
	Destination domain.ShardID `json:"destination"`
	Phase       MovePhase      `json:"phase"`
	// RoutingVersion is the catalog version that committed the move, or zero.
	RoutingVersion uint64 `json:"routing_version,omitempty"`
	// IsSourceFinished reports that the source has released or aborted the move.
	IsSourceFinished bool `json:"is_source_finished,omitempty"`
	// IsDestinationFinished reports that the destination has activated or aborted the move.
	IsDestinationFinished bool `json:"is_destination_finished,omitempty"`
	// Reason tells the operator why the move was started.
	Reason string `json:"reason,omitempty"`
}

// IsActiveOn reports whether shard takes part in the move and has not finished it.
func (m *Move) IsActiveOn(shard domain.ShardID) bool {
	return (shard == m.Source && !m.IsSourceFinished) || (shard == m.Destination && !m.IsDestinationFinished)
}

// FindMove returns the move with the given ID, or nil if both of its shards have finished it.
func (s *State) FindMove(id domain.MoveID) *Move {
	return findByID(s.Moves, id, func(move *Move) domain.MoveID { return move.ID })
}

// FindActiveMove returns the move that shard has not finished, or nil.
func (s *State) FindActiveMove(shard domain.ShardID) *Move {
	for index := range s.Moves {
		if s.Moves[index].IsActiveOn(shard) {
			return &s.Moves[index]
		}
	}
	return nil
}

// HasReplicaOn reports whether node hosts a replica of the shard, which may be leaving.
func (s *Shard) HasReplicaOn(node domain.NodeID) bool {
	return slices.ContainsFunc(s.Replicas, func(replica Replica) bool { return replica.ID.GetNode() == node })
}

// MinRedundantCount is the lowest number of voters, or of zones, of which a majority survives any one.
const MinRedundantCount = 3

// ZonedCoordinatorCount is two coordinators in each of three zones. Unlike five, they need no operator if a machine restarts beside a lost zone.
const ZonedCoordinatorCount = 6

// ListGeneralShards returns the data shards that are not draining and that none of rules reserves.
func (s *State) ListGeneralShards(rules []PlacementRule) (shards []domain.ShardID) {
	for _, shard := range s.Shards {
		isReserved := slices.ContainsFunc(rules, func(rule PlacementRule) bool { return rule.IsExclusive && slices.Contains(rule.Shards, shard.ID) })
		if shard.ID != domain.CatalogShard && !shard.IsDraining && !isReserved {
			shards = append(shards, shard.ID)
		}
	}
	return shards
}
