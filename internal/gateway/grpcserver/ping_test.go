package grpcserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestIdleCallOfAProxyGetsHeartbeats(t *testing.T) {
	t.Parallel()
	f := startFixture(t, Options{WorkerCount: 1})
	direct, proxyWithoutCalls, proxy := f.newFrameClient(t), f.newProxyClient(t), f.newProxyClient(t)
	direct.openStream(1, "EchoStream")
	proxy.openStream(1, "EchoStream")
	for range 2 {
		require.Equal(t, heartbeatPingData, readUntil[*http2.PingFrame](proxy).Data)
	}
	for _, client := range []*frameClient{direct, proxyWithoutCalls} {
		require.NoError(t, client.WritePing(false, [8]byte{}))
		require.True(t, readUntil[*http2.PingFrame](client).IsAck())
	}
}
