package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

func TestCatchUpWindowServesShardsInTurn(t *testing.T) {
	window := catchUpWindow{messages: []catchUpMessage{{shard: 1, lastIndex: 7, byteCount: maxAppendBytes}}}
	window.recordResponse(&raftMessage{PeerHeader: raftstore.PeerHeader{Shard: 1}, Index: 6})
	require.False(t, window.admitMessage(2, maxAppendBytes, 0))
	require.False(t, window.admitMessage(3, maxAppendBytes, 0))
	window.recordResponse(&raftMessage{PeerHeader: raftstore.PeerHeader{Shard: 1}, Index: 7})
	require.False(t, window.admitMessage(1, maxAppendBytes, 0))
	require.True(t, window.admitMessage(2, maxAppendBytes, 0))
	require.True(t, window.admitMessage(1, maxAppendBytes, 2*catchUpWaitTimeout), "shard 3 has stopped asking")
}
