package grpcserver

import "sync/atomic"

// SetPaced with true makes the workers read their sockets only for ReadRequests, so that a request wakes no
// thread. They still write responses at once.
func (s *Server) SetPaced(isPaced bool) {
	for _, w := range s.workers {
		w.post(func() { w.tick.isPaced = isPaced })
	}
}

// ReadRequests makes each worker read its sockets and finish its Handler's batch. The last one calls done.
func (s *Server) ReadRequests(done func()) {
	var remainingCount atomic.Int32
	remainingCount.Store(int32(len(s.workers)))
	finishWorker := func() {
		if remainingCount.Add(-1) == 0 {
			done()
		}
	}
	for _, w := range s.workers {
		w.post(func() { w.tick.waiters, w.tick.hasTransfer = append(w.tick.waiters, finishWorker), false })
	}
}

// workerTick decides when a worker reads its sockets.
type workerTick struct {
	isPaced bool
	// hasTransfer is set if the input or output of a connection has exceeded a buffer or a flow-control
	// window since the last tick. Pacing would limit that transfer to one of those per tick.
	hasTransfer bool
	// waiters run after the next pass over the sockets.
	waiters []func()
}

func (t *workerTick) shouldRead() bool { return !t.isPaced || t.hasTransfer || len(t.waiters) > 0 }

func (t *workerTick) finishReading() {
	for _, waiter := range t.waiters {
		waiter()
	}
	t.waiters = t.waiters[:0]
}
