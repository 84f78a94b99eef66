package shardclient

import (
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Pages and history share the node's network link with point requests and feeds. TCP divides a
// saturated link by connection, so bulk replies from many nodes would starve the one connection that
// carries a busy shard. The bulk window therefore bounds the bytes of all requested replies, and
// adapts to the latency of point requests. journal/delay-limit.md has the measurements.
//
// With short round trips, even the smallest window saturates the CPUs, whose queues know no priority. So the calls are
// also paced while point reads are delayed, and queue here by class; see journal/storm-pacing.md.
var bulkLimitOptions = flowcontrol.DelayOptions{
	Min: wire.MaxPageBytes, Resting: 4 * wire.MaxPageBytes, Max: 1 << 30, BackoffFactor: 0.6, GrowthFactor: 1.3,
	Quantile: 0.5, MinToleratedDelay: 3 * time.Millisecond, MaxToleratedDelay: 6 * time.Millisecond, MinSampleCount: 10,
}

const (
	// A call is charged its byte limit times the recent ratio of reply size to limit, which moves by
	// fillRatioGain with each reply and is at least minFillRatio.
	fillRatioGain = 1.0 / 8
	minFillRatio  = 1.0 / 16
	// minUrgentBytes is the lowest limit for urgent calls, which also wait for no other call.
	minUrgentBytes = 2 * wire.MaxPageBytes
	// minOrdinaryShare is the part of the paced rate that remains for classOrdinary beside classPreferred.
	minOrdinaryShare = 0.25
	// pacingInterval is the longest time until a paced call is considered again, and the length of a burst.
	pacingInterval = 4 * time.Millisecond
)

// The latency signals of the window.
const (
	signalReads = iota
	signalWrites
	signalCount
)

// bulkClass is the priority of a call. A class may fill the window whatever the later ones hold, and may always have one call open.
type bulkClass uint8

const (
	// classUrgent replaces the events of a feed.
	classUrgent bulkClass = iota
	// classPreferred is a scan with wire.ScanRequest.HasPriority.
	classPreferred
	classOrdinary
	bulkClassCount
)

// replayWeight gives a replay that many times the bytes of a list. Its backlog grows while it waits, and its pace bounds it.
const replayWeight = 4

// bulkWindow admits the calls with large replies. The lists of a class get equal bytes.
type bulkWindow struct {
	loop  *eventloop.Loop
	limit *flowcontrol.DelayLimit
	// usedBytes is the charge of the open calls.
	usedBytes [bulkClassCount]int64
	// buckets pace the classes. That of classUrgent is never charged, and all are full while reads are not delayed.
	buckets [bulkClassCount]flowcontrol.TokenBucket
	// openCounts has the number of open calls to each node.
	openCounts map[domain.NodeID]int
	pageQueues map[pageQueueKey]*pageQueue
	// While a queue is not empty, timer or pacingTimer is pending.
	queues             [bulkClassCount]flowcontrol.FairQueue[bulkFlow, *bulkCall]
	timer, pacingTimer *eventloop.Timer
	// The replies of scans and of history reads each have a fill ratio.
	scanFillRatio, filteredFillRatio, changesFillRatio float64
	statistics                                         BulkStatistics
}

// BulkStatistics describe the calls with large replies.
type BulkStatistics struct {
	WindowBytes int64
	ReplyBytes  uint64
	// WindowTimes are the waits for the window, and ReplyTimes those for the replies.
	WindowTimes, ReplyTimes measure.Histogram
}

// GetBulkStatistics returns the current gauges and counters.
func (c *Client) GetBulkStatistics() BulkStatistics { return c.bulk.statistics }

type bulkFlow struct {
	shard domain.ShardID
	// end is that of the span, and revision that of a list or zero.
	end      string
	revision domain.Revision
}

// bulkCall is a call that waits for the window, or holds a part of it.
type bulkCall struct {
	window    *bulkWindow
	flow      bulkFlow
	maxBytes  int64
	fillRatio *float64
	class     bulkClass
	weight    int64
	isCount   bool
	// affinity is a hash that the pages of one list share, or zero. Their replica reads each of them ahead.
	affinity uint64
	send     func()
	node     domain.NodeID
	// queueTime is when start was called.
	queueTime, sendTime time.Duration
	// hasWaited is set if start returned before send ran.
	hasWaited bool
	// item is queued while the call waits, and chargedBytes is set while it is open.
	item         *flowcontrol.Item[bulkFlow, *bulkCall]
	chargedBytes int64
}

func newBulkWindow(loop *eventloop.Loop) *bulkWindow {
	return &bulkWindow{
		loop: loop, openCounts: map[domain.NodeID]int{}, pageQueues: map[pageQueueKey]*pageQueue{}, scanFillRatio: 1, filteredFillRatio: 1, changesFillRatio: 1,
		limit: flowcontrol.NewDelayLimit(bulkLimitOptions, signalCount, loop.GetTime()),
	}
}

// newCall returns a call for request. It is exempt from the window if the reply is small.
func (w *bulkWindow) newCall(request wire.ShardRequest) *bulkCall {
	call := &bulkCall{window: w, class: classOrdinary, weight: 1, flow: bulkFlow{shard: request.GetTarget().Shard}}
	switch typed := request.(type) {
	case *wire.ScanRequest:
		call.flow.end, call.flow.revision = typed.Span.End, typed.Revision
		if typed.HasPriority {
			call.class = classPreferred
		}
		if typed.PageLimit > 0 {
			call.affinity = xxhash.Sum64String(strconv.FormatInt(int64(typed.Revision), 10) + typed.Span.End)
		}
		if call.maxBytes, call.isCount = typed.MaxBytes, typed.Limit == 0; typed.Limit > wire.MaxSmallLimit {
			if call.fillRatio = &w.scanFillRatio; typed.Hint != nil {
				// Each scan of a filtered list has another end.
				call.flow.end, call.fillRatio = "", &w.filteredFillRatio
			}
		}
	case *wire.ChangesRequest:
		if call.flow.end, call.weight = typed.Span.End, replayWeight; typed.IsUrgent {
			call.class = classUrgent
		}
		call.maxBytes, call.fillRatio = typed.MaxBytes, &w.changesFillRatio
	}
	if call.maxBytes <= 0 {
		call.maxBytes = wire.MaxPageBytes
	}
	return call
}

// start runs send once the window has capacity. send must call setNode, and lead to a call of finish.
func (c *bulkCall) start(send func()) {
	if c.fillRatio == nil {
		send()
		return
	}
	c.send, c.queueTime = send, c.window.loop.GetTime()
	c.item = c.window.queues[c.class].Push(c.flow, 1+c.estimateReplyBytes()/c.weight, c)
	c.window.admitCalls()
	c.hasWaited = c.item.IsQueued()
}

// setNode counts a call that holds a part of the window toward the load of node.
func (c *bulkCall) setNode(node domain.NodeID) {
	if c.node = node; c.chargedBytes > 0 {
		c.window.openCounts[node]++
	}
}

func (c *bulkCall) open() {
	c.window.statistics.WindowTimes.AddDuration(c.window.loop.GetTime() - c.queueTime)
	c.addCharge(c.estimateReplyBytes())
	c.takeTokens(c.chargedBytes)
	c.send()
}

func (c *bulkCall) addCharge(byteCount int64) {
	c.chargedBytes += byteCount
	c.window.usedBytes[c.class] += byteCount
}

// takeTokens returns tokens if byteCount is negative.
func (c *bulkCall) takeTokens(byteCount int64) {
	switch buckets := &c.window.buckets; c.class {
	case classPreferred:
		buckets[classPreferred].Take(float64(byteCount))
		buckets[classOrdinary].Take(float64(byteCount) * (1 - minOrdinaryShare))
	case classOrdinary:
		buckets[classOrdinary].Take(float64(byteCount))
	}
}

// leaveQueue withdraws a call that has not been sent.
func (c *bulkCall) leaveQueue() { c.window.queues[c.class].Remove(c.item) }

func (c *bulkCall) estimateReplyBytes() int64 {
	return 1 + int64(float64(c.maxBytes)*max(*c.fillRatio, minFillRatio))
}

// finish releases the call's part of the window. Only its first invocation has an effect.
func (c *bulkCall) finish(reply wire.ShardReply) {
	if c.chargedBytes == 0 {
		return
	}
	replyBytes := 0
	if reply != nil && reply.GetHeader().Status == wire.StatusOK {
		replyBytes = wire.GetPageBytes(reply)
		c.window.statistics.ReplyTimes.AddDuration(c.window.loop.GetTime() - c.sendTime)
		c.window.statistics.ReplyBytes += uint64(replyBytes)
		*c.fillRatio += fillRatioGain * (min(float64(replyBytes)/float64(c.maxBytes), 1) - *c.fillRatio)
	}
	c.window.openCounts[c.node]--
	c.takeTokens(int64(replyBytes) - c.chargedBytes)
	c.addCharge(-c.chargedBytes)
	c.window.admitCalls()
}

func (w *bulkWindow) admitCalls() {
	now, thresholds := w.loop.GetTime(), &w.loop.Tuning.Lists
	limit, isPaced := int64(w.limit.GetLimit(now)), w.limit.IsDelayed(now, signalReads, thresholds.MinPacingDelay)
	for class := range w.buckets {
		if !isPaced {
			w.buckets[class] = flowcontrol.TokenBucket{}
		}
		w.buckets[class].Capacity = thresholds.PacedRequestRate * pacingInterval.Seconds()
		w.buckets[class].Refill(now, thresholds.PacedRequestRate)
	}
	usedBytes, isFull, awaitsTokens := int64(0), false, false
	w.statistics.WindowBytes = limit
	for class := range bulkClassCount {
		queue, classLimit := &w.queues[class], limit-usedBytes
		if class == classUrgent {
			classLimit = max(limit, minUrgentBytes)
		}
		for queue.GetLength() > 0 {
			if w.usedBytes[class] > 0 && w.usedBytes[class]+queue.Peek().Value.estimateReplyBytes() > classLimit {
				isFull = true
				break
			}
			if isPaced && w.buckets[class].GetDelay(thresholds.PacedRequestRate) > 0 {
				awaitsTokens = true
				break
			}
			queue.Pop().open()
		}
		usedBytes += w.usedBytes[class]
	}
	if awaitsTokens {
		// Paced calls may still cause the delay, which a limit at its minimum would take for the baseline.
		usedBytes = max(usedBytes, int64(bulkLimitOptions.Min)+1)
	}
	w.limit.RecordUsage(float64(usedBytes), isFull)
	if awaitsTokens && !w.pacingTimer.IsPending() {
		w.pacingTimer = w.loop.RunAfter(pacingInterval, w.admitCalls)
	}
	if isFull && !w.timer.IsPending() {
		w.timer = w.loop.RunAfter(flowcontrol.AdjustmentInterval/2, w.admitCalls)
	}
}

// recordLatency records the duration of an answered point request.
func (w *bulkWindow) recordLatency(latency time.Duration, isWrite bool) {
	signal := signalReads
	if isWrite {
		signal = signalWrites
	}
	w.limit.AddSample(w.loop.GetTime(), signal, latency)
}

// HasBulkBacklog reports whether a page or a history read waits for the bulk window.
func (c *Client) HasBulkBacklog() bool {
	return c.bulk.queues[classPreferred].GetLength()+c.bulk.queues[classOrdinary].GetLength() > 0
}

// RecordReadLatency makes lists and history yield to point reads that bypass the client.
func (c *Client) RecordReadLatency(latency time.Duration) { c.bulk.recordLatency(latency, false) }
