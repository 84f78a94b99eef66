package backoff

import (
	"context"
	"time"
)

// Sleep returns the cause of ctx if that ends within delay. It is for commands, since it blocks on the real clock.
func Sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return context.Cause(ctx)
}
