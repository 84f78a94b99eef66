package measure

import (
	"syscall"
	"time"
)

// ReadCPUTime returns the user and system time of the process. It is not deterministic, so protocol code must not call it.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ProcessCPU measures the CPU time of this process.
type ProcessCPU struct{}

// GetTime returns ReadCPUTime.
func (ProcessCPU) GetTime() time.Duration { return ReadCPUTime() }

// Compute keeps one thread busy for duration, and returns the percentage of one CPU that the process got meanwhile.
func (ProcessCPU) Compute(duration time.Duration) int64 {
	startTime, startCPUTime := time.Now(), ReadCPUTime()
	for time.Since(startTime) < duration {
		continue
	}
	return int64(100 * (ReadCPUTime() - startCPUTime) / time.Since(startTime))
}
