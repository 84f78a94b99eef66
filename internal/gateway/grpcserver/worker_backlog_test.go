package grpcserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
)

func TestOneTurnReadsAllCallsOfASocket(t *testing.T) {
	w := newManualWorker(t, Options{})
	client, block := newUnreadClient(t, w), encodeRequestHeaders("Echo")
	require.NoError(t, unix.SetsockoptInt(client.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, 2*readBufferSize))
	var frames []byte
	for streamID := uint32(1); len(frames) <= readBufferSize; streamID += 2 {
		frames = append(appendFrameHeader(frames, len(block), http2.FrameHeaders, http2.FlagHeadersEndHeaders, streamID), block...)
	}
	_, err := unix.Write(client.descriptor, frames)
	require.NoError(t, err)
	w.runTurn(w.waitForSockets(), maxWriteSize)
	_, err = unix.Read(client.connection.descriptor, w.readBuffer)
	require.ErrorIs(t, err, unix.EAGAIN)
}
