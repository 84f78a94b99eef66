package grpcserver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func TestKnownIssueOverloadLeavesCallsInTheSocket(t *testing.T) {
	w := newManualWorker(t, Options{IsSaturated: func() bool { return true }})
	client, block := newUnreadClient(t, w), encodeRequestHeaders("Echo")
	_, err := unix.Write(client.descriptor, append(appendFrameHeader(nil, len(block), http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1), block...))
	require.NoError(t, err)
	for range 10 {
		w.runTurn(w.waitForSockets(), maxWriteSize)
	}
	var violation error
	if size, _ := unix.Read(client.connection.descriptor, w.readBuffer); size > 0 {
		violation = fmt.Errorf("a call of %d bytes was neither queued nor refused", size)
	}
	knownissue.ExpectFailure(t, violation, "neither queued nor refused")
}
