package grpcserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestSuspensionEndsCallsAndRefusesConnectionsUntilItEnds(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		client := f.newClient(t)
		bidirectional := f.openStream(f.ctx, t, client, "EchoStream")
		unary, _ := f.holdCall(f.ctx, t, client)

		f.server.SetSuspended(true)
		assert.Equal(t, codes.Unavailable, status.Code(bidirectional.RecvMsg(new([]byte))))
		assert.Equal(t, codes.Unavailable, status.Code(unary.RecvMsg(new([]byte))))
		_, err := f.invokeMethod(f.newClient(t), "Echo", nil)
		assert.Equal(t, codes.Unavailable, status.Code(err))
		assert.Eventually(t, func() bool { return f.server.GetConnectionCount() == 0 }, testTimeout, time.Millisecond)

		f.server.SetSuspended(false)
		_, err = f.invokeMethod(f.newClient(t), "Echo", nil)
		assert.NoError(t, err)
	})
}

// A gRPC client reports a status inside a message as Internal, which clientv3 does not retry.
func TestSuspensionInsideAMessageEndsTheCallWithUnavailable(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		call, stream := f.holdCall(f.ctx, t, f.newClient(t))
		stream.NewPadding = func(size int) Message { return make(RawMessage, size) }
		stream.SendPart(RawMessage("first part"), 100_000)
		f.server.Flush()

		f.server.SetSuspended(true)
		var err error
		for err == nil {
			err = call.RecvMsg(new([]byte))
		}
		assert.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
	})
}
