package catalog

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// The wait for an attempt grows with each one that expires, so that retries cannot keep an
// overloaded leader from finishing any.
const (
	minAttemptTimeout = 500 * time.Millisecond
	maxAttemptTimeout = 2 * time.Second
)

// leaderCall is one run of callLeader. Every attempt stays open until the deadline, so the next one
// never discards the reply that a slow link is about to deliver.
type leaderCall[Reply wire.Message] struct {
	client                   *Client
	task                     *eventloop.Task
	deadline, attemptTimeout time.Duration
	reply                    Reply
	hasReply                 bool
	// silentLeader has left a direct attempt unanswered. Later redirects to it are forwarded at once.
	silentLeader domain.NodeID
	// endWait ends the wait for the latest attempt.
	endWait func(wire.Message)
}

// callLeader sends request until the catalog leader answers with a Reply, or timeout passes.
func callLeader[Reply wire.Message](c *Client, task *eventloop.Task, request wire.Message, timeout time.Duration) (Reply, error) {
	call := &leaderCall[Reply]{client: c, task: task, deadline: c.loop.GetTime() + timeout, attemptTimeout: minAttemptTimeout}
	// The rotation is independent of the hints, so that a stale hint cannot hide a coordinator.
	target, rotation := c.leaderHint, c.leaderHint
	if c.IsLeader() {
		target = c.loop.ID
	}
	for delay := minRetryDelay; c.loop.GetTime() < call.deadline; target = c.leaderHint {
		if target == 0 {
			rotation = c.selectCoordinator(rotation)
			target = rotation
		}
		refusal, isRefused := call.sendAttempt(target, request).(*wire.Refusal)
		if isRefused && refusal.Leader != 0 && refusal.Leader != target && refusal.Term >= c.leaderTerm {
			canForward := target != c.loop.ID
			isLeaderSilent := (canForward && refusal.Leader == call.silentLeader) || call.sendAttempt(refusal.Leader, request) == nil
			if isLeaderSilent && canForward {
				// The follower hears the leader, so only this node's link to the leader may have failed.
				call.silentLeader = refusal.Leader
				call.sendAttempt(target, c.loop.NewForwardRequest(refusal.Leader, request))
			}
		}
		if call.hasReply {
			return call.reply, nil
		}
		if c.leaderHint == target {
			c.leaderHint = 0
		}
		delay = c.sleepBeforeRetry(task, delay)
	}
	return call.reply, ErrUnavailable
}

// sendAttempt returns the answer of target, or nil if that is late or another attempt has the reply.
func (c *leaderCall[Reply]) sendAttempt(target domain.NodeID, request wire.Message) wire.Message {
	loop := c.client.loop
	remaining := c.deadline - loop.GetTime()
	if c.hasReply || remaining <= 0 {
		return nil
	}
	defer loop.RunAfter(c.attemptTimeout, func() {
		c.attemptTimeout = min(c.attemptTimeout+minAttemptTimeout/2, maxAttemptTimeout)
		c.endWait(nil)
	}).Stop()
	return eventloop.Await(c.task, func(resolve func(wire.Message)) {
		c.endWait = resolve
		loop.Call(target, request, remaining, func(message wire.Message, _ error) {
			if answer, ok := message.(wire.ShardReply); ok && answer.GetHeader().Leader != 0 {
				c.client.leaderTerm = max(c.client.leaderTerm, answer.GetHeader().Term)
			}
			resolve(message)
			if reply, ok := message.(Reply); ok && !c.hasReply {
				c.reply, c.hasReply, c.client.leaderHint = reply, true, target
				c.endWait(nil)
			}
		})
	})
}
