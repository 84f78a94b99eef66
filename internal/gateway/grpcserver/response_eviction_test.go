package grpcserver

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func TestEvictionSparesAReadingConnectionBesideStalledOnes(t *testing.T) {
	const stalledSize, readerSize = 512 << 10, 1 << 20
	w := newManualWorker(t, Options{MessageMemory: flowcontrol.NewBudget(64 << 20), StallTimeout: time.Minute})
	reader := newUnreadClient(t, w)
	require.True(t, reader.queueResponse(readerSize))
	addStalledClient := func() {
		reader.connection.recordTransfer()
		newUnreadClient(t, w).queueResponse(stalledSize)
	}
	for range 120 {
		addStalledClient()
	}
	assert.EqualValues(t, readerSize, reader.connection.budgets.getLargeResponseBytes(), "the response under way")
	reader.connection.releaseStreams()
	addStalledClient()
	assert.True(t, reader.queueResponse(readerSize), "the next response; slowReaderEndTime is %v", reader.connection.slowReaderEndTime)
}

// startedMessage closes started when its encoding begins.
type startedMessage struct {
	RawMessage
	started chan struct{}
}

func (m startedMessage) AppendTo(buffer []byte) ([]byte, error) {
	close(m.started)
	return m.RawMessage.AppendTo(buffer)
}

func TestEvictionOfAPartlySentResponse(t *testing.T) {
	response := newPattern(1 << 20)
	for name, test := range map[string]struct {
		method             string
		isProxy, isEvicted bool
	}{
		"Read":         {method: "Hold", isEvicted: true},
		"Write":        {method: "Write"},
		"ReadViaProxy": {method: "Hold", isProxy: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, Options{WorkerCount: 1, StallTimeout: time.Hour})
			// The static window stops the transfer until RecvMsg.
			call := f.openStream(f.ctx, t, f.newClient(t, grpc.WithStaticStreamWindowSize(defaultWindow)), test.method)
			require.NoError(t, call.SendMsg([]byte{}))
			require.NoError(t, call.CloseSend())
			stream, started := receiveValue(t, f.heldStreams), make(chan struct{})
			holder := stream.connection
			stream.Finish(startedMessage{response, started}, nil)
			f.server.Flush()
			receiveValue(t, started)
			_, err := call.Header() // It also disables the transparent retry, so that RecvMsg returns the code.
			require.NoError(t, err)

			_, other := f.holdCall(f.ctx, t, f.newClient(t))
			isEvicted := make(chan bool, 1)
			other.AfterSent(func() {
				holder.isProxy = test.isProxy
				isEvicted <- other.connection.tryEvictResponses(int64(len(response)))
			})
			f.server.Flush()
			assert.Equal(t, test.isEvicted, receiveValue(t, isEvicted))
			var received []byte
			if err = call.RecvMsg(&received); test.isEvicted {
				require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
			} else {
				require.NoError(t, err)
				require.True(t, bytes.Equal(response, received))
			}
		})
	}
}

// addStalledWriter adds a connection with a partly sent response to a write, and reports whether the server has kept it.
func addStalledWriter(t *testing.T, w *worker, responseSize int) bool {
	client := newUnreadClient(t, w)
	client.connection.isProxy = false
	client.startCall(1, "Write", nil)
	stream := client.connection.streams.getStream(1)
	stream.addOutput(outputItem{message: &splittablePattern{patternMessage{size: responseSize}}, isLast: true})
	client.connection.flush()
	return stream.transfer != nil
}

func TestEvictionSkipsOlderHoldersWithoutEvictableResponses(t *testing.T) {
	const responseSize = 1 << 20
	w := newManualWorker(t, Options{MessageMemory: flowcontrol.NewBudget(16 * responseSize), StallTimeout: time.Hour})
	require.True(t, addStalledWriter(t, w, responseSize))
	for range 20 {
		require.True(t, newUnreadClient(t, w).queueResponse(responseSize))
	}
}

func TestStalledReadersOfAnotherWorkerLeaveMemoryForAConnection(t *testing.T) {
	const responseSize, reserveSize = 1 << 20, 48 << 20
	memory := flowcontrol.NewBudget(64 << 20)
	w := newManualWorker(t, Options{MessageMemory: memory, StallTimeout: time.Hour})
	otherWorkerBudget := w.server.budgets[kindLargeResponses].NewBuffer(workerFlushBytes)
	otherWorkerBudget.Add(reserveSize)
	otherWorkerBudget.Flush()
	for index := range 20 {
		require.True(t, newUnreadClient(t, w).queueResponse(responseSize), "connection %d", index)
	}
	require.LessOrEqual(t, memory.GetUsed(), int64(reserveSize+2*responseSize))
}

func TestKnownIssueWritersThatStallTogetherGetAnotherResponseDropped(t *testing.T) {
	const responseSize = 1 << 20
	w := newManualWorker(t, Options{MessageMemory: flowcontrol.NewBudget(16 * responseSize), StallTimeout: time.Hour})
	require.True(t, addStalledWriter(t, w, responseSize))
	for range 20 {
		addStalledWriter(t, w, responseSize)
	}
	var violation error
	if !newUnreadClient(t, w).queueResponse(responseSize) {
		violation = errors.New("the response of a new connection was dropped")
	}
	knownissue.ExpectFailure(t, violation, "was dropped")
}
