package handshake

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueOfStalledHandshakesDrainsAfterOneSlowHandshake(t *testing.T) {
	for _, duration := range []time.Duration{time.Millisecond, 500 * time.Millisecond, 1900 * time.Millisecond} {
		t.Run(duration.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limiter, startTime := NewLimiter(64), time.Now()
				slow, _ := admitPipe(t, limiter)
				time.AfterFunc(duration, slow.FinishHandshake)
				for range 4096 {
					admitPipe(t, limiter)
				}
				require.Less(t, time.Since(startTime), 7*time.Second)
			})
		})
	}
}
