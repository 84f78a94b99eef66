package grpcserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
)

func TestUnaryCallsOfEverySize(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		client := f.newClient(t)
		pattern := newPattern(testMessageSize)
		var group sync.WaitGroup
		for _, size := range []int{0, 1, 1500, maxFrameSize - 6, maxFrameSize - 5, maxFrameSize - 4, defaultWindow, 1 << 20, testMessageSize} {
			group.Go(func() {
				for range 3 {
					response, err := f.invokeMethod(client, "Echo", pattern[:size])
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(pattern[:size], response), "size %d", size)
				}
			})
		}
		group.Wait()
	})
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		pattern := newPattern(1 << 17)
		var group sync.WaitGroup
		for connectionIndex := range 4 {
			client := f.newClient(t)
			for callerIndex := range 16 {
				random := rand.New(rand.NewPCG(uint64(connectionIndex), uint64(callerIndex)))
				group.Go(func() {
					for range 50 {
						request := pattern[random.IntN(256):][:random.IntN(1<<random.IntN(17))]
						response, err := f.invokeMethod(client, "Echo", request)
						assert.NoError(t, err)
						assert.True(t, bytes.Equal(request, response))
					}
				})
			}
		}
		group.Wait()
	})
}

func TestStatusReachesClient(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newClient(t)
	const message = "100% \"quoted\"\n\x00 schlüssel"
	_, err := f.invokeMethod(client, "Fail", []byte(message))
	assert.Equal(t, status.Error(codes.OutOfRange, message).Error(), err.Error())
	_, err = f.invokeMethod(client, "Fail", bytes.Repeat([]byte{1}, 1<<20))
	assert.Equal(t, strings.Repeat("\x01", maxStatusMessageLength), status.Convert(err).Message())
	_, err = f.invokeMethod(client, "Absent", nil)
	assert.Equal(t, codes.Unimplemented, status.Code(err))
	_, err = f.invokeMethod(client, "Echo", make([]byte, testMessageSize+1))
	assert.Equal(t, codes.ResourceExhausted, status.Code(err))
	assert.ErrorContains(t, client.Invoke(f.ctx, "/test/Echo", []byte("a"), new([]byte), grpc.UseCompressor(gzip.Name)), "disable gRPC compression")
	_, err = f.invokeMethod(client, "Echo", nil)
	assert.NoError(t, err)
}

func TestBidirectionalCallOutlastsBothReceiveWindows(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		stream := f.openStream(f.ctx, t, f.newClient(t), "EchoStream")
		pattern := newPattern(1 << 19)
		for index, total := 0, 0; total < connectionReceiveWindow+streamReceiveWindow; index++ {
			expected := pattern[index%256:][:index*7919%(1<<18)]
			require.NoError(t, stream.SendMsg(expected))
			var response []byte
			require.NoError(t, stream.RecvMsg(&response))
			require.True(t, bytes.Equal(expected, response))
			total += len(expected)
		}
	})
}

func TestUnreadStreamExertsBackpressureAndBlocksNoOther(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		const size = 4 << 20
		client := f.newClient(t, grpc.WithStaticStreamWindowSize(1<<16))
		clientStream, stream := f.holdCall(f.ctx, t, client)
		sent := make(chan struct{}, 1)
		stream.Send(&patternMessage{size: size})
		stream.AfterSent(func() { sent <- struct{}{} })
		stream.Finish(RawMessage("last"), nil)
		f.server.Flush()
		for range 20 {
			_, err := f.invokeMethod(client, "Echo", nil)
			require.NoError(t, err)
		}
		require.Empty(t, sent)

		var response []byte
		require.NoError(t, clientStream.RecvMsg(&response))
		assert.True(t, bytes.Equal(newPattern(size), response))
		receiveValue(t, sent)
		require.NoError(t, clientStream.RecvMsg(&response))
		assert.Equal(t, "last", string(response))
		assert.Equal(t, io.EOF, clientStream.RecvMsg(&response))
	})
}

func TestCancellationReleasesQueuedOutput(t *testing.T) {
	f := startFixture(t, Options{})
	ctx, cancel := context.WithCancel(f.ctx)
	_, stream := f.holdCall(ctx, t, f.newClient(t))
	sent := make(chan struct{}, 1)
	stream.Send(&patternMessage{size: 1 << 30})
	stream.AfterSent(func() { sent <- struct{}{} })
	f.server.Flush()
	cancel()
	assert.Same(t, stream, receiveValue(t, f.closedStreams))
	receiveValue(t, sent)

	stream.Send(RawMessage("late"))
	stream.AfterSent(func() { sent <- struct{}{} })
	f.server.Flush()
	receiveValue(t, sent)
}

func TestEncodingFailureEndsOnlyItsCall(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newClient(t)
	for _, message := range []*patternMessage{{size: 100, failureOffset: 50}, {size: 1 << 20, failureOffset: 1 << 19}, {size: 100, offset: 1}, {size: 1 << 20, offset: 1}} {
		clientStream, stream := f.holdCall(f.ctx, t, client)
		stream.Finish(message, nil)
		f.server.Flush()
		assert.Equal(t, codes.Internal, status.Code(clientStream.RecvMsg(new([]byte))))
	}
}

func TestShutdownFinishesCallsAndEndsBidirectionalOnes(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		client := f.newClient(t)
		bidirectional := f.openStream(f.ctx, t, client, "EchoStream")
		clientStream, stream := f.holdCall(f.ctx, t, client)
		result := make(chan error, 1)
		go func() { result <- f.server.Shutdown(f.ctx) }()
		assert.Equal(t, codes.Unavailable, status.Code(bidirectional.RecvMsg(new([]byte))))
		require.Empty(t, result)

		stream.Finish(&patternMessage{size: 1 << 20}, nil)
		f.server.Flush()
		var response []byte
		require.NoError(t, clientStream.RecvMsg(&response))
		assert.Len(t, response, 1<<20)
		assert.Equal(t, io.EOF, clientStream.RecvMsg(&response))
		assert.NoError(t, receiveValue(t, result))
	})
}

func TestShutdownClosesConnectionsAtItsDeadline(t *testing.T) {
	f := startFixture(t, Options{})
	clientStream, _ := f.holdCall(f.ctx, t, f.newClient(t))
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Millisecond)
	defer cancel()
	assert.ErrorIs(t, f.server.Shutdown(ctx), context.DeadlineExceeded)
	assert.Equal(t, codes.Unavailable, status.Code(clientStream.RecvMsg(new([]byte))))
}

func TestTLSRequiresClientCertificate(t *testing.T) {
	config := newTLSConfig(t)
	f := startFixture(t, Options{TLSConfig: config})
	_, stream := f.holdCall(f.ctx, t, f.newClient(t))
	certificate, hasTLS := stream.GetClientCertificate()
	assert.True(t, hasTLS)
	assert.NotNil(t, certificate)

	f.credentials = credentials.NewTLS(&tls.Config{RootCAs: config.RootCAs})
	_, err := f.invokeMethod(f.newClient(t), "Echo", nil)
	assert.Equal(t, codes.Unavailable, status.Code(err))
}

func TestConnectionLimit(t *testing.T) {
	f := startFixture(t, Options{MaxConnections: 1})
	first := f.newClient(t)
	_, err := f.invokeMethod(first, "Echo", nil)
	require.NoError(t, err)
	_, err = f.invokeMethod(f.newClient(t), "Echo", nil)
	assert.Equal(t, codes.Unavailable, status.Code(err))

	require.NoError(t, first.Close())
	require.Eventually(t, func() bool { return f.server.GetConnectionCount() == 0 }, testTimeout, time.Millisecond)
	_, err = f.invokeMethod(f.newClient(t), "Echo", nil)
	assert.NoError(t, err)
}

func TestTrailersFitTheDefaultBufferOfNginx(t *testing.T) {
	trailers := encodeTrailers(status.Error(codes.InvalidArgument, strings.Repeat("%", 1<<20)))
	require.Less(t, len(responseHeaderBlock)+len(trailers), 4000)
}
