package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/wire"
)

func TestReplayReadsManyShardsInParallel(t *testing.T) {
	const spanCount, eventCount = 60, 30_000
	m := newModel(t, 1, Options{CatchUpBytesPerSecond: 1 << 40})
	for namespace := range spanCount {
		m.routing = m.routing.Assign(getNamespaceSpan(100+namespace), wire.ShardID(1+namespace%modelShardCount))
	}
	m.updateState(func(state *cluster.State) { state.Routing = m.routing })
	for range eventCount {
		m.put(100 + m.Random.IntN(spanCount))
	}
	w := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	// A read takes 2 ms of simulated time on average, and the replay needs at least 450 reads.
	require.True(t, m.RunUntil(300*time.Millisecond, func() bool { return w.eventCount == eventCount }), "%d events", w.eventCount)
}
