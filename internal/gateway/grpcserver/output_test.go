package grpcserver

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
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

// valuePattern is a patternMessage whose chunks end only after a value. Those beyond the first chunk have valueSize bytes.
type valuePattern struct {
	patternMessage
	valueSize int
	// directSize counts the bytes that it has appended after the header of a frame.
	directSize atomic.Int64
}

func (m *valuePattern) AppendChunk(buffer []byte, minSize int) ([]byte, error) {
	if m.offset > 0 {
		minSize += (m.valueSize - minSize%m.valueSize) % m.valueSize
	}
	if m.offset > 0 && len(buffer) >= frameHeaderSize {
		m.directSize.Add(int64(min(minSize, m.size-m.offset)))
	}
	return m.patternMessage.AppendChunk(buffer, minSize)
}

func TestChunksAreEncodedIntoFramesUnlessTheirValuesAreLarge(t *testing.T) {
	const size = 3 << 20
	f := startFixture(t, Options{})
	client := f.newClient(t)
	for valueSize, expectedDirectSize := range map[int]int64{1: size - streamQuantum, 3001: size - streamQuantum, 50_000: size - streamQuantum, 1 << 20: 1 << 20} {
		clientStream, stream := f.holdCall(f.ctx, t, client)
		message := &valuePattern{patternMessage: patternMessage{size: size}, valueSize: valueSize}
		stream.Finish(message, nil)
		f.server.Flush()
		var response []byte
		require.NoError(t, clientStream.RecvMsg(&response))
		assert.True(t, bytes.Equal(newPattern(size), response), "valueSize %d", valueSize)
		assert.Equal(t, expectedDirectSize, message.directSize.Load(), "valueSize %d", valueSize)
	}
}

// BenchmarkListResponse frames pages of 500 values of 3 KB, without a socket.
func BenchmarkListResponse(b *testing.B) {
	const keyCount, streamCount = 500, 64
	page := make([]domain.KeyValue, keyCount)
	for index := range page {
		page[index] = domain.KeyValue{Key: "key", Value: payload.AddChecksum("key", make([]byte, 3000))}
	}
	var buffer []byte
	for b.Loop() {
		var streams [streamCount]Stream
		var items [streamCount]outputItem
		for index := range items {
			message := &etcdwire.RangeResponse{KeyValues: page}
			items[index] = outputItem{message: message, size: message.GetSize()}
		}
		for isFirst := true; isFirst || streams[0].transfer != nil; isFirst = false {
			for index := range streams {
				s, item := &streams[index], &items[index]
				for buffer = buffer[:0]; len(buffer) < streamQuantum && s.fillTransfer(item) == nil; {
					buffer, _ = s.transfer.appendFrame(buffer, item, 1, maxFrameSize)
					if t := s.transfer; t.offset == len(t.buffer) && t.unencodedSize == 0 {
						s.releaseTransfer()
						break
					}
				}
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*keyCount*streamCount), "ns/key")
}
