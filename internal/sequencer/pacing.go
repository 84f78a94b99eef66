package sequencer

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// These intervals limit the requests at a member to 50,000 allocations and 5,000 reads of bounds
	// per second, by pacing clients.
	intervalPerClient = 20 * time.Microsecond
	intervalPerReader = 200 * time.Microsecond
	clientCountWindow = time.Second
	// minPacingDelay is the shortest wait that is worth a timer.
	minPacingDelay = 500 * time.Microsecond
)

// clientCounter counts the distinct clients of a member. The zero value is ready for use.
type clientCounter struct {
	clients     map[domain.NodeID]struct{} // the clients since windowStart
	windowStart time.Duration
	lastCount   int
}

// addClient returns the number of clients in the last complete window.
func (c *clientCounter) addClient(now time.Duration, node domain.NodeID) int {
	if now-c.windowStart >= clientCountWindow {
		c.windowStart, c.lastCount, c.clients = now, len(c.clients), nil
	}
	if c.clients == nil {
		c.clients = map[domain.NodeID]struct{}{}
	}
	c.clients[node] = struct{}{}
	return c.lastCount
}

func dropShortInterval(interval time.Duration) time.Duration {
	if interval < minPacingDelay {
		return 0
	}
	return interval
}
