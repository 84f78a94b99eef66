package grpcserver

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startParkedServer returns a paced server whose workers are all parked.
func startParkedServer(t *testing.T) *Server {
	server := startFixture(t, Options{WorkerCount: 4}).server
	server.SetPaced(true)
	for _, w := range server.workers {
		require.Eventually(t, func() bool {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			return w.isWaiting && w.isParked
		}, testTimeout, time.Millisecond)
	}
	return server
}

func TestConcurrentFlushesStrandNoCommand(t *testing.T) {
	for _, helperCount := range []int64{0, 1, 2, 3} {
		t.Run(fmt.Sprint(helperCount, " helpers"), func(t *testing.T) {
			server := startParkedServer(t)
			server.meter.stepDuration.Store(int64(maxStepDuration))
			var callers sync.WaitGroup
			for range 4 {
				callers.Go(func() {
					for round := range 500 {
						done, w := make(chan struct{}), server.workers[round%len(server.workers)]
						w.enqueue(nil, outputItem{callback: func() { close(done) }})
						server.meter.postedReadCount.Store(helperCount * int64(helperWorkDuration) / int64(maxStepDuration))
						server.Flush()
						<-done
					}
				})
			}
			callers.Wait()
			assert.Eventually(t, func() bool { return server.helpers.activeCount.Load() == 0 }, testTimeout, time.Millisecond)
		})
	}
}

func TestCommandThatIsPostedToBorrowedWorkerRuns(t *testing.T) {
	server := startParkedServer(t)
	w, done := server.workers[0], make(chan bool)
	var postCommand func(remainingCount int)
	postCommand = func(remainingCount int) {
		w.enqueue(nil, outputItem{callback: func() {
			if remainingCount > 0 {
				postCommand(remainingCount - 1)
			} else {
				done <- w.isBorrowed
			}
		}})
	}
	postCommand(2 * maxPassCount)
	go server.Flush()
	require.False(t, receiveValue(t, done), "the borrower must return after maxPassCount passes")
}

func TestWorkEstimateFollowsTheMeasuredTurns(t *testing.T) {
	var meter workMeter
	meter.recordTurn(time.Millisecond, 30, 70)
	meter.startTick(costWindow)
	require.Equal(t, 350*time.Microsecond, meter.estimateDuration(5), "the tick reads as many sockets as the last one")
	require.Equal(t, 50*time.Microsecond, meter.estimateDuration(5))
	require.True(t, meter.isUtilizationLow.Load())

	meter.recordTurn(costWindow/2, 0, 1)
	meter.startTick(2 * costWindow)
	require.False(t, meter.isUtilizationLow.Load())
}
