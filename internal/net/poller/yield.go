package poller

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
)

// isSchedulerSaturated is the result of the last call of Yielder.YieldIfSaturated in this process.
var isSchedulerSaturated atomic.Bool

// Yielder belongs to a goroutine that calls Sleep, and thus never returns to the scheduler.
//
// The goroutines that it wakes wait in its processor's run queue until an idle processor steals them. During a
// garbage collection none is idle: each runs a mark worker, which yields only to the global run queue. They would
// then wait 10 to 20 ms for a preemption. journal/collector-latency.md has the measurements.
type Yielder struct{ samples []metrics.Sample }

// NewYielder returns a Yielder for one goroutine.
func NewYielder() Yielder {
	return Yielder{[]metrics.Sample{
		{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/not-in-go:goroutines"}, {Name: "/sched/gomaxprocs:threads"},
	}}
}

// YieldIfSaturated moves the caller to the global run queue if a goroutine is runnable and no processor is idle.
// An unconditional yield would wake a thread each time.
func (y Yielder) YieldIfSaturated() {
	metrics.Read(y.samples)
	runnableCount, busyCount := y.samples[0].Value.Uint64(), y.samples[1].Value.Uint64()+y.samples[2].Value.Uint64()
	isSchedulerSaturated.Store(runnableCount > 0 && busyCount >= y.samples[3].Value.Uint64())
	repeatYield()
}

// repeatYield spreads the goroutines that a Yielder has left in one run queue over the processors.
func repeatYield() {
	if isSchedulerSaturated.Load() {
		runtime.Gosched()
	}
}
