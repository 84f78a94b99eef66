package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func TestKnownIssueRecoveryInFormat4CompactsSpansThatArriveLater(t *testing.T) {
	checkHistory := func(version codec.Version) error {
		state := newStateWithMovedPods(t)
		state.FormatVersion = version
		state = applyAll(t, state, RecoverShard{Shard: 2, Nodes: []domain.NodeID{4}})
		state.FormatVersion = codec.Version5
		if revision := state.GetShardCompactRevision(state.LastShardID); revision > state.GetShardCompactRevision(1) {
			return fmt.Errorf("a move from shard 1 to the successor discards the history below revision %d", revision)
		}
		return nil
	}
	require.NoError(t, checkHistory(codec.Version5))
	knownissue.ExpectFailure(t, checkHistory(codec.Version4), "discards the history")
}

func TestKnownIssueReadsOfAnUndoMakeAnAdminCallTooOldInFormat4(t *testing.T) {
	runAdminCall := func(version codec.Version) error {
		s := newTestStore(t)
		s.state.FormatVersion = version
		var since uint64
		// A gateway reads the format version with ReserveRevisions. Only the last read is concurrent with the call.
		for number := range uint64(maxReceiptCount + 1) {
			since = s.state.Version
			require.NoError(t, s.applyProposal(2+number, since, ReserveRevisions{}).getError())
		}
		return s.applyProposal(1, since, newPinCommand(podSpan, 1)).getError()
	}
	require.NoError(t, runAdminCall(codec.Version5))
	knownissue.ExpectFailure(t, runAdminCall(codec.Version4), "too old")
}
