package process

import (
	"io/fs"
	"os"
	"path"
	"runtime"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/measure"
)

// cpuWindow is the shortest period over which a cpuMeter averages.
const cpuWindow = 2 * time.Second

// cpuMeter measures the CPU utilization of the process. It belongs to the event loop.
type cpuMeter struct {
	coreCount float64
	// The current window began at startTime, when the process had used startCPUTime.
	startTime    time.Time
	startCPUTime time.Duration
	percent      int64
}

// newCPUMeter must precede any change of GOMAXPROCS, whose initial value is the number of usable cores.
func newCPUMeter() *cpuMeter {
	return &cpuMeter{coreCount: detectCoreCount(os.DirFS("/"), min(runtime.GOMAXPROCS(0), runtime.NumCPU())), startTime: time.Now()}
}

// detectCoreCount returns maxProcs, or the quota of the process's control group if that is less. The
// runtime rounds a quota up, to at least 2.
func detectCoreCount(root fs.FS, maxProcs int) float64 {
	coreCount := float64(maxProcs)
	for _, name := range listControlGroupFiles(root, "", "cpu.max") {
		var quota, period float64
		if scanFile(root, name, "%f %f", &quota, &period) {
			coreCount = min(coreCount, quota/period)
		}
	}
	for _, name := range listControlGroupFiles(root, "cpu", "cpu.cfs_quota_us") {
		var quota, period float64
		if scanFile(root, name, "%f", &quota) && quota > 0 && scanFile(root, path.Join(path.Dir(name), "cpu.cfs_period_us"), "%f", &period) {
			coreCount = min(coreCount, quota/period)
		}
	}
	return coreCount
}

// getPercent returns the utilization in the last complete window.
func (m *cpuMeter) getPercent() int64 {
	if elapsed := time.Since(m.startTime); elapsed >= cpuWindow {
		cpuTime := measure.ReadCPUTime()
		m.percent = int64(100 * float64(cpuTime-m.startCPUTime) / float64(elapsed) / m.coreCount)
		m.startTime, m.startCPUTime = m.startTime.Add(elapsed), cpuTime
	}
	return m.percent
}
