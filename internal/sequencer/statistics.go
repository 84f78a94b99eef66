package sequencer

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/measure"
)

// Statistics are the gauges and counters of a Client.
type Statistics struct {
	Epoch         uint64
	KnownRevision domain.Revision
	// SuspectedCount is the number of members that allocations do not wait for.
	SuspectedCount int
	// WaitingCount is the number of unanswered calls.
	WaitingCount int
	// Allocations has the duration of each completed allocation, which many calls may share.
	Allocations measure.Histogram
}

// GetStatistics returns the current gauges and counters.
func (c *Client) GetStatistics() Statistics {
	statistics := Statistics{
		Epoch: c.epoch, KnownRevision: c.knownRevision, SuspectedCount: c.suspected.countMembers(),
		WaitingCount: len(c.waiters), Allocations: c.durations,
	}
	for _, a := range c.active {
		statistics.WaitingCount += len(a.waiters)
	}
	return statistics
}

// GetWaitTime returns how long the oldest incomplete allocation has waited for the members of the
// current epoch, or zero if there is none.
func (c *Client) GetWaitTime() time.Duration {
	if len(c.active) == 0 {
		return 0
	}
	return c.loop.GetTime() - c.active[0].startTime
}
