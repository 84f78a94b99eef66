package raftstore

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// measurementInterval applies to a disk that is not low on space.
const measurementInterval = time.Second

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
	IsMeasuring, hasBallast bool
	// UnmeasuredBytes is the size of the entries that followers have accepted since the measurement of usage began.
	UnmeasuredBytes int64
}

// StartMeasurement runs in each tick. One second of writes can cross several thresholds of a small disk, so
// only a disk that is not low on space is measured less often.
func (m *spaceMonitor) StartMeasurement() {
	if m.IsMeasuring || (m.hasBallast && !m.usage.IsLowOnSpace() && m.loop.GetTime()-m.measurementTime < measurementInterval) {
		return
	}
	m.IsMeasuring, m.measurementTime = true, m.loop.GetTime()
	usage, hasBallast, measuredBytes := m.usage, m.hasBallast, m.UnmeasuredBytes
	m.loop.RunInBackground(func() {
		if !hasBallast {
			hasBallast, _ = m.account.CreateBallast() // The next measurement tries again.
		}
		usage = m.account.MeasureUsage()
	}, func() {
		m.IsMeasuring, m.hasBallast = false, hasBallast
		m.UnmeasuredBytes -= measuredBytes
		m.setUsage(usage)
	})
}

// MeasureUsage returns a new measurement.
func (m *spaceMonitor) MeasureUsage(task *eventloop.Task) (usage diskspace.Usage) {
	task.RunInBackground(func() { usage = m.account.MeasureUsage() })
	return usage
}

func (m *spaceMonitor) setUsage(usage diskspace.Usage) {
	if m.usage = usage; usage.TotalBytes > 0 {
		m.buffers.SetDiskSpace(min(usage.TotalBytes/bufferDiskDivisor, max(usage.FreeBytes/bufferFreeDivisor, minBufferBytes)), usage.IsLowOnSpace())
	}
}

// GetUsage returns the last periodic measurement.
func (m *spaceMonitor) GetUsage() diskspace.Usage { return m.usage }

// GetAccount returns the reservations of the disk. The result is safe on any goroutine.
func (m *spaceMonitor) GetAccount() *diskspace.Account { return m.account }

// GetBufferedBytes returns the size of the write buffers, which no measurement includes.
func (m *spaceMonitor) GetBufferedBytes() int64 { return m.buffers.GetTotalSize() }

// StartAccounting makes flushes and compactions reserve their space, and takes the first measurement.
func (m *spaceMonitor) StartAccounting() {
	m.buffers.SetAccount(m.account)
	m.setUsage(m.account.MeasureUsage())
}

// TryAddUnmeasuredBytes counts byteCount bytes of entries, unless too many have been accepted since the last measurement.
func (m *spaceMonitor) TryAddUnmeasuredBytes(byteCount int64) bool {
	const unmeasuredDivisor = 16
	if !m.usage.HasFreeBytes(unmeasuredDivisor * m.UnmeasuredBytes) {
		return false
	}
	m.UnmeasuredBytes += byteCount
	return true
}
