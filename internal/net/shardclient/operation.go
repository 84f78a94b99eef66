package shardclient

import (
	"container/list"
	"errors"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// The replies to large writes that share a slow link are at most maxDrainInterval apart. Writes that were sent within
// maxReorderTime of each other may be answered in any order.
const (
	maxDrainInterval = 2 * time.Second
	maxReorderTime   = 500 * time.Millisecond
)

type answeredWrite struct{ sendTime, replyTime time.Duration }

// operation is an unfinished point read or write.
//
// A write has at most one open attempt, which is bound to a shard, a term and a routing version.
// Copies of that attempt may be sent at any time. A new attempt starts only when the old one can no
// longer apply after it: the leader refused it, the shard has a later term, or the key has moved.
type operation struct {
	client   *Client
	key      string
	deadline time.Duration
	// Either write and finishWrite are set, or finishRead.
	write       *wire.WriteRequest
	finishWrite func(*wire.WriteReply)
	finishRead  func(*wire.ReadReply)
	// isFill marks an operation that runs only while its key has cluster.Recovery.IsRestoring.
	isFill bool

	// The operation has been in the window of shard since admissionTime, when that held admissionCount operations.
	shard          *shardState
	element        *list.Element
	admissionTime  time.Duration
	admissionCount int
	// term is the term of the leader that the last call went to, at sendTime.
	term     uint64
	sendTime time.Duration
	// mayBeQueued is true from sendTime until the reply to that call, or the loss of its connection.
	mayBeQueued bool
	// callNumber identifies the only call whose failure counts. isSent is true until its first result.
	callNumber int
	isSent     bool
	isFinished bool
	// isRetrying is true from the first failed call to shard on.
	isRetrying bool
	backoff    *eventloop.Timer
	retry      eventloop.Retry
}

// Read performs a linearizable point read. The reply has StatusOK, StatusUnavailable, StatusOverloaded, or StatusBusy for a shard that is down.
func (c *Client) Read(key string, done func(*wire.ReadReply)) { c.ResumeRead(key, 0, done) }

// ResumeRead is Read for a request that has already spent waitTime of its RequestTimeout.
func (c *Client) ResumeRead(key string, waitTime time.Duration, done func(*wire.ReadReply)) {
	op := &operation{client: c, key: key, deadline: c.loop.GetTime() + RequestTimeout - waitTime, finishRead: done}
	op.start()
}

// Write performs write at most once. The reply has StatusOK; StatusNoSpace, StatusBusy or StatusOverloaded, which mean
// that nothing changed, or StatusUnavailable, which leaves the outcome unknown.
func (c *Client) Write(write wire.Write, done func(*wire.WriteReply)) {
	c.newWrite(write, done).start()
}

// FillKey is Write for a key of a recovery with IsRestoring. StatusNotOwner means that the shard has sealed the fill.
func (c *Client) FillKey(write wire.Write, done func(*wire.WriteReply)) {
	op := c.newWrite(write, done)
	op.isFill = true
	op.start()
}

func (c *Client) newWrite(write wire.Write, done func(*wire.WriteReply)) *operation {
	c.lastRequest.Number++
	write.Request, write.IsRetry = c.lastRequest, false
	// The sequencer has reached the compaction revision too, which may be the newer of the two.
	write.Since = max(c.getKnownRevision(), c.view.GetState().CompactRevision)
	return &operation{
		client: c, key: write.Key, deadline: c.loop.GetTime() + RequestTimeout,
		write: &wire.WriteRequest{Write: write}, finishWrite: done,
	}
}

// findOwner returns nil before the cluster has a shard.
func (c *Client) findOwner(key string) *shardState {
	routing := c.view.GetState().Routing
	if len(routing) == 0 {
		return nil
	}
	return c.getShard(routing.FindRoute(key).Shard)
}

// endAttempt closes the open attempt, if any. Unless the leader refused it, it may have applied, and
// every later attempt must search for it.
func (op *operation) endAttempt(wasRefused bool) {
	if op.write != nil && op.write.Attempt != 0 {
		op.shard.closeAttempt(op.write.Attempt)
		op.write.Attempt, op.write.IsRetry = 0, op.write.IsRetry || !wasRefused
	}
}

func (op *operation) setShard(shard *shardState) {
	if op.shard == shard {
		return
	}
	if op.shard != nil {
		op.endAttempt(false)
		op.shard.operations.Remove(op.element)
		op.shard.largeBytes -= op.getLargeBytes()
		if op.isRetrying {
			op.isRetrying = false
			op.shard.retryingCount--
		}
		if !op.shard.waiting.IsEmpty() {
			op.shard.triggerAdmission()
		}
	}
	if op.shard = shard; shard == nil {
		return
	}
	op.element, op.admissionTime = shard.operations.PushBack(op), op.client.loop.GetTime()
	op.admissionCount = shard.operations.Len()
	shard.largeBytes += op.getLargeBytes()
	if !shard.startMonitor() && shard.leader == 0 {
		shard.probeSilentLeader()
	}
}

func (op *operation) dispatch() {
	c := op.client
	op.backoff.Stop()
	op.callNumber++
	op.isSent = false
	// An operation that began before a recovery must not reach the incomplete successor either.
	if op.isFinished || c.loop.GetTime() >= op.deadline || op.isFill != c.view.GetState().IsRestoringKey(op.key) || op.isBasedOnReplacedShard() {
		op.finish(&wire.Refusal{Header: wire.Header{Status: wire.StatusUnavailable}})
		return
	}
	if op.setShard(c.findOwner(op.key)); op.shard == nil {
		op.retryLater()
	} else if op.getAttempt() == 0 && !op.isFill && c.view.GetState().IsDeletingKey(op.key) {
		c.suspendOperation(op)
	} else if op.shouldDelayCopy() {
		op.retryLater()
	} else if op.shard.leader != 0 {
		op.send()
	}
}

// isBasedOnReplacedShard reports whether op is the write of an undo whose read precedes a recovery of its key. The successor
// cannot refuse it, because it may lack the tombstone or the undo floor that superseded it.
func (op *operation) isBasedOnReplacedShard() bool {
	return op.write != nil && op.write.Mutation != wire.MutationNone && slices.ContainsFunc(op.write.Compares, func(compare wire.Compare) bool {
		return compare.Field == wire.CompareLastChange && compare.Operand <= int64(op.client.view.GetState().GetRecoveryRevision(keyspace.NewKeySpan(op.key)))
	})
}

// shouldDelayCopy reports whether a large write may still wait in the queue of its path, where a copy would only delay
// the other requests. The delay is bounded, because a queue that never empties may also have dropped the write.
func (op *operation) shouldDelayCopy() bool {
	loop := op.client.loop
	if op.getLargeBytes() == 0 || !op.mayBeQueued || op.getAttempt() == 0 || op.write.Term != op.shard.term || op.shard.leader == 0 || loop.GetTime() >= op.deadline-RequestTimeout/4 {
		return false
	}
	nextHop := op.client.getNextHop(op.shard.leader)
	isOvertaken := op.client.answeredSendTimes[nextHop] > op.sendTime+maxReorderTime
	// The kernel's buffers are invisible, but the queue still drains while no later write has overtaken this one.
	last := op.client.lastLargeWrite
	isDraining := last.sendTime <= op.sendTime+maxReorderTime && op.sendTime < last.replyTime && loop.GetTime() < last.replyTime+maxDrainInterval
	return isDraining || (!isOvertaken && loop.GetUnsentBytes(nextHop) >= op.getLargeBytes())
}

func (c *Client) getNextHop(node domain.NodeID) domain.NodeID {
	if peer := c.loop.GetPeer(node); peer.IsRelayed {
		return peer.Relay
	}
	return node
}

func (op *operation) send() {
	c, shard := op.client, op.shard
	target := wire.Target{Shard: shard.id}
	var request wire.Message
	if write := op.write; write == nil {
		c.readRequest = wire.ReadRequest{Target: target, Key: op.key}
		request = &c.readRequest
	} else {
		if write.Term != shard.term {
			op.endAttempt(false)
		}
		if write.Attempt == 0 {
			write.Target, write.Term, write.Attempt = target, shard.term, shard.openAttempt()
			op.addChecksum()
			write.RoutingVersion = c.view.GetState().Version
			if op.isFill {
				write.RoutingVersion = wire.FillRoutingVersion
			}
		}
		write.OldestAttempt, request = shard.oldestAttempt, write
	}
	if op.term != shard.term {
		op.retry = eventloop.Retry{}
	}
	op.isSent, op.mayBeQueued, op.term, op.sendTime = true, true, shard.term, c.loop.GetTime()
	node, term, callNumber, sendTime := shard.leader, shard.term, op.callNumber, op.sendTime
	// Copies would add to the load of a leader that is slow because it is overloaded.
	path := c.loop.GetPath(node)
	timeout, attempt := max(op.retry.GetTimeout(path), min(4*shard.latency, maxReplyTimeout)), op.getAttempt()
	lateReplyTimeout, isLarge := maxReplyTimeout, op.getLargeBytes() > 0
	if isLarge {
		lateReplyTimeout = RequestTimeout
	}
	nextHop := c.getNextHop(node)
	c.loop.CallWithLateReply(node, request, min(timeout, op.deadline-sendTime), lateReplyTimeout, func(message wire.Message, err error) {
		// A deposed leader refuses all its old requests, and their age says nothing about its successor.
		if err == nil && term == shard.term {
			shard.latency = c.loop.GetTime() - sendTime
			c.bulk.recordLatency(shard.latency, op.write != nil)
		}
		if err == nil && isLarge {
			c.lastLargeWrite, c.answeredSendTimes[nextHop] = answeredWrite{sendTime, c.loop.GetTime()}, sendTime
		}
		if sendTime == op.sendTime && !errors.Is(err, eventloop.ErrTimeout) {
			op.mayBeQueued = false
		}
		reply := shard.observeResult(node, message, err)
		if reply != nil {
			shard.recordOperationReply(op.finishWrite != nil, reply.GetHeader().Status)
		}
		if callNumber != op.callNumber {
			// A late success counts only for the open attempt: a later one may still succeed where that of the reply did not.
			if reply != nil && reply.GetHeader().Status == wire.StatusOK && op.shard == shard && term == shard.term && attempt == op.getAttempt() {
				shard.adjustWindow(op)
				op.finish(reply)
			}
			return
		}
		op.callNumber++
		if op.isSent = false; reply == nil {
			if failpoint.IsEnabled("late-first-attempt") {
				op.endAttempt(false)
			}
			op.retryAfter(op.retry.RecordFailure(path, err))
		} else {
			op.handleReply(reply)
		}
	})
}

// getAttempt returns the open attempt of a write, or zero.
func (op *operation) getAttempt() uint64 {
	if op.write == nil {
		return 0
	}
	return op.write.Attempt
}

func (op *operation) handleReply(reply wire.ShardReply) {
	switch status := reply.GetHeader().Status; {
	case status == wire.StatusNotLeader:
		op.retryLater()
	case status == wire.StatusNotOwner && op.isFill:
		op.finish(reply)
	case status == wire.StatusNotOwner, status == wire.StatusBusy:
		op.endAttempt(true)
		op.retryLater()
	case status == wire.StatusAlteredValue:
		op.endAttempt(false)
		op.retryLater()
	default:
		op.shard.adjustWindow(op)
		op.shard.retries.addSuccess()
		op.finish(reply)
	}
}

func (op *operation) retryLater() { op.retryAfter(op.retry.RecordRefusal()) }

func (op *operation) retryAfter(delay time.Duration) {
	if op.shard != nil && !op.isRetrying {
		op.isRetrying = true
		op.shard.retryingCount++
	}
	op.backoff = op.client.loop.RunAfter(delay, op.startRetry)
}

func (op *operation) finish(reply wire.ShardReply) {
	if op.isFinished {
		return
	}
	op.isFinished = true
	op.callNumber++
	op.setShard(nil)
	switch typed := reply.(type) {
	case *wire.ReadReply:
		op.finishRead(typed)
	case *wire.WriteReply:
		op.finishWrite(typed)
	default:
		if op.write != nil {
			op.finishWrite(&wire.WriteReply{Header: *reply.GetHeader()})
		} else {
			op.finishRead(&wire.ReadReply{Header: *reply.GetHeader()})
		}
	}
	op.write = nil // A call that waits for a late reply must not retain the value.
}
