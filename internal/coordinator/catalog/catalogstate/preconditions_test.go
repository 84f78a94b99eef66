package catalogstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func newReserveCommand(span keyspace.Span, shards ...domain.ShardID) ReplaceRules {
	return ReplaceRules{Span: span, Rules: []cluster.PlacementRule{{Prefix: span.Start, End: span.End, Shards: shards, IsExclusive: true}}}
}

func TestStateMachineChecksPreconditionsFromVersion4On(t *testing.T) {
	spreadEvents := ReplaceRules{Span: eventSpan, Rules: []cluster.PlacementRule{{Prefix: eventSpan.Start, SpreadCount: 3}}}
	drainNode, movePods := SetNodeDraining{Node: 4, IsDraining: true}, StartMove{Span: podSpan, Source: 1, Destination: 2}
	replicas := newTestState(t).FindShard(1).Replicas
	replace := ReplaceReplica{Shard: 1, Old: replicas[0].ID, Node: 4}
	moveReplica := PlannedReplacement{ReplaceReplica: replace, ExpectedReplicas: replicas, IsOptional: true}
	penalize := SetNodeFailures{Updates: []FailureUpdate{{Node: 4, Failures: cluster.NodeFailures{Penalty: backoff.Penalty{IsActive: true}}}}}
	newTestState(t, moveReplica)
	newTestState(t, newReserveCommand(podSpan, 2), movePods)
	for name, commands := range map[string][]Command{
		"shard on a draining node": {drainNode, AddShards{FirstID: 4, Nodes: [][]domain.NodeID{{4}}}},
		"repeated creation token": {
			AddShards{FirstID: 4, Nodes: [][]domain.NodeID{{4}}, CreationToken: 9}, AddShards{FirstID: 5, Nodes: [][]domain.NodeID{{4}}, CreationToken: 9},
		},
		"drain of the last general shard":  {newReserveCommand(podSpan, 2, 3), SetShardDraining{1, true}},
		"drain below a spread rule":        {spreadEvents, SetShardDraining{3, true}},
		"reservation below a spread rule":  {spreadEvents, newReserveCommand(podSpan, 3)},
		"spread after a drain":             {SetShardDraining{3, true}, spreadEvents},
		"removal before the activation":    {StartMove{Source: 1, Destination: 2}, DecideMove{1, cluster.MoveCommitted}, SetShardDraining{1, true}, RemoveShard{1}},
		"replica on a draining node":       {drainNode, replace},
		"removal of a needed replica":      {ReplaceReplica{Shard: 1, Old: replicas[0].ID}},
		"replica move after another":       {RegisterNode{newNode(5, cluster.RoleStorage)}, ReplaceReplica{1, replicas[1].ID, 5}, moveReplica},
		"replica move to a penalized node": {penalize, moveReplica},
		"replica move during a span move":  {movePods, moveReplica},
		"move against a pin":               {newPinCommand(podSpan, 1), movePods},
		"move to a reserved shard":         {newReserveCommand(keyspace.NewPrefixSpan("/registry/pods/a/"), 2), movePods},
		"merge across a rule":              {newPinCommand(podSpan, 1), MergeRoutes{}},
	} {
		t.Run(name, func(t *testing.T) {
			last := len(commands) - 1
			state := newTestState(t, commands[:last]...)
			_, _, err := ApplyCommand(state, commands[last])
			require.ErrorIs(t, err, ErrConflict)
			for version, expected := range map[codec.Version]error{codec.Version3: nil, codec.Version4: ErrConflict} {
				state.FormatVersion = version
				_, _, err = runCommand(state, Timeline{}, commands[last])
				require.ErrorIs(t, err, expected, "format version %d", version)
			}
		})
	}
}

func TestDrainShardChangesTheRulesInTheSameStep(t *testing.T) {
	state := newTestState(t, newReserveCommand(podSpan, 2, 3), newPinCommand(eventSpan, 1))
	next, _, err := applyChecked(t, state, DrainShard{Shard: 1})
	require.ErrorIs(t, err, ErrConflict)
	require.Same(t, state, next)

	state = applyAll(t, state, DrainShard{Shard: 2})
	require.True(t, state.FindShard(2).IsDraining)
	require.Equal(t, []domain.ShardID{3}, state.Rules[1].Shards)
	require.Len(t, applyAll(t, state, DrainShard{Shard: 3}).Rules, 1)
}
