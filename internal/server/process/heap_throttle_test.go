package process

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapThrottleForcesCollectionsOnlyAboveTheMemoryBudget(t *testing.T) {
	const transferCount = 3
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1))
	countForcedCollections := func(throttle *heapThrottle) int {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range transferCount {
			throttle.throttleTransfer(heapCheckBytes)
		}
		runtime.ReadMemStats(&after)
		return int(after.NumForcedGC - before.NumForcedGC)
	}
	require.Equal(t, transferCount, countForcedCollections(&heapThrottle{}))
	throttle := newHeapThrottle(memoryBudget{limit: 64 << 30})
	throttle.maxExcessBytes = 0
	require.Zero(t, countForcedCollections(throttle), "only GOMEMLIMIT is exceeded")
}
