package catalogstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func newStateWithMovedPods(t *testing.T) *cluster.State {
	state := *newTestState(t, StartMove{Span: podSpan, Source: 1, Destination: 2}, DecideMove{Move: 1, Phase: cluster.MoveCommitted}, FinishMove{Move: 1, Shard: 1})
	state.FormatVersion = codec.Version4
	return &state
}

func TestRecoveryRequiresThePlannedSpans(t *testing.T) {
	state, command := newStateWithMovedPods(t), RecoverShard{Shard: 2, Nodes: []domain.NodeID{4}, HasSpans: true}
	_, _, err := applyChecked(t, state, command)
	require.ErrorContains(t, err, "a move has changed the keys")
	command.Spans = []keyspace.Span{podSpan}
	applyAll(t, state, command)
}

func TestFillExcludesMovesAndIngests(t *testing.T) {
	state := applyAll(t, newStateWithMovedPods(t), RecoverShard{Shard: 2, Nodes: []domain.NodeID{4}, IsRestoring: true})
	for _, command := range []Command{StartMove{Span: podSpan, Source: 4, Destination: 3}, StartMove{Span: eventSpan, Source: 1, Destination: 4}, BeginIngest{ID: 1}} {
		_, _, err := applyChecked(t, state, command)
		require.ErrorIs(t, err, ErrConflict, "%#v", command)
		applyAll(t, state, FinishFill{Shard: 2}, command)
	}
}

func TestRecoveryExpiresOnlyTheRecoveredSpans(t *testing.T) {
	state := newStateWithMovedPods(t)
	state.FormatVersion = codec.Version5
	state = applyAll(t, state, RecoverShard{Shard: 2, Nodes: []domain.NodeID{4}})
	require.Zero(t, state.GetShardCompactRevision(state.LastShardID), "it would also apply to spans that move to the successor")
	require.True(t, state.IsReplacedRevision(podSpan, 1))
	require.False(t, state.IsReplacedRevision(eventSpan, 1))
}
