package watch

// A replay that is slower than the writes of its span never ends, whereas one that has ended needs no further reads. So the long
// replays of a shard whose reads compete run one at a time, in the order of their arrival. Short ones never wait, and none
// waits for a replay with maxLagRatio times its own lag.

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// contentionPeriod is how long hasContention holds. A replay that runs alone may show none.
	contentionPeriod = 5 * time.Second
	// A replay whose log has not grown for reservationStallTimeout reserves only the shards that it waits for.
	reservationStallTimeout = time.Second
	// A replay that has run for replayTimeSlice without reducing its lag moves to the end of the queue.
	replayTimeSlice = 10 * time.Second
	// A topic that has been current is not postponed within maxExemptLag. It may only trail a shard that applies late.
	maxExemptLag = 4 * time.Second
)

// replayState describes the reads of a topic since it was opened or last current.
type replayState struct {
	// queueTime orders the replays. It is zero for a topic that has been current, whose reads replace the events of a feed.
	queueTime time.Duration
	// readBytes is the stored size of the events that the reads have returned.
	readBytes int64
	// isPostponed is true while an earlier replay has reserved a shard that this one needs. It then starts no read.
	isPostponed bool
	// hasReservation is true if the topic had reserved a shard at the last call of orderReplays.
	hasReservation bool
	// progress is the last call of orderReplays at which the log had grown, or the topic was postponed.
	progress revisionSample
	// sliceStart is the start of the time slice, with the lag at that time. It is zero until a long replay runs.
	sliceStart revisionSample
	// lastLiveTime is when a watcher last finished sending the log.
	lastLiveTime time.Duration
	// No watcher at or above joinLimit waits for the topic: those there have proved to be faster than its own.
	joinLimit domain.Revision
	// The replay from any revision through longThrough is long, unless isProbing holds. See probeWaitingWatchers.
	longThrough domain.Revision
	isProbe     bool
	// probedBytes was readBytes when the watchers of a probe last returned. creditPostponedReplays lowers it.
	probedBytes int64
}

func newReplayState(queueTime time.Duration) replayState {
	return replayState{queueTime: queueTime, lastLiveTime: queueTime, joinLimit: cluster.MaxRevision}
}

func compareQueueTimes(a, b *topic) int { return cmp.Compare(a.replay.queueTime, b.replay.queueTime) }

// hasContention reports whether the source's reads have recently been slow, or have competed for the scheduler's bytes.
func (s *source) hasContention() bool {
	return s.awaitsSlowRead() || s.topic.hub.loop.GetTime() < s.contentionEndTime
}

func (s *source) recordContention() {
	s.contentionEndTime = s.topic.hub.loop.GetTime() + contentionPeriod
}

// orderReplays decides which replays are postponed.
func (h *Hub) orderReplays() {
	var queue []*topic
	for _, t := range h.listActiveTopics() {
		if t.replay.readBytes >= h.loop.Tuning.Watches.LongReplayBytes && t.isBehind() && !t.hasExcessOverlap {
			queue = append(queue, t)
		} else {
			t.replay.hasReservation = false
			t.setPostponed(false)
		}
	}
	slices.SortStableFunc(queue, compareQueueTimes)
	h.creditPostponedReplays(queue)
	// reservations has the highest Log.Through of the replays that have reserved each shard.
	now, reservations := h.loop.GetTime(), map[domain.ShardID]domain.Revision{}
	for _, t := range queue {
		if t.replay.isPostponed || t.Log.Through > t.replay.progress.revision {
			t.replay.progress = revisionSample{now, t.Log.Through}
		}
		isPostponed, isExempt := false, t.lastCurrentTime > 0 && h.measureAge(t.Log.Through) < maxExemptLag
		for _, s := range t.sources {
			through, isReserved := reservations[s.route.Shard]
			if isReserved && !isExempt && len(s.ListGaps()) > 0 && h.isWithinLagRatio(through, t.Log.Through) {
				isPostponed = true
				s.recordContention()
			}
		}
		t.setPostponed(isPostponed)
		t.updateTimeSlice(now)
		t.replay.hasReservation = !isPostponed && t.reserveShards(reservations, now)
	}
}

// creditPostponedReplays divides the bytes that all replays have read since its last call among the postponed ones, which
// could otherwise never probe their waiting watchers.
func (h *Hub) creditPostponedReplays(queue []*topic) {
	postponed := slices.DeleteFunc(slices.Clone(queue), func(t *topic) bool { return !t.replay.isPostponed })
	for _, t := range postponed {
		t.replay.probedBytes -= h.uncreditedReadBytes / int64(len(postponed))
	}
	h.uncreditedReadBytes = 0
}

func (t *topic) setPostponed(isPostponed bool) {
	if t.replay.isPostponed && !isPostponed {
		t.hub.markChanged(t)
	}
	t.replay.isPostponed = isPostponed
}

// hasStoppedReading reports whether a reservation of the topic would leave its shards idle.
func (t *topic) hasStoppedReading() bool {
	return !t.isBehind() || (t.readCount == 0 && t.isAheadOfWatchers())
}

// reserveShards reports whether it has added a shard to reservations. A topic that waits for its clients reserves none.
func (t *topic) reserveShards(reservations map[domain.ShardID]domain.Revision, now time.Duration) (hasReservation bool) {
	if t.hasStoppedReading() || (now-t.replay.lastLiveTime >= maintenanceInterval && !t.hasLiveWatcher()) {
		return false
	}
	isAdvancing := now-t.replay.progress.time < reservationStallTimeout
	for _, s := range t.sources {
		if s.awaitsSlowRead() || (isAdvancing && s.hasContention() && len(s.ListGaps()) > 0) {
			reservations[s.route.Shard], hasReservation = max(reservations[s.route.Shard], t.Log.Through), true
		}
	}
	return hasReservation
}

func (t *topic) updateTimeSlice(now time.Duration) {
	switch r, lag := &t.replay, t.hub.revisions.GetKnownRevision()-t.Log.Through; {
	case r.isPostponed, r.sliceStart.time == 0:
		r.sliceStart = revisionSample{now, lag}
	case now-r.sliceStart.time >= replayTimeSlice:
		if lag >= r.sliceStart.revision {
			r.queueTime = now
		}
		r.sliceStart = revisionSample{now, lag}
	}
}
