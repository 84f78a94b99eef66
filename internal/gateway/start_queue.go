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
	// No list waits longer than maxStartDelay. That leaves time for a page within an API server's request timeout of 60 s.
	maxStartDelay = 45 * time.Second
	// Within backlogTimeout of a backlog, a list starts only while fewer than maxActiveCount others are under way. The
	// lists with priority are counted apart. Fewer would not use the capacity, because each has one page open at a time.
	backlogTimeout, maxActiveCount, maxActivePriorityCount = time.Second, 8, 12
	// rankingDelay lets the first pages of the longest lists reach each gateway before another list counts as the longest.
	rankingDelay = 250 * time.Millisecond
	// keysPerBlock is about the number of keys that one scan without an index examines.
	keysPerBlock = 3000
)

var errTooManyScans = fmt.Errorf("%w: a list with a selector and no index waited %v for other such lists; a limit lets it continue", ErrUnavailable, maxStartDelay)

// startQueue holds long lists until they can finish, so that a storm ends in order and no timeout discards work.
//
//   - A new list waits while enough others are under way to cause a backlog. The watch after a list replays all changes since the
//     list's snapshot, and a list that has not started has none. Without a backlog any number may start, so slow clients delay nobody.
//   - A filtered response that examines many blocks also waits for one of a few turns, even on a later page. With equal shares,
//     all such responses would reach their timeout together.
//   - A list that needs no slow shard waits neither for the turns of the lists that await one, nor for a backlog of such shards alone.
//
// journal/storm-pacing.md and journal/selector-storm.md have the measurements.
type startQueue struct {
	admission *admission
	cursors   *cursorTable
	// waiting is charged the keys of each list, so the shorter ones start first.
	waiting flowcontrol.FairQueue[startFlow, waitingList]
	// started has the lists that have started here, until the end of that response.
	started []*List
	// timer is pending while waiting is not empty.
	timer *eventloop.Timer
	// batchSize grows while no backlog appears.
	batchSize int
	// backlogEndTime is backlogTimeout after the last backlog, and commonBacklogEndTime after the last that was not only of slow shards.
	backlogEndTime, commonBacklogEndTime time.Duration
	// slowShards has the shards with a scan beyond slowScanTimeout at a recent call of startLists, until backlogTimeout after that.
	slowShards map[*shardLoad]time.Duration
}

type startFlow struct {
	client    ClientID
	namespace string
	isPinned  bool
	// firstShard and shardCount keep a list from waiting behind those of other shards, which may be slow.
	firstShard *shardLoad
	shardCount int
	// sizeClass is the logarithm of the keys that a filtered response examines, and zero without a hint.
	sizeClass int
}

type waitingList struct {
	*List
	resolve func()
	// shards are the owners of the list's span when it began to wait.
	shards []*shardLoad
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
		q.timer, q.batchSize = loop.RunAfter(startInterval, q.startLists), 1
	}
	shards := q.listShards(l)
	flow := startFlow{client: l.request.Client, namespace: l.getNamespace(), isPinned: l.request.Revision > 0, shardCount: len(shards)}
	if len(shards) > 0 {
		flow.firstShard = shards[0]
	}
	if l.isFiltered() {
		flow.sizeClass = bits.Len64(uint64(keyCount))
	}
	var item *flowcontrol.Item[startFlow, waitingList]
	var timeout *eventloop.Timer
	startTime := loop.GetTime()
	defer func() {
		q.admission.statistics.StartTimes.AddDuration(loop.GetTime() - startTime)
		if l.deletionDeadline > 0 {
			l.deletionDeadline += loop.GetTime() - startTime // This wait is not for a deletion.
		}
		timeout.Stop()
		q.waiting.Remove(item)
	}()
	task.Wait(func(resolve func()) {
		item, timeout = q.waiting.Push(flow, keyCount, waitingList{l, resolve, shards}), loop.RunAfter(maxDelay, resolve)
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
	if l.request.Revision > 0 {
		return true
	}
	// Each gateway admits this many before it learns of the others' lists.
	ordinaryCount, priorityCount := q.countActiveLists()
	return q.waiting.GetLength() == 0 && ordinaryCount+priorityCount < maxActiveCount/2
}

// countActiveLists includes the lists that other gateways have started. The pages of all lists collect at the
// slowest gateway, so the others see a backlog only now and then.
func (q *startQueue) countActiveLists() (ordinaryCount, priorityCount int) {
	ordinaryCount, priorityCount = q.cursors.countActiveLists()
	for _, l := range q.started {
		switch {
		case l.isBlocked():
		case l.hasPriority:
			priorityCount++
		default:
			ordinaryCount++
		}
	}
	return ordinaryCount, priorityCount
}

// isBlocked reports whether the list waits for its client, its client's memory or a failed shard. It then delays no other.
func (l *List) isBlocked() bool {
	lacksMemory := func(p *permit) bool { return p.item.IsQueued() && !p.hasMemory() }
	return l.isWindowFull() || l.account.awaitsUnresponsiveShard(l.gateway.loop.GetTime()) || slices.ContainsFunc(l.account.permits, lacksMemory)
}

func (q *startQueue) hasFreeTurn() bool { return q.hasFreeTurnAmong(func(*List) bool { return true }) }

func (q *startQueue) hasFreeTurnAmong(isCounted func(*List) bool) bool {
	freeCount := max(q.admission.options.ScanConcurrency/2, 1)
	for _, l := range q.started {
		if l.isFiltered() && !l.isBlocked() && isCounted(l) {
			freeCount--
		}
	}
	return freeCount > 0
}

func (q *startQueue) listShards(l *List) (shards []*shardLoad) {
	for _, route := range l.gateway.getState().Routing.Partition(l.request.Span) {
		if shard := q.admission.getShardLoad(route.Shard); !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (q *startQueue) updateSlowShards(now time.Duration) {
	if q.slowShards == nil {
		q.slowShards = map[*shardLoad]time.Duration{}
	}
	for _, shard := range q.admission.shards {
		if shard.slowCount > 0 {
			q.slowShards[shard] = now + backlogTimeout
		} else if now >= q.slowShards[shard] {
			delete(q.slowShards, shard)
		}
	}
}

func (q *startQueue) isSlowShard(shard *shardLoad) bool { return q.slowShards[shard] > 0 }

func (q *startQueue) hasSlowShard(shards []*shardLoad) bool {
	return len(q.slowShards) > 0 && slices.ContainsFunc(shards, q.isSlowShard)
}

func (q *startQueue) awaitsNoSlowShard(l *List) bool {
	return !slices.ContainsFunc(l.account.permits, func(p *permit) bool { return q.isSlowShard(p.shard) })
}

func (q *startQueue) startList(l *List) {
	if !l.hasStarted {
		q.started = append(q.started, l)
	}
	l.hasStarted = true
}

// releaseTurn does nothing unless l has started. If l continues, it queues again.
func (q *startQueue) releaseTurn(l *List) {
	if l.hasStarted {
		q.started, l.hasStarted = slices.DeleteFunc(q.started, func(other *List) bool { return other == l }), false
	}
}

func (q *startQueue) startLists() {
	a, now := q.admission, q.admission.loop.GetTime()
	if q.updateSlowShards(now); a.hasBacklog() {
		if q.batchSize, q.backlogEndTime = 1, now+backlogTimeout; a.hasBacklogExcept(q.isSlowShard) {
			q.commonBacklogEndTime = q.backlogEndTime
		}
	}
	// One list without a slow shard may exceed newCount.
	canBypassBacklog := len(q.slowShards) > 0 && now >= q.commonBacklogEndTime
	ordinaryCount, priorityCount := q.countActiveLists()
	newCount, newPriorityCount := min(maxActiveCount-ordinaryCount, 1), min(maxActivePriorityCount-priorityCount, 1)
	if now >= q.backlogEndTime {
		newCount, q.batchSize = q.batchSize, min(q.batchSize+1, a.options.ScanConcurrency)
	}
	isPreferred := func(l *List) bool {
		return newPriorityCount > 0 && now-l.requestTime >= rankingDelay && l.hasPriority && q.cursors.hasPriority(l.spanCount)
	}
	for {
		hasFreeTurn, hasFreeFastTurn := q.hasFreeTurn(), len(q.slowShards) > 0 && q.hasFreeTurnAmong(q.awaitsNoSlowShard)
		item := q.waiting.FindFirst(func(w waitingList) bool {
			isFast := (canBypassBacklog || hasFreeFastTurn) && !q.hasSlowShard(w.shards)
			return (newCount > 0 || w.request.Revision > 0 || isPreferred(w.List) || isFast && canBypassBacklog) &&
				(hasFreeTurn || !w.isFiltered() || isFast && hasFreeFastTurn)
		})
		if item == nil {
			break
		}
		next := q.waiting.Serve(item)
		if isPreferred(next.List) {
			newPriorityCount--
		} else if next.request.Revision <= 0 {
			newCount, canBypassBacklog = newCount-1, false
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
	return a.hasBacklogExcept(func(*shardLoad) bool { return false })
}

func (a *admission) hasBacklogExcept(isIgnored func(*shardLoad) bool) bool {
	awaitsTurn := func(p *permit) bool {
		return p.hasMemory() && !p.shard.isUnresponsive(a.loop.GetTime()) && !isIgnored(p.shard)
	}
	return a.client.HasBulkBacklog() || a.queues[slotFullSize].FindFirst(awaitsTurn) != nil || a.queues[slotLong].FindFirst(awaitsTurn) != nil
}

// getRemainingStartDelay counts from the request, because a list that has waited for a range deletion queues again.
func (l *List) getRemainingStartDelay() time.Duration {
	return max(l.requestTime+maxStartDelay-l.gateway.loop.GetTime(), 0)
}

// awaitStart returns errRestart after a new list has waited in the startQueue, so that it takes a new snapshot.
func (r *listReader) awaitStart(task *eventloop.Task) error {
	if r.hasStarted || r.request.Revision > 0 || !r.isLong() || r.targetCount <= r.gateway.loop.Tuning.Lists.SmallKeyCount {
		return nil
	}
	if r.gateway.starts.awaitTurn(task, r.List, r.spanCount, r.getRemainingStartDelay(), r.releaseKeys) {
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
	maxDelay := f.getRemainingStartDelay()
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
