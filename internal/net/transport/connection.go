package transport

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

const (
	// maxDirectWriteSize bounds the copying and encryption that one write does on the loop.
	maxDirectWriteSize = 256 << 10
	// bulkBufferSize is small, because the rest of a longer frame is read directly into its own slice.
	bulkBufferSize = 8 << 10

	// A node that has received messages and then sent nothing for acknowledgementCheckCount checks
	// acknowledges them. A node that has sent messages and received nothing for maxSilentCheckCount
	// checks closes the connection. Failover does not wait for that, so the limit allows for several
	// retransmissions. Counting checks rather than time keeps a node that was itself paused from
	// suspecting its peers.
	checkInterval             = 200 * time.Millisecond
	acknowledgementCheckCount = 8
	maxSilentCheckCount       = 20
	// overdueCheckCount is the silence by which a healthy peer's acknowledgement has arrived.
	overdueCheckCount = acknowledgementCheckCount + 2

	// If many connections are silent, the node's own link is probably congested, and each closed one adds a handshake, resent
	// requests and new feeds. After maxSilentCloseBurst of them, it therefore closes silentCloseRate a second, and
	// those that have been silent for forcedCloseCheckCount checks.
	maxSilentCloseBurst, silentCloseRate = 32, 5
	forcedCloseCheckCount                = 4 * maxSilentCheckCount

	// keepAlivePeriod is the idle time before TCP checks whether the peer still exists.
	keepAlivePeriod = 5 * time.Minute
)

var (
	errReplaced = errors.New("peer opened a newer connection")
	errSilent   = errors.New("peer stopped acknowledging messages")
)

// connection is one TCP connection, from before its handshake until it fails. The goroutine that
// has dialled it reads a bulk connection, and passes any other to the receiver. Another goroutine exists only
// while there is a backlog to write.
type connection struct {
	driver *Driver
	ctx    context.Context
	cancel context.CancelCauseFunc // closes the connection

	dialTimeout time.Duration

	// The fields of this group are constant after the handshake.
	id        linkID
	isInbound bool
	socket    *socket
	stream    net.Conn    // socket, or TLS over it
	polled    *polledConn // nil for a bulk connection
	// ownClusterID and peerClusterID are those of the two hellos.
	ownClusterID, peerClusterID uint64

	reader        frameReader   // belongs to the goroutine that reads
	establishTime time.Duration // belongs to the loop; zero before the handshake ends
	isClosing     bool          // belongs to the loop
	isRetired     bool          // belongs to the loop; set once either end has sent a closeNotice

	// mutex guards backlog, postponed and isQueueing, and is held during a direct write.
	mutex   sync.Mutex
	backlog net.Buffers
	// postponed holds the frames that precede those of the next writeFrames.
	postponed []byte
	// isQueueing is set before the handshake ends and while writeBacklog runs.
	isQueueing bool
	queueSize  atomic.Int64 // bytes in backlog, being written from it, or being encoded by sendPage

	// silentCheckCount is zero unless messages were sent after the last received byte.
	silentCheckCount atomic.Int32
	// unacknowledgedCheckCount is zero unless messages were received after the last sent byte.
	unacknowledgedCheckCount atomic.Int32
	// idleCheckCount is the number of checks since the last message in either direction.
	idleCheckCount  atomic.Int32
	hasCloseNotice  atomic.Bool // the peer has sent one
	isPeerReachable atomic.Bool // the peer has dialled this node, which ends the backoff
	throttle        *throttle
}

// throttle shows whether a reader runs the loop or waits for it.
type throttle struct {
	// startTime is zero while the reader does neither.
	startTime atomic.Int64
}

func (t *throttle) isProlonged(now time.Duration) bool {
	startTime := time.Duration(t.startTime.Load())
	return startTime != 0 && now-startTime > checkInterval
}

func (d *Driver) newConnection() *connection {
	c := &connection{driver: d, isQueueing: true, throttle: &throttle{}}
	c.ctx, c.cancel = context.WithCancelCause(d.ctx)
	return c
}

// serveMessages delivers the received messages, and finally reports the end of the connection.
func (c *connection) serveMessages() {
	d := c.driver
	d.mutex.Lock()
	d.connections[c] = struct{}{}
	d.mutex.Unlock()
	d.Post(func() { d.handleEstablished(c) })
	go c.writeBacklog()

	if c.reader.source = c.stream; c.polled != nil {
		d.receiver.addConnection(c)
		return
	}
	for scratch := make([]byte, bulkBufferSize); ; {
		events, size, err := c.readMessages(nil, scratch)
		if err != nil {
			c.reportClosed(err)
			return
		}
		d.verifyPages(events)
		d.finishReading(d.mailbox.addEvents(size, events...), c.throttle)
	}
}

// readMessages reads once, and appends the messages that this completes, which hold size bytes.
func (c *connection) readMessages(events []event, scratch []byte) (extended []event, size int, err error) {
	frames, err := c.reader.readFrames(scratch)
	if err == nil {
		extended, err = decodeFrames(events, c, frames, len(frames) > 0 && &frames[0] != &scratch[0])
	}
	if err != nil {
		return events, 0, err
	}
	if c.silentCheckCount.Store(0); len(extended) > len(events) || len(c.reader.partial) > 0 {
		c.unacknowledgedCheckCount.CompareAndSwap(0, 1)
		c.idleCheckCount.Store(0)
	}
	if throttleTransfer := c.driver.options.ThrottleTransfer; throttleTransfer != nil {
		throttleTransfer(len(frames))
	}
	return extended, len(frames), nil
}

func (c *connection) addQueueSize(size int) {
	c.queueSize.Add(int64(size))
	c.driver.backlogSize.Add(int64(size))
}

func (c *connection) reportClosed(err error) {
	c.cancel(err)
	c.mutex.Lock()
	for _, buffer := range c.backlog {
		c.addQueueSize(-len(buffer))
	}
	c.backlog = nil
	c.mutex.Unlock()
	d := c.driver
	d.mutex.Lock()
	delete(d.connections, c)
	d.mutex.Unlock()
	d.Post(func() { d.handleClosed(c, context.Cause(c.ctx)) })
}

// sendFrames sends messages without blocking. It keeps frames only if isOwned is true.
func (c *connection) sendFrames(frames []byte, isOwned bool) {
	c.recordSend()
	c.writeFrames(frames, isOwned)
}

func (c *connection) recordSend() {
	c.silentCheckCount.CompareAndSwap(0, 1)
	c.idleCheckCount.Store(0)
}

func (c *connection) writeFrames(frames []byte, isOwned bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.postponed) > 0 {
		c.writeLocked(c.postponed, false)
		c.postponed = c.postponed[:0]
	}
	if len(frames) > 0 {
		c.writeLocked(frames, isOwned)
	}
}

// writeLocked requires the mutex.
func (c *connection) writeLocked(frames []byte, isOwned bool) {
	if c.unacknowledgedCheckCount.Store(0); c.ctx.Err() != nil {
		return
	}
	if !c.isQueueing && len(frames) <= maxDirectWriteSize {
		isComplete, err := c.writeDirectly(frames)
		if isOwned {
			recycleBuffer(frames)
		}
		if err != nil {
			c.cancel(err)
		} else if !isComplete {
			c.isQueueing = true
			go c.writeBacklog()
		}
		return
	}
	if source := frames; !isOwned || len(frames) < cap(frames)/2 {
		// A larger buffer leaves the pool, or most pages would need this copy.
		if frames = slices.Clone(source); isOwned && cap(source) <= 2*maxRetainedBufferSize {
			recycleBuffer(source)
		}
	}
	c.backlog = append(c.backlog, frames)
	c.addQueueSize(len(frames))
	if !c.isQueueing {
		c.isQueueing = true
		go c.writeBacklog()
	}
}

func (c *connection) isEncrypted() bool { return c.stream != net.Conn(c.socket) }

// writeDirectly makes one non-blocking write. What does not fit stays in the socket's buffer.
func (c *connection) writeDirectly(frames []byte) (isComplete bool, err error) {
	if c.isEncrypted() {
		if _, err := c.stream.Write(frames); err != nil {
			return false, err
		}
		frames = nil
	}
	return c.socket.tryFlush(frames)
}

// writeBacklog blocks until everything queued is written, and then allows direct writes again.
func (c *connection) writeBacklog() {
	err := c.socket.flush()
	for err == nil {
		c.mutex.Lock()
		buffers := c.backlog
		c.backlog, c.isQueueing = nil, len(buffers) > 0
		c.mutex.Unlock()
		if len(buffers) == 0 {
			return
		}
		err = c.writeBuffers(slices.Clone(buffers)) // Writing consumes the list.
		for _, buffer := range buffers {
			c.addQueueSize(-len(buffer))
			recycleBuffer(buffer)
		}
	}
	c.cancel(err)
}

func (c *connection) writeBuffers(buffers net.Buffers) error {
	if !c.isEncrypted() {
		_, err := buffers.WriteTo(c.socket.Conn)
		return err
	}
	for _, buffer := range buffers {
		for chunk := range slices.Chunk(buffer, maxDirectWriteSize) {
			if _, err := c.stream.Write(chunk); err != nil {
				return err
			}
			if err := c.socket.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// monitorConnections sends acknowledgements and detects dead peers. It runs off the loop, so that
// a long batch does not look like a dead node.
func (d *Driver) monitorConnections() {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	var connections []*connection
	silentCloses := flowcontrol.TokenBucket{Capacity: maxSilentCloseBurst}
	for {
		select {
		case <-ticker.C:
		case <-d.ctx.Done():
			return
		}
		d.mutex.Lock()
		connections = slices.AppendSeq(connections[:0], maps.Keys(d.connections))
		d.mutex.Unlock()
		silentCloses.Refill(d.GetTime(), silentCloseRate)
		for _, c := range connections {
			c.checkLiveness(&silentCloses)
			c.checkIdleness()
		}
		clear(connections)
	}
}

func (c *connection) checkLiveness(silentCloses *flowcontrol.TokenBucket) {
	// A throttled reader sees neither the peer's messages nor its acknowledgements.
	isThrottled := c.throttle.isProlonged(c.driver.GetTime())
	if isThrottled || countCheck(&c.unacknowledgedCheckCount) >= acknowledgementCheckCount {
		c.writeFrames(acknowledgementFrame, false)
	}
	if isThrottled {
		return
	}
	switch count := countCheck(&c.silentCheckCount); {
	case count >= forcedCloseCheckCount:
		c.cancel(errSilent)
	case count >= maxSilentCheckCount && silentCloses.GetDelay(silentCloseRate) == 0:
		silentCloses.Take(1)
		c.cancel(errSilent)
	case count == overdueCheckCount && c.id.isBulk:
		c.driver.Post(func() { c.driver.sendLargePacket(c.id.peer) })
	}
}

// countCheck increments counter unless it is zero, and returns its previous value.
func countCheck(counter *atomic.Int32) int32 {
	if count := counter.Load(); count > 0 && counter.CompareAndSwap(count, count+1) {
		return count
	}
	return 0
}
