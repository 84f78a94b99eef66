package tools

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// forwardResponses copies frames until it finds shouldDrop set at a DATA frame. It then drops that frame and the
// headers directly before it, like a server that crashes just before it answers.
func forwardResponses(proxy, server net.Conn, shouldDrop *atomic.Bool) {
	const dataType, headersType, endStreamFlag = 0, 1, 1
	var unsent bytes.Buffer
	for header := make([]byte, 9); ; {
		if _, err := io.ReadFull(server, header); err != nil {
			return
		}
		length, frameType, flags := binary.BigEndian.Uint32(header)>>8, header[3], header[4]
		unsent.Write(header)
		if _, err := io.CopyN(&unsent, server, int64(length)); err != nil || frameType == dataType && shouldDrop.Swap(false) {
			return
		}
		if frameType != headersType || flags&endStreamFlag != 0 {
			_, _ = unsent.WriteTo(proxy)
		}
	}
}

// startResponseRelay returns the address of a relay to serverAddress that runs forwardResponses.
func startResponseRelay(t *testing.T, serverAddress string, shouldDrop *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	relayConnection := func(proxy net.Conn) {
		defer func() { _ = proxy.Close() }()
		server, err := net.Dial("tcp", serverAddress)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(server, proxy)
			_ = server.Close()
		}()
		forwardResponses(proxy, server, shouldDrop)
	}
	go func() {
		for proxy, err := listener.Accept(); err == nil; proxy, err = listener.Accept() {
			go relayConnection(proxy)
		}
	}()
	return listener.Addr().String()
}

func TestWriteAppliesOnceIfHAProxyLosesTheGateway(t *testing.T) {
	const key = "/registry/pods/default/web"
	var shouldDrop atomic.Bool
	endpoint := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}).Endpoints[0]
	target := proxyTarget{address: startResponseRelay(t, endpoint, &shouldDrop)}
	client := startProxy(t, func(address string) []string {
		return buildHAProxyCommand(t, address, target, defaultHAProxyBufferSize)
	})

	shouldDrop.Store(true)
	_, putErr := client.Put(harness.NewContext(t), key, "value")

	response, err := client.Get(harness.NewContext(t), key)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.EqualValues(t, 1, response.Kvs[0].Version)
	require.Error(t, putErr)
}
