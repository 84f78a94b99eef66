package grpcserver

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"

	"github.com/rovana-cloud/kshard/internal/base/payload"
)

// splittablePattern is a patternMessage as a SplittableMessage.
type splittablePattern struct{ patternMessage }

func (m *splittablePattern) AppendNext(buffer []byte, size int) ([]byte, error) {
	return m.AppendChunk(buffer, size)
}

func TestSplittableMessagesArriveWholeOrFail(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newClient(t)
	for _, invalid := range []patternMessage{{size: 1 << 20, failureOffset: 1 << 19}, {size: 1 << 20, offset: 1}} {
		clientStream, stream := f.holdCall(f.ctx, t, client)
		sizes := []int{1, maxFrameSize - messagePrefixSize, maxFrameSize - messagePrefixSize + 1, 1 << 20}
		for _, size := range sizes {
			stream.Send(&splittablePattern{patternMessage{size: size}})
		}
		stream.Finish(&splittablePattern{invalid}, nil)
		f.server.Flush()
		var response []byte
		for _, size := range sizes {
			require.NoError(t, clientStream.RecvMsg(&response))
			assert.True(t, bytes.Equal(newPattern(size), response), "size %d", size)
		}
		assert.Equal(t, codes.Internal, status.Code(clientStream.RecvMsg(&response)))
	}
}

func TestSplittableMessageObeysAWindowBelowItsPrefix(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newFrameClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
	client.startCall(1, "Hold", nil)
	receiveValue(t, f.heldStreams).Send(&splittablePattern{patternMessage{size: 100}})
	f.server.Flush()
	assert.Equal(t, 3, client.countDataUntilPing())
	require.NoError(t, client.WriteWindowUpdate(1, 1000))
	assert.Equal(t, messagePrefixSize+100-3, client.countDataUntilPing())
}

type alteredMessage struct{ RawMessage }

func (alteredMessage) AppendTo(buffer []byte) ([]byte, error) { return buffer, payload.ErrAltered }

func TestResponseWithAnAlteredValueIsUnavailable(t *testing.T) {
	f := startFixture(t, Options{})
	clientStream, stream := f.holdCall(f.ctx, t, f.newClient(t))
	stream.Finish(alteredMessage{RawMessage("value")}, nil)
	f.server.Flush()
	assert.Equal(t, codes.Unavailable, status.Code(clientStream.RecvMsg(new([]byte))))
}

type sharedPattern struct {
	splittablePattern
	memory *int
}

func (m *sharedPattern) GetSharedMemory() any { return m.memory }

func TestSharedMemoryIsChargedOnceUntilItsLastMessageEnds(t *testing.T) {
	const size = 2 << 20
	f := startFixture(t, Options{MessageMemory: flowcontrol.NewBudget(4 * size), WorkerCount: 1})
	client := f.newFrameClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	answerCall := func(streamID uint32, memory *int) {
		client.startCall(streamID, "Hold", nil)
		receiveValue(t, f.heldStreams).Finish(&sharedPattern{splittablePattern{patternMessage{size: size}}, memory}, nil)
		f.server.Flush()
	}
	first, second := new(int), new(int)
	answerCall(1, first)
	answerCall(3, first)
	answerCall(5, second)
	client.requireStatus(5, codes.Unavailable)
	require.NoError(t, client.WriteRSTStream(1, http2.ErrCodeCancel))
	answerCall(7, second)
	client.requireStatus(7, codes.Unavailable)
	require.NoError(t, client.WriteRSTStream(3, http2.ErrCodeCancel))
	answerCall(9, second)
	answerCall(11, first)
	client.requireStatus(11, codes.Unavailable)
}
