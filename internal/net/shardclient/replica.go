package shardclient

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

// One in slowNodeOdds subscriptions and retries treats a slow or relayed node like any other, because it may be
// the only replica that accepts them.
const slowNodeOdds = 4

// Suspect makes the client avoid node, where it has a choice, unless the node answers a ping.
func (c *Client) Suspect(node domain.NodeID) { c.loop.GetPath(node).ExpectReply() }

// GetKnownLeader returns the node that last led shard, or zero if the client knows none.
func (c *Client) GetKnownLeader(shard domain.ShardID) domain.NodeID { return c.getShard(shard).leader }

// SelectReplica returns the node of one replica of shard, or zero if the shard is unknown. Repeated
// calls rotate over the replicas with a working direct link, or else with a relay. It returns one of avoided only if no other node answers.
func (c *Client) SelectReplica(shard domain.ShardID, avoided ...domain.NodeID) domain.NodeID {
	return c.getShard(shard).selectReplica(false, 0, 0, avoided)
}

// selectReplica rotates over the healthiest replicas. The first attempt of a scan goes to the one of them with the fewest
// open pages. The leader counts as having one more. With a nonzero affinity, all gateways choose the same one instead,
// and otherwise preferred, unless that is zero.
func (s *shardState) selectReplica(isFirstAttempt bool, affinity uint64, preferred domain.NodeID, avoided []domain.NodeID) (selected domain.NodeID) {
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
	lowestRank, lowestLoad, first := health.Rank(0), 0, s.rotation+1
	for position := first; position < first+len(shard.Replicas); position++ {
		node := shard.Replicas[position%len(shard.Replicas)].ID.GetNode()
		if slices.Contains(avoided, node) {
			continue
		}
		rank := health.RankNode(c.loop, c.view.GetState(), node)
		isMerelySlow := rank&(health.RankSlow|health.RankSilent) == health.RankSlow && !c.loop.GetPeer(node).Direct.IsSilent()
		if isMerelySlow && !isFirstAttempt && c.loop.Random.IntN(slowNodeOdds) == 0 {
			rank &^= health.RankSlow
		}
		load := 0
		if isFirstAttempt && affinity != 0 {
			load = (position + int(affinity>>40)) % len(shard.Replicas)
		} else if isFirstAttempt && node == preferred {
			load = -1
		} else if isFirstAttempt {
			if load = c.bulk.openCounts[node]; node == s.leader {
				load++
			}
		}
		if selected == 0 || cmp.Or(cmp.Compare(rank, lowestRank), load-lowestLoad) < 0 {
			selected, lowestRank, lowestLoad, s.rotation = node, rank, load, position
		}
	}
	return selected
}

// findHistoryNode returns the leader if it probably serves request from memory, for a tenth of the CPU time, and otherwise zero.
func (s *shardState) findHistoryNode(request wire.ShardRequest) domain.NodeID {
	if changes, isChanges := request.(*wire.ChangesRequest); isChanges && changes.Hint == nil && changes.After >= s.historyStart {
		return s.leader
	}
	return 0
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
	scan := &scanAttempts{request: request, span: span, deadline: startTime + RequestTimeout}
	defer func() { scan.reply, scan.isFinished = nil, true }() // An open call must retain no page.
	for scan.reply == nil && c.loop.GetTime() < scan.deadline {
		var result replicaResult
		if parts := c.view.GetState().Routing.Partition(requested); len(parts) > 0 {
			shard := c.getShard(parts[0].Shard)
			*span, request.GetTarget().Shard = parts[0].Span, shard.id
			// Followers also refuse requests when their leader is lost, and the retry must then know that the leader is silent.
			c.Suspect(shard.leader)
			result = shard.callReplica(task, scan, retry, failedNodes)
			failedNodes = [...]domain.NodeID{result.node, failedNodes[0]}
			if scan.reply != nil {
				break
			}
			setFailedShard(shard)
		}
		c.wakes.Wait(task, retry.RecordFailure(result.path, result.err))
	}
	if scan.reply == nil {
		return &wire.Refusal{Header: wire.Header{Status: wire.StatusUnavailable}}
	}
	*span = scan.replySpan
	return scan.reply
}

// scanAttempts is the state that all attempts of one request share. The first conclusive reply ends the request,
// even if its attempt has timed out.
type scanAttempts struct {
	request  wire.ShardRequest
	span     *keyspace.Span
	deadline time.Duration
	// reply is the answer for replySpan, which was the value of span in its attempt. It is not set once isFinished is.
	reply      wire.ShardReply
	replySpan  keyspace.Span
	isFinished bool
	// endAttempt ends the current attempt.
	endAttempt func(replicaResult)
}

func (a *scanAttempts) recordReply(reply wire.ShardReply, span keyspace.Span) {
	if reply != nil && !a.isFinished && isFinalStatus(reply.GetHeader().Status) {
		a.reply, a.replySpan, a.isFinished = reply, span, true
		a.endAttempt(replicaResult{})
	}
}

func isFinalStatus(status wire.Status) bool {
	return status == wire.StatusOK || status == wire.StatusCompacted || status == wire.StatusDeleting
}

// replicaResult is the outcome of one call over path.
type replicaResult struct {
	node domain.NodeID
	path *eventloop.Path
	err  error
}

// callReplica waits for a replica's pageQueue and for the bulk window until the deadline, and calls it.
func (s *shardState) callReplica(task *eventloop.Task, scan *scanAttempts, retry eventloop.Retry, failedNodes [2]domain.NodeID) replicaResult {
	isFirstAttempt := retry == eventloop.Retry{}
	loop, call := s.client.loop, s.client.bulk.newCall(scan.request)
	node := s.selectReplica(isFirstAttempt, call.affinity, s.findHistoryNode(scan.request), failedNodes[:])
	pages := call.getPageQueue(node)
	var pageItem *flowcontrol.Item[bulkFlow, func()]
	var queueTimer *eventloop.Timer
	leaveQueues := func() {
		queueTimer.Stop()
		pages.waiting.Remove(pageItem)
		call.leaveQueue()
	}
	defer leaveQueues()
	return eventloop.Await(task, func(resolve func(replicaResult)) {
		scan.endAttempt = func(result replicaResult) {
			leaveQueues()
			resolve(result)
		}
		send := func() {
			if queueTimer.Stop(); call.hasWaited || (pageItem != nil && loop.GetPath(node).IsSilent()) {
				node = s.selectReplica(isFirstAttempt, call.affinity, s.findHistoryNode(scan.request), failedNodes[:])
			}
			s.sendAttempt(scan, call, node, retry, resolve)
		}
		start := func() {
			// Retries to a dead shard must not hold the window.
			if loop.GetPath(node).IsSilent() {
				send()
			} else {
				call.start(send)
			}
		}
		if !isFirstAttempt || !call.isCount {
			pageItem = pages.tryEnqueue(call, start)
		}
		if pageItem == nil {
			start()
		}
		if pageItem != nil || call.hasWaited {
			queueTimer = loop.RunAfter(scan.deadline-loop.GetTime(), func() { scan.endAttempt(replicaResult{}) })
		}
	})
}

// sendAttempt calls node. A scan may queue for long, so it gets twice the usual time for its work, but the attempt ends as
// soon as the node is silent. The reply of a cancelled task still uses the network, so it keeps its part of the window.
func (s *shardState) sendAttempt(scan *scanAttempts, call *bulkCall, node domain.NodeID, retry eventloop.Retry, resolve func(replicaResult)) {
	loop := s.client.loop
	path, pages, span := loop.GetPath(node), call.getPageQueue(node), *scan.span
	call.setNode(node)
	pages.recordSend(call)
	var timer *eventloop.Timer
	finish := func(reply wire.ShardReply, err error) {
		timer.Stop()
		call.finish(reply)
		resolve(replicaResult{node, path, err})
	}
	timer = loop.RunEvery(silenceTimeout/2, func() {
		if path.IsSilent() {
			finish(nil, eventloop.ErrTimeout)
		}
	})
	// The frequent retries to a dead shard must not accumulate.
	lateReplyTimeout, isLastResult := RequestTimeout, path.IsSilent()
	if isLastResult {
		lateReplyTimeout = 0
	}
	loop.CallWithLateReply(node, scan.request, 2*(retry.GetWorkTimeout()+path.RoundTrip), lateReplyTimeout, func(message wire.Message, err error) {
		reply := s.observeReplicaResult(node, message, err)
		scan.recordReply(reply, span)
		finish(reply, err)
		if isLastResult || !errors.Is(err, eventloop.ErrTimeout) {
			pages.recordEnd(call, reply != nil && reply.GetHeader().Status == wire.StatusOK)
		}
		isLastResult = true
	})
}
