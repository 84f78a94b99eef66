package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// Messages up to maxSmallMessageSize may fill a second Options.QueueSize, so that a backlog of large ones
	// costs no heartbeat and no small reply.
	maxSmallMessageSize = 32 << 10
	// maxRetainedBufferSize bounds the encoding buffer that a link keeps between batches.
	maxRetainedBufferSize = 512 << 10
	// earlyFlushSize is the size at which a link does not wait for the end of the batch. The receiver
	// then works in parallel with the sender, and the buffer stays in the CPU's cache. A bulk link waits for
	// maxRetainedBufferSize, from which another goroutine writes its buffer without a copy.
	earlyFlushSize = 128 << 10
)

// linkID names one of the two streams to a peer. Bulk messages have their own.
type linkID struct {
	peer   domain.NodeID
	isBulk bool
}

// link is the sending state of one stream. It belongs to the loop.
type link struct {
	id linkID
	// connections[0] carries the messages. There are two if both nodes dialled at the same time.
	connections []*connection
	// frames holds the messages that wait for the end of a batch. If it is not empty, isDirty is set.
	frames       []byte
	messageCount uint64
	isDirty      bool // the link is in dirtyLinks
	// dueTick is the loop's tick count from which frames must not wait any longer.
	dueTick uint64
	// envelope is the message being encoded. A local variable would escape to the heap.
	envelope wire.Envelope
	// dialBackoff is zero unless the last connection or dial has failed, at closeTime.
	dialBackoff, closeTime time.Duration
	isFailing              bool // the last failure has been logged
	// isBypassed is set on a bulk link from a failed connection or dial to a connected peer until the next connection or disconnect.
	isBypassed bool
	// retiredEnd is nil, or is closed at the end of the last connection on which this node has sent a closeNotice.
	retiredEnd <-chan struct{}
}

func (d *Driver) getLink(id linkID) *link {
	found := d.links[id]
	if found == nil {
		found = &link{id: id}
		d.links[id] = found
	}
	return found
}

// isConnected reports whether the link to peer that is not for bulk messages has an established connection.
func (d *Driver) isConnected(peer domain.NodeID) bool {
	l := d.links[linkID{peer: peer}]
	return l != nil && len(l.connections) > 0 && l.connections[0].establishTime != 0
}

// selectLink returns the link for message. A peer that accepts no new connection gets its bulk messages on the
// other link, because its pings would not notice their loss. The dials of the bulk link continue meanwhile.
func (d *Driver) selectLink(peer domain.NodeID, message wire.Message) *link {
	_, isBulk := message.(wire.BulkMessage)
	l := d.getLink(linkID{peer, isBulk})
	if !l.isBypassed || d.isStopped.Load() {
		return l
	}
	d.ensureConnection(l)
	return d.getLink(linkID{peer: peer})
}

// sendLargePacket sends empty frames on the link that carries the pings. If the path loses only large packets,
// that link then stalls like the bulk link, so the probers of both nodes notice the fault. Nothing acknowledges empty frames.
func (d *Driver) sendLargePacket(peer domain.NodeID) {
	if d.isConnected(peer) {
		d.links[linkID{peer: peer}].connections[0].writeFrames(bytes.Repeat(acknowledgementFrame, eventloop.MaxPacketSize/frameHeaderSize), false)
	}
}

func (d *Driver) ensureConnection(l *link) {
	if len(l.connections) == 0 {
		l.connections = append(l.connections, d.startDial(l))
	}
}

func (l *link) getUnsentBytes() int {
	if len(l.connections) == 0 {
		return len(l.frames)
	}
	return len(l.frames) + int(l.connections[0].queueSize.Load())
}

// getQueueLimit returns the unsent bytes of a link above which a message of size bytes is dropped. A link may
// hold no more than remains free in total, so any number of stalled peers leave space for a healthy one.
func (d *Driver) getQueueLimit(size int) int {
	limit := min(2*d.options.QueueSize, d.options.TotalQueueSize-int(d.backlogSize.Load()))
	if size > maxSmallMessageSize {
		return max(limit/2, 0)
	}
	return max(limit, maxSmallMessageSize)
}

// GetUnsentBytes implements eventloop.Driver.
func (d *Driver) GetUnsentBytes(to domain.NodeID) int {
	return d.getLink(linkID{peer: to}).getUnsentBytes()
}

func appendFrame(frames []byte, version codec.Version, envelope *wire.Envelope) ([]byte, error) {
	start := len(frames)
	frames, err := codec.AppendInVersion(append(frames, make([]byte, frameHeaderSize)...), version, envelope)
	if err == nil {
		binary.LittleEndian.PutUint32(frames[start:], uint32(len(frames)-start-frameHeaderSize))
	}
	return frames, err
}

// tryAppendFrame is appendFrame, but drops a message that peer could not read. It is safe on any goroutine.
func (d *Driver) tryAppendFrame(frames []byte, version codec.Version, peer domain.NodeID, envelope *wire.Envelope) (extended []byte, isAppended bool) {
	extended, err := appendFrame(frames, version, envelope)
	if size := len(extended) - len(frames) - frameHeaderSize; err != nil {
		d.logWarning("dropping a message that the peer may be unable to read", "peer", peer, "kind", envelope.Message.GetKind(), "error", err)
	} else if size > maxFrameSize {
		d.logWarning("dropping an oversized message", "peer", peer, "kind", envelope.Message.GetKind(), "bytes", size, "limit_bytes", maxFrameSize)
	} else {
		return extended, true
	}
	d.Statistics.DroppedMessageCount.Add(1)
	return frames, false
}

// admitMessage drops a message of size bytes if the queue of l is full.
func (d *Driver) admitMessage(l *link, size int) (isAdmitted bool) {
	queueSize := d.getQueueLimit(size)
	if isAdmitted = l.getUnsentBytes() <= queueSize; !isAdmitted {
		d.Statistics.DroppedMessageCount.Add(1)
		d.logWarning("dropping messages because the send queue is full", "peer", l.id.peer, "limit_bytes", queueSize)
	}
	return isAdmitted
}

// Send implements eventloop.Driver.
func (d *Driver) Send(to domain.NodeID, envelope wire.Envelope) {
	l := d.selectLink(to, envelope.Message)
	start, isBulk := len(l.frames), l.id.isBulk
	if page, isPage := envelope.Message.(wire.Page); isPage && isBulk && to != d.options.ID {
		if size := wire.GetPageBytes(page); size >= minBackgroundPageSize {
			d.sendPage(l, envelope, size)
			return
		}
	}
	if l.frames == nil && isBulk {
		l.frames = getLargeBuffer()
	}
	l.envelope = envelope
	frames, isAppended := d.tryAppendFrame(l.frames, d.Loop.GetActiveVersion(), to, &l.envelope)
	if l.envelope = (wire.Envelope{}); !isAppended || !d.admitMessage(l, len(frames)-start-frameHeaderSize) {
		return
	}
	dueTick := d.Loop.GetTickCount()
	if deferrable, ok := envelope.Message.(wire.DeferrableMessage); ok && !isBulk && to != d.options.ID {
		dueTick += uint64(deferrable.GetDeferral())
	}
	if start == 0 || dueTick < l.dueTick {
		l.dueTick = dueTick
	}
	l.frames = frames
	l.messageCount++
	if len(frames) > maxRetainedBufferSize || (!isBulk && len(frames) >= earlyFlushSize) {
		d.flushLink(l, false)
	} else if !l.isDirty {
		l.isDirty, d.dirtyLinks = true, append(d.dirtyLinks, l)
	}
}

// flushLinks ends a batch. It writes each link that has a due message, along with its deferred ones.
func (d *Driver) flushLinks() {
	isPaced, tickCount := d.Loop.GetTickInterval() > 0, d.Loop.GetTickCount()
	postponesWrites := d.options.UsesParallelIO && len(d.dirtyLinks) >= MinParallelPacketCount
	d.dirtyLinks = slices.DeleteFunc(d.dirtyLinks, func(l *link) bool {
		if l.isDirty = isPaced && l.dueTick > tickCount; !l.isDirty {
			d.flushLink(l, postponesWrites)
		}
		return !l.isDirty
	})
	if len(d.postponedWrites) > 0 {
		go writePostponed(d.postponedWrites)
		d.postponedWrites = nil
	}
}

func (d *Driver) flushLink(l *link, postponesWrite bool) {
	if len(l.frames) == 0 || d.isStopped.Load() {
		return
	}
	d.Statistics.SentMessageCount.Add(l.messageCount)
	d.Statistics.SentByteCount.Add(uint64(len(l.frames)))
	isRetained := cap(l.frames) <= maxRetainedBufferSize
	if l.id.peer == d.options.ID {
		events, err := decodeFrames(nil, nil, l.frames, false)
		if err != nil {
			d.Halt(err)
		}
		d.mailbox.addEvents(0, events...)
	} else {
		d.ensureConnection(l)
		d.Statistics.WriteCount.Add(1)
		if c := l.connections[0]; postponesWrite && len(l.frames) <= maxSmallMessageSize {
			c.postponeFrames(l.frames)
			d.postponedWrites = append(d.postponedWrites, c)
		} else {
			c.sendFrames(l.frames, !isRetained)
		}
	}
	if l.frames, l.messageCount = l.frames[:0], 0; !isRetained {
		l.frames = nil
	}
}

// handleEstablished runs on the loop after a handshake, before the connection's first message.
func (d *Driver) handleEstablished(c *connection) {
	if c.ownClusterID != d.Loop.GetClusterID() {
		c.cancel(errJoined)
		return
	}
	l := d.getLink(c.id)
	if l.isFailing {
		d.options.Logger.Info("connected to peer", "peer", c.id.peer, "bulk", c.id.isBulk)
	}
	c.establishTime, l.dialBackoff, l.isFailing, l.isBypassed = d.GetTime(), 0, false, false
	if c.isInbound {
		l.addInboundConnection(c)
	}
	// Both nodes select the connection that the lower ID dialled. With one for each direction, no
	// reply could carry the TCP acknowledgement of its request.
	if last := len(l.connections) - 1; last > 0 && l.connections[last].establishTime != 0 && l.connections[last].isInbound == (c.id.peer < d.options.ID) {
		slices.Reverse(l.connections)
	}
}

// addInboundConnection closes the earlier connections. A peer dials only when it has none, so it has
// abandoned them all, except possibly one that this node dialled at about the same time.
func (l *link) addInboundConnection(c *connection) {
	l.connections = slices.DeleteFunc(l.connections, func(old *connection) bool {
		old.isPeerReachable.Store(true)
		isAbandoned := old.isInbound || (old.establishTime != 0 && c.establishTime-old.establishTime > handshakeTimeout)
		if isAbandoned {
			old.cancel(errReplaced)
		}
		return isAbandoned
	})
	l.connections = append(l.connections, c)
}

// handleClosed runs on the loop after the last message of a connection, or after a failed dial.
func (d *Driver) handleClosed(c *connection, cause error) {
	if c.isRetired {
		return
	}
	l := d.getLink(c.id)
	l.removeConnection(c)
	if errors.Is(cause, errOtherCluster) {
		d.Loop.ReportPeerCluster(c.id.peer, c.peerClusterID)
	}
	l.dialBackoff = min(max(2*l.dialBackoff, minDialBackoff), maxDialBackoff)
	l.closeTime = d.GetTime()
	if !l.isFailing && !errors.Is(cause, errJoined) {
		l.isFailing = true
		d.options.Logger.Info("no connection to peer", "peer", c.id.peer, "bulk", c.id.isBulk, "cause", cause)
	}
	if l.isBypassed {
		return // The dial had no messages.
	}
	if bulk := d.links[linkID{c.id.peer, true}]; bulk != nil {
		bulk.isBypassed = (bulk.isBypassed || (l == bulk && len(l.connections) == 0)) && d.isConnected(c.id.peer)
	}
	d.Statistics.DisconnectCount.Add(1)
	d.Loop.DeliverDisconnectWithCause(c.id.peer, c.classifyError(cause))
}

func (c *connection) classifyError(err error) eventloop.DisconnectCause {
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return eventloop.ConnectionRefused
	case c.establishTime == 0 || errors.Is(err, io.EOF):
		return eventloop.ConnectionEnded
	}
	return eventloop.ConnectionLost
}
