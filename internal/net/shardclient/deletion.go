package shardclient

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	suspensionCheckInterval = 100 * time.Millisecond
	// minSuspensionTimeout lets an operation outlast a short deletion while others wait for a long one.
	minSuspensionTimeout = time.Second
)

// suspendOperation makes op, which has no open attempt, wait for the range deletion of its key. It leaves its
// shard's window, which the other keys need.
func (c *Client) suspendOperation(op *operation) {
	op.setShard(nil)
	if !c.suspensionTimer.IsPending() {
		c.suspensionTime, c.suspensionTimer = c.loop.GetTime(), c.loop.RunEvery(suspensionCheckInterval, c.resumeOperations)
	}
	c.suspended = append(c.suspended, op)
}

// resumeOperations starts the suspended operations whose deletion has ended. The others have the limits of an outage.
func (c *Client) resumeOperations() {
	operations, now := c.suspended, c.loop.GetTime()
	c.suspended = nil
	for _, op := range operations {
		isLimited := now-c.suspensionTime >= OutageTimeout && op.deadline-now <= RequestTimeout-minSuspensionTimeout
		switch {
		case op.isFinished:
		case !c.view.GetState().IsDeletingKey(op.key):
			op.start()
		case now >= op.deadline || isLimited && len(c.suspended) >= MaxOutageWaiters:
			op.finish(&wire.Refusal{Header: wire.Header{Status: wire.StatusUnavailable}})
		default:
			c.suspended = append(c.suspended, op)
		}
	}
	if len(c.suspended) == 0 {
		c.suspensionTimer.Stop()
	}
}
