package grpcserver

import (
	"crypto/tls"
	"net"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

func TestPartialFramesNeverExceedTheirLimit(t *testing.T) {
	const connectionCount = 4 * minPartialInputBytes / maxFrameSize
	w := newManualWorker(t, Options{WorkerCount: 1, MessageMemory: flowcontrol.NewBudget(partialInputDivisor * minPartialInputBytes)})
	const ignoredFrameType http2.FrameType = 0xee
	frame := append(appendFrameHeader(nil, maxFrameSize, ignoredFrameType, 0, 0), make([]byte, maxFrameSize)...)
	sendBytes := func(client *unreadClient, data []byte) {
		_, err := client.Write(data)
		require.NoError(t, err)
		retainedSize := 0
		for _, c := range w.connections {
			retainedSize += cap(c.partialFrame)
		}
		require.LessOrEqual(t, retainedSize, minPartialInputBytes)
	}
	// Each read of this client also ends inside a frame.
	uploader, offset := newUnreadClient(t, w), maxFrameSize-connectionCount
	sendBytes(uploader, frame[:offset])
	var tricklers []*unreadClient
	for range connectionCount {
		added := newUnreadClient(t, w)
		sendBytes(added, frame[:offset])
		tricklers = append(tricklers, added)
		sendBytes(uploader, slices.Concat(frame[offset:], frame[:offset]))
		for _, trickler := range tricklers {
			sendBytes(trickler, []byte{0})
		}
	}
	require.Equal(t, phaseOpen, uploader.connection.phase)
	require.Greater(t, len(w.connections), connectionCount/8)
	w.closeConnections()
	require.Zero(t, w.partialInput.usedBytes)
}

// newDetachedSessions returns both ends of a TLS connection after its handshake.
func newDetachedSessions(t *testing.T, config *tls.Config) (client, server *tlsSession) {
	clientSocket, serverSocket := net.Pipe()
	client = &tlsSession{Conn: clientSocket}
	client.connection = tls.Client(client, config)
	finished := make(chan struct{})
	go func() {
		assert.NoError(t, client.connection.Handshake())
		close(finished)
	}()
	server, err := startTLSSession(t.Context(), serverSocket, config)
	require.NoError(t, err)
	<-finished
	client.isDetached, server.isDetached = true, true
	return client, server
}

func TestIdleTLSSessionRetainsNoBuffer(t *testing.T) {
	const sessionCount = 100
	config := newTLSConfig(t)
	config.ServerName, config.SessionTicketsDisabled, config.DynamicRecordSizingDisabled = "127.0.0.1", true, true
	plaintext, recordBuffer, scratch := make([]byte, 5*maxFrameSize), make([]byte, 2*readBufferSize), make([]byte, maxFrameSize)
	for index := range plaintext {
		plaintext[index] = byte(index % 251)
	}
	var clients, servers [sessionCount]*tlsSession
	for index := range servers {
		clients[index], servers[index] = newDetachedSessions(t, config)
	}
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	initialSize := measureHeap()
	for index, server := range servers {
		ciphertext, err := clients[index].encrypt(nil, plaintext)
		require.NoError(t, err)
		var received []byte
		for chunk := range slices.Chunk(ciphertext, 1+index*997) {
			require.NoError(t, server.decrypt(chunk, recordBuffer, scratch, func(data []byte) { received = append(received, data...) }))
			clear(recordBuffer[:2*maxFrameSize]) // Another session uses it.
		}
		server.input = nil
		require.Equal(t, plaintext, received)
		require.Zero(t, server.getRetainedSize())
	}
	require.Less(t, measureHeap()-initialSize, int64(sessionCount*maxFrameSize/2))
	runtime.KeepAlive([]any{clients, servers, recordBuffer})
}
