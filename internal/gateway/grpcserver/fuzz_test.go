package grpcserver

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func newSocketlessConnection(handler Handler) *connection {
	server := newServer(nil, Options{WorkerCount: 1, MaxStreamsPerConnection: 8, NewHandler: func() Handler { return handler }})
	return newConnection(newWorker(server, nil, nil), -1, nil)
}

// runConnection feeds input to a connection without a socket, in pieces of readSize bytes, and
// returns its output. With isInterleaved, the connection sends after every piece.
func runConnection(t *testing.T, input []byte, readSize int, isInterleaved bool) []byte {
	c := newSocketlessConnection(&testHandler{heldStreams: make(chan *Stream, len(input)), closedStreams: make(chan *Stream, len(input))})
	w := c.worker
	var output []byte
	collectOutput := func() {
		for w.runCommands(); c.isDirty; {
			c.isDirty = false
			output = append(output, c.appendOutput(nil)...)
		}
	}
	for piece := range slices.Chunk(append([]byte(http2.ClientPreface), input...), readSize) {
		if c.consumeInput(piece); isInterleaved {
			collectOutput()
		}
	}
	collectOutput()
	require.GreaterOrEqual(t, c.sendWindow, int64(0))
	c.releaseStreams()
	for kind, budget := range w.budgets {
		require.Zero(t, budget.GetUsed(), "memory of kind %d", kind)
	}
	return output
}

// FuzzConnection checks that any input yields well-formed frames, leaks nothing, and has the
// same effect however it is split into reads.
func FuzzConnection(f *testing.F) {
	var seed bytes.Buffer
	framer := http2.NewFramer(&seed, nil)
	for index, name := range []string{"Echo", "EchoStream", "Fail", "Hold", "Absent"} {
		streamID, block, message := uint32(2*index+1), encodeRequestHeaders(name), encodeMessage([]byte("hello"))
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block[:4], PadLength: 1})
		_ = framer.WriteContinuation(streamID, true, block[4:])
		_ = framer.WriteData(streamID, false, message[:7])
		_ = framer.WriteData(streamID, index%2 == 0, append(message[7:], message...))
		_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(index * 4)})
		_ = framer.WriteWindowUpdate(streamID, 9)
		_ = framer.WritePing(false, [8]byte{})
		f.Add(bytes.Clone(seed.Bytes()), uint8(index*7))
		_ = framer.WriteRSTStream(streamID, http2.ErrCodeCancel)
	}
	f.Fuzz(func(t *testing.T, input []byte, readSize uint8) {
		require.Len(t, runConnection(t, input, int(readSize)+1, false), len(runConnection(t, input, 1<<30, false)))
		reader := http2.NewFramer(nil, bytes.NewReader(runConnection(t, input, int(readSize)+1, true)))
		reader.SetMaxReadFrameSize(maxFrameSize)
		reader.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
		for {
			if _, err := reader.ReadFrame(); err != nil {
				require.ErrorIs(t, err, io.EOF)
				return
			}
		}
	})
}
