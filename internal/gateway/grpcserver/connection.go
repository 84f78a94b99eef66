package grpcserver

import (
	"bytes"
	"container/list"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/net/poller"
)

// phase is the life cycle of a connection. It only increases.
type phase uint8

const (
	phasePreface phase = iota
	phaseOpen
	// phaseAnnounced follows the first GOAWAY. Calls that crossed it are still accepted, until
	// the client acknowledges the PING behind it.
	phaseAnnounced
	// phaseDraining follows the final GOAWAY. The open calls finish.
	phaseDraining
	// phaseLingering follows the last write. Input is discarded until the client closes, because
	// closing a socket with unread input could destroy responses in transit.
	phaseLingering
	phaseClosed
)

// closeTimeout bounds phaseAnnounced and phaseLingering.
const closeTimeout = 2 * time.Second

// maxUnsentControlBytes is the size of the control frames at which a connection with a backlog is no longer read.
const maxUnsentControlBytes = maxWriteSize

var errShuttingDown = status.Error(codes.Unavailable, "the server is shutting down: reconnect to another endpoint")

// connection is the HTTP/2 state of one socket. It belongs to its worker's goroutine. An idle
// connection holds no input or output buffer.
type connection struct {
	worker     *worker
	id         uint64
	descriptor int
	client     *Client
	// session is nil without TLS.
	session   *tlsSession
	phase     phase
	phaseTime time.Duration
	// hasFailed is set by a protocol error. Later input is discarded.
	hasFailed bool
	// eagerSweepCount is the number of sweeps after which the connection leaves the eagerSet, or zero outside it.
	eagerSweepCount uint8

	streams      streamTable
	lastStreamID uint32
	budgets      budgets
	// sharedCharges is indexed by SharedMessage.GetSharedMemory, and nil until its first use.
	sharedCharges map[any]sharedCharge

	// partialFrame is the start of a frame, or of the preface, that spans reads.
	partialFrame []byte
	// partialInputCharge is the connection's part of worker.partialInput, which has it at partialInputElement.
	partialInputCharge  int
	partialInputElement *list.Element
	// hasNewFrame is true if the current read has completed a frame.
	hasNewFrame bool
	headerTable headerTable
	// partialHeaders is set between a HEADERS frame and its last CONTINUATION.
	partialHeaders *headerBlock
	// unacknowledgedInput counts the DATA bytes received since the last WINDOW_UPDATE.
	unacknowledgedInput int
	// isProxy is set by a positive SETTINGS_MAX_CONCURRENT_STREAMS, or once sendWindow has exceeded minProxyWindow.
	isProxy bool
	// needsEarlyHeaders is set by that setting alone, which HAProxy sends and nginx omits.
	needsEarlyHeaders bool
	// unconfirmedStreams have sent early headers, in the order of Stream.pingNumber.
	unconfirmedStreams []*Stream
	lastPingNumber     uint64

	sendWindow int64
	// The windows of the streams are based on initialStreamWindow. pendingWindowDelta is the change of that
	// setting since the last write, which visits the streams once for any number of SETTINGS frames.
	initialStreamWindow, pendingWindowDelta int64
	hasSentHeaders                          bool
	// dataTime is when a DATA frame was last sent or received, and inputTime when one was last received.
	dataTime, inputTime time.Duration
	// transferNumber was worker.transferCount at the last recordTransfer.
	transferNumber uint64
	// largeResponseTime is since when large responses have been queued without interruption. If that lasts,
	// the connection gets no reserved memory until slowReaderEndTime.
	largeResponseTime, slowReaderEndTime time.Duration
	// controlFrames precede all stream output in the next write.
	controlFrames []byte
	// readyStreams may be able to send. Streams that wait for the connection's window are in
	// waitingStreams, and those that wait for their own window are in neither list.
	readyStreams, waitingStreams []*Stream
	// backlog is what the socket did not accept. While it is not empty, the worker encodes nothing
	// for this connection, which bounds its memory. It also reads nothing until the next sweep.
	backlog     []byte
	backlogTime time.Duration
	// backlogCapacity is the size of the array behind backlog, and backlogCharge the part of Server.backlogMemory.
	backlogCapacity, backlogCharge int
	// isReadingDuringBacklog is set by that sweep, because grpc-go stops reading while its own writes are blocked.
	isReadingDuringBacklog bool
	isDirty                bool
	// isHoldingProbe is true while the PING received at probeTime is unacknowledged.
	isHoldingProbe bool
	probeTime      time.Duration
	// recentWrittenBytes is what the socket has accepted since the last checkTimeouts.
	recentWrittenBytes int
}

func newConnection(w *worker, descriptor int, session *tlsSession) *connection {
	return &connection{
		worker: w, id: w.server.lastConnectionID.Add(1), descriptor: descriptor, session: session,
		phaseTime: w.now, budgets: w.budgets.newShares(),
		headerTable: headerTable{maxSize: headerTableSize}, sendWindow: defaultWindow, initialStreamWindow: defaultWindow,
	}
}

func (c *connection) setPhase(next phase) { c.phase, c.phaseTime = next, c.worker.now }

func (c *connection) markDirty() {
	if !c.isDirty {
		c.isDirty = true
		c.worker.dirtyConnections = append(c.worker.dirtyConnections, c)
	}
}

// handleReadiness writes the backlog, and then reads the socket once. It reports whether that filled the buffer.
func (c *connection) handleReadiness() (hasMoreInput bool) {
	c.prefetchForInput()
	if len(c.backlog) > 0 && !c.writeBacklog() {
		if c.isReadingDuringBacklog && len(c.controlFrames) >= maxUnsentControlBytes {
			c.setInterest(false)
		}
		if !c.isReadingDuringBacklog || c.phase == phaseClosed {
			return false
		}
	}
	length, err := poller.ReadSocket(c.descriptor, c.worker.readBuffer)
	switch {
	case length > 0:
		c.worker.tick.hasTransfer = c.worker.tick.hasTransfer || length >= readBufferSize/2
		c.consumeSocketData(c.worker.readBuffer[:length])
		c.worker.options.ThrottleTransfer(length)
		if len(c.backlog) > 0 {
			c.readyStreams = c.removeClosedStreams(c.readyStreams)
			c.updateBacklogCharge()
		}
	case !poller.IsRetryable(err):
		c.close()
	}
	return length == readBufferSize && c.phase != phaseClosed
}

func (c *connection) consumeSocketData(data []byte) {
	if c.session == nil {
		c.consumeInput(data)
	} else if err := c.session.decrypt(data, c.worker.recordBuffer, c.worker.plaintextBuffer, c.consumeInput); err != nil {
		c.close()
	}
	c.updatePartialInputCharge()
	c.worker.limitPartialInput()
}

// writeBacklog reports whether the socket accepted all of the backlog.
func (c *connection) writeBacklog() bool {
	c.worker.tick.hasTransfer = c.worker.tick.hasTransfer || c.eagerSweepCount == 0
	if c.backlog = c.writeSome(c.backlog); len(c.backlog) > 0 || c.phase == phaseClosed {
		return false
	}
	c.backlog = nil
	c.updateBacklogCharge()
	c.setInterest(true)
	c.markDirty()
	return c.phase != phaseClosed
}

// writeSome writes data once and returns the unwritten rest.
func (c *connection) writeSome(data []byte) []byte {
	length, err := poller.WriteSocket(c.descriptor, data)
	if err != nil && !poller.IsRetryable(err) {
		c.close()
		return nil
	}
	if length > 0 {
		c.backlogTime, c.recentWrittenBytes = c.worker.now, c.recentWrittenBytes+length
		return data[length:]
	}
	return data
}

func (c *connection) setInterest(isReading bool) {
	c.isReadingDuringBacklog = isReading && len(c.backlog) > 0
	setInterest := func(sockets *poller.Poller) error {
		return sockets.SetInterest(c.descriptor, isReading, len(c.backlog) > 0)
	}
	if c.phase != phaseClosed && (setInterest(c.worker.poller) != nil || (c.eagerSweepCount > 0 && setInterest(c.worker.eager.poller) != nil)) {
		c.close()
	}
}

// flush sends the pending output in one write.
func (c *connection) flush() {
	if c.phase >= phaseLingering || len(c.backlog) > 0 {
		return
	}
	w := c.worker
	w.writeBuffer = c.appendOutput(w.writeBuffer[:0])
	data := w.writeBuffer
	if c.session != nil && len(data) > 0 {
		var err error
		if w.ciphertextBuffer, err = c.session.encrypt(w.ciphertextBuffer[:0], data); err != nil {
			c.close()
			return
		}
		data = w.ciphertextBuffer
	}
	if len(data) > 0 {
		data = c.writeSome(data)
		w.options.ThrottleTransfer(len(w.writeBuffer))
	}
	if cap(w.writeBuffer) > 4*maxWriteSize { // A large value has passed through it.
		w.writeBuffer = bytes.Clone(w.writeBuffer)
	}
	switch {
	case len(data) > 0:
		c.backlog, c.backlogTime, w.tick.hasTransfer = bytes.Clone(data), w.now, true
		c.backlogCapacity = cap(c.backlog)
		c.updateBacklogCharge()
		c.setInterest(false)
	case c.phase == phaseDraining && c.streams.streamCount == 0 && len(c.controlFrames) == 0:
		c.setPhase(phaseLingering)
		if unix.Shutdown(c.descriptor, unix.SHUT_WR) != nil {
			c.close()
		}
	}
}

func (c *connection) startDraining() {
	if c.phase == phasePreface {
		c.close()
	}
	if c.phase != phaseOpen {
		return
	}
	c.setPhase(phaseAnnounced)
	c.sendGoAway(maxStreamID, http2.ErrCodeNo, "")
	c.sendControlFrame(http2.FramePing, 0, 0, drainPingData[:])
	for stream := range c.streams.visitStreams {
		if stream.method != nil && stream.method.IsBidirectional {
			stream.fail(errShuttingDown)
		}
	}
}

func (c *connection) stopAcceptingStreams() {
	c.setPhase(phaseDraining)
	c.sendGoAway(c.lastStreamID, http2.ErrCodeNo, "")
}

// fail reports a connection error to the client and drops all calls.
func (c *connection) fail(code http2.ErrCode, reason string) {
	c.worker.options.Logger.Debug("closing a client connection after an HTTP/2 error", "code", code.String(), "reason", reason)
	c.hasFailed = true
	c.setPhase(phaseDraining)
	c.sendGoAway(c.lastStreamID, code, reason)
	c.releaseStreams()
}

func (c *connection) releaseStreams() {
	for stream := range c.streams.visitStreams {
		stream.release()
	}
	c.readyStreams, c.waitingStreams = nil, nil
}

func (c *connection) close() {
	if c.phase == phaseClosed {
		return
	}
	c.setPhase(phaseClosed)
	c.releaseStreams()
	c.backlog = nil
	c.updateBacklogCharge()
	c.partialFrame, c.partialHeaders = nil, nil // Unanswered calls keep c alive.
	c.updatePartialInputCharge()
	delete(c.worker.connections, c.descriptor)
	c.worker.poller.Remove(c.descriptor)
	c.worker.eager.removeConnection(c)
	_ = unix.Close(c.descriptor)
	c.worker.server.connectionCount.Add(-1)
}

func (c *connection) checkTimeouts() {
	now, stallTimeout := c.worker.now, c.worker.options.StallTimeout
	switch phaseAge := now - c.phaseTime; {
	case c.phase == phasePreface && phaseAge > stallTimeout,
		c.phase == phaseLingering && phaseAge > closeTimeout,
		len(c.backlog) > 0 && now-c.backlogTime > stallTimeout:
		c.close()
	case c.phase == phaseAnnounced && phaseAge > closeTimeout:
		c.stopAcceptingStreams()
	case len(c.backlog) > 0:
		// The poller reports a socket only once a third of its buffer is free, which takes long on a slow link.
		if !c.writeBacklog() {
			c.setInterest(true)
		}
	case c.isProbeOverdue():
		c.markDirty()
	}
	if c.budgets[kindLargeResponses].GetUsed() > 0 && now-c.largeResponseTime > contendedStallTimeout {
		c.slowReaderEndTime = now + stallTimeout
	}
	for stream := range c.streams.visitStreams {
		if stream.isStalled() {
			c.resetStalledStream(stream)
		} else if stream.isReady && stream.sendWindow > 0 {
			stream.addTransferredBytes(c.recentWrittenBytes)
		}
	}
	c.recentWrittenBytes = 0
}

// resetStalledStream sends a status first, because nginx takes a bare reset for a failure of the server.
func (c *connection) resetStalledStream(stream *Stream) {
	err := errRequestStalled
	if stream.hasRequest { // It may have taken effect, so its status must not be a refusal.
		err = errResponseDropped
	}
	c.controlFrames = stream.appendHeadersFrame(c.controlFrames, encodeTrailers(err))
	c.resetStream(stream, http2.ErrCodeNo)
}
