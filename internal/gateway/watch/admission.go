package watch

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	// A topic has one source of about sourceBytes for each part of its span. watchBytes covers includedSourceCount.
	sourceBytes         = 512
	includedSourceCount = 8
	// Once the further sources of all topics take deferredSourceRatio of Options.BufferBytes, a span gets sources for only one more
	// replay, one additional replay and one live topic, and its other topics are deferred. guaranteedTopicCount topics of each other
	// span do not count toward that limit, since no deferral could free them.
	deferredSourceRatio  = 0.5
	guaranteedTopicCount = 2
	// At maxSourceRatio of Options.BufferBytes, but not below minSourceLimitBytes, a span without a topic is refused.
	maxSourceRatio      = 2
	minSourceLimitBytes = 1 << 20
	// Where each read exceeds stalledTopicTimeout, released watchers lose their sources again. releaseInterval bounds the reads that this wastes.
	releaseInterval = 10 * stalledTopicTimeout
)

// admission decides which topics have sources. It bounds their memory, and never changes which events a watcher gets.
type admission struct {
	hub *Hub
	// sources is charged with getExcessSourceBytes for each topic.
	sources *flowcontrol.Budget
	// guaranteedBytes has the part of that charge for each span's guaranteed topics at the last maintenance run, and totalGuaranteedBytes its sum.
	guaranteedBytes      map[keyspace.Span]int64
	totalGuaranteedBytes int64
}

// admissionRecord is what admission knows of a topic.
type admissionRecord struct {
	// revision was the known revision when the topic was opened, or its last deferral ended.
	revision domain.Revision
	// hasStartedLive marks the topic that openStartTopic has exempted from deferral.
	hasStartedLive bool
	// isAdditional marks the topic of admitAdditionalReplay.
	isAdditional bool
	// waitStart is the topic's opening, its last reply, or the last maintenance run at which the log had grown or awaitsShardOrClient was false.
	waitStart revisionSample
	// Before nextReleaseTime, releaseRecentWatchers does nothing.
	nextReleaseTime time.Duration
}

func newAdmission(hub *Hub) *admission {
	return &admission{hub: hub, sources: hub.buffers.NewChild(max(maxSourceRatio*hub.options.BufferBytes, minSourceLimitBytes), 1)}
}

func getExcessSourceBytes(sourceCount int) int64 {
	return int64(max(sourceCount-includedSourceCount, 0)) * sourceBytes
}

func (a *admission) exceedsSourceLimit(span keyspace.Span, limitBytes int64) bool {
	return a.sources.GetUsed() >= limitBytes && len(a.hub.getRoutes(span)) > includedSourceCount
}

func (a *admission) getDeferralLimit() int64 {
	return int64(deferredSourceRatio * float64(a.hub.options.BufferBytes))
}

func (a *admission) lacksSourceMemory(span keyspace.Span) bool {
	return a.exceedsSourceLimit(span, min(a.getDeferralLimit()+a.totalGuaranteedBytes-a.guaranteedBytes[span], a.sources.GetLimit()))
}

func (a *admission) measureGuaranteedTopics() {
	if a.guaranteedBytes, a.totalGuaranteedBytes = nil, 0; a.sources.GetUsed() == 0 {
		return
	}
	a.guaranteedBytes = map[keyspace.Span]int64{}
	topicCounts := map[keyspace.Span]int{}
	for _, t := range a.hub.topics {
		if byteCount := getExcessSourceBytes(len(t.sources)); byteCount > 0 && topicCounts[t.span] < guaranteedTopicCount {
			topicCounts[t.span]++
			a.guaranteedBytes[t.span] += byteCount
			a.totalGuaranteedBytes += byteCount
		}
	}
}

func (a *admission) shouldRefuseSpan(span keyspace.Span) bool {
	return len(a.hub.topicsBySpan[span]) == 0 && a.exceedsSourceLimit(span, a.sources.GetLimit())
}

// openStartTopic is openTopic for a new watch that needs no history before headerRevision. It is never deferred.
func (a *admission) openStartTopic(span keyspace.Span, position, headerRevision domain.Revision) *topic {
	if !a.lacksSourceMemory(span) {
		return a.hub.openTopic(span, position)
	}
	var selected *topic
	for _, t := range a.hub.topicsBySpan[span] {
		switch {
		case t.Log.After > position:
		case t.isCurrent():
			return t
		case t.admission.hasStartedLive && t.isSuspended() && !t.hasLiveWatcher():
			t.revokeAdmission()
		case t.admission.hasStartedLive:
			selected = t
		}
	}
	if selected == nil {
		selected = a.hub.addTopic(span, headerRevision, admitSources)
		selected.admission.hasStartedLive = true
	}
	return selected
}

// revokeAdmission releases the sources and keeps the log.
func (t *topic) revokeAdmission() {
	t.admission.hasStartedLive, t.admission.isAdditional = false, false
	t.changeState(deferSources)
}

func (t *topic) awaitsSources() bool { return t.isDeferred() && t.hasLiveWatcher() }

// isReplaying becomes false after a finite number of reads, even if the topic never catches up with the writes.
func (t *topic) isReplaying() bool {
	return !t.isDeferred() && t.Log.Through < t.admission.revision && !t.isCurrent()
}

// shouldDeferGrowth reports whether the span has gained parts for which the topic gets no memory.
func (a *admission) shouldDeferGrowth(t *topic) bool {
	return len(a.hub.topicsBySpan[t.span]) > 1 && (t.isReplaying() || !t.hasLiveWatcher()) &&
		a.lacksSourceMemory(t.span) && len(a.hub.getRoutes(t.span)) > len(t.sources)
}

func (s *source) awaitsShard() bool {
	return s.awaitsSlowRead() || (s.feed != nil && !s.feed.isHealthy)
}

func (t *topic) awaitsShardOrClient() bool {
	return !t.isDeferred() && (!t.hasLiveWatcher() || slices.ContainsFunc(t.sources, (*source).awaitsShard))
}

func (t *topic) isStalled() bool {
	return t.hub.loop.GetTime()-t.admission.waitStart.time >= stalledTopicTimeout
}

// isFarBehind reports whether the topic is a running replay with over maxLagRatio times the lag of position.
func (t *topic) isFarBehind(position domain.Revision) bool {
	return t.isReplaying() && !t.isStalled() && t.Log.Through < position && !t.hub.isWithinLagRatio(t.Log.Through, min(position, t.admission.revision-1))
}

// releaseRecentWatchers moves the watchers that have shared a replay for lack of memory, while it was deferred or stalled.
func (t *topic) releaseRecentWatchers() {
	now := t.hub.loop.GetTime()
	if now >= t.admission.nextReleaseTime && t.isReplaying() && !t.isIndexedReplay() && !t.admission.hasStartedLive {
		t.visitWatchers(func(w *watcher) {
			if w.state == stateLive && !w.hasJoinedPass && t.isFarBehind(w.position) {
				t.admission.nextReleaseTime = now + releaseInterval
				w.moveToReplay()
			}
		})
	}
}

// deferStalledTopics frees memory that other spans need. Of the topics of a span that have waited stalledTopicTimeout for a shard
// or a client, it keeps the oldest that needs history and the oldest that needs none, which the watchers of the others share.
func (a *admission) deferStalledTopics(now time.Duration) {
	var stalled []*topic
	for _, t := range a.hub.listActiveTopics() {
		switch {
		case t.Log.Through > t.admission.waitStart.revision || !t.awaitsShardOrClient():
			t.admission.waitStart = revisionSample{now, t.Log.Through}
		case t.lastCurrentTime > 0 || t.admission.hasStartedLive:
			// Its watchers must not wait for a replay after the outage.
		case t.isStalled() && a.exceedsSourceLimit(t.span, a.getDeferralLimit()):
			stalled = append(stalled, t)
		}
	}
	type groupKey struct {
		span        keyspace.Span
		isReplaying bool
	}
	hasKeptTopic := map[groupKey]bool{}
	slices.SortStableFunc(stalled, compareLogEnds)
	for _, t := range stalled {
		key := groupKey{t.span, t.isReplaying()}
		if hasKeptTopic[key] {
			t.revokeAdmission()
		}
		hasKeptTopic[key] = true
	}
}

// admitDeferredTopics starts at most one replay for each span.
func (a *admission) admitDeferredTopics() {
	a.measureGuaranteedTopics()
	for _, t := range a.hub.topics {
		t.releaseRecentWatchers()
	}
	isVisited := map[keyspace.Span]bool{}
	for _, t := range a.hub.listActiveTopics() {
		if t.awaitsSources() && !isVisited[t.span] {
			isVisited[t.span] = true
			a.admitReplay(t.span)
		}
	}
}

// admitReplay attaches the oldest deferred topic of span whose watchers can share no other. Without memory, that waits only for
// the replays of span that run at full speed, and thus for no client, other span or shard outside span. See also admitAdditionalReplay.
func (a *admission) admitReplay(span keyspace.Span) {
	if a.lacksSourceMemory(span) {
		deferBlockedTopics(a.hub.topicsBySpan[span])
	}
	waiting := shareAttachedTopics(a.hub.topicsBySpan[span])
	if len(waiting) == 0 {
		return
	}
	if a.lacksSourceMemory(span) && slices.ContainsFunc(a.hub.topicsBySpan[span], func(t *topic) bool { return t.isReplaying() && !t.admission.isAdditional }) {
		a.admitAdditionalReplay(span, listPositions(waiting, func(*watcher) bool { return true }))
	} else if positions := listPositions(waiting, (*watcher).mayNeedCompactedEvent); len(positions) > 0 {
		// Binary search: either the upper half shares this topic, or the lower half expires.
		a.hub.addTopic(span, positions[len(positions)/2], admitSources)
	} else {
		oldest := slices.MinFunc(waiting, compareLogEnds)
		oldest.admission.revision = a.hub.revisions.GetKnownRevision()
		oldest.changeState(admitSources)
	}
	shareAttachedTopics(a.hub.topicsBySpan[span])
}

// admitAdditionalReplay gives the most recent of positions, and those within maxLagRatio of its lag, a replay beside the running ones.
// A span has one such replay, which is deferred again for a far more recent watcher. The others therefore still end.
func (a *admission) admitAdditionalReplay(span keyspace.Span, positions []domain.Revision) {
	latest := positions[len(positions)-1]
	for _, t := range a.hub.topicsBySpan[span] {
		if t.admission.isAdditional && t.isFarBehind(latest) {
			t.revokeAdmission()
		} else if t.isReplaying() && (t.admission.isAdditional || t.isStalled() && t.hasLiveWatcher()) {
			return
		}
	}
	if a.sources.GetUsed() < a.sources.GetLimit() {
		index := slices.IndexFunc(positions, func(position domain.Revision) bool {
			return position == latest || a.hub.isWithinLagRatio(position, latest)
		})
		a.hub.addTopic(span, positions[index], admitSources).admission.isAdditional = true
	}
}

func (w *watcher) mayNeedCompactedEvent() bool { return w.getPosition()+1 < w.reportedCompactRevision }

// listPositions returns the ascending positions of the selected live watchers.
func listPositions(topics []*topic, isSelected func(*watcher) bool) (positions []domain.Revision) {
	for _, t := range topics {
		for _, w := range t.watchers {
			if w.state == stateLive && isSelected(w) {
				positions = append(positions, w.getPosition())
			}
		}
	}
	slices.Sort(positions)
	return positions
}

// expireDeferredWatchers ends the watchers of span that wait for the history above after, which a source could not read.
func (a *admission) expireDeferredWatchers(span keyspace.Span, after, compactRevision domain.Revision) {
	for _, t := range a.hub.topicsBySpan[span] {
		if !t.isDeferred() {
			continue
		}
		t.visitWatchers(func(w *watcher) {
			if w.state == stateLive && w.getPosition() <= after {
				w.handleCompaction(after, compactRevision)
			}
		})
	}
}

// deferBlockedTopics defers the siblings without a live watcher, except the last current one.
func deferBlockedTopics(siblings []*topic) {
	hasCurrentTopic := false
	for _, t := range slices.Backward(siblings) {
		if !hasCurrentTopic && t.isCurrent() {
			hasCurrentTopic = true
		} else if !t.hasLiveWatcher() {
			t.revokeAdmission()
		}
	}
}

// shareAttachedTopics moves each live watcher of a deferred sibling to the most advanced attached one whose log starts at or
// before its position, and is not far behind it. It returns the siblings that still await sources.
func shareAttachedTopics(siblings []*topic) (waiting []*topic) {
	attached := listAttachedTopics(siblings)
	attached = attached[max(len(attached)-maxSearchedTopics, 0):]
	for _, t := range siblings {
		if !t.isDeferred() {
			continue
		}
		t.visitWatchers(func(w *watcher) {
			if w.state != stateLive {
				return
			}
			if to := selectTopic(attached, func(to *topic) bool { return to.Log.After <= w.getPosition() && !to.isFarBehind(w.getPosition()) }); to != nil {
				w.moveTo(to)
			}
		})
		if t.awaitsSources() {
			waiting = append(waiting, t)
		}
	}
	return waiting
}
