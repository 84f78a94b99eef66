package health

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// A starvationDetector tells whether the machine withholds CPU time from the process, from the lateness of a timer. A loop
// that is late through its own work uses a whole CPU or its quota, and would pass that work to the next gateway with its clients.
//
//	running  The initial state.
//	starved  The timer is late by starvedLateness on average, counting only samples in which the process used little CPU time.
//	         The state ends at half of that, unless a probe has just failed.
//
// A gateway without clients needs too little CPU time to be late. A probe, which computes for probeDuration, then replaces them.
// journal/cpu-shortage.md has the measurements.
const (
	starvedLateness = 25 * time.Millisecond
	// A process that is late by busyLateness on average, for any reason, takes no clients from a starved one.
	busyLateness = starvedLateness / 3
	// maxCountedLateness keeps single pauses below starvedLateness.
	maxCountedLateness = 100 * time.Millisecond
	// Each sample has the weight 1/latenessSampleCount in the moving averages.
	latenessSampleCount = 16
	// minBusyCPUPercent is the share of one CPU, or of a smaller quota, that a process which gets all its CPU time reaches when it is never idle.
	minBusyCPUPercent = 70

	probeDuration, probeInterval = 200 * time.Millisecond, time.Second
	// maxProbePeriod ends the probes of a process whose limit is unknown to it.
	maxProbePeriod = 5 * time.Minute
)

// CPU is the processor time of a real process.
type CPU interface {
	// GetTime returns the CPU time of all threads.
	GetTime() time.Duration
	// GetQuotaPercent returns the percentage of one CPU that the process is allowed to use, at most 100.
	GetQuotaPercent() int64
	// Compute keeps one thread busy for duration, and returns the percentage of one CPU that the process got meanwhile.
	Compute(duration time.Duration) int64
}

type starvationDetector struct {
	loop *eventloop.Loop
	// cpu is nil if events take no time, as in a simulation.
	cpu CPU
	// needsProbes reports whether the gateway has no clients because it ran too rarely.
	needsProbes func() bool
	isStarved   bool

	// lateness, withheldLateness and cpuPercent are moving averages.
	lateness, withheldLateness time.Duration
	cpuPercent                 int64
	// interval is the time between the previous sample and the next.
	interval time.Duration

	// probeStartTime is zero, or the time since which needsProbes holds. A probe passes if it gets requiredCPUPercent.
	probeStartTime, nextProbeTime time.Duration
	requiredCPUPercent            int64
	hasProbeFailed                bool
}

// scheduleSample varies the interval, because a fixed one could stay in phase with the period of a CPU quota.
func (d *starvationDetector) scheduleSample() {
	const minInterval, step = tickInterval / 2, tickInterval * 618 / 1000
	d.interval = minInterval + (d.interval-minInterval+tickInterval+step)%tickInterval
	startTime, startCPUTime := d.loop.GetTime(), d.getCPUTime()
	d.loop.RunAfter(d.interval, func() {
		elapsed := d.loop.GetTime() - startTime
		d.addSample(min(elapsed-d.interval, maxCountedLateness), int64(100*(d.getCPUTime()-startCPUTime)/elapsed))
		d.runProbe()
		d.scheduleSample()
	})
}

func (d *starvationDetector) getCPUTime() time.Duration {
	if d.cpu == nil {
		return 0
	}
	return d.cpu.GetTime()
}

func (d *starvationDetector) getBusyCPUPercent() int64 {
	if d.cpu == nil {
		return minBusyCPUPercent
	}
	return minBusyCPUPercent * d.cpu.GetQuotaPercent() / 100
}

func (d *starvationDetector) addSample(lateness time.Duration, cpuPercent int64) {
	d.lateness += (lateness - d.lateness) / latenessSampleCount
	if d.cpuPercent += (cpuPercent - d.cpuPercent) / 4; lateness >= busyLateness && cpuPercent >= d.getBusyCPUPercent() {
		lateness = 0
	}
	d.withheldLateness += (lateness - d.withheldLateness) / latenessSampleCount
	d.isStarved = d.hasProbeFailed || d.withheldLateness >= starvedLateness || (d.isStarved && d.withheldLateness >= starvedLateness/2)
}

// runProbe requires twice the CPU time that was too little, because a loaded machine may never offer a whole CPU.
func (d *starvationDetector) runProbe() {
	now := d.loop.GetTime()
	if d.cpu == nil || !d.needsProbes() {
		d.probeStartTime, d.hasProbeFailed = 0, false
		return
	}
	if d.probeStartTime == 0 {
		d.probeStartTime, d.requiredCPUPercent = now, min(2*d.cpuPercent, d.getBusyCPUPercent())
	}
	if now >= d.nextProbeTime {
		var cpuPercent int64
		d.nextProbeTime = now + maxProbePeriod // Only one probe runs at a time.
		d.loop.RunInBackground(func() { cpuPercent = d.cpu.Compute(probeDuration) }, func() {
			d.nextProbeTime = d.loop.GetTime() + probeInterval
			d.hasProbeFailed = cpuPercent < d.requiredCPUPercent && d.probeStartTime != 0 && now < d.probeStartTime+maxProbePeriod
		})
	}
}

// isBusy holds sooner and for longer than isStarved, so about equally starved gateways keep their clients.
func (d *starvationDetector) isBusy() bool { return d.isStarved || d.lateness >= busyLateness }
