package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/raftgroup/latency"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

func TestFormat5CarriesValuesInTheFieldsOfV050(t *testing.T) {
	for _, test := range []struct {
		message            raftMessage
		commit, rejectHint uint64
	}{
		{raftMessage{Type: int32(raftpb.MsgPreVote), Applied: wal.Position{Index: 7, Term: 3}}, 7, 3},
		{raftMessage{Type: int32(raftpb.MsgPreVoteResp), Applied: wal.Position{Index: 7, Term: 3}}, 7, 3},
		{raftMessage{Type: int32(raftpb.MsgHeartbeatResp), FollowerReport: latency.FollowerReport{QuorumLatency: 900}}, 0, 900},
		{raftMessage{Type: int32(raftpb.MsgAppResp), Commit: 4, RejectHint: 5}, 4, 5},
	} {
		encoded, err := codec.AppendInVersion(nil, codec.Version5, &test.message)
		require.NoError(t, err)
		var decoded raftMessage
		var raw untranslatedMessage
		require.NoError(t, codec.Decode(encoded, &decoded))
		require.NoError(t, codec.Decode(encoded, &raw))
		require.Equal(t, test.message, decoded)
		require.Equal(t, []uint64{test.commit, test.rejectHint}, []uint64{raw.Commit, raw.RejectHint})
	}
}

type untranslatedMessage struct{ raftMessage }

func (m *untranslatedMessage) Code(c *codec.Codec) { m.codeCommonFields(c, &m.Commit, &m.RejectHint) }
