package shardclient

import (
	"math"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	// Each probe that finds its leader alive raises the silence timeout by 1/timeoutGrowthDivisor, and
	// the timeout halves in timeoutHalfLife. That balances at 23 needless probes a second, which a
	// single slow shard cannot cause. Failed leaders never raise it.
	timeoutGrowthDivisor = 16
	timeoutHalfLife      = 500 * time.Millisecond
	// Congestion is widespread while minLateNodeCount leaders on different nodes have answered a probe
	// after lateSilence or more within lateReplyLifetime.
	minLateNodeCount  = 3
	lateSilence       = silenceTimeout + followerProbeDelay
	lateReplyLifetime = 5 * time.Second
)

// congestion tells a slow network from failed leaders, by the silences that end in a reply.
type congestion struct {
	loop *eventloop.Loop
	// raisedTimeout is the silence timeout at raiseTime, or zero once that has decayed to silenceTimeout.
	raisedTimeout, raiseTime time.Duration
	// lateReplies holds the newest one of each of the last minLateNodeCount nodes, oldest first.
	lateReplies []lateReply
}

type lateReply struct {
	node domain.NodeID
	time time.Duration
}

// getSilenceTimeout returns a duration between silenceTimeout and maxReplyTimeout. Every point request
// calls it, so it reads the clock only while the timeout is raised.
func (c *congestion) getSilenceTimeout() time.Duration {
	if c.raisedTimeout > 0 {
		decay := math.Exp2(float64(c.raiseTime-c.loop.GetTime()) / float64(timeoutHalfLife))
		if timeout := time.Duration(float64(c.raisedTimeout) * decay); timeout > silenceTimeout {
			return timeout
		}
		c.raisedTimeout = 0
	}
	return silenceTimeout
}

// extendTimeout returns timeout, or a longer one if replies currently take that long.
func (c *congestion) extendTimeout(timeout time.Duration) time.Duration {
	return max(timeout, 2*c.getSilenceTimeout())
}

func (c *congestion) recordNeedlessProbe() {
	timeout := c.getSilenceTimeout()
	c.raisedTimeout, c.raiseTime = min(timeout+timeout/timeoutGrowthDivisor, maxReplyTimeout), c.loop.GetTime()
}

func (c *congestion) recordLateReply(node domain.NodeID) {
	others := slices.DeleteFunc(c.lateReplies, func(reply lateReply) bool { return reply.node == node })
	c.lateReplies = append(others[max(len(others)+1-minLateNodeCount, 0):], lateReply{node, c.loop.GetTime()})
}

func (c *congestion) isWidespread() bool {
	return len(c.lateReplies) == minLateNodeCount && c.loop.GetTime()-c.lateReplies[0].time < lateReplyLifetime
}
