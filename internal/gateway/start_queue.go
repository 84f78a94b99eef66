package gateway

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

const (
	startInterval = 10 * time.Millisecond
	// One list starts in each maxStartInterval despite a backlog, and none waits longer than maxStartDelay. That leaves
	// time for a page within an API server's request timeout of 60 s.
	maxStartInterval, maxStartDelay = 500 * time.Millisecond, 45 * time.Second
	// bypassCount lists with priority bypass the queue in each activeListTimeout.
	bypassCount = 8
	// keysPerBlock is about the number of keys that one scan without an index examines.
	keysPerBlock = 3000
)

var errTooManyScans = fmt.Errorf("%w: a list with a selector and no index waited %v for other such lists; a limit lets it continue", ErrUnavailable, maxStartDelay)

// startQueue holds long lists until they can finish, so that a storm ends in order and no timeout discards work.
//
//   - A new list waits while the scans of others do. The watch after a list replays all changes since the list's snapshot, and a
//     list that has not started has none. It holds no slot between its pages, so slow clients delay nobody.
//   - A filtered response that examines many blocks also waits for one of a few turns, even on a later page. With equal shares,
//     all such responses would reach their timeout together.
//
// journal/storm-order.md and journal/selector-storm.md have the measurements.
type startQueue struct {
	admission *admission
	// waiting is charged the keys of each list, so the shorter ones start first.
	waiting flowcontrol.FairQueue[startFlow, waitingList]
	// filtering has the filtered lists that have started and not ended.
	filtering []*List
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
	isPinned  bool
	// sizeClass is the logarithm of the keys that a filtered response examines, and zero without a hint.
	sizeClass int
}

type waitingList struct {
	*List
	resolve func()
}

// bypass records a list that has started because of its priority.
type bypass struct {
	time     time.Duration
	keyCount int64
}

// awaitTurn reports whether l, which will read about keyCount keys, has had to wait. It first calls release. After
// maxDelay, it leaves l.hasStarted unset if l needs a turn and none is free.
func (q *startQueue) awaitTurn(task *eventloop.Task, l *List, keyCount int64, maxDelay time.Duration, release func()) (hasWaited bool) {
	loop := q.admission.loop
	if !loop.Tuning.Lists.AlwaysQueuesLongLists && q.canStartAtOnce(l) {
		q.startList(l)
		return false
	}
	release()
	if !q.timer.IsPending() {
		q.timer, q.batchSize, q.lastStartTime = loop.RunAfter(startInterval, q.startLists), 1, loop.GetTime()
	}
	flow := startFlow{client: l.request.Client, namespace: l.getNamespace(), isPinned: l.request.Revision > 0}
	if l.isFiltered() {
		flow.sizeClass = bits.Len64(uint64(keyCount))
	}
	var item *flowcontrol.Item[startFlow, waitingList]
	var timeout *eventloop.Timer
	startTime := loop.GetTime()
	defer func() {
		q.admission.statistics.StartTimes.AddDuration(loop.GetTime() - startTime)
		timeout.Stop()
		q.waiting.Remove(item)
	}()
	task.Wait(func(resolve func()) {
		item, timeout = q.waiting.Push(flow, keyCount, waitingList{l, resolve}), loop.RunAfter(maxDelay, resolve)
	})
	if !l.isFiltered() || q.hasFreeTurn() {
		q.startList(l)
	}
	return true
}

func (q *startQueue) canStartAtOnce(l *List) bool {
	if l.isFiltered() && (!q.hasFreeTurn() || q.waiting.FindFirst(func(w waitingList) bool { return w.isFiltered() && w.request.Revision > 0 }) != nil) {
		return false
	}
	return l.request.Revision > 0 || q.waiting.GetLength() == 0 && !q.admission.hasBacklog() || l.hasPriority && q.tryBypass(l.spanCount)
}

// hasFreeTurn ignores the lists that wait for their client, their client's memory or a failed shard.
func (q *startQueue) hasFreeTurn() bool {
	now, freeCount := q.admission.loop.GetTime(), max(q.admission.options.ScanConcurrency/2, 1)
	lacksMemory := func(p *permit) bool { return p.item.IsQueued() && !p.hasMemory() }
	for _, l := range q.filtering {
		if !l.isWindowFull() && !l.account.awaitsUnresponsiveShard(now) && !slices.ContainsFunc(l.account.permits, lacksMemory) {
			freeCount--
		}
	}
	return freeCount > 0
}

func (q *startQueue) startList(l *List) {
	if !l.hasStarted && l.isFiltered() {
		q.filtering = append(q.filtering, l)
	}
	l.hasStarted = true
}

// releaseTurn does nothing unless l has a turn.
func (q *startQueue) releaseTurn(l *List) {
	if l.hasStarted && l.isFiltered() {
		q.filtering = slices.DeleteFunc(q.filtering, func(other *List) bool { return other == l })
	}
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
	a, newCount := q.admission, 0
	if now := a.loop.GetTime(); !a.hasBacklog() {
		newCount, q.batchSize, q.lastStartTime = q.batchSize, min(2*q.batchSize, 2*a.options.ScanConcurrency), now
	} else if q.batchSize = 1; now-q.lastStartTime >= maxStartInterval {
		newCount, q.lastStartTime = 1, now
	}
	for {
		hasFreeTurn := q.hasFreeTurn()
		item := q.waiting.FindFirst(func(w waitingList) bool {
			return (newCount > 0 || w.request.Revision > 0) && (hasFreeTurn || !w.isFiltered())
		})
		if item == nil {
			break
		}
		next := q.waiting.Serve(item)
		if next.request.Revision <= 0 {
			newCount--
		}
		q.startList(next.List)
		next.resolve()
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
	if r.gateway.starts.awaitTurn(task, r.List, r.spanCount, maxStartDelay, r.releaseKeys) {
		return errRestart
	}
	return nil
}

// awaitStart is the same for a filtered list, once its replies show that the response needs many scans without an index.
// A page that gets no turn ends at its first key, and its client continues from there.
func (f *filterReader) awaitStart(task *eventloop.Task) error {
	thresholds, now := f.gateway.loop.Tuning.Lists, f.gateway.loop.GetTime()
	if f.hasStarted || f.hasSentChunk || f.isPastDeadline() || f.estimateBlockCount() < thresholds.LongPageCount {
		return nil
	}
	maxDelay := maxStartDelay
	if f.canEndEarly() {
		maxDelay, f.pageDeadline = max(f.requestTime+thresholds.MaxTurnWaitTime-now, 0), f.requestTime+thresholds.MaxFilteredPageTime
	}
	if !f.gateway.starts.awaitTurn(task, f.List, f.estimateBlockCount()*keysPerBlock, maxDelay, func() { f.cancelRanges(0); f.releaseKeys() }) {
		return nil
	}
	if !f.hasStarted {
		if !f.canEndEarly() {
			return errTooManyScans
		}
		f.pageDeadline = f.gateway.loop.GetTime()
	}
	return errRestart
}

func (r *listReader) releaseKeys() {
	r.keyValues = nil
	r.account.releaseBuffered()
}
