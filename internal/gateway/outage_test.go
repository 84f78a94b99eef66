package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

func TestManyDeadShardsHoldNoMemoryThatOtherListsNeed(t *testing.T) {
	const deadShardCount = 40
	s := newSyntheticStore(t, Options{ListMemoryBytes: 64 << 20}, newIncompressibleValue())
	s.updateState(func(state *cluster.State) {
		for shard := firstDeadShard; shard < firstDeadShard+deadShardCount; shard++ {
			state.Routing = state.Routing.Assign(getNamespaceSpan(shard), domain.ShardID(shard))
		}
	})
	for index := range 3000 {
		s.startList(ListRequest{Span: getNamespaceSpan(firstDeadShard + index%deadShardCount), Limit: 500}, time.Millisecond)
		if s.RunFor(10 * time.Millisecond); index%100 == 99 {
			require.Less(t, s.measureList(ListRequest{Span: getNamespaceSpan(smallNamespace)}), unresponsiveTimeout)
			require.Less(t, s.measureList(ListRequest{Span: getNamespaceSpan(1), Limit: 500}), unresponsiveTimeout)
		}
	}
}

func TestFewListsWaitForAShardThatIsDown(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.deadShard = 3
	var calls []*listCall
	for range 300 {
		calls = append(calls, s.startList(ListRequest{Span: podsSpan, Limit: 500}, time.Millisecond))
	}
	countWaitingLists := func() (count int) {
		s.RunFor(2 * refreshInterval)
		for _, call := range calls {
			if !call.isDone {
				count++
			} else {
				require.ErrorIs(t, call.err, ErrShardDown)
			}
		}
		return count
	}
	s.outageDuration = shardclient.OutageTimeout - time.Millisecond
	require.Equal(t, len(calls), countWaitingLists())
	s.outageDuration = shardclient.OutageTimeout
	require.Equal(t, 1, countWaitingLists())
	require.ErrorIs(t, s.runList(ListRequest{Span: getNamespaceSpan(2)}).err, ErrShardDown)
	require.NoError(t, s.runList(ListRequest{Span: getNamespaceSpan(1)}).err)
}
