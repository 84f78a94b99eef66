package metrics

import (
	"fmt"

	"github.com/prometheus/procfs"
)

// ReadCPUSeconds returns the user and system CPU time of a process, from /proc.
func ReadCPUSeconds(pid int) (float64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, fmt.Errorf("read the CPU time of process %d: %w", pid, err)
	}
	stat, err := process.Stat()
	if err != nil {
		return 0, fmt.Errorf("read the CPU time of process %d: %w", pid, err)
	}
	return stat.CPUTime(), nil
}
