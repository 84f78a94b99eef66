package raftgroup

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// A measurement does not show the write buffers. They are limited to 1/bufferDiskDivisor of the disk's capacity
// and 1/bufferFreeDivisor of its free space, but not below minBufferBytes.
const (
	bufferDiskDivisor = 40
	bufferFreeDivisor = 8
	minBufferBytes    = 1 << 20
)

// spaceMonitor measures the node's disk, and holds the last result for the loop.
type spaceMonitor struct {
	loop    *eventloop.Loop
	account *diskspace.Account
	buffers *engine.Pool

	usage                   diskspace.Usage
	measurementTime         time.Duration
	isMeasuring, hasBallast bool
	// unmeasuredBytes is the size of the entries that followers have accepted since the measurement of usage began.
	unmeasuredBytes int64
}

// GetDiskUsage returns the last measurement of the node's disk.
func (h *Host) GetDiskUsage() diskspace.Usage { return h.space.usage }

// IsNearFull is that of diskspace.Usage.
func (h *Host) IsNearFull() bool { return h.space.usage.IsNearFull() }

// IsLowOnSpace is that of diskspace.Usage.
func (h *Host) IsLowOnSpace() bool { return h.space.usage.IsLowOnSpace() }

// startMeasurement runs in each tick. One second of writes can cross several floors of a small disk, so
// only a disk that is not low on space is measured less often.
func (m *spaceMonitor) startMeasurement() {
	if m.isMeasuring || (m.hasBallast && !m.usage.IsLowOnSpace() && m.loop.GetTime()-m.measurementTime < maintenanceInterval) {
		return
	}
	m.isMeasuring, m.measurementTime = true, m.loop.GetTime()
	usage, hasBallast, measuredBytes := m.usage, m.hasBallast, m.unmeasuredBytes
	m.loop.RunInBackground(func() {
		if !hasBallast {
			hasBallast, _ = m.account.CreateBallast() // The next measurement tries again.
		}
		usage = m.account.MeasureUsage()
	}, func() {
		m.isMeasuring, m.hasBallast = false, hasBallast
		m.unmeasuredBytes -= measuredBytes
		m.setUsage(usage)
	})
}

// measureUsage returns a new measurement.
func (m *spaceMonitor) measureUsage(task *eventloop.Task) (usage diskspace.Usage) {
	task.RunInBackground(func() { usage = m.account.MeasureUsage() })
	return usage
}

func (m *spaceMonitor) setUsage(usage diskspace.Usage) {
	if m.usage = usage; usage.TotalBytes > 0 {
		m.buffers.SetDiskSpace(min(usage.TotalBytes/bufferDiskDivisor, max(usage.FreeBytes/bufferFreeDivisor, minBufferBytes)), usage.IsLowOnSpace())
	}
}
