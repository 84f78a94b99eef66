package grpcserver

import (
	"bytes"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/net/poller"
)

const (
	readBufferSize = 128 << 10
	// saturationDelay is how long a worker waits while Options.IsSaturated is true.
	saturationDelay = time.Millisecond
	// maxWriteSize is how much one connection writes before the others have their turn.
	maxWriteSize = 256 << 10
	// maxSweepInterval is the resolution of all timeouts.
	maxSweepInterval = time.Second
)

// command is an entry of a worker's mailbox. Without a stream, the worker runs item.callback.
type command struct {
	stream *Stream
	item   outputItem
}

// worker serves a share of the connections on one goroutine at a time: its own or, while that is parked, a
// caller of tryBorrow.
type worker struct {
	server  *Server
	options *Options
	handler Handler
	poller  *poller.Poller

	// hasPostedWork lets Flush skip a worker without locking. It is written under mutex.
	hasPostedWork atomic.Bool
	// mutex guards the fields of this group.
	mutex   sync.Mutex
	mailbox []command
	// isWaiting is true while the worker may block in a poller and nobody has interrupted it.
	isWaiting bool
	// awaited is the poller of that wait.
	awaited *poller.Poller
	// isParked is true if only an interrupt can end that wait.
	isParked  bool
	isStopped bool

	// The remaining fields belong to the goroutine that runs the worker.
	connections map[int]*connection
	// dirtyConnections have output to write. A connection is listed if its isDirty is set.
	dirtyConnections []*connection
	spareConnections []*connection
	spareMailbox     []command
	isStopping       bool
	// isBorrowed is true during runBorrowed.
	isBorrowed bool
	// now advances by one interval in each sweep, so that a pause of the server does not count against its clients.
	now          time.Duration
	tick         workerTick
	eager        eagerSet
	budgets      budgets
	partialInput partialInputSet
	// transferCount counts the calls of connection.recordTransfer.
	transferCount uint64

	// These buffers and decoders serve one connection at a time and hold nothing between turns.
	readBuffer, recordBuffer, plaintextBuffer []byte
	writeBuffer, ciphertextBuffer             []byte
	frameReader                               bytes.Reader
	framer                                    *http2.Framer
	headerDecoder                             *headerDecoder

	// refusal is set from Stream.Refuse to the end of the current frame.
	refusal     Refusal
	freeStreams flowcontrol.FreeList[Stream]
}

func newWorker(server *Server, sockets, eagerSockets *poller.Poller) *worker {
	w := &worker{
		eager:  eagerSet{poller: eagerSockets},
		server: server, options: &server.options, handler: server.options.NewHandler(), poller: sockets,
		connections: map[int]*connection{}, readBuffer: make([]byte, readBufferSize), budgets: server.budgets.newBuffers(),
	}
	if w.options.TLSConfig != nil {
		w.recordBuffer, w.plaintextBuffer = make([]byte, 2*readBufferSize), make([]byte, maxFrameSize)
	}
	w.framer, w.headerDecoder = http2.NewFramer(nil, &w.frameReader), newHeaderDecoder(w.handler)
	return w
}

func openWorker(server *Server) (*worker, error) {
	sockets, err := poller.New()
	if err != nil {
		return nil, err
	}
	eagerSockets, err := poller.New()
	if err != nil {
		sockets.Close()
		return nil, err
	}
	return newWorker(server, sockets, eagerSockets), nil
}

func (w *worker) closePollers() {
	w.poller.Close()
	w.eager.poller.Close()
}

func (w *worker) enqueue(stream *Stream, item outputItem) {
	w.mutex.Lock()
	if !w.isStopped {
		if len(w.mailbox) == 0 {
			w.hasPostedWork.Store(true)
		}
		w.mailbox = append(w.mailbox, command{stream: stream, item: item})
	}
	w.mutex.Unlock()
}

func (w *worker) wake() {
	if !w.hasPostedWork.Load() {
		return
	}
	w.mutex.Lock()
	w.interruptWait()
	w.mutex.Unlock()
}

// interruptWait requires the mutex.
func (w *worker) interruptWait() {
	if w.isWaiting {
		w.isWaiting = false
		w.awaited.Interrupt()
	}
}

// post runs callback on the worker.
func (w *worker) post(callback func()) {
	w.enqueue(nil, outputItem{callback: callback})
	w.wake()
}

func (w *worker) run() {
	w.scheduleSweep()
	for !w.isStopping || len(w.connections) > 0 {
		w.runTurn(w.waitForSockets(), math.MaxInt)
	}
	w.mutex.Lock()
	w.isStopped = true
	w.mutex.Unlock()
	w.runCommands()
	w.handler.FinishBatch(false)
	w.budgets.flushBuffers()
	w.closePollers()
}

// runTurn returns the part of writeLimit that it has not used.
func (w *worker) runTurn(readyDescriptors []int, writeLimit int) (remainingLimit int) {
	startTime, commandCount := time.Since(w.server.startTime), 0
	w.tick.hasTransfer = w.tick.hasTransfer || len(readyDescriptors) >= poller.MaxReadyCount
	for _, descriptor := range readyDescriptors {
		if c := w.connections[descriptor]; c != nil && c.handleReadiness() {
			// A pass over many full sockets is long, and the handler's consumer would be idle meanwhile.
			w.handler.FinishBatch(false)
			commandCount += w.runCommands()
			writeLimit = w.flushConnections(writeLimit)
		}
	}
	w.handler.FinishBatch(w.isBorrowed)
	w.tick.finishReading()
	commandCount += w.runCommands()
	writeLimit = w.flushConnections(writeLimit)
	w.budgets.flushBuffers()
	w.handler.FinishBatch(w.isBorrowed)
	w.server.meter.recordTurn(time.Since(w.server.startTime)-startTime, len(readyDescriptors), commandCount)
	return writeLimit
}

func (w *worker) isSaturated() bool { return w.options.IsSaturated != nil && w.options.IsSaturated() }

// isIdle requires the mutex.
func (w *worker) isIdle() bool {
	return len(w.mailbox) == 0 && len(w.dirtyConnections) == 0 && len(w.tick.waiters) == 0
}

// waitForSockets returns the ready sockets. It blocks only if the worker has nothing else to do.
func (w *worker) waitForSockets() []int {
	if w.isSaturated() {
		time.Sleep(saturationDelay)
		return nil
	}
	w.mutex.Lock()
	isIdle, shouldRead, sockets := w.isIdle(), w.tick.shouldRead(), w.poller
	if !shouldRead && len(w.eager.connections) > 0 {
		shouldRead, sockets = true, w.eager.poller
	}
	w.isWaiting, w.isParked, w.awaited = isIdle, !shouldRead, sockets
	w.mutex.Unlock()
	if sockets != w.poller {
		w.poller.SuspendWakeups()
	}
	var descriptors []int
	switch {
	case isIdle && shouldRead:
		descriptors = sockets.Wait()
	case isIdle:
		sockets.WaitForInterrupt()
	case shouldRead:
		return sockets.Poll()
	default:
		return nil
	}
	w.mutex.Lock()
	if !w.isWaiting {
		sockets.ClearInterrupt()
	}
	w.isWaiting = false
	w.mutex.Unlock()
	return descriptors
}

func (w *worker) runCommands() (commandCount int) {
	if !w.hasPostedWork.Load() {
		return 0
	}
	w.mutex.Lock()
	commands := w.mailbox
	w.mailbox = w.spareMailbox
	w.hasPostedWork.Store(false)
	w.mutex.Unlock()
	executeCommands(commands)
	clear(commands)
	w.spareMailbox = commands[:0]
	return len(commands)
}

// flushConnections leaves the remaining connections dirty once it has encoded writeLimit bytes.
func (w *worker) flushConnections(writeLimit int) (remainingLimit int) {
	connections := w.dirtyConnections
	w.dirtyConnections = w.spareConnections
	for _, c := range connections {
		if c.isDirty = false; writeLimit <= 0 {
			c.markDirty()
			continue
		}
		// The responses to one read's requests can exceed one write. They would accumulate until they are dropped.
		writeCount := 1 + c.budgets[kindSmallResponses].GetUsed()/int64(w.server.getWriteSize())
		for hasOutput := true; hasOutput && writeCount > 0 && writeLimit > 0; writeCount-- {
			c.flush()
			writeLimit -= len(w.writeBuffer)
			hasOutput = len(c.readyStreams) > 0 && len(c.backlog) == 0
		}
	}
	clear(connections)
	w.spareConnections = connections[:0]
	return writeLimit
}

func (w *worker) scheduleSweep() {
	interval := min(maxSweepInterval, w.options.StallTimeout/4)
	time.AfterFunc(interval, func() {
		w.post(func() {
			w.now += interval
			for _, c := range w.connections {
				c.checkTimeouts()
			}
			w.eager.expireConnections()
			w.scheduleSweep()
		})
	})
}

// addConnection starts to serve a socket from which the plaintext firstBytes have been read.
func (w *worker) addConnection(descriptor int, session *tlsSession, client *Client, firstBytes []byte) {
	c := newConnection(w, descriptor, session)
	c.client = client
	w.connections[descriptor] = c
	if err := w.poller.Add(descriptor); err != nil {
		w.options.Logger.Warn("cannot poll a client connection", "error", err)
		c.close()
		return
	}
	if w.server.isSuspended.Load() { // The suspension began during the handshake.
		c.close()
		return
	}
	c.consumeInput(firstBytes)
	// The handshake may have read past its own end.
	c.consumeSocketData(nil)
}

func (w *worker) startDraining() {
	w.isStopping = true
	for _, c := range w.connections {
		c.startDraining()
	}
}

func (w *worker) closeConnections() {
	w.isStopping = true
	for _, c := range w.connections {
		c.close()
	}
}
