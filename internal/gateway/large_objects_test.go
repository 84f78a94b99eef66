package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestLargeObjectsFromManySlowShardsStayNearTheMemoryLimit(t *testing.T) {
	const memoryBytes, shardCount, keysPerShard = 12 << 20, 40, 3
	s := newSyntheticStore(t, Options{ListMemoryBytes: memoryBytes}, make([]byte, 3<<19))
	s.scanDelay = 2 * slowScanTimeout
	getSpan := func(index int) keyspace.Span {
		return keyspace.Span{Start: s.keyValues[index*keysPerShard].Key, End: s.keyValues[(index+1)*keysPerShard].Key}
	}
	s.updateState(func(state *cluster.State) {
		for index := range shardCount {
			state.Routing = state.Routing.Assign(getSpan(index), domain.ShardID(index+10))
		}
	})
	var calls []*listCall
	for index := range 4 * shardCount {
		calls = append(calls, s.startList(ListRequest{Client: ClientID(index), Span: getSpan(index % shardCount), IsStream: index%3 == 0}, time.Second))
	}
	var peakBytes int64
	s.RunUntil(time.Minute, func() bool {
		peakBytes = max(peakBytes, s.gateway.admission.memory.root.GetUsed())
		return false
	})
	require.LessOrEqual(t, peakBytes, int64(memoryBytes+maxKeyValueBytes))
	s.waitForLists(calls...)
	for _, call := range calls {
		require.NoError(t, call.err)
		require.Equal(t, keysPerShard, call.keyCount)
	}
}
