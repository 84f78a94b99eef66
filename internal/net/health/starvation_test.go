package health

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// fakeCPU uses usedPercent of one CPU, and a probe gets availablePercent.
type fakeCPU struct {
	node                                        *world.Node
	usedPercent, availablePercent, quotaPercent int64
}

func (c *fakeCPU) GetQuotaPercent() int64 { return cmp.Or(c.quotaPercent, 100) }

func (c *fakeCPU) GetTime() time.Duration {
	return c.node.GetTime() * time.Duration(c.usedPercent) / 100
}
func (c *fakeCPU) Compute(time.Duration) int64 { return c.availablePercent }

// startDetector returns a detector that needs probes while it is starved, and a function that runs it with pauses of 90 ms in each 100.
func startDetector(t *testing.T, cpu *fakeCPU) (w *world.World, d *starvationDetector, runWithPauses func(time.Duration)) {
	w = world.New(1)
	t.Cleanup(w.Close)
	cpu.node = w.StartNode(1)
	d = &starvationDetector{loop: cpu.node.Loop, cpu: cpu, needsProbes: func() bool { return d.isStarved }}
	cpu.node.Run(d.scheduleSample)
	return w, d, func(duration time.Duration) {
		for range duration / tickInterval {
			cpu.node.Pause(tickInterval * 9 / 10)
			w.RunFor(tickInterval)
		}
	}
}

func TestProcessThatIsLateThroughItsOwnWorkIsNotStarved(t *testing.T) {
	for _, quotaPercent := range []int64{100, 25} {
		_, d, runWithPauses := startDetector(t, &fakeCPU{usedPercent: quotaPercent, quotaPercent: quotaPercent})
		runWithPauses(time.Minute)
		require.False(t, d.isStarved)
		require.True(t, d.isBusy())
	}
}

func TestStarvationLastsWithoutLatenessUntilAProbePasses(t *testing.T) {
	for _, isCPUReturned := range []bool{true, false} {
		cpu := &fakeCPU{usedPercent: 10, availablePercent: 10}
		w, d, runWithPauses := startDetector(t, cpu)
		runWithPauses(5 * time.Second)
		require.False(t, w.RunUntil(time.Minute, func() bool { return !d.isStarved }))
		timeout := maxProbePeriod
		if isCPUReturned {
			cpu.availablePercent, timeout = 30, 2*probeInterval
		}
		require.True(t, w.RunUntil(timeout, func() bool { return !d.isStarved }))
	}
}
