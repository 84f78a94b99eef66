package engine

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchMemoryIsReusedOnlyAfterItsLastReference(t *testing.T) {
	const size, offset = reusedBatchSize / 4, 1000
	memory := newBatchMemory(2 * reusedBatchSize)
	value := memory.allocateBytes(size)[offset : offset+1]
	value[0] = 1
	runtime.GC()
	runtime.GC()
	require.Equal(t, size, cap(memory.allocateBytes(size)))
	runtime.KeepAlive(value)
	require.Eventually(t, func() bool {
		runtime.GC()
		return len(memory) == 1
	}, 10*time.Second, time.Millisecond)
	require.EqualValues(t, 1, memory.allocateBytes(size)[:size][offset])
}
