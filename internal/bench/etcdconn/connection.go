package etcdconn

import (
	"bytes"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

const (
	initialWindow = 65535
	maxFrameSize  = 16384
	receiveWindow = 16 << 20
	lastStreamID  = math.MaxInt32 - 2
)

type socketState uint8

const (
	socketNew socketState = iota
	socketReading
	// socketBlocked is socketReading with output that the kernel has not accepted.
	socketBlocked
	socketReleased
)

// connection is one HTTP/2 connection. Callers append frames to output under mutex, and
// its worker flushes whatever has accumulated with one system call.
type connection struct {
	client    *Client
	worker    *worker
	authority string
	// usable is true from the server's SETTINGS frame until GOAWAY or failure.
	usable atomic.Bool
	// retired is closed when the connection stops accepting streams.
	retired    chan struct{}
	retireOnce sync.Once
	frameCount atomic.Uint64

	// Owned by the worker's goroutine.
	socket      *socket
	plaintext   io.ReadWriter
	socketState socketState
	reader      frameReader
	outputBatch []byte

	mutex       sync.Mutex
	closed      bool
	isScheduled bool
	output      frameBuffer
	framer      *http2.Framer
	headerBlock bytes.Buffer
	encoder     *hpack.Encoder
	// headerBlocks holds, by method, the blocks that consist only of indexes into the encoder's current table.
	headerBlocks   []cachedHeaderBlock
	scratch        []byte
	streams        map[uint32]*Stream
	queued         []*Stream // waiting for the server's stream limit
	blocked        []*Stream // waiting for flow control
	nextStreamID   uint32
	maxStreams     uint32
	sendWindow     int64
	streamWindow   int64
	seenFrameCount uint64
	idleSince      time.Time
	pingSent       bool
}

type cachedHeaderBlock struct {
	method string
	block  []byte
}

type frameBuffer struct{ data []byte }

func (b *frameBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data...)
	return len(data), nil
}

func newConnection(client *Client, socket *socket, plaintext io.ReadWriter, authority string) *connection {
	c := &connection{
		client: client, socket: socket, plaintext: plaintext, authority: authority,
		retired: make(chan struct{}),
		streams: map[uint32]*Stream{}, nextStreamID: 1, maxStreams: math.MaxUint32,
		sendWindow: initialWindow, streamWindow: initialWindow, idleSince: time.Now(),
	}
	// Writes to the framer go to memory and cannot fail, so their errors are discarded.
	c.framer = http2.NewFramer(&c.output, nil)
	c.encoder = hpack.NewEncoder(&c.headerBlock)
	c.output.data = append(c.output.data, http2.ClientPreface...)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
	_ = c.framer.WriteWindowUpdate(0, receiveWindow-initialWindow)
	c.reader.initialize(c)
	return c
}

// unlockAndFlush releases mutex and schedules the connection if frames are pending.
func (c *connection) unlockAndFlush() { c.unlockAndFlushIfGrown(0) }

// unlockAndFlushIfGrown schedules the connection only if output is longer than pendingSize.
func (c *connection) unlockAndFlushIfGrown(pendingSize int) {
	if !c.closed && len(c.output.data) > pendingSize {
		c.scheduleLocked()
	}
	c.mutex.Unlock()
}

func (c *connection) scheduleLocked() {
	if !c.isScheduled {
		c.isScheduled = true
		c.worker.scheduleConnection(c)
	}
}

// sendOutput passes the pending frames to the socket. It reports false if the connection was closed before.
func (c *connection) sendOutput() bool {
	c.mutex.Lock()
	c.outputBatch, c.output.data, c.isScheduled = c.output.data, c.outputBatch[:0], false
	isOpen := !c.closed
	c.mutex.Unlock()
	if isOpen {
		_, err := c.plaintext.Write(c.outputBatch)
		c.failOnError(err)
	}
	return isOpen
}

// startStream reports false if the connection accepts no more streams.
func (c *connection) startStream(stream *Stream) bool {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.closed || !c.usable.Load() {
		return false
	}
	if len(c.queued) > 0 || uint32(len(c.streams)) >= c.maxStreams {
		c.queued = append(c.queued, stream)
	} else {
		c.openLocked(stream)
	}
	return true
}

func (c *connection) openLocked(stream *Stream) {
	if !stream.attach(c) {
		return
	}
	stream.id, stream.sendWindow = c.nextStreamID, c.streamWindow
	c.streams[stream.id] = stream
	if c.nextStreamID += 2; c.nextStreamID >= lastStreamID {
		c.retire()
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: stream.id, BlockFragment: c.encodeHeadersLocked(stream.call.Method), EndHeaders: true,
	})
	c.writeMessageLocked(stream, stream.call.Request)
}

func (c *connection) encodeHeadersLocked(method string) []byte {
	for _, cached := range c.headerBlocks {
		if cached.method == method {
			return cached.block
		}
	}
	fields := [][2]string{
		{":method", "POST"}, {":scheme", c.client.pool.scheme}, {":path", method}, {":authority", c.authority},
		{"content-type", "application/grpc"}, {"te", "trailers"},
	}
	if method == MethodWatch {
		fields = append(fields, [2]string{"hasleader", "true"})
	}
	c.headerBlock.Reset()
	for _, field := range fields {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	if block := c.headerBlock.Bytes(); len(block) == len(fields) {
		c.headerBlocks = append(c.headerBlocks, cachedHeaderBlock{method, bytes.Clone(block)})
	} else {
		c.headerBlocks = nil // A literal field has shifted the indexes.
	}
	return c.headerBlock.Bytes()
}

func (c *connection) sendMessage(stream *Stream, message []byte) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.streams[stream.id] == stream {
		c.writeMessageLocked(stream, message)
	}
}

func (c *connection) writeMessageLocked(stream *Stream, message []byte) {
	if len(stream.unsent) > 0 {
		stream.unsent = appendMessage(stream.unsent, message)
		return
	}
	c.scratch = appendMessage(c.scratch[:0], message)
	if rest := c.writeDataLocked(stream, c.scratch); len(rest) > 0 {
		stream.unsent = bytes.Clone(rest)
		c.blocked = append(c.blocked, stream)
	}
}

// writeDataLocked frames as much of data as flow control allows and returns the rest.
func (c *connection) writeDataLocked(stream *Stream, data []byte) []byte {
	for len(data) > 0 {
		size := min(int64(len(data)), maxFrameSize, c.sendWindow, stream.sendWindow)
		if size <= 0 {
			break
		}
		endStream := size == int64(len(data)) && stream.call.Method != MethodWatch
		_ = c.framer.WriteData(stream.id, endStream, data[:size])
		c.sendWindow -= size
		stream.sendWindow -= size
		data = data[size:]
	}
	return data
}

// resumeLocked continues the streams that waited for flow control or the stream limit.
func (c *connection) resumeLocked() {
	// Every finished stream gets here, so a full connection window must not cost a pass over the backlog.
	if c.sendWindow > 0 {
		c.blocked = slices.DeleteFunc(c.blocked, func(stream *Stream) bool {
			if c.streams[stream.id] != stream {
				return true
			}
			stream.unsent = c.writeDataLocked(stream, stream.unsent)
			return len(stream.unsent) == 0
		})
	}
	for len(c.queued) > 0 && c.usable.Load() && uint32(len(c.streams)) < c.maxStreams {
		stream := c.queued[0]
		c.queued = c.queued[1:]
		c.openLocked(stream)
	}
}

// removeStream forgets a stream that the server has ended, and returns it.
func (c *connection) removeStream(id uint32) *Stream {
	c.mutex.Lock()
	defer c.unlockAndFlushIfGrown(len(c.output.data))
	stream := c.streams[id]
	if stream == nil {
		return nil
	}
	delete(c.streams, id)
	if len(stream.unsent) > 0 || stream.call.Method == MethodWatch {
		_ = c.framer.WriteRSTStream(id, http2.ErrCodeCancel)
	}
	if len(c.queued) > 0 {
		c.resumeLocked()
	}
	return stream
}

func (c *connection) resetStream(stream *Stream) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.streams[stream.id] == stream {
		delete(c.streams, stream.id)
		_ = c.framer.WriteRSTStream(stream.id, http2.ErrCodeCancel)
		c.resumeLocked()
	}
}

func (c *connection) retire() {
	c.usable.Store(false)
	c.retireOnce.Do(func() { close(c.retired) })
}

// drain stops new streams, and restarts elsewhere those above lastID, which the server
// has not processed.
func (c *connection) drain(lastID uint32) {
	c.mutex.Lock()
	c.retire()
	unprocessed := c.queued
	c.queued = nil
	for id, stream := range c.streams {
		if id > lastID {
			delete(c.streams, id)
			unprocessed = append(unprocessed, stream)
		}
	}
	c.blocked = slices.DeleteFunc(c.blocked, func(stream *Stream) bool { return c.streams[stream.id] != stream })
	c.mutex.Unlock()
	for _, stream := range unprocessed {
		stream.attach(nil)
		stream.unsent = nil
		c.client.dispatch(stream)
	}
}

// fail closes the connection and ends its open streams with codes.Unavailable.
func (c *connection) fail(reason string) {
	c.drain(math.MaxUint32)
	c.mutex.Lock()
	if c.closed {
		c.mutex.Unlock()
		return
	}
	c.closed = true
	c.scheduleLocked()
	streams := c.streams
	c.streams = nil
	c.mutex.Unlock()
	for _, stream := range streams {
		stream.finish(nil, &Error{Code: codes.Unavailable, Message: "connection lost: " + reason})
	}
}

func (c *connection) failOnError(err error) {
	if err != nil {
		c.client.pool.recordError(err)
		c.fail(err.Error())
	}
}

// checkTimeouts enforces call deadlines and the keepalive, and closes a retired
// connection once its last stream has ended.
func (c *connection) checkTimeouts(now time.Time) {
	options := &c.client.pool.options
	c.mutex.Lock()
	var expired []*Stream
	for _, stream := range c.streams {
		if stream.isExpired(now) {
			expired = append(expired, stream)
		}
	}
	c.queued, expired = moveExpired(c.queued, expired, now)
	if count := c.frameCount.Load(); count != c.seenFrameCount || (len(c.streams) == 0 && c.usable.Load()) {
		c.seenFrameCount, c.idleSince, c.pingSent = count, now, false
	}
	idle := now.Sub(c.idleSince)
	if idle > options.KeepaliveInterval && !c.pingSent {
		c.pingSent = true
		_ = c.framer.WritePing(false, [8]byte{})
	}
	drained := c.seenFrameCount > 1 && !c.usable.Load() && len(c.streams) == 0
	c.unlockAndFlush()
	for _, stream := range expired {
		c.resetStream(stream)
		stream.finish(nil, &Error{Code: codes.DeadlineExceeded, Message: "client timeout"})
	}
	if drained || idle > options.KeepaliveInterval+options.KeepaliveTimeout {
		c.fail("keepalive timeout")
	}
}

func moveExpired(streams, expired []*Stream, now time.Time) (remaining, allExpired []*Stream) {
	remaining = slices.DeleteFunc(streams, func(stream *Stream) bool {
		if !stream.isExpired(now) {
			return false
		}
		expired = append(expired, stream)
		return true
	})
	return remaining, expired
}
