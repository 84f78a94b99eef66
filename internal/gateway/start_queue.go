package gateway

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

const (
	startInterval = 10 * time.Millisecond
	// One list starts in each maxStartInterval despite a backlog, and every list after maxStartDelay. That leaves
	// time for a page within an API server's request timeout of 60 s.
	maxStartInterval, maxStartDelay = 500 * time.Millisecond, 45 * time.Second
	// bypassCount lists with priority bypass the queue in each activeListTimeout.
	bypassCount = 8
)

// startQueue holds new long lists while the scans of others wait. The watch after a list replays all changes since the
// list's snapshot, and a list that has not started has none. A few lists at a time therefore leave far less to replay than all at
// once. A list holds no slot between its pages, so slow clients delay nobody. journal/storm-order.md has the measurements.
type startQueue struct {
	admission *admission
	// waiting is charged the keys of each list, so the shorter ones start first.
	waiting flowcontrol.FairQueue[startFlow, func()]
	// timer is pending while waiting is not empty.
	timer *eventloop.Timer
	// batchSize doubles while no backlog appears.
	batchSize     int
	lastStartTime time.Duration
	bypasses      [bypassCount]bypass
}

type startFlow struct {
	client    ClientID
	namespace string
}

// bypass records a list that has started because of its priority.
type bypass struct {
	time     time.Duration
	keyCount int64
}

// awaitTurn reports whether l, which has counted its keys, has had to wait. It first calls release.
func (q *startQueue) awaitTurn(task *eventloop.Task, l *List, release func()) (hasWaited bool) {
	loop := q.admission.loop
	isIdle := q.waiting.GetLength() == 0 && !q.admission.hasBacklog()
	if !loop.Tuning.Lists.AlwaysQueuesLongLists && (isIdle || (l.hasPriority && q.tryBypass(l.spanCount))) {
		return false
	}
	release()
	if !q.timer.IsPending() {
		q.timer, q.batchSize, q.lastStartTime = loop.RunAfter(startInterval, q.startLists), 1, loop.GetTime()
	}
	var item *flowcontrol.Item[startFlow, func()]
	var timeout *eventloop.Timer
	startTime := loop.GetTime()
	defer func() {
		q.admission.statistics.StartTimes.AddDuration(loop.GetTime() - startTime)
		timeout.Stop()
		q.waiting.Remove(item)
	}()
	task.Wait(func(resolve func()) {
		item, timeout = q.waiting.Push(startFlow{l.request.Client, l.getNamespace()}, l.spanCount, resolve), loop.RunAfter(maxStartDelay, resolve)
	})
	return true
}

// tryBypass also displaces the record of a much shorter list, which had priority only because it came first.
func (q *startQueue) tryBypass(keyCount int64) bool {
	now := q.admission.loop.GetTime()
	for index, earlier := range q.bypasses {
		if now-earlier.time > activeListTimeout || 2*earlier.keyCount < keyCount {
			q.bypasses[index] = bypass{now, keyCount}
			return true
		}
	}
	return false
}

func (q *startQueue) startLists() {
	a, startCount := q.admission, 0
	if now := a.loop.GetTime(); !a.hasBacklog() {
		startCount, q.batchSize, q.lastStartTime = q.batchSize, min(2*q.batchSize, 2*a.options.ScanConcurrency), now
	} else if q.batchSize = 1; now-q.lastStartTime >= maxStartInterval {
		startCount, q.lastStartTime = 1, now
	}
	for ; startCount > 0 && q.waiting.GetLength() > 0; startCount-- {
		q.waiting.Pop()()
	}
	if q.waiting.GetLength() > 0 {
		q.timer = a.loop.RunAfter(startInterval, q.startLists)
	}
}

// hasBacklog reports whether a page waits for its turn, as opposed to its client's memory or a failed shard.
func (a *admission) hasBacklog() bool {
	awaitsTurn := func(p *permit) bool { return p.hasMemory() && !p.shard.isUnresponsive(a.loop.GetTime()) }
	return a.client.HasBulkBacklog() || a.queues[slotFullSize].FindFirst(awaitsTurn) != nil || a.queues[slotLong].FindFirst(awaitsTurn) != nil
}

// awaitStart returns errRestart after a new list has waited in the startQueue, so that it takes a new snapshot.
func (r *listReader) awaitStart(task *eventloop.Task) error {
	if r.hasStarted || r.request.Revision > 0 || !r.isLong() || r.targetCount <= r.gateway.loop.Tuning.Lists.SmallKeyCount {
		return nil
	}
	hasWaited := r.gateway.starts.awaitTurn(task, r.List, func() {
		r.keyValues = nil
		r.account.releaseBuffered()
	})
	if r.hasStarted = true; hasWaited {
		return errRestart
	}
	return nil
}
