package shardclient

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// CallLeader sends an idempotent request to the leader of its target. It retries until the reply is
// neither StatusNotLeader nor StatusBusy, and returns StatusUnavailable after timeout plus two round trips.
// Every copy of the request stays open, so a resend never discards the reply to a slow one.
func (c *Client) CallLeader(task *eventloop.Task, request wire.ShardRequest, timeout time.Duration) (result wire.ShardReply) {
	shard, startTime := c.getShard(request.GetTarget().Shard), c.loop.GetTime()
	if !shard.monitor.IsPending() && len(shard.probedNodes) == 0 {
		shard.contactTime = startTime
	}
	var retry eventloop.Retry
	var finished eventloop.Signal
	// The next copy is due at resendTime, or once the shard's term differs from that of the last one.
	resendTime, term, isAwaited := startTime, shard.term, false
	for now := startTime; result == nil; now = c.loop.GetTime() {
		node, path := shard.leader, c.loop.GetPath(shard.leader)
		remaining := startTime + timeout + 2*path.RoundTrip - now
		if remaining <= 0 {
			return &wire.Refusal{Header: wire.Header{Status: wire.StatusUnavailable}}
		}
		if node != 0 && (now >= resendTime || term != shard.term) {
			if term != shard.term {
				retry = eventloop.Retry{}
			} else if isAwaited {
				retry.RecordFailure(path, eventloop.ErrTimeout)
			}
			resendTime, term, isAwaited = now+retry.GetTimeout(path), shard.term, true
			c.loop.Call(node, request, remaining, func(message wire.Message, err error) {
				reply := shard.observeResult(node, message, err)
				if result == nil && reply != nil && reply.GetHeader().Status != wire.StatusNotLeader && reply.GetHeader().Status != wire.StatusBusy {
					result = reply
				}
				resendTime, isAwaited = min(resendTime, c.loop.GetTime()+retry.RecordRefusal()), false
				finished.Broadcast()
			})
		}
		if node != 0 {
			remaining = min(remaining, resendTime-now)
		}
		finished.Wait(task, min(remaining, shard.probeSilentLeader()))
	}
	return result
}

// CheckLeader returns nil if a leader of shard answers within RequestTimeout.
func (c *Client) CheckLeader(task *eventloop.Task, shard domain.ShardID) error {
	if c.CallLeader(task, &wire.GroupRequest{Target: wire.Target{Shard: shard}}, RequestTimeout).GetHeader().Status != wire.StatusOK {
		return fmt.Errorf("shard %d has had no leader for %v", shard, RequestTimeout)
	}
	return nil
}
