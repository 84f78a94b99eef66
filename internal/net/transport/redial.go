package transport

import (
	"math/rand/v2"
	"time"
)

// A node that has lost a few peers redials them every fastDialBackoff, so it soon notices a restart or
// the end of a partition. One that has lost hundreds probably has a congested link, and makes only one
// dial per redialSpacing in all. journal/congestion.md has the measurements.
const (
	minDialBackoff  = 10 * time.Millisecond
	fastDialBackoff = 100 * time.Millisecond
	maxDialBackoff  = 4 * time.Second
	redialSpacing   = 10 * time.Millisecond

	// minDialTimeout is short because a fresh attempt notices a healed partition sooner than the
	// kernel's retransmissions do.
	minDialTimeout = time.Second
	// One dial in longDialOdds waits longDialTimeout instead, so that a slower link connects too.
	longDialOdds    = 4
	longDialTimeout = 5 * time.Second / 2
)

// getBackoffLimit returns the longest backoff for the current number of failed links that have messages.
func (d *Driver) getBackoffLimit() time.Duration {
	return min(max(time.Duration(d.redialCount.Load())*redialSpacing, fastDialBackoff), maxDialBackoff)
}

// getDialTimeout always allows for a long round trip on the bulk link to a connected peer.
// A failed dial counts as a disconnect, which ends the calls and feeds on the other link too.
func (d *Driver) getDialTimeout(id linkID) time.Duration {
	timeout := minDialTimeout
	if d.isConnected(id.peer) || rand.IntN(longDialOdds) == 0 {
		timeout = longDialTimeout
	}
	return timeout
}

// waitForBackoff returns between a half and all of backoff after closeTime. It follows the current
// getBackoffLimit, so the remaining links reconnect sooner as others succeed.
func (c *connection) waitForBackoff(closeTime, backoff time.Duration) {
	d, jitter := c.driver, (1+rand.Float64())/2
	for !c.isPeerReachable.Load() && c.ctx.Err() == nil {
		remaining := closeTime + time.Duration(jitter*float64(min(backoff, d.getBackoffLimit()))) - d.GetTime()
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, fastDialBackoff))
	}
}

// startDial returns a connection that queues the messages of l while it waits for the backoff and dials.
func (d *Driver) startDial(l *link) *connection {
	c := d.newConnection()
	c.id, c.dialTimeout = l.id, d.getDialTimeout(l.id)
	closeTime, backoff, retiredEnd := l.closeTime, l.dialBackoff, l.retiredEnd
	d.goroutines.Go(func() {
		waitForRetiredEnd(retiredEnd)
		if backoff > 0 {
			d.redialCount.Add(1)
			c.waitForBackoff(closeTime, backoff)
		}
		err := c.dialPeer()
		if backoff > 0 {
			d.redialCount.Add(-1)
		}
		if err != nil {
			c.reportClosed(err)
			return
		}
		c.serveMessages()
	})
	return c
}
