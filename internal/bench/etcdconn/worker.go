package etcdconn

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/net/poller"
)

const (
	// readBufferSize also bounds what one connection may receive in a pass, so that a list delays no other response.
	readBufferSize = 256 << 10
	// After a read of minTransferSize more is probably on its way, so the worker does not sleep.
	minTransferSize = 60 << 10
	// A worker that served over busySocketCount sockets in the last activityInterval sleeps for BusySleep between
	// passes, and traffic does not wake it. A wake-up costs more than a request. Other workers react at once.
	busySocketCount  = 100
	activityInterval = 10 * time.Millisecond
	// BusySleep is the shortest sleep that is worth its cost.
	BusySleep = 200 * time.Microsecond
)

var processorCount = runtime.GOMAXPROCS(0)

// worker does all reads and writes of its connections on one goroutine, and runs their callbacks.
type worker struct {
	pool   *Pool
	poller *poller.Poller
	// Owned by the worker's goroutine.
	connections map[int]*connection
	readBuffer  []byte
	batch       []*connection

	mutex sync.Mutex
	// scheduled holds the connections that are new, are closed or have output.
	scheduled []*connection
	// isWaiting is true while the worker needs an interrupt to notice a change.
	isWaiting, isStopped bool
}

func newWorker(pool *Pool) (*worker, error) {
	sockets, err := poller.New()
	return &worker{pool: pool, poller: sockets, connections: map[int]*connection{}, readBuffer: make([]byte, readBufferSize)}, err
}

func (w *worker) scheduleConnection(c *connection) {
	w.mutex.Lock()
	w.scheduled = append(w.scheduled, c)
	w.unlockAndWake()
}

// stop closes the worker's connections and ends its goroutine. No connection may be added afterwards.
func (w *worker) stop() {
	w.mutex.Lock()
	w.isStopped = true
	w.unlockAndWake()
}

func (w *worker) unlockAndWake() {
	if w.isWaiting {
		w.isWaiting = false
		w.poller.Interrupt()
	}
	w.mutex.Unlock()
}

func (w *worker) run() {
	defer w.poller.Close()
	lastPoll, intervalStart, servedCount, isBusy := time.Now(), time.Now(), 0, false
	for isStopped := false; !isStopped; {
		// Nothing that this pass serves was ready before oldestArrival.
		ready, oldestArrival := w.poller.Poll(), lastPoll
		if lastPoll = time.Now(); len(ready) == 0 && !isBusy {
			ready = w.waitForWork()
			oldestArrival = time.Now()
			lastPoll = oldestArrival
		}
		hasTransfer := false
		for _, descriptor := range ready {
			hasTransfer = w.connections[descriptor].receiveFrames(w.readBuffer) >= minTransferSize || hasTransfer
		}
		w.mutex.Lock()
		w.batch, w.scheduled, isStopped = w.scheduled, w.batch[:0], w.isStopped
		w.mutex.Unlock()
		for _, c := range w.batch {
			w.serveConnection(c)
		}
		now, count := time.Now(), len(ready)+len(w.batch)
		if onPass := w.pool.options.OnPass; onPass != nil && count > 0 {
			onPass(now.Sub(oldestArrival), count)
		}
		if servedCount += count; now.Sub(intervalStart) > activityInterval {
			isBusy, intervalStart, servedCount = servedCount > busySocketCount, now, 0
		}
		if isBusy && !hasTransfer && now.Sub(lastPoll) < BusySleep {
			w.poller.SuspendWakeups()
			SleepPrecisely(BusySleep)
		}
	}
	for _, c := range w.connections {
		c.fail("client closed")
		w.serveConnection(c)
	}
}

func (w *worker) waitForWork() (ready []int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.scheduled) > 0 || w.isStopped {
		return nil
	}
	w.isWaiting = true
	w.mutex.Unlock()
	ready = w.poller.Wait()
	w.mutex.Lock()
	if !w.isWaiting {
		w.poller.ClearInterrupt()
	}
	w.isWaiting = false
	return ready
}

// serveConnection registers a new connection, writes its output, or releases its socket.
func (w *worker) serveConnection(c *connection) {
	descriptor := c.socket.descriptor
	if c.socketState == socketNew {
		c.socketState, w.connections[descriptor] = socketReading, c
		c.failOnError(w.poller.Add(descriptor))
		c.receiveFrames(w.readBuffer) // The TLS handshake may have read ahead.
	}
	isOpen := c.sendOutput()
	switch isBlocked := len(c.socket.unsent) > 0; {
	case c.socketState == socketReleased:
	case !isOpen:
		c.socketState = socketReleased
		delete(w.connections, descriptor)
		w.poller.Remove(descriptor)
		_ = unix.Close(descriptor)
		w.pool.removeConnection(c)
	case isBlocked != (c.socketState == socketBlocked):
		if c.socketState = socketReading; isBlocked {
			c.socketState = socketBlocked
		}
		c.failOnError(w.poller.SetInterest(descriptor, true, isBlocked))
	}
}

// SleepPrecisely blocks its thread for duration plus about 50 microseconds. A Go timer can be a millisecond late.
func SleepPrecisely(duration time.Duration) {
	// With processors to spare, a short sleep keeps its own. It could otherwise wait for one during a collection.
	const minProcessorCount = 8
	if duration <= BusySleep && processorCount >= minProcessorCount {
		poller.Sleep(duration)
		return
	}
	timeout := unix.NsecToTimeval(int64(duration))
	_, _ = unix.Select(0, nil, nil, nil, &timeout)
}
