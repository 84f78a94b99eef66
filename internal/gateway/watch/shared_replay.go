package watch

// The watchers of a span share one pass over its history. A watcher that is ahead of the pass waits in its topic, and is sent
// events once the log has reached its position. It waits only while reads limit the pass: if the clients of the earlier watchers
// or their pace do, it continues in a pass of its own. journal/catching-up.md has the measurements.

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// maxLagRatio bounds the lag of a pass relative to that of a watcher that waits for it. All passes of a span together
// thus read at most 1 + 1/(maxLagRatio-1) times the history of the longest.
const maxLagRatio = 8

// A pass reads, or waits for the reads of, probeCostRatio times LongReplayBytes before its first probe, and after each that has proved long.
const probeCostRatio = 32

// awaitsPass reports whether the watcher waits for the replay of events that precede its position.
func (w *watcher) awaitsPass() bool {
	return w.hasJoinedPass && w.position > w.topic.Log.Through && w.topic.lastCurrentTime == 0
}

// isPass reports whether the topic is a replay whose reads limit its speed.
func (t *topic) isPass() bool {
	return t.lastCurrentTime == 0 && !t.admission.hasStartedLive && !t.isDeferred() && !t.isCurrent() && t.hasLiveWatcher()
}

// shouldAwait reports whether a watcher at position should wait until the log has reached it.
func (t *topic) shouldAwait(position domain.Revision) bool {
	through := t.Log.Through
	return through <= position && position < t.replay.joinLimit && through+1 >= t.hub.state.CompactRevision && t.hub.isWithinLagRatio(through, position)
}

// isWithinLagRatio reports whether a replay at through has less than maxLagRatio times the lag of position.
func (h *Hub) isWithinLagRatio(through, position domain.Revision) bool {
	knownRevision := h.revisions.GetKnownRevision()
	return (knownRevision-through)/maxLagRatio < knownRevision-position
}

// openReplay is openTopic for a watcher that may wait for a pass. It reports whether the watcher has to.
func (h *Hub) openReplay(span keyspace.Span, position domain.Revision) (t *topic, isPass bool) {
	if h.findServingTopic(span, position) == nil {
		if pass := selectTopic(h.listSearchedTopics(span), func(t *topic) bool { return t.shouldAwait(position) && t.isPass() }); pass != nil {
			return pass, true
		}
	}
	return h.openTopic(span, position), false
}

// moveToReplay makes the watcher continue in the result of openReplay.
func (w *watcher) moveToReplay() {
	t, isPass := w.topic.hub.openReplay(w.Span, w.getPosition())
	if len(t.watchers) == 0 && w.position < w.topic.Log.After {
		t.replay.joinLimit = w.topic.Log.After
	}
	w.moveToPass(t, isPass)
}

// moveToPass keeps the earlier queueTime of two topics if the watcher has been waiting for reads.
func (w *watcher) moveToPass(t *topic, hasJoinedPass bool) {
	if w.state == stateLive && w.topic.lastCurrentTime == 0 {
		t.replay.queueTime = min(t.replay.queueTime, w.topic.replay.queueTime)
	}
	w.moveTo(t)
	w.hasJoinedPass = hasJoinedPass
}

// splitPass moves the watchers that await the topic to another, once no earlier watcher has been live for maintenanceInterval.
func (t *topic) splitPass(now time.Duration) {
	if t.lastCurrentTime > 0 || t.isCurrent() || now-t.replay.lastLiveTime < maintenanceInterval || t.hasLiveWatcher() {
		return
	}
	for index, w := range t.listWaitingWatchers(t.Log.Through) {
		if index > 0 {
			w.moveToReplay()
			continue
		}
		// It waits for no other pass, whose client might leave as well.
		t.replay.joinLimit = min(t.replay.joinLimit, w.position)
		w.moveToPass(t.hub.openTopic(t.span, w.position), false)
	}
}

// isProbing reports whether the topic was opened by probeWaitingWatchers, and may still prove to be a short replay.
func (t *topic) isProbing() bool {
	return t.replay.isProbe && t.replay.readBytes < t.hub.loop.Tuning.Watches.LongReplayBytes && t.isPass()
}

// probeWaitingWatchers releases the watchers that need little history, which their lag in revisions does not show. The later half of those
// above longThrough get a replay of their own, and return if that proves long. This binary search has one probe open for each span.
// A watcher keeps the progress of each probe, so the search starts again once no watcher is left above longThrough.
func (t *topic) probeWaitingWatchers() {
	h := t.hub
	if t.lastCurrentTime > 0 || t.replay.readBytes-t.replay.probedBytes < probeCostRatio*h.loop.Tuning.Watches.LongReplayBytes {
		return
	}
	waiting := t.listWaitingWatchers(t.replay.longThrough)
	if len(waiting) == 0 && t.replay.longThrough > 0 {
		t.replay.longThrough = 0
		waiting = t.listWaitingWatchers(0)
	}
	if len(waiting) == 0 || !t.isPass() || slices.ContainsFunc(h.topicsBySpan[t.span], (*topic).isProbing) || h.admission.lacksSourceMemory(t.span) {
		return
	}
	position := waiting[len(waiting)/2].position
	probe := h.openTopic(t.span, position)
	if len(probe.watchers) == 0 {
		probe.replay.isProbe, probe.replay.longThrough = true, position
	}
	for _, w := range waiting {
		if w.position >= position {
			w.moveToPass(probe, w.position > position)
		}
	}
}

// listWaitingWatchers returns the watchers above after that await the topic, by position.
func (t *topic) listWaitingWatchers(after domain.Revision) (waiting []*watcher) {
	for _, w := range t.watchers {
		if w.position > after && w.awaitsPass() {
			waiting = append(waiting, w)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *watcher) int { return cmp.Compare(a.position, b.position) })
	return waiting
}

// scheduleCombination runs combinePasses before new topics have read much. The delay bounds its share of the loop's time.
func (h *Hub) scheduleCombination() {
	const delayPerWatch = 20 * time.Microsecond
	if !h.combinationTimer.IsPending() {
		h.combinationTimer = h.loop.RunAfter(time.Millisecond+time.Duration(h.statistics.Watches)*delayPerWatch, h.closeUnusedTopics)
	}
}

// combinePasses moves the watchers that wait for reads to the passes that precede them. siblings are the topics of one
// span, in the order of compareLogEnds.
func (h *Hub) combinePasses(siblings []*topic) {
	candidates := slices.DeleteFunc(slices.Clone(siblings), func(t *topic) bool { return !t.isPass() })
	if len(candidates) < 2 {
		return
	}
	// Without this exemption, a series of watches from old revisions would delay the others without end.
	exempt := slices.MinFunc(candidates, compareQueueTimes)
	if h.loop.GetTime()-exempt.replay.queueTime < h.loop.Tuning.Watches.ReplayRestartPeriod {
		exempt = nil
	}
	var passes []*topic
	for _, t := range candidates {
		// The pace of a busy span lets a watcher without a hint make up no delay, so that waits only if reads are scarce.
		isPaceBinding := t.writes.rate > float64(h.options.CatchUpBytesPerSecond) && !slices.ContainsFunc(t.sources, (*source).hasContention)
		isExempt := t == exempt || t.isProbing()
		t.visitWatchers(func(w *watcher) {
			if isExempt || w.state != stateLive || (w.filter == nil && isPaceBinding) {
				return
			}
			if pass := selectTopic(passes[max(len(passes)-maxSearchedTopics, 0):], func(pass *topic) bool {
				return pass.shouldAwait(w.getPosition()) && pass.Log.Through+1 >= w.reportedCompactRevision
			}); pass != nil {
				pass.replay.longThrough = max(pass.replay.longThrough, t.replay.longThrough)
				if t.replay.isProbe {
					pass.replay.probedBytes = pass.replay.readBytes
				}
				w.moveToPass(pass, true)
			}
		})
		if t.hasLiveWatcher() {
			passes = append(passes, t)
		}
	}
}
