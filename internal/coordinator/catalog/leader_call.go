package catalog

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

// callLeader sends request until the catalog leader answers with a Reply, or timeout passes.
func callLeader[Reply wire.Message](c *Client, task *eventloop.Task, request wire.Message, timeout time.Duration) (reply Reply, err error) {
	// The rotation is independent of the hints, so that a stale hint cannot hide a coordinator.
	target, rotation, isRedirected := c.leaderHint, c.leaderHint, false
	if c.IsLeader() {
		target = c.loop.ID
	}
	var retry eventloop.Retry
	for deadline := c.loop.GetTime() + timeout; c.loop.GetTime() < deadline; {
		if !isRedirected && !slices.Contains(c.listNearCoordinators(), target) {
			rotation = c.selectCoordinator(rotation)
			target = rotation
		}
		// A leader that is farther than a majority is probably being replaced, so its distance does not extend the timeout.
		majorityLatency := health.GetMajorityLatency(c.loop, c.listCoordinators(), (*eventloop.Path).GetLatency)
		path := eventloop.Path{RoundTrip: min(c.loop.GetPath(target).RoundTrip, majorityLatency+c.loop.Tuning.Health.RelayMargin)}
		message, err := task.Call(target, request, min(retry.GetTimeout(&path), deadline-c.loop.GetTime()))
		var header wire.Header
		if answer, ok := message.(wire.ShardReply); ok && answer.GetHeader().Leader != 0 && answer.GetHeader().Term >= c.leaderTerm {
			header, c.leaderTerm = *answer.GetHeader(), answer.GetHeader().Term
		}
		if reply, ok := message.(Reply); ok {
			c.leaderHint = target
			return reply, nil
		}
		// A leader that answers pings may still be working on the request, unless a poll has named its successor.
		isReplaced := c.pollHeader.Term >= c.leaderTerm && c.pollHeader.Leader != target
		if c.leaderHint == target && (err == nil || isReplaced || c.loop.GetPath(target).IsSilent()) {
			c.leaderHint = 0
		}
		delay := retry.RecordFailure(c.loop.GetPath(target), err)
		if isRedirected = !isRedirected && header.Leader != 0 && header.Leader != target; isRedirected {
			target = header.Leader
		} else {
			task.Sleep(delay)
			target = c.leaderHint
		}
	}
	return reply, catalogstate.ErrUnavailable
}
