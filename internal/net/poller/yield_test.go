package poller

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestYielderRunsAWaitingGoroutineIfNoProcessorIsIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	yielder := NewYielder()
	var hasRun atomic.Bool
	go hasRun.Store(true)
	// The scheduler sometimes prefers the global run queue, and then resumes the caller.
	for range 3 {
		yielder.YieldIfSaturated()
	}
	require.True(t, hasRun.Load())
}
