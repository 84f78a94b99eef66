package grpcserver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

const partialFrameCount, permittedPartialFrameCount = 12, 4

// countPartialFrameConnections starts an incomplete frame on each of partialFrameCount connections, and returns how
// many of them are open after several sweeps. With isTrickling, each sends one more byte between the sweeps.
func countPartialFrameConnections(t *testing.T, options Options, isTrickling bool) int {
	const receivedBytes = 8 << 10
	options.WorkerCount, options.MessageMemory = 1, flowcontrol.NewBudget(partialFrameDivisor*permittedPartialFrameCount*receivedBytes)
	w := newManualWorker(t, options)
	var senders []func([]byte)
	for range partialFrameCount {
		client := newUnreadClient(t, w)
		send := func(data []byte) {
			_, err := unix.Write(client.descriptor, data)
			require.NoError(t, err)
			client.connection.handleReadiness()
		}
		send(append(appendFrameHeader(nil, maxFrameSize, http2.FrameData, 0, 1), make([]byte, receivedBytes-100)...))
		senders = append(senders, send)
	}
	for range 5 {
		w.now += maxSweepInterval
		w.closeStalledFrames()
		for _, send := range senders {
			if isTrickling {
				send([]byte{0})
			}
		}
	}
	return len(w.connections)
}

func TestConnectionsThatStopInsideAFrameAreClosedAboveTheLimit(t *testing.T) {
	require.Equal(t, permittedPartialFrameCount, countPartialFrameConnections(t, Options{}, false))
	require.Equal(t, partialFrameCount, countPartialFrameConnections(t, Options{IsSaturated: func() bool { return true }}, false))
}

// Such a client cannot be told from one on a saturated link.
func TestKnownIssueTricklingFramesExceedTheirLimit(t *testing.T) {
	var violation error
	if count := countPartialFrameConnections(t, Options{}, true); count > permittedPartialFrameCount {
		violation = fmt.Errorf("%d connections hold an incomplete frame", count)
	}
	knownissue.ExpectFailure(t, violation, "hold an incomplete frame")
}
