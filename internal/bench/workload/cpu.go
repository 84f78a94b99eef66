package workload

import (
	"os"
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

// cpuMeter measures this process and the servers. A process that exits keeps the CPU time
// of its last sample.
type cpuMeter struct {
	serverPIDs  []int
	start       time.Time
	first, last map[int]float64
}

func newCPUMeter(serverPIDs []int) *cpuMeter {
	m := &cpuMeter{serverPIDs: serverPIDs, start: time.Now(), first: map[int]float64{}, last: map[int]float64{}}
	m.takeSample()
	return m
}

func (m *cpuMeter) takeSample() {
	for _, pid := range append([]int{os.Getpid()}, m.serverPIDs...) {
		if seconds, err := metrics.ReadCPUSeconds(pid); err == nil {
			if _, exists := m.first[pid]; !exists {
				m.first[pid] = seconds
			}
			m.last[pid] = seconds
		}
	}
}

func (m *cpuMeter) fillReport(report *Report) {
	m.takeSample()
	elapsed := time.Since(m.start).Seconds()
	getCores := func(pid int) float64 { return (m.last[pid] - m.first[pid]) / elapsed }
	report.GeneratorCores, report.ServerCoresByPID = getCores(os.Getpid()), map[int]float64{}
	for _, pid := range m.serverPIDs {
		report.ServerCoresByPID[pid] = getCores(pid)
		report.ServerCores += getCores(pid)
	}
}
