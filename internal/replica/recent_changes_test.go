package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestOnlyTheLeaderKeepsChangesInMemory(t *testing.T) {
	c := startCluster(t)
	first, last := c.putKey(), c.putKey()
	request := &wire.ChangesRequest{Target: testTarget, Span: testSpan, After: first, Closed: last}
	recent, stored := c.callNode(c.leader, request).(*wire.ChangesReply), c.callNode(c.followers[0], request).(*wire.ChangesReply)
	require.Len(t, recent.Events, 1)
	require.Equal(t, stored.Events, recent.Events)
	require.Positive(t, recent.HistoryStart)
	require.Less(t, recent.HistoryStart, first)
	require.Zero(t, stored.HistoryStart)
}
