package shardclient

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// One in slowNodeOdds subscriptions and retries treats a slow or relayed node like any other, because it may be
// the only replica that accepts them.
const slowNodeOdds = 4

// latencyStep is the resolution at which the latencies of replicas are compared.
const latencyStep = 750 * time.Millisecond

// Suspect makes the client avoid node, where it has a choice, unless the node answers a ping.
func (c *Client) Suspect(node domain.NodeID) { c.loop.GetPath(node).ExpectReply() }

// GetKnownLeader returns the node that last led shard, or zero if the client knows none.
func (c *Client) GetKnownLeader(shard domain.ShardID) domain.NodeID { return c.getShard(shard).leader }

// SelectReplica returns the node of one replica of shard, or zero if the shard is unknown. Repeated
// calls rotate over the replicas with a working direct link, or else with a relay. It returns one of avoided only if no other node answers.
func (c *Client) SelectReplica(shard domain.ShardID, avoided ...domain.NodeID) domain.NodeID {
	return c.getShard(shard).selectReplica(false, avoided)
}

// selectReplica rotates over the healthiest replicas. The first attempt of a scan goes to the one of them with the fewest
// open pages. The leader counts as having one more.
func (s *shardState) selectReplica(isFirstAttempt bool, avoided []domain.NodeID) (selected domain.NodeID) {
	c := s.client
	shard := c.view.GetState().FindShard(s.id)
	if shard == nil {
		return 0
	}
	if !slices.ContainsFunc(shard.Replicas, func(replica cluster.Replica) bool {
		return !slices.Contains(avoided, replica.ID.GetNode()) && !c.loop.GetPath(replica.ID.GetNode()).IsSilent()
	}) {
		avoided = nil
	}
	lowestPenalty, lowestLoad, first := 0, 0, s.rotation+1
	for position := first; position < first+len(shard.Replicas); position++ {
		node := shard.Replicas[position%len(shard.Replicas)].ID.GetNode()
		if slices.Contains(avoided, node) {
			continue
		}
		peer, path := c.loop.GetPeer(node), c.loop.GetPath(node)
		penalty := 4 * int(path.GetLatency()/latencyStep)
		if path.IsSilent() {
			penalty += 3
		} else if peer.Direct.IsSilent() {
			penalty += 2
		} else if (peer.IsRelayed || c.view.GetState().IsSlowNode(node)) && (isFirstAttempt || s.client.loop.Random.IntN(slowNodeOdds) != 0) {
			penalty += 2
		}
		load := 0
		if isFirstAttempt {
			if load = c.bulk.openCounts[node]; node == s.leader {
				load++
			}
		}
		if selected == 0 || cmp.Or(penalty-lowestPenalty, load-lowestLoad) < 0 {
			selected, lowestPenalty, lowestLoad, s.rotation = node, penalty, load, position
		}
	}
	return selected
}

// Scan reads from the owner of request.Span.Start, and returns the part of the span that the reply
// covers. The reply has StatusOK, StatusCompacted, StatusDeleting or StatusUnavailable.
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

// callOwner clips span, a field of request, to its first owner and tries that shard's replicas.
func (c *Client) callOwner(task *eventloop.Task, request wire.ShardRequest, span *keyspace.Span) wire.ShardReply {
	requested, startTime := *span, c.loop.GetTime()
	var retry eventloop.Retry
	// The nearest replicas may be unable to serve. A minority has at most two.
	var failedNodes [2]domain.NodeID
	var failedShard *shardState
	setFailedShard := func(shard *shardState) {
		if failedShard != nil {
			failedShard.failedScanCount--
		}
		if failedShard = shard; shard != nil {
			shard.failedScanCount++
			shard.startMonitor()
		}
	}
	defer setFailedShard(nil)
	for retryCount := 0; c.loop.GetTime()-startTime < RequestTimeout; retryCount++ {
		var result replicaResult
		if parts := c.view.GetState().Routing.Partition(requested); len(parts) > 0 {
			shard := c.getShard(parts[0].Shard)
			*span, request.GetTarget().Shard = parts[0].Span, shard.id
			// Followers also refuse requests when their leader is lost, and the retry must then know that the leader is silent.
			c.Suspect(shard.leader)
			result = shard.callReplica(task, request, retry, failedNodes, startTime+RequestTimeout)
			failedNodes = [...]domain.NodeID{result.node, failedNodes[0]}
			if reply := result.reply; reply != nil && isFinalStatus(reply.GetHeader().Status) {
				return reply
			}
			setFailedShard(shard)
		}
		c.wakes.Wait(task, retry.RecordFailure(result.path, result.err))
	}
	return &wire.Refusal{Header: wire.Header{Status: wire.StatusUnavailable}}
}

func isFinalStatus(status wire.Status) bool {
	return status == wire.StatusOK || status == wire.StatusCompacted || status == wire.StatusDeleting
}

// replicaResult is the outcome of one call over path. reply is nil after an error.
type replicaResult struct {
	reply wire.ShardReply
	node  domain.NodeID
	path  *eventloop.Path
	err   error
}

// callReplica waits for the bulk window until deadline, and calls a replica. A scan may queue for long, so it gets twice
// the usual time for its work, but it ends as soon as the node is silent.
func (s *shardState) callReplica(task *eventloop.Task, request wire.ShardRequest, retry eventloop.Retry, failedNodes [2]domain.NodeID, deadline time.Duration) replicaResult {
	isFirstAttempt := retry == eventloop.Retry{}
	loop, call := s.client.loop, s.client.bulk.newCall(request)
	node := s.selectReplica(isFirstAttempt, failedNodes[:])
	defer call.leaveQueue()
	var queueTimer *eventloop.Timer
	defer func() { queueTimer.Stop() }()
	return eventloop.Await(task, func(resolve func(replicaResult)) {
		// The reply of a cancelled task still uses the network, so it keeps its part of the window.
		send := func() {
			if call.hasWaited {
				queueTimer.Stop()
				node = s.selectReplica(isFirstAttempt, failedNodes[:])
			}
			call.setNode(node)
			path := loop.GetPath(node)
			var timer *eventloop.Timer
			finish := func(message wire.Message, err error) {
				timer.Stop()
				reply := s.observeResult(node, message, err)
				call.finish(reply)
				resolve(replicaResult{reply, node, path, err})
			}
			timer = loop.RunEvery(silenceTimeout/2, func() {
				if path.IsSilent() {
					finish(nil, eventloop.ErrTimeout)
				}
			})
			loop.Call(node, request, 2*(retry.GetWorkTimeout()+path.RoundTrip), finish)
		}
		// Retries to a dead shard must not hold the window.
		if loop.GetPath(node).IsSilent() {
			send()
		} else if call.start(send); call.hasWaited {
			queueTimer = loop.RunAfter(deadline-loop.GetTime(), func() {
				call.leaveQueue()
				resolve(replicaResult{})
			})
		}
	})
}
