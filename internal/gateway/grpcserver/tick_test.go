package grpcserver

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (f *fixture) runTick() {
	done := make(chan struct{})
	f.server.ReadRequests(func() { close(done) })
	f.server.Flush()
	<-done
}

func TestPacedServerReadsInTicksAndSendsLargeResponsesWithoutThem(t *testing.T) {
	f := startFixture(t, Options{})
	clientStream, held := f.holdCall(f.ctx, t, f.newClient(t))
	client := f.newFrameClient(t)
	client.countDataUntilPing()
	f.server.SetPaced(true)
	f.runTick()

	client.startCall(1, "Hold", nil)
	require.Never(t, func() bool { return len(f.heldStreams) > 0 }, 50*time.Millisecond, time.Millisecond)
	f.runTick()
	require.Len(t, f.heldStreams, 1)

	held.Finish(&patternMessage{size: testMessageSize}, nil)
	f.server.Flush()
	var response []byte
	require.NoError(t, clientStream.RecvMsg(&response))
	require.Equal(t, newPattern(testMessageSize), response)
}

// The race detector verifies that a worker runs on one goroutine at a time.
func TestCallsSucceedWhilePacingChanges(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		var clients, ticks sync.WaitGroup
		for range 4 {
			client := f.newClient(t)
			clients.Go(func() {
				for index := range 60 {
					request := newPattern(1 << (index % 20))
					response, err := f.invokeMethod(client, "Echo", request)
					assert.NoError(t, err)
					assert.Equal(t, request, response)
				}
			})
		}
		stop := make(chan struct{})
		ticks.Go(func() {
			for count := 0; ; count++ {
				f.server.SetPaced(count%50 < 45)
				select {
				case <-stop:
					return
				case <-time.After(time.Millisecond):
					f.server.meter.isUtilizationLow.Store(count%7 < 2)
					f.server.meter.stepDuration.Store(int64(maxStepDuration) * int64(count%7) / 4)
					f.runTick()
				}
			}
		})
		clients.Wait()
		close(stop)
		ticks.Wait()
	})
}

func TestPacedServerReadsAConnectionWithPagesAtOnce(t *testing.T) {
	f := startFixture(t, Options{})
	client := f.newFrameClient(t)
	client.startCall(1, "Hold", nil)
	held := receiveValue(t, f.heldStreams)
	w, done := held.connection.worker, make(chan struct{})
	runOnWorker := func(action func()) {
		w.post(func() { action(); done <- struct{}{} })
		<-done
	}
	f.server.SetPaced(true)
	runOnWorker(held.ExpectPages)
	f.runTick()
	client.startCall(3, "Hold", nil)
	receiveValue(t, f.heldStreams)

	runOnWorker(w.eager.expireConnections)
	runOnWorker(w.eager.expireConnections)
	client.startCall(5, "Hold", nil)
	require.Never(t, func() bool { return len(f.heldStreams) > 0 }, 50*time.Millisecond, time.Millisecond)
	f.runTick()
	require.Len(t, f.heldStreams, 1)
	f.server.SetPaced(false)
}
