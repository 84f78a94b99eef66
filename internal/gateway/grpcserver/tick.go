package grpcserver

import (
	"sync/atomic"
	"time"
)

// SetPaced with true makes the workers read their sockets only for ReadRequests, so that a request wakes no
// thread. They still write responses at once.
func (s *Server) SetPaced(isPaced bool) {
	for _, w := range s.workers {
		w.post(func() { w.tick.isPaced = isPaced })
	}
}

// ReadRequests makes each worker read its sockets and finish its Handler's batch, at the next Flush. The last one
// calls done. It allows one caller at a time.
func (s *Server) ReadRequests(done func()) {
	s.meter.startTick(time.Since(s.startTime))
	var remainingCount atomic.Int32
	remainingCount.Store(int32(len(s.workers)))
	finishWorker := func() {
		if remainingCount.Add(-1) == 0 {
			done()
		}
	}
	for _, w := range s.workers {
		w.enqueue(nil, outputItem{callback: func() { w.tick.startTick(finishWorker) }})
	}
}

// workerTick decides when a worker reads its sockets.
type workerTick struct {
	isPaced bool
	// hasTransfer is set if the input or output of a connection has exceeded a buffer or a flow-control
	// window since the last tick. Pacing would limit that transfer to one of those per tick.
	hasTransfer bool
	// unpacedTickCount is the number of ticks until the effect of Stream.ExpectRequest ends.
	unpacedTickCount int
	// waiters run after the next pass over the sockets.
	waiters []func()
}

// ExpectRequest declares that the client may send its next request only after the response to the current one. The
// worker then reads its sockets at once for more than a whole tick, which would otherwise allow one such request.
func (s *Stream) ExpectRequest() { s.connection.worker.tick.unpacedTickCount = 2 }

func (t *workerTick) startTick(waiter func()) {
	t.waiters, t.hasTransfer, t.unpacedTickCount = append(t.waiters, waiter), false, max(t.unpacedTickCount-1, 0)
}

func (t *workerTick) shouldRead() bool {
	return !t.isPaced || t.hasTransfer || t.unpacedTickCount > 0 || len(t.waiters) > 0
}

func (t *workerTick) finishReading() {
	for _, waiter := range t.waiters {
		waiter()
	}
	t.waiters = t.waiters[:0]
}
