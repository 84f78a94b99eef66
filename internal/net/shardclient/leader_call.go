package shardclient

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// leaderCall is one run of CallLeader. Every copy of its request stays open until the deadline, so a
// resend never discards the reply that a slow link is about to deliver.
type leaderCall struct {
	shard    *shardState
	request  wire.ShardRequest
	deadline time.Duration
	// The next copy is due at resendTime, or once the shard's term differs from that of the last one.
	resendTime time.Duration
	term       uint64
	// openCount is the number of unanswered copies, and failureCount that of the others.
	openCount, failureCount int
	// reply is nil until a copy has a final answer.
	reply  wire.ShardReply
	result eventloop.Signal
}

// CallLeader sends an idempotent request to the leader of its target. It retries until the reply is
// neither StatusNotLeader nor StatusBusy, and returns StatusUnavailable after timeout plus two round trips.
func (c *Client) CallLeader(task *eventloop.Task, request wire.ShardRequest, timeout time.Duration) wire.ShardReply {
	shard, now := c.getShard(request.GetTarget().Shard), c.loop.GetTime()
	if !shard.monitor.IsPending() && !shard.isLeaderProbed {
		shard.contactTime = now
	}
	call := &leaderCall{shard: shard, request: request, deadline: now + timeout + 2*shard.roundTrip}
	for ; call.reply == nil; now = c.loop.GetTime() {
		if now >= call.deadline {
			return &wire.Refusal{Header: wire.Header{Status: wire.StatusUnavailable}}
		}
		wakeTime := min(now+shard.probeSilentLeader(), call.deadline)
		if shard.leader != 0 {
			call.sendIfDue(now)
			wakeTime = min(wakeTime, call.resendTime)
		}
		call.result.Wait(task, wakeTime-now)
	}
	return call.reply
}

func (c *leaderCall) sendIfDue(now time.Duration) {
	loop, node := c.shard.client.loop, c.shard.leader
	if now < c.resendTime && c.term == c.shard.term {
		return
	}
	c.resendTime, c.term = now+getReplyTimeout(c.openCount), c.shard.term
	c.openCount++
	loop.Call(node, c.request, c.deadline-now, func(message wire.Message, err error) {
		if c.reply != nil {
			return
		}
		reply := c.shard.observeResult(node, message, err)
		if reply != nil && reply.GetHeader().Status != wire.StatusNotLeader && reply.GetHeader().Status != wire.StatusBusy {
			c.reply, c.shard.roundTrip = reply, min(c.shard.roundTrip, loop.GetTime()-now)
		}
		c.resendTime = min(c.resendTime, loop.GetTime()+getBackoff(c.failureCount))
		c.openCount, c.failureCount = c.openCount-1, c.failureCount+1
		c.result.Broadcast()
	})
}
