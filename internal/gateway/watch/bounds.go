package watch

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// The package comment has the argument for this file, and journal/wide-watches.md the measurements.
const (
	// maxOpenBoundReadCount bounds the requests that a gateway repeats while it cannot reach the sequencer.
	maxOpenBoundReadCount = 4
	// maxPendingBoundCount is the number of a shard's rounds that a feed awaits separately.
	maxPendingBoundCount = 4
	// A feed that uses bounds sends a demand only after minBoundTimeout plus boundTimeoutTickCount ticks without progress.
	minBoundTimeout       = 2 * maxBoundInterval
	boundTimeoutTickCount = 2
	// For prefetchTickCount ticks after an event, a topic's bounds are read before the next one arrives. A later read would
	// often include the shards' next rounds, and wait for them.
	prefetchTickCount = 4
	// Without a long tick, two reads are minDemandInterval plus boundSpacing for each feed apart, up to maxBoundInterval.
	// Every event would otherwise make every gateway ask every coordinator.
	boundSpacing     = 50 * time.Microsecond
	maxBoundInterval = 10 * time.Millisecond
)

// BoundReader is the part of sequencer.Client that watches use.
type BoundReader interface {
	ReadShardBounds(types []sequencer.ShardType, done func(current domain.Revision, bounds []domain.Revision))
}

// pendingBound states that a feed whose closed revision exceeds bound has all events through current.
type pendingBound struct{ bound, current domain.Revision }

// feedBounds is the state with which a feed advances without a demand.
type feedBounds struct {
	shardType sequencer.ShardType
	// isMerged is the value of Subscribe.IsMerged. It is set once a topic with several sources has waited for the feed.
	isMerged bool
	// closed is the highest FeedUpdate.Closed of the subscription. It is at most feed.through.
	closed domain.Revision
	// pendingBounds wait for closed, oldest first.
	pendingBounds []pendingBound
	// readDemand is feed.demand at the start of the last read of the bound.
	readDemand    domain.Revision
	isBoundQueued bool
	// lastAdvanceTime is when feed.through last rose, or the feed began to lag.
	lastAdvanceTime time.Duration
	// Until prefetchEndTime, the bound is read in every tick.
	prefetchEndTime time.Duration
}

func (f *feed) usesBounds() bool { return f.isMerged && f.closed > 0 && f.hub.bounds.reader != nil }

// awaitsBound reports whether a demand would be premature.
func (f *feed) awaitsBound(now time.Duration) bool {
	return f.usesBounds() && now < f.lastAdvanceTime+minBoundTimeout+boundTimeoutTickCount*f.hub.loop.GetTickInterval()
}

// markMerged makes the replica report the rounds that raise the feed's bound without an event.
func (f *feed) markMerged() {
	if f.isMerged {
		return
	}
	f.isMerged, f.shardType = true, sequencer.ShardType{Shard: f.route.Shard, Type: sequencer.AnyType}
	if prefix := f.hub.state.GetLayout().FindSpanScope(f.route.Span).Type; prefix != "" {
		f.shardType.Type = sequencer.HashKey(prefix)
	}
	if f.node != 0 {
		f.sendSubscribe()
	}
}

func (f *feed) addBound(added pendingBound) {
	if last := len(f.pendingBounds) - 1; last >= 0 && (last == maxPendingBoundCount-1 || f.pendingBounds[last].bound == added.bound) {
		if added.current > f.pendingBounds[last].current {
			f.pendingBounds[last] = added
		}
	} else {
		f.pendingBounds = append(f.pendingBounds, added)
	}
}

// findBoundRevision returns the revision through which the bounds show the feed to be complete, and drops the used ones.
func (f *feed) findBoundRevision() domain.Revision {
	through := f.through
	f.pendingBounds = slices.DeleteFunc(f.pendingBounds, func(pending pendingBound) bool {
		if f.closed > pending.bound || (f.closed == pending.bound && failpoint.IsEnabled("feed-closed-at-bound")) {
			through = max(through, pending.current)
		}
		return pending.current <= through
	})
	return through
}

// boundQueue reads the bounds of all lagging feeds with one request in each tick.
type boundQueue struct {
	loop          *eventloop.Loop
	spacingTimer  *eventloop.Timer
	reader        BoundReader
	feeds         []*feed
	openReadCount int
	scheduleRead  func()
}

func newBoundQueue(h *Hub) *boundQueue {
	q := &boundQueue{loop: h.loop, reader: h.options.Bounds}
	q.scheduleRead = h.loop.NewTickTrigger(q.readBounds)
	return q
}

func (f *feed) needsBound() bool {
	return f.usesBounds() && (f.demand > max(f.through, f.readDemand) || f.hub.loop.GetTime() < f.prefetchEndTime)
}

// prefetchBounds runs after each merge. It does nothing unless the topic has several sources and a new target.
func (t *topic) prefetchBounds() {
	if len(t.sources) <= 1 || t.GetTarget() <= t.prefetchTarget {
		return
	}
	t.prefetchTarget = t.GetTarget()
	endTime := t.hub.loop.GetTime() + prefetchTickCount*t.hub.loop.GetTickInterval()
	for _, s := range t.sources {
		if s.feed != nil {
			s.feed.prefetchEndTime = endTime
			t.hub.bounds.addFeed(s.feed)
		}
	}
}

func (q *boundQueue) addFeed(f *feed) {
	if !f.isBoundQueued && f.needsBound() {
		f.isBoundQueued, q.feeds = true, append(q.feeds, f)
		q.scheduleRead()
	}
}

func (q *boundQueue) readBounds() {
	if q.openReadCount >= maxOpenBoundReadCount || q.spacingTimer.IsPending() {
		return
	}
	feeds := slices.DeleteFunc(q.feeds, func(f *feed) bool {
		f.isBoundQueued = false
		return !f.needsBound()
	})
	if q.feeds = nil; len(feeds) == 0 {
		return
	}
	types := make([]sequencer.ShardType, len(feeds))
	for index, f := range feeds {
		types[index], f.readDemand = f.shardType, f.demand
	}
	if delay := min(minDemandInterval+time.Duration(len(feeds))*boundSpacing, maxBoundInterval) - 2*q.loop.GetTickInterval(); delay > 0 {
		q.spacingTimer = q.loop.RunAfter(delay, q.scheduleRead)
	}
	q.openReadCount++
	q.reader.ReadShardBounds(types, func(current domain.Revision, bounds []domain.Revision) {
		for index, f := range feeds {
			f.addBound(pendingBound{bounds[index], current})
			if through := f.findBoundRevision(); through > f.through {
				f.advanceTo(through)
			}
			q.addFeed(f)
		}
		if q.openReadCount--; len(q.feeds) > 0 {
			q.scheduleRead()
		}
	})
}
