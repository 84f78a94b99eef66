package grpcserver

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/net/poller"
)

// newManualWorker returns a worker that runs on the test's goroutine.
func newManualWorker(t *testing.T, options Options) *worker {
	options.NewHandler = func() Handler { return newTestHandler() }
	sockets, err := poller.New()
	require.NoError(t, err)
	w := newWorker(newServer(nil, options), sockets, nil)
	t.Cleanup(func() {
		w.closeConnections()
		sockets.Close()
		require.Zero(t, w.server.backlogMemory.GetUsed())
	})
	return w
}

// unreadClient never reads its socket. The worker reads each of its writes at once.
type unreadClient struct {
	frameClient
	connection *connection
	descriptor int
}

func newUnreadClient(t *testing.T, w *worker) *unreadClient {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptors[1]) })
	require.NoError(t, unix.SetNonblock(descriptors[0], true))
	require.NoError(t, unix.SetsockoptInt(descriptors[0], unix.SOL_SOCKET, unix.SO_SNDBUF, 4096))
	w.addConnection(descriptors[0], nil, &Client{}, []byte(http2.ClientPreface))
	client := &unreadClient{connection: w.connections[descriptors[0]], descriptor: descriptors[1]}
	client.frameClient = frameClient{Framer: http2.NewFramer(client, nil), t: t}
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
	require.NoError(t, client.WriteWindowUpdate(0, 1<<30))
	client.connection.flush()
	return client
}

func (c *unreadClient) Write(data []byte) (int, error) {
	if c.connection.phase == phaseClosed {
		return len(data), nil
	}
	defer c.connection.handleReadiness()
	return unix.Write(c.descriptor, data)
}

// queueResponse answers a new call with size bytes, and reports whether the server has kept them.
func (c *unreadClient) queueResponse(size int) bool {
	streamID := (c.connection.lastStreamID + 1) | 1
	c.startCall(streamID, "Hold", nil)
	stream := c.connection.streams.getStream(streamID)
	stream.addOutput(outputItem{message: &splittablePattern{patternMessage{size: size}}, isLast: true})
	return stream.queue[0].err == nil
}

func (c *unreadClient) fillSocket() {
	require.True(c.t, c.queueResponse(maxWriteSize))
	for len(c.connection.backlog) == 0 {
		c.connection.flush()
	}
	c.connection.checkTimeouts()
	require.NoError(c.t, c.WriteRSTStream(1, http2.ErrCodeCancel))
}

func TestUnsentOutputOfAllConnectionsIsBounded(t *testing.T) {
	const connectionCount = 100
	pings := bytes.Repeat(append(appendFrameHeader(nil, 8, http2.FramePing, 0, 0), make([]byte, 8)...), 256)
	for name, pingBatchCount := range map[string]int{"Responses": 0, "ControlFrames": 40} {
		t.Run(name, func(t *testing.T) {
			w, unsentSize := newManualWorker(t, Options{MessageMemory: flowcontrol.NewBudget(8 << 20)}), 0
			for range connectionCount {
				client := newUnreadClient(t, w)
				client.fillSocket()
				for range pingBatchCount {
					_, err := client.Write(pings)
					require.NoError(t, err)
				}
			}
			for _, c := range w.connections {
				unsentSize += len(c.backlog) + len(c.controlFrames)
			}
			require.LessOrEqual(t, unsentSize, minBacklogMemory+connectionCount*unchargedBacklogSize)
			require.Equal(t, pingBatchCount == 0, len(w.connections) == connectionCount, "only control frames close a connection")
		})
	}
}

func TestUnreadSocketRetainsNoCancelledCalls(t *testing.T) {
	client := newUnreadClient(t, newManualWorker(t, Options{}))
	client.fillSocket()
	for streamID := uint32(3); streamID < 100; streamID += 2 {
		client.openStream(streamID, "Absent")
		require.NoError(t, client.WriteRSTStream(streamID, http2.ErrCodeCancel))
	}
	require.LessOrEqual(t, len(client.connection.readyStreams), 1)
}

func TestSettingsFramesVisitTheStreamsOncePerWrite(t *testing.T) {
	client := newUnreadClient(t, newManualWorker(t, Options{}))
	client.openStream(1, "EchoStream")
	first := client.connection.streams.getStream(1)
	for window := range uint32(10) {
		require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window}))
		require.EqualValues(t, 1<<30, first.sendWindow)
	}
	require.NoError(t, client.WriteWindowUpdate(1, maxWindow-9))
	client.openStream(3, "EchoStream")
	client.connection.flush()
	require.False(t, first.isClosed)
	require.EqualValues(t, maxWindow, first.sendWindow)
	require.EqualValues(t, 9, client.connection.streams.getStream(3).sendWindow)
}

func TestStalledUploadEndsOnlyIfAnotherWaits(t *testing.T) {
	isDelayed := false
	w := newManualWorker(t, Options{IsAdmissionDelayed: func() bool { return isDelayed }})
	client := newUnreadClient(t, w)
	client.openStream(1, "AdmitAndEcho")
	for offset := 0; offset < admissionPrefixSize; offset += 1024 {
		client.writeFrames(1, encodeMessage(make([]byte, 1<<16))[offset:][:1024])
	}
	upload := client.connection.streams.getStream(1)
	upload.admitInput()
	client.openStream(3, "EchoStream")
	for _, isDelayed = range []bool{false, true} {
		w.now += 2 * time.Second
		// The kernel of a paused client still accepts output, such as watch events.
		client.connection.streams.getStream(3).addOutput(outputItem{message: RawMessage("event")})
		client.connection.flush()
		client.connection.checkTimeouts()
		require.Equal(t, isDelayed, upload.isClosed)
	}
}

func TestSlowReadersLeaveMemoryForTheResponsesOfOthers(t *testing.T) {
	const responseSize = 1 << 20
	w := newManualWorker(t, Options{MessageMemory: flowcontrol.NewBudget(64 * responseSize), StallTimeout: time.Hour})
	var readers []*unreadClient
	for range 60 {
		readers = append(readers, newUnreadClient(t, w))
		for _, reader := range readers {
			reader.connection.releaseStreams()
			for isKept := true; isKept; {
				isKept = reader.queueResponse(responseSize)
			}
		}
		w.now += 2 * time.Second
		for _, reader := range readers {
			reader.connection.dataTime = w.now
			reader.connection.checkTimeouts()
		}
	}
	other := newUnreadClient(t, w)
	for range 2 {
		require.True(t, other.queueResponse(responseSize))
	}
}

func TestClientEvictsStalledHandshake(t *testing.T) {
	f := startFixture(t, Options{TLSConfig: newTLSConfig(t), MaxHandshakes: 1})
	closedSockets := make(chan struct{}, 2)
	for range cap(closedSockets) {
		socket, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		_, err = socket.Write([]byte{0x16})
		require.NoError(t, err)
		go func() {
			_, _ = io.Copy(io.Discard, socket)
			closedSockets <- struct{}{}
		}()
	}
	receiveValue(t, closedSockets)
	_, err := f.invokeMethod(f.newClient(t), "Echo", nil)
	require.NoError(t, err)
}

func TestStalledResponseIsAnUnknownOutcome(t *testing.T) {
	f := startFixture(t, Options{StallTimeout: 400 * time.Millisecond})
	client := f.newFrameClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	client.startCall(1, "Echo", nil)
	client.requireStatus(1, codes.Unavailable)
}

func TestStalledUploadGetsAStatus(t *testing.T) {
	f := startFixture(t, Options{StallTimeout: 400 * time.Millisecond})
	stream := f.openStream(f.ctx, t, f.newClient(t), "Echo")
	require.EqualError(t, stream.RecvMsg(new([]byte)), errRequestStalled.Error())
}

func TestIncompleteHandshakesKeepOutNoClient(t *testing.T) {
	const maxConnections = 4
	for name, firstBytes := range map[string][]byte{"silent": nil, "stalled": {0x16}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, Options{TLSConfig: newTLSConfig(t), MaxConnections: maxConnections, MaxHandshakes: 2})
			for range 3 * maxConnections {
				socket, err := net.Dial("tcp", f.address)
				require.NoError(t, err)
				t.Cleanup(func() { _ = socket.Close() })
				_, _ = socket.Write(firstBytes) // The server may have closed it.
			}
			for range maxConnections {
				_, err := f.invokeMethod(f.newClient(t), "Echo", nil)
				require.NoError(t, err)
			}
			_, err := f.invokeMethod(f.newClient(t), "Echo", nil)
			require.ErrorContains(t, err, "Unavailable")
		})
	}
}

func TestReadersThatStallTogetherLeaveMemoryForAnotherConnection(t *testing.T) {
	const responseSize, responseCount = 1 << 20, 64
	memory := flowcontrol.NewBudget(responseCount * responseSize)
	w := newManualWorker(t, Options{MessageMemory: memory, StallTimeout: time.Hour})
	var readers []*unreadClient
	for range 60 {
		reader := newUnreadClient(t, w)
		for isKept := true; isKept; {
			isKept = reader.queueResponse(responseSize)
		}
		readers = append(readers, reader)
	}
	require.True(t, newUnreadClient(t, w).queueResponse(responseSize))
	require.LessOrEqual(t, memory.GetUsed(), int64(firstResponseShare*responseCount*responseSize))
	require.Zero(t, readers[0].connection.budgets.getLargeResponseBytes())
	require.False(t, readers[0].queueResponse(responseSize), "the retry of an evicted response")
}
