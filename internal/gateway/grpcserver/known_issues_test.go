package grpcserver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// expectUnreadCalls sends more than minSize bytes of calls, and expects that turnCount turns do not read all of them.
func expectUnreadCalls(t *testing.T, options Options, minSize, turnCount int) {
	w := newManualWorker(t, options)
	client, block := newUnreadClient(t, w), encodeRequestHeaders("Echo")
	require.NoError(t, unix.SetsockoptInt(client.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, 2*readBufferSize))
	var frames []byte
	for streamID := uint32(1); len(frames) <= minSize; streamID += 2 {
		frames = append(appendFrameHeader(frames, len(block), http2.FrameHeaders, http2.FlagHeadersEndHeaders, streamID), block...)
	}
	_, err := unix.Write(client.descriptor, frames)
	require.NoError(t, err)
	for range turnCount {
		w.runTurn(w.waitForSockets(), maxWriteSize)
	}
	var violation error
	if size, _ := unix.Read(client.connection.descriptor, w.readBuffer); size > 0 {
		violation = fmt.Errorf("%d bytes of calls were neither queued nor refused", size)
	}
	knownissue.ExpectFailure(t, violation, "neither queued nor refused")
}

func TestKnownIssueOverloadLeavesCallsInTheSocket(t *testing.T) {
	t.Run("the loop is saturated", func(t *testing.T) {
		expectUnreadCalls(t, Options{IsSaturated: func() bool { return true }}, 0, 10)
	})
	// One turn then takes seconds.
	t.Run("the worker lacks CPU", func(t *testing.T) { expectUnreadCalls(t, Options{}, readBufferSize, 1) })
}
