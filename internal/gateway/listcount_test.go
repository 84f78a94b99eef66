package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestListsOfManyPartsShareABoundedNumberOfTasks(t *testing.T) {
	const listCount, partCount = 200, 64
	s := newSyntheticStore(t, Options{ListMemoryBytes: 16 << 20}, newIncompressibleValue())
	s.updateState(func(state *cluster.State) {
		for index := range partCount {
			span := keyspace.Span{Start: s.keyValues[100*index].Key, End: s.keyValues[100*(index+1)].Key}
			state.Routing = state.Routing.Assign(span, domain.ShardID(1+index%8))
		}
	})
	var calls []*listCall
	for range listCount {
		calls = append(calls, s.startList(ListRequest{Span: podsSpan, Limit: 150}, time.Millisecond))
	}
	s.RunFor(2 * time.Millisecond)
	require.Less(t, s.gateway.GetStatistics().QueuedScans, 2*listCount)
	s.node.Run(calls[0].Close)
	s.waitForLists(calls[1:]...)
	for _, call := range calls[1:] {
		require.NoError(t, call.err)
		require.Equal(t, 150, call.keyCount)
	}
	require.Zero(t, s.gateway.admission.extraTaskCount)
}
