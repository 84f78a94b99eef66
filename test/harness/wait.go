package harness

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Timeout bounds each wait. It detects a hang and is not a latency target.
const Timeout = 2 * time.Minute

// PollInterval is the time between two checks of a condition.
const PollInterval = 25 * time.Millisecond

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil calls check on the calling goroutine until it returns nil. After Timeout it fails
// the test with the description and the last error.
func WaitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			require.NoError(t, err, "timeout after %s waiting until %s", Timeout, description)
		}
		time.Sleep(PollInterval)
	}
}
