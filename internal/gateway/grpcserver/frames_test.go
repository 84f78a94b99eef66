package grpcserver

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

func TestOutputObeysBothSendWindows(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newFrameClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10})
	client.startCall(1, "Hold", nil)
	receiveValue(t, f.heldStreams).Finish(&patternMessage{size: 1 << 20}, nil)
	f.server.Flush()
	assert.Equal(t, 10, client.countDataUntilPing())

	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
	require.NoError(t, client.WriteWindowUpdate(1, 15))
	assert.Equal(t, 5, client.countDataUntilPing(), "the stream's window was negative")

	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
	assert.Equal(t, defaultWindow-15, client.countDataUntilPing(), "the connection's window limits")
	require.NoError(t, client.WriteWindowUpdate(0, 7))
	assert.Equal(t, 7, client.countDataUntilPing())
}

func TestPaddingPriorityAndContinuation(t *testing.T) {
	client := startFixture(t, Options{}).newFrameClient(t)
	block, message := encodeRequestHeaders("Echo"), encodeMessage([]byte("hello"))
	require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block[:5], PadLength: 3, Priority: http2.PriorityParam{Weight: 9}}))
	require.NoError(t, client.WriteContinuation(1, true, block[5:]))
	for index := range message {
		require.NoError(t, client.WriteDataPadded(1, index == len(message)-1, message[index:index+1], make([]byte, index)))
	}
	assert.Equal(t, message, readUntil[*http2.DataFrame](client).Data())
}

func TestProtocolErrorsCloseConnection(t *testing.T) {
	f := startFixture(t, Options{})
	const endHeaders = http2.FlagHeadersEndHeaders
	newFrame := func(frameType http2.FrameType, flags http2.Flags, streamID uint32, payload ...byte) []byte {
		return append(appendFrameHeader(nil, len(payload), frameType, flags, streamID), payload...)
	}
	for name, test := range map[string]struct {
		input    []byte
		expected http2.ErrCode
	}{
		"OversizedFrame":       {appendFrameHeader(nil, maxFrameSize+1, http2.FrameData, 0, 1), http2.ErrCodeFrameSize},
		"EvenStreamID":         {newFrame(http2.FrameHeaders, endHeaders, 2), http2.ErrCodeProtocol},
		"DataOnIdleStream":     {newFrame(http2.FrameData, 0, 1), http2.ErrCodeProtocol},
		"ExcessPadding":        {newFrame(http2.FrameHeaders, endHeaders|http2.FlagHeadersPadded, 1, 9), http2.ErrCodeProtocol},
		"LoneContinuation":     {newFrame(http2.FrameContinuation, endHeaders, 1), http2.ErrCodeProtocol},
		"MalformedHeaderBlock": {newFrame(http2.FrameHeaders, endHeaders, 1, 0xff, 0x7f), http2.ErrCodeCompression},
		"ShortPing":            {newFrame(http2.FramePing, 0, 0, 1), http2.ErrCodeFrameSize},
		"WindowOverflow":       {newFrame(http2.FrameWindowUpdate, 0, 0, 0x7f, 0xff, 0xff, 0xff), http2.ErrCodeFlowControl},
		"TruncatedHeaders":     {append(newFrame(http2.FrameHeaders, 0, 1, make([]byte, maxFrameSize)...), newFrame(http2.FrameContinuation, endHeaders, 1, 0)...), http2.ErrCodeCompression},
	} {
		t.Run(name, func(t *testing.T) {
			client := f.newFrameClient(t)
			_, err := client.socket.Write(test.input)
			require.NoError(t, err)
			assert.Equal(t, test.expected, readUntil[*http2.GoAwayFrame](client).ErrCode)
			_, err = client.ReadFrame()
			assert.ErrorIs(t, err, io.EOF)
		})
	}
}

func (c *frameClient) requireStatus(expectedStreamID uint32, expected codes.Code) {
	c.t.Helper()
	streamID, code := c.readStatus()
	require.Equal(c.t, expectedStreamID, streamID)
	require.Equal(c.t, expected, code)
}

func TestLimitsRefuseSingleCalls(t *testing.T) {
	t.Run("StreamsPerConnection", func(t *testing.T) {
		client := startFixture(t, Options{MaxStreamsPerConnection: 1}).newFrameClient(t)
		client.startCall(1, "Hold", nil)
		client.startCall(3, "Echo", nil)
		assert.Equal(t, http2.ErrCodeRefusedStream, readUntil[*http2.RSTStreamFrame](client).ErrCode)
		require.NoError(t, client.WriteRSTStream(1, http2.ErrCodeCancel))
		client.startCall(5, "Echo", nil)
		client.requireStatus(5, codes.OK)
	})
	t.Run("Streams", func(t *testing.T) {
		client := startFixture(t, Options{MaxStreams: 1, WorkerCount: 1}).newFrameClient(t)
		client.startCall(1, "Hold", nil)
		client.startCall(3, "Echo", nil)
		client.requireStatus(3, codes.ResourceExhausted)
	})
	t.Run("StreamsOnOneOfManyWorkers", func(t *testing.T) {
		const maxStreams = 64
		f := startFixture(t, Options{MaxStreams: maxStreams, WorkerCount: 6})
		client := f.newFrameClient(t)
		for index := range uint32(maxStreams + 1) {
			client.openStream(2*index+1, "Echo")
		}
		client.requireStatus(2*maxStreams+1, codes.ResourceExhausted)
		_, err := f.invokeMethod(f.newClient(t), "Echo", nil)
		assert.NoError(t, err, "a connection with few calls is served")
	})
	t.Run("PartialBytes", func(t *testing.T) {
		client := startFixture(t, Options{MessageMemory: flowcontrol.NewBudget(4000), WorkerCount: 1}).newFrameClient(t)
		message := encodeMessage(make([]byte, 700))
		for _, streamID := range []uint32{1, 3} {
			client.openStream(streamID, "Echo")
			require.NoError(t, client.WriteData(streamID, false, message[:600]))
		}
		client.requireStatus(3, codes.ResourceExhausted)
		require.NoError(t, client.WriteData(1, true, message[600:]))
		client.requireStatus(1, codes.OK)
	})
	t.Run("QueuedBytesDropNoAcknowledgement", func(t *testing.T) {
		f := startFixture(t, Options{MessageMemory: flowcontrol.NewBudget(maxAcknowledgementBytes), WorkerCount: 1})
		client := f.newFrameClient(t)
		client.startCall(1, "Echo", make([]byte, maxAcknowledgementBytes+1))
		client.requireStatus(1, codes.Unavailable)
		client.startCall(3, "Echo", make([]byte, maxAcknowledgementBytes))
		client.requireStatus(3, codes.OK)
	})
	t.Run("QueuedBytes", func(t *testing.T) {
		f := startFixture(t, Options{MessageMemory: flowcontrol.NewBudget(8 << 20), WorkerCount: 1})
		client := f.newFrameClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
		client.startCall(1, "Hold", nil)
		receiveValue(t, f.heldStreams).Finish(&patternMessage{size: 2 << 20}, nil)
		f.server.Flush()
		require.Zero(t, client.countDataUntilPing())
		client.startCall(3, "Hold", nil)
		receiveValue(t, f.heldStreams).Finish(&patternMessage{size: 1 << 19}, nil)
		f.server.Flush()
		client.requireStatus(3, codes.Unavailable)
		client.startCall(5, "Echo", []byte("small"))
		require.NoError(t, client.WriteWindowUpdate(5, 100))
		client.requireStatus(5, codes.OK)
		_, err := f.invokeMethod(f.newClient(t), "Echo", make([]byte, 1<<19))
		assert.NoError(t, err, "a connection without a backlog is served")
	})
	t.Run("TruncatedMessage", func(t *testing.T) {
		client := startFixture(t, Options{}).newFrameClient(t)
		client.openStream(1, "Echo")
		require.NoError(t, client.WriteData(1, true, encodeMessage([]byte("hello"))[:7]))
		client.requireStatus(1, codes.InvalidArgument)
	})
}

func TestUnreadSocketBlocksNoOtherConnectionAndTimesOut(t *testing.T) {
	f := startFixture(t, Options{WorkerCount: 1, StallTimeout: time.Second})
	client := f.newFrameClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxWindow})
	require.NoError(t, client.WriteWindowUpdate(0, maxWindow-defaultWindow))
	client.startCall(1, "Hold", nil)
	message := &patternMessage{size: 1 << 30}
	receiveValue(t, f.heldStreams).Finish(message, nil)
	f.server.Flush()
	_, err := f.invokeMethod(f.newClient(t), "Echo", nil)
	require.NoError(t, err)
	receiveValue(t, f.closedStreams)
	assert.Less(t, message.offset, 64<<20, "the server encodes only what the socket buffers hold")
}

func TestClientThatReadsOnlyAfterItsWritesDoesNotDeadlock(t *testing.T) {
	f := startFixture(t, Options{WorkerCount: 1, StallTimeout: testTimeout})
	client := f.newFrameClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxWindow})
	require.NoError(t, client.WriteWindowUpdate(0, maxWindow-defaultWindow))
	client.startCall(1, "Hold", nil)
	const aboveSocketBuffers = 64 << 20
	stream := receiveValue(t, f.heldStreams)
	stream.Finish(RawMessage(make([]byte, aboveSocketBuffers)), nil)
	f.server.Flush()
	const ignoredFrameType = 0xf0
	for range aboveSocketBuffers / maxFrameSize {
		require.NoError(t, client.WriteRawFrame(ignoredFrameType, 0, 0, make([]byte, maxFrameSize)))
	}
	client.requireStatus(1, codes.OK)
}

func TestStallTimeoutSparesUnansweredCallsAndThoseWithOwnLimits(t *testing.T) {
	f := startFixture(t, Options{StallTimeout: 400 * time.Millisecond})
	client := f.newFrameClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	client.startCall(1, "EchoStream", nil)
	client.startCall(3, "Hold", nil)
	client.startCall(5, "Echo", nil)
	assert.EqualValues(t, 5, readUntil[*http2.RSTStreamFrame](client).StreamID)
	receiveValue(t, f.heldStreams).Finish(nil, nil)
	f.server.Flush()
	client.requireStatus(3, codes.OK)
	require.NoError(t, client.WriteWindowUpdate(1, 100))
	assert.Equal(t, messagePrefixSize, client.countDataUntilPing())
}

func TestShutdownAcceptsCallThatCrossedGoAway(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newFrameClient(t)
	client.countDataUntilPing()
	result := make(chan error, 1)
	go func() { result <- f.server.Shutdown(f.ctx) }()
	assert.EqualValues(t, maxStreamID, readUntil[*http2.GoAwayFrame](client).LastStreamID)
	ping := readUntil[*http2.PingFrame](client).Data
	client.startCall(1, "Echo", nil)
	client.requireStatus(1, codes.OK)
	require.NoError(t, client.WritePing(true, ping))
	assert.EqualValues(t, 1, readUntil[*http2.GoAwayFrame](client).LastStreamID)
	require.NoError(t, client.socket.Close())
	assert.NoError(t, receiveValue(t, result))
}

func TestAbortNeedsNoWindow(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newFrameClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxWindow})
	client.startCall(1, "Hold", nil)
	stream := receiveValue(t, f.heldStreams)
	stream.Finish(&patternMessage{size: 1 << 20}, nil)
	f.server.Flush()
	require.Equal(t, defaultWindow, client.countDataUntilPing())
	stream.Abort(errShuttingDown)
	f.server.Flush()
	client.requireStatus(1, codes.Unavailable)
}

func TestBandwidthProbeIsHeldUntilBulkTransfer(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newFrameClient(t)
	require.NoError(t, client.WritePing(false, probePingData))
	client.startCall(1, "Echo", nil)
	client.requireStatus(1, codes.OK)
	require.NoError(t, client.WritePing(false, [8]byte{1}))
	assert.Equal(t, [8]byte{1}, readUntil[*http2.PingFrame](client).Data)

	client.startCall(3, "Hold", nil)
	receiveValue(t, f.heldStreams).Finish(&patternMessage{size: 1 << 20}, nil)
	f.server.Flush()
	assert.Equal(t, probePingData, readUntil[*http2.PingFrame](client).Data)
}
