package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWindowServesShardsInTurn(t *testing.T) {
	window := nodeWindow{messages: []sentMessage{{shard: 1, lastIndex: 7, byteCount: MaxAppendBytes}}}
	window.recordResponse(1, 6, false)
	require.False(t, window.admitMessage(2, MaxAppendBytes, 0))
	require.False(t, window.admitMessage(3, MaxAppendBytes, 0))
	window.recordResponse(1, 7, false)
	require.False(t, window.admitMessage(1, MaxAppendBytes, 0))
	require.True(t, window.admitMessage(2, MaxAppendBytes, 0))
	require.True(t, window.admitMessage(1, MaxAppendBytes, 2*waitTimeout), "shard 3 has stopped asking")
}
