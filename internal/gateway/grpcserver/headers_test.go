package grpcserver

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
)

// kube-apiserver forwards its users' tracing headers, also on the watch stream that all users of a type share.
func TestCallsWithLargeHeadersSucceed(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newClient(t)
	for _, size := range []int{1, headerTableSize / 2, maxFrameSize, 100 << 10, 20 << 20} {
		// Only the first value has a shorter Huffman code.
		ctx := metadata.AppendToOutgoingContext(f.ctx, "baggage", strings.Repeat("a", size), "tracestate", strings.Repeat("~", size), strings.Repeat("k", size), "value")
		stream := f.openStream(ctx, t, client, "EchoStream")
		require.NoError(t, stream.SendMsg([]byte("request")))
		var response []byte
		require.NoError(t, stream.RecvMsg(&response), "headers of %d bytes", size)
		require.Equal(t, "request", string(response))
	}
}
