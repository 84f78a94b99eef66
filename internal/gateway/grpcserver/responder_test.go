package grpcserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// recyclingHandler leaves each call unanswered in responder.
type recyclingHandler struct {
	responder    Responder
	recycleCount int
}

func (h *recyclingHandler) FinishBatch(bool) {}
func (h *recyclingHandler) Recycle()         { h.recycleCount++ }

func (h *recyclingHandler) FindMethod(string) (*Method, error) {
	return &Method{MaxMessageSize: testMessageSize, HandleMessage: func(stream *Stream, _ []byte) {
		stream.Recycler, h.responder = h, stream.GetResponder()
	}}, nil
}

func TestOnlyAnsweredCallsAreRecycledAndAllocateNothing(t *testing.T) {
	const callCount = 100
	handler := &recyclingHandler{}
	c := newSocketlessConnection(handler)
	c.consumeInput([]byte(http2.ClientPreface))
	block, request := encodeRequestHeaders("Echo"), encodeMessage([]byte("request"))
	var response, lateResponse Message = RawMessage("response"), RawMessage("late")
	var input, output []byte
	streamID := uint32(1)
	startCall := func() Responder {
		streamID += 2
		input = append(appendFrameHeader(input[:0], len(block), http2.FrameHeaders, http2.FlagHeadersEndHeaders, streamID), block...)
		input = append(appendFrameHeader(input, len(request), http2.FrameData, http2.FlagDataEndStream, streamID), request...)
		c.consumeInput(input)
		return handler.responder
	}
	finishCall := func(responder Responder, message Message) {
		responder.Finish(message, nil)
		c.worker.runCommands()
		output = c.appendOutput(output[:0])
	}

	cancelled := startCall()
	c.resetStream(cancelled.stream, http2.ErrCodeCancel)
	open := startCall()
	finishCall(cancelled, lateResponse)
	require.NotContains(t, string(output), "late")
	require.Zero(t, handler.recycleCount)
	finishCall(open, response)
	require.Contains(t, string(output), "response")

	// Under the race detector, the pool of the Huffman decoder allocates, so these headers are plain text.
	block = []byte("\x83\x04\x05/test\x0f\x10\x10" + contentType)
	require.Zero(t, testing.AllocsPerRun(callCount, func() { finishCall(startCall(), response) }))
	require.Equal(t, callCount+2, handler.recycleCount)
}
