package shardclient

import (
	"container/list"
	"time"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/measure"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// Pages and history share the node's network link with point requests and feeds. TCP divides a
// saturated link by connection, so bulk replies from many nodes would starve the one connection that
// carries a busy shard. The bulk window therefore bounds the bytes of all requested replies, and
// adapts to the latency of point requests. journal/bulk-window.md has the measurements.
const (
	// minBulkWindow makes every list and replay finish.
	minBulkWindow = wire.MaxPageBytes
	maxBulkWindow = 1 << 30
	// A window that delays no call shrinks to twice its use or to initialBulkWindow, so that a storm
	// does not start with a burst.
	initialBulkWindow = 4 * minBulkWindow

	// At the end of each bulkInterval, the window shrinks if point requests were delayed, and
	// otherwise grows if it delayed a call.
	bulkInterval      = 100 * time.Millisecond
	bulkBackoffFactor = 0.6
	bulkGrowthFactor  = 1.3
	// toleratedLatency is the SLO of a point read.
	toleratedLatency = 25 * time.Millisecond
	// An interval with fewer than minSampleCount point replies lifts the limit.
	minSampleCount = 10
	// The window is minBulkWindow for baselineDuration, at most once per baselinePeriod, after it has
	// shrunk or point requests were very slow. Without that, the latency that bulk replies cause would
	// become their own baseline.
	baselineDuration = 4 * bulkInterval
	baselinePeriod   = 50 * bulkInterval

	// A call is charged its byte limit times the recent ratio of reply size to limit, which moves by
	// fillRatioGain with each reply and is at least minFillRatio.
	fillRatioGain = 1.0 / 8
	minFillRatio  = 1.0 / 16
)

// bulkWindow admits the calls with large replies, in order.
type bulkWindow struct {
	loop *eventloop.Loop
	// size is between minBulkWindow and maxBulkWindow. usedBytes is the charge of the open calls.
	size, usedBytes int64
	// waiting holds *bulkCall values. While it is not empty, timer is pending.
	waiting list.List
	timer   *eventloop.Timer
	// The replies of scans and of history reads each have a fill ratio.
	scanFillRatio, changesFillRatio float64

	// The fields of this group describe the interval that ends at intervalEnd.
	intervalEnd time.Duration
	monitor     measure.CongestionMonitor
	peakBytes   int64
	wasFull     bool

	baselineEnd, nextBaselineTime time.Duration
}

// bulkCall is a call that waits for the window, or holds a part of it.
type bulkCall struct {
	window    *bulkWindow
	maxBytes  int64
	fillRatio *float64
	send      func()
	// element is set while the call waits, and chargedBytes while it is open.
	element      *list.Element
	chargedBytes int64
}

func newBulkWindow(loop *eventloop.Loop) *bulkWindow {
	return &bulkWindow{loop: loop, size: maxBulkWindow, scanFillRatio: 1, changesFillRatio: 1}
}

// newCall returns a call for request. It is exempt from the window if the reply is small.
func (w *bulkWindow) newCall(request wire.ShardRequest) *bulkCall {
	call := &bulkCall{window: w}
	switch typed := request.(type) {
	case *wire.ScanRequest:
		if typed.Limit > wire.MaxSmallLimit {
			call.maxBytes, call.fillRatio = typed.MaxBytes, &w.scanFillRatio
		}
	case *wire.ChangesRequest:
		call.maxBytes, call.fillRatio = typed.MaxBytes, &w.changesFillRatio
	}
	if call.maxBytes <= 0 {
		call.maxBytes = wire.MaxPageBytes
	}
	return call
}

// start runs send once the window has room. send must lead to a call of finish.
func (c *bulkCall) start(send func()) {
	if c.fillRatio == nil {
		send()
		return
	}
	c.send, c.element = send, c.window.waiting.PushBack(c)
	c.window.admitCalls()
}

// leaveQueue withdraws a call that has not been sent.
func (c *bulkCall) leaveQueue() {
	if c.element != nil {
		c.window.waiting.Remove(c.element)
		c.element = nil
	}
}

// finish releases the call's part of the window. Only its first invocation has an effect.
func (c *bulkCall) finish(reply wire.ShardReply) {
	if c.chargedBytes == 0 {
		return
	}
	if reply != nil && reply.GetHeader().Status == wire.StatusOK {
		*c.fillRatio += fillRatioGain * (min(float64(getReplyBytes(reply))/float64(c.maxBytes), 1) - *c.fillRatio)
	}
	c.window.usedBytes -= c.chargedBytes
	c.chargedBytes = 0
	c.window.admitCalls()
}

func getReplyBytes(reply wire.ShardReply) (byteCount int) {
	switch typed := reply.(type) {
	case *wire.ScanReply:
		for index := range typed.KeyValues {
			byteCount += len(typed.KeyValues[index].Key) + len(typed.KeyValues[index].Value)
		}
	case *wire.ChangesReply:
		for index := range typed.Events {
			event := &typed.Events[index]
			byteCount += len(event.Current.Key) + len(event.Current.Value) + len(event.Previous.Value)
		}
	}
	return byteCount
}

func (w *bulkWindow) admitCalls() {
	now := w.loop.GetTime()
	w.adjustSize(now)
	limit := w.size
	if now < w.baselineEnd {
		limit = minBulkWindow
	}
	for w.waiting.Len() > 0 {
		call := w.waiting.Front().Value.(*bulkCall)
		charge := 1 + int64(float64(call.maxBytes)*max(*call.fillRatio, minFillRatio))
		if w.usedBytes > 0 && w.usedBytes+charge > limit {
			if w.wasFull = true; !w.timer.IsPending() {
				w.timer = w.loop.RunAfter(w.intervalEnd-now, w.admitCalls)
			}
			return
		}
		call.leaveQueue()
		call.chargedBytes, w.usedBytes = charge, w.usedBytes+charge
		w.peakBytes = max(w.peakBytes, min(w.usedBytes, limit))
		call.send()
	}
}

// recordLatency takes the duration of an answered point request.
func (w *bulkWindow) recordLatency(now, latency time.Duration) {
	w.adjustSize(now)
	w.monitor.AddSample(latency)
}

// adjustSize ends the current interval if it is due.
func (w *bulkWindow) adjustSize(now time.Duration) {
	if now < w.intervalEnd {
		return
	}
	isIdle, isAtMinimum := w.monitor.SampleCount < minSampleCount, w.peakBytes <= minBulkWindow
	// One slow shard can hold the mean above targetLatency, so that only renews the baseline.
	needsBaseline := w.monitor.GetMean() > targetLatency && !isAtMinimum
	isCongested := w.monitor.FinishInterval(toleratedLatency, isAtMinimum && !isIdle)
	switch {
	case isIdle:
		w.size, w.baselineEnd = maxBulkWindow, 0
	case w.intervalEnd <= w.baselineEnd+bulkInterval/2:
		// The interval measured the baseline, and says nothing about size.
	case isCongested && !isAtMinimum:
		w.size = max(int64(bulkBackoffFactor*float64(min(w.size, w.peakBytes))), minBulkWindow)
		needsBaseline = true
	case w.wasFull && !isCongested:
		w.size = min(int64(bulkGrowthFactor*float64(w.size)), maxBulkWindow)
	case !w.wasFull:
		w.size = min(w.size, max(2*w.peakBytes, initialBulkWindow))
	}
	if needsBaseline && !isIdle && now >= w.nextBaselineTime {
		w.baselineEnd, w.nextBaselineTime = now+baselineDuration, now+baselinePeriod
	}
	w.intervalEnd, w.peakBytes, w.wasFull = now+bulkInterval, w.usedBytes, false
}
