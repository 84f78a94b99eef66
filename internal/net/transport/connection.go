package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxDirectWriteSize bounds the copying and encryption that one write does on the loop.
	maxDirectWriteSize = 256 << 10
	// bulkBufferSize is small, because the rest of a longer frame is read directly into its own slice.
	bulkBufferSize = 8 << 10
)

var errReplaced = errors.New("peer opened a newer connection")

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

	liveness
	// idleCheckCount is the number of checks since the last message in either direction.
	idleCheckCount  atomic.Int32
	hasCloseNotice  atomic.Bool // the peer has sent one
	isPeerReachable atomic.Bool // the peer has dialled this node, which ends the backoff
}

func (d *Driver) newConnection() *connection {
	c := &connection{driver: d, isQueueing: true}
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
		d.finishReading(d.mailbox.addEvents(size, events...))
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
