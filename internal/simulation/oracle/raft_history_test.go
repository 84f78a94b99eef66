package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestRaftHistoryFindsEachViolation(t *testing.T) {
	type event struct {
		from, to, term uint64
		restartCount   int
		kind           raftpb.MessageType
		isRejection    bool
		// data, unless empty, adds an entry of term at index 5.
		data string
	}
	recordEvent := func(history *RaftHistory, e event) error {
		message := &raftpb.Message{Type: &e.kind, To: &e.to, Term: &e.term, Reject: &e.isRejection}
		if e.data != "" {
			message.Entries = []*raftpb.Entry{{Index: new(uint64(5)), Term: &e.term, Data: []byte(e.data)}}
		}
		return history.RecordMessage(RaftReplica{e.from, e.restartCount}, e.term, message)
	}
	validEvents := []event{
		{from: 1, to: 2, term: 3, kind: raftpb.MsgVote},
		{from: 2, to: 1, term: 3, kind: raftpb.MsgVoteResp},
		{from: 2, to: 1, term: 3, kind: raftpb.MsgVoteResp, restartCount: 1},
		{from: 2, to: 3, term: 3, kind: raftpb.MsgVoteResp, isRejection: true},
		{from: 1, term: 3, kind: raftpb.MsgApp, data: "committed"},
		{from: 1, term: 3, kind: raftpb.MsgStorageApply, data: "committed"},
		{from: 3, term: 2, kind: raftpb.MsgApp, data: "from a deposed leader"},
	}
	for expected, last := range map[string]event{
		"replica 2 voted for 1 and 3": {from: 2, to: 3, term: 3, kind: raftpb.MsgVoteResp},
		"replica 1 voted for 1 and 3": {from: 1, to: 3, term: 3, kind: raftpb.MsgVoteResp},
		"both lead term 3":            {from: 2, term: 3, kind: raftpb.MsgHeartbeat},
		"leads term 3 again":          {from: 1, term: 3, kind: raftpb.MsgHeartbeat, restartCount: 1},
		"two different entries":       {from: 2, term: 3, kind: raftpb.MsgStorageAppend, data: "other"},
		"an entry of term 4 replaces": {from: 2, term: 4, kind: raftpb.MsgStorageAppend, data: "other"},
		"an entry of term 2 replaces": {from: 3, term: 2, kind: raftpb.MsgStorageApply, data: "from a deposed leader"},
	} {
		history := NewRaftHistory()
		for _, valid := range validEvents {
			require.NoError(t, recordEvent(history, valid))
		}
		require.ErrorContains(t, recordEvent(history, last), expected)
	}
}
