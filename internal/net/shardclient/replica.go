package shardclient

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	suspectProbeInterval = time.Second
	// One in slowNodeOdds subscriptions and retries treats a slow node like any other, because it may be
	// the only replica that accepts them.
	slowNodeOdds = 4
)

// Suspect makes the client avoid node, where it has a choice, until the node answers a probe.
func (c *Client) Suspect(node domain.NodeID) {
	if _, isSuspect := c.suspects[node]; !isSuspect {
		c.suspects[node] = c.loop.GetTime()
	}
}

// GetKnownLeader returns the node that last led shard, or zero if the client knows none.
func (c *Client) GetKnownLeader(shard domain.ShardID) domain.NodeID { return c.getShard(shard).leader }

// IsLeaderLate reports whether a request to the leader of shard would wait for an election or a slow node.
func (c *Client) IsLeaderLate(shard domain.ShardID) bool {
	s := c.getShard(shard)
	return (s.operations.Len() > 0 && (s.leader == 0 || s.isLeaderSilent())) || c.view.GetState().IsSlowNode(s.leader)
}

// SelectReplica returns the node of one replica of shard, or zero if the shard is unknown. Repeated
// calls rotate over the replicas that are not suspected.
func (c *Client) SelectReplica(shard domain.ShardID) domain.NodeID {
	return c.getShard(shard).selectReplica(false)
}

func (s *shardState) selectReplica(prefersFollower bool) (selected domain.NodeID) {
	c := s.client
	shard := c.view.GetState().FindShard(s.id)
	if shard == nil {
		return 0
	}
	lowestPenalty, first := 0, s.rotation+1
	for position := first; position < first+len(shard.Replicas); position++ {
		node, penalty := shard.Replicas[position%len(shard.Replicas)].ID.GetNode(), 0
		if probeTime, isSuspect := c.suspects[node]; isSuspect {
			penalty = 3
			if c.loop.GetTime()-probeTime >= suspectProbeInterval {
				c.suspects[node] = c.loop.GetTime()
				s.probeNode(node, replyTimeout, func(bool) {})
			}
		} else if c.view.GetState().IsSlowNode(node) && (prefersFollower || s.client.loop.Random.IntN(slowNodeOdds) != 0) {
			penalty = 2
		} else if prefersFollower && node == s.leader {
			penalty = 1
		}
		if selected == 0 || penalty < lowestPenalty {
			selected, lowestPenalty, s.rotation = node, penalty, position
		}
	}
	return selected
}

// Scan reads from the owner of request.Span.Start, and returns the part of the span that the reply
// covers. The reply has StatusOK, StatusCompacted or StatusUnavailable.
func (c *Client) Scan(task *eventloop.Task, request wire.ScanRequest) (*wire.ScanReply, keyspace.Span) {
	request.Closed = max(request.Closed, c.view.GetState().IngestRevision)
	reply := c.callOwner(task, &request, &request.Span)
	if typed, ok := reply.(*wire.ScanReply); ok {
		return typed, request.Span
	}
	return &wire.ScanReply{Header: *reply.GetHeader()}, request.Span
}

// ReadChanges is like Scan, for stored events.
func (c *Client) ReadChanges(task *eventloop.Task, request wire.ChangesRequest) (*wire.ChangesReply, keyspace.Span) {
	request.Closed = max(request.Closed, c.view.GetState().IngestRevision)
	reply := c.callOwner(task, &request, &request.Span)
	if typed, ok := reply.(*wire.ChangesReply); ok {
		return typed, request.Span
	}
	return &wire.ChangesReply{Header: *reply.GetHeader()}, request.Span
}

// replicaBackoff holds the counts from which the timeouts of one request grow.
type replicaBackoff struct {
	// timeoutCount is the number of calls without a reply, and lateCount that of the calls during which the
	// replica answered a probe. Only the latter show that the request needs long.
	timeoutCount, lateCount int
}

// callOwner clips span, a field of request, to its first owner and tries that shard's replicas.
func (c *Client) callOwner(task *eventloop.Task, request wire.ShardRequest, span *keyspace.Span) wire.ShardReply {
	requested, startTime := *span, c.loop.GetTime()
	var backoff replicaBackoff
	for retryCount := 0; c.loop.GetTime()-startTime < RequestTimeout; retryCount++ {
		if parts := c.view.GetState().Routing.Partition(requested); len(parts) > 0 {
			shard := c.getShard(parts[0].Shard)
			*span, request.GetTarget().Shard = parts[0].Span, shard.id
			// Followers also refuse requests when their leader is lost, so retries avoid a silent leader at first.
			node := shard.selectReplica(retryCount == 0 || (shard.isLeaderSilent() && c.loop.GetTime()-startTime < failoverDuration))
			if reply := shard.callReplica(task, node, request, &backoff); reply == nil {
				backoff.timeoutCount++
			} else if status := reply.GetHeader().Status; status == wire.StatusOK || status == wire.StatusCompacted {
				return reply
			}
		}
		c.wakes.Wait(task, getBackoff(retryCount))
	}
	return &wire.Refusal{Header: wire.Header{Status: wire.StatusUnavailable}}
}

// callReplica waits for the bulk window and calls node. It returns nil without a reply.
func (s *shardState) callReplica(task *eventloop.Task, node domain.NodeID, request wire.ShardRequest, backoff *replicaBackoff) wire.ShardReply {
	call := s.client.bulk.newCall(request)
	defer call.leaveQueue()
	return eventloop.Await(task, func(resolve func(wire.ShardReply)) {
		// The reply of a cancelled task still uses the network, so it keeps its part of the window.
		send := func() {
			s.sendToReplica(node, request, backoff, func(reply wire.ShardReply) {
				call.finish(reply)
				resolve(reply)
			})
		}
		// Retries to a dead shard must not hold the window.
		if _, isSuspect := s.client.suspects[node]; isSuspect {
			send()
		} else {
			call.start(send)
		}
	})
}

// sendToReplica calls done at least once, with nil if there is no reply. A scan may queue for long, so
// the client tells a frozen node from a busy one by a probe, which no queue delays.
func (s *shardState) sendToReplica(node domain.NodeID, request wire.ShardRequest, backoff *replicaBackoff, done func(wire.ShardReply)) {
	loop, congestion := s.client.loop, &s.client.congestion
	sendTime, isFinished := loop.GetTime(), false
	var timer *eventloop.Timer
	timer = loop.RunAfter(congestion.getSilenceTimeout(), func() {
		s.probeNode(node, getReplyTimeout(backoff.timeoutCount)/2, func(isAlive bool) {
			if !isAlive {
				done(nil)
			} else if !isFinished {
				backoff.lateCount++
				timeout := getReplyTimeout(backoff.lateCount) + 2*max(s.roundTrip, loop.GetTime()-sendTime)
				timer = loop.RunAfter(timeout, func() { done(nil) })
			}
		})
	})
	loop.Call(node, request, congestion.extendTimeout(getReplyTimeout(backoff.timeoutCount+1)+2*s.roundTrip), func(message wire.Message, err error) {
		isFinished = true
		timer.Stop()
		done(s.observeResult(node, message, err))
	})
}

// probeNode reports whether node shows within timeout that it is alive.
func (s *shardState) probeNode(node domain.NodeID, timeout time.Duration, done func(isAlive bool)) {
	request := &wire.LeaderRequest{Target: wire.Target{Shard: s.id}}
	s.client.loop.Call(node, request, s.client.congestion.extendTimeout(timeout+2*s.roundTrip), func(message wire.Message, err error) {
		done(s.observeResult(node, message, err) != nil)
	})
}
