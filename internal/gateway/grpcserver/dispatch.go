package grpcserver

import (
	"sync/atomic"
	"time"
)

// Between two ticks, a paced worker without a transfer is parked, and any goroutine may borrow it for a turn. Waking a
// thread costs as much as several responses, so Flush wakes as many as the work needs, rather than one for each
// worker. These helpers and the caller of Flush take the parked workers one at a time, so a helper that starts late
// delays nothing. journal/worker-dispatch.md has the measurements.
const (
	// helperWorkDuration is the estimated work for which Flush wakes one helper. It wakes none while all workers
	// together need less than maxLowUtilization cores.
	helperWorkDuration = 500 * time.Microsecond
	maxLowUtilization  = 0.3
	// maxStepDuration is about the cost of a wake-up. With longer steps, as for large values, borrowing saves little.
	maxStepDuration = 30 * time.Microsecond
	// After maxPassCount passes or maxBorrowedWriteSize bytes of output, a borrower wakes the workers that still have work.
	maxPassCount         = 3
	maxBorrowedWriteSize = 768 << 10
	costWindow           = 50 * time.Millisecond
)

// workMeter estimates the duration of posted work. Its unit, a step, is one command or one read of a socket.
type workMeter struct {
	// busyTime and stepCount cover the turns since windowStart, which belongs to the caller of ReadRequests.
	busyTime, stepCount atomic.Int64
	windowStart         time.Duration
	// These results are those of the last window.
	stepDuration     atomic.Int64
	isUtilizationLow atomic.Bool
	// readCount covers the turns since the last tick. Flush has not yet seen postedReadCount, which is its previous value.
	readCount, postedReadCount atomic.Int64
}

func (m *workMeter) recordTurn(duration time.Duration, readCount, commandCount int) {
	m.busyTime.Add(int64(duration))
	m.stepCount.Add(int64(readCount + commandCount))
	m.readCount.Add(int64(readCount))
}

func (m *workMeter) startTick(now time.Duration) {
	if m.postedReadCount.Store(m.readCount.Swap(0)); now-m.windowStart >= costWindow {
		busyTime := m.busyTime.Swap(0)
		m.isUtilizationLow.Store(float64(busyTime) < maxLowUtilization*float64(now-m.windowStart))
		m.stepDuration.Store(busyTime / max(m.stepCount.Swap(0), 1))
		m.windowStart = now
	}
}

// estimateDuration includes the reads of a tick in its first call after startTick.
func (m *workMeter) estimateDuration(commandCount int) time.Duration {
	return time.Duration((int64(commandCount) + m.postedReadCount.Swap(0)) * m.stepDuration.Load())
}

// helperPool holds the goroutines that only borrow workers.
type helperPool struct {
	size int
	// signal is unbuffered, so a send succeeds only if a helper is idle.
	signal      chan struct{}
	activeCount atomic.Int32
}

// activateHelpers raises the number of active helpers to count, if enough are idle.
func (p *helperPool) activateHelpers(count int) {
	for range count - int(p.activeCount.Load()) {
		select {
		case p.signal <- struct{}{}:
			p.activeCount.Add(1)
		default:
		}
	}
}

func (s *Server) runHelper() {
	for {
		select {
		case <-s.helpers.signal:
			s.runParkedWorkers()
			s.helpers.activeCount.Add(-1)
		case <-s.acceptContext.Done():
			return
		}
	}
}

// Flush makes the workers do their queued work, possibly on the calling goroutine. A goroutine other than the
// stream's worker must call it after a batch of calls to Stream methods.
func (s *Server) Flush() {
	commandCount := 0
	for _, w := range s.workers {
		commandCount += w.wakeUnlessParked()
	}
	switch helperCount := int(s.meter.estimateDuration(commandCount) / helperWorkDuration); {
	case commandCount == 0:
	case s.meter.isUtilizationLow.Load():
		s.runParkedWorkers()
	case helperCount > s.helpers.size || time.Duration(s.meter.stepDuration.Load()) > maxStepDuration:
		s.wakeWorkers()
	default:
		s.helpers.activateHelpers(helperCount)
		s.runParkedWorkers()
	}
}

func (s *Server) wakeWorkers() {
	for _, w := range s.workers {
		w.wake()
	}
}

// runParkedWorkers follows each pass in which it has borrowed a worker with another, because a concurrent Flush
// skips a borrowed worker.
func (s *Server) runParkedWorkers() {
	writeLimit := maxBorrowedWriteSize
	for range maxPassCount {
		hasBorrowed := false
		for _, w := range s.workers {
			if writeLimit > 0 && w.tryBorrow() {
				writeLimit, hasBorrowed = w.runBorrowed(writeLimit), true
			}
		}
		if !hasBorrowed && writeLimit > 0 {
			return
		}
	}
	s.wakeWorkers()
}

// wakeUnlessParked returns the number of commands that it leaves to a borrower.
func (w *worker) wakeUnlessParked() (commandCount int) {
	if !w.hasPostedWork.Load() {
		return 0
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isWaiting && w.isParked {
		return len(w.mailbox)
	}
	w.interruptWait()
	return 0
}

// tryBorrow succeeds if w is parked and has commands. The caller must then call runBorrowed.
func (w *worker) tryBorrow() bool {
	if !w.hasPostedWork.Load() {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	canBorrow := w.isWaiting && w.isParked && len(w.mailbox) > 0
	w.isWaiting = w.isWaiting && !canBorrow
	return canBorrow
}

// runBorrowed runs the commands and a due read of the sockets, and returns the rest of writeLimit. It leaves later
// commands to the caller's next pass, and wakes the worker for any other remaining work.
func (w *worker) runBorrowed(writeLimit int) (remainingLimit int) {
	w.isBorrowed = true
	if writeLimit = w.runTurn(nil, writeLimit); w.tick.shouldRead() && !w.isSaturated() {
		writeLimit = w.runTurn(w.poller.Poll(), writeLimit)
	}
	w.isBorrowed = false
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isWaiting = true; len(w.dirtyConnections) > 0 || w.tick.shouldRead() || len(w.eager.connections) > 0 || w.isStopping {
		w.interruptWait()
	}
	return writeLimit
}
