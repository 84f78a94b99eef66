package watch

import (
	"container/list"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// topic merges the sources of one span, from some revision on, for the watchers that have reached that revision.
type topic struct {
	hub  *Hub
	span keyspace.Span
	// sources cover span. It is empty while the hub has no routes, and while isDeferred.
	sources  []*source
	watchers []*watcher
	// isDeferred is true while the topic lacks memory for sources; see admitReplay.
	isDeferred bool
	// admissionRevision was the known revision when the topic was opened, or its last deferral ended.
	admissionRevision domain.Revision
	// hasStartedLive marks the topic that openStartTopic has exempted from deferral.
	hasStartedLive bool
	// isSuspended is true while the sources have no feeds, because the topic lacked memory for their events.
	isSuspended bool
	// hasExcessOverlap is true from a suspension because of maxExtraCopyCount until the topic is current again.
	hasExcessOverlap bool
	// extensionOffset is log.endOffset at the last call of extendOrEndSuspension.
	extensionOffset int64

	// log.through never decreases. Once it has risen, the sequencer has reached it.
	log    eventLog
	writes writeMeter
	sample writeSample
	// isProtobuf is the result of hasProtobufValue for the last event at decodedRevision.
	isProtobuf      bool
	decodedRevision domain.Revision
	// trimOffset was log.endOffset at the end of the last interval of writes.
	trimOffset int64
	// unmergedBytes is the size of the events in sources.
	unmergedBytes int64
	// wasEvicted is true from an eviction until the log next grows.
	wasEvicted bool
	// stallStart is the last maintenance run at which the log had grown or no event was unmerged.
	stallStart revisionSample
	// waitStart is the topic's opening, or the last maintenance run at which the log had grown or awaitsShardOrClient was false.
	waitStart revisionSample

	// target is the highest revision that an unmerged event or a progress response awaits.
	target domain.Revision
	// hasProgressWaiters is true if a watcher may have a progressTarget.
	hasProgressWaiters bool
	// isChanged is true while the topic is in hub.changedTopics, and isQueued while it is in a readScheduler.
	isChanged, isQueued bool
	// slowShard is set while the topic is queued at slowShardElement of its waiters.
	slowShard        *slowShard
	slowShardElement *list.Element
	// lastCurrentTime is that of the last maintenance run at which isCurrent held, or zero.
	lastCurrentTime time.Duration
	// readCount is the number of open history reads.
	readCount int
}

func (t *topic) close() {
	t.sample.closeCounter()
	t.releaseSources()
	t.trimLog(t.log.endOffset)
}

func (t *topic) releaseSources() {
	t.leaveSlowShard()
	for _, s := range t.sources {
		s.discardEvents()
	}
	t.setSources(nil)
}

func (t *topic) setSources(sources []*source) {
	t.hub.excessSourceBytes += getExcessSourceBytes(len(sources)) - getExcessSourceBytes(len(t.sources))
	t.sources = sources
}

// attach adapts the sources to the current routing table, and replaces their closed feeds.
func (t *topic) attach() {
	if t.isDeferred {
		return
	}
	t.leaveSlowShard()
	t.merge()
	obsolete := make(map[keyspace.Route]*source, len(t.sources))
	for _, s := range t.sources {
		obsolete[s.route] = s
	}
	var sources []*source
	for _, route := range t.hub.getRoutes(t.span) {
		s := obsolete[route]
		if delete(obsolete, route); s == nil {
			s = &source{topic: t, route: route, minEnd: t.log.through}
			s.inheritReadWidth(t.sources)
		}
		sources = append(sources, s)
	}
	for _, s := range t.sources {
		if obsolete[s.route] != nil {
			s.discardEvents()
		} else if s.feed != nil && s.feed.isClosed {
			s.disconnect()
		}
	}
	t.setSources(sources)
	t.setSuspended(t.isSuspended)
}

// setSuspended connects or disconnects all sources.
func (t *topic) setSuspended(isSuspended bool) {
	t.isSuspended = isSuspended
	for _, s := range t.sources {
		switch f := s.feed; {
		case f == nil && !isSuspended:
			s.connect()
		case f != nil && isSuspended:
			if s.disconnect(); len(f.sources) == 0 {
				f.close()
			}
		}
	}
	t.hub.markChanged(t)
}

func (t *topic) hasGaps() bool {
	return slices.ContainsFunc(t.sources, func(s *source) bool { return len(s.gaps) > 0 })
}

func (t *topic) hasLiveWatcher() bool {
	return slices.ContainsFunc(t.watchers, func(w *watcher) bool { return w.state == stateLive })
}

// isBehind reports whether the log waits for stored history.
func (t *topic) isBehind() bool { return t.isSuspended || t.hasGaps() }

// isCurrent reports whether the log is known to need no stored history. The first update of a feed may reveal a gap.
func (t *topic) isCurrent() bool {
	return !t.isBehind() && len(t.sources) > 0 && !slices.ContainsFunc(t.sources, func(s *source) bool { return !s.feed.hasStarted })
}

// visitWatchers calls visit for each watcher. visit may end or move the watcher that it was given.
func (t *topic) visitWatchers(visit func(*watcher)) {
	for index := len(t.watchers) - 1; index >= 0; index-- {
		visit(t.watchers[index])
	}
}

func (t *topic) addUnmergedBytes(size int64) {
	t.unmergedBytes += size
	t.hub.statistics.UnmergedBytes += size
}

// getClosedRevision returns the highest revision that every source has closed.
func (t *topic) getClosedRevision() domain.Revision {
	if len(t.sources) == 0 {
		return 0
	}
	closed := t.sources[0].getClosedRevision()
	for _, s := range t.sources[1:] {
		if !failpoint.IsEnabled("merge-ignores-lagging-shard") {
			closed = min(closed, s.getClosedRevision())
		}
	}
	return closed
}

// merge extends the log to the closed revision and delivers the new events to the live watchers.
func (t *topic) merge() {
	closed := t.getClosedRevision()
	if closed <= t.log.through {
		return
	}
	previousThrough, firstIndex, events := t.log.through, len(t.log.events), t.hub.mergeBuffer
	for _, s := range t.sources {
		events = s.takeEvents(events, closed)
	}
	if len(t.sources) > 1 {
		sortEvents(events)
	}
	for _, event := range events {
		t.log.appendEvent(event)
		t.hub.statistics.BufferedBytes += event.size
	}
	clear(events)
	t.log.through, t.wasEvicted, t.hub.mergeBuffer = closed, false, events[:0]
	if len(t.log.events) > firstIndex {
		t.visitWatchers(func(w *watcher) { w.handleNewEvents(previousThrough, firstIndex) })
	}
	if t.hasProgressWaiters {
		t.hasProgressWaiters = false
		t.visitWatchers((*watcher).checkProgress)
	}
}

// awaitSources asks the sources that lag for the target, and arranges the next merge.
func (t *topic) awaitSources() {
	for _, s := range t.sources {
		switch {
		case s.feed == nil:
			s.addGap(t.target)
		case s.getEnd() < t.target:
			s.feed.raiseDemand(t.target)
			s.awaitUpdate()
		case s.feed.isContinuous && len(t.sources) > 1:
			// The feed is ahead only because it is continuous, and must stay so.
			s.feed.raiseDemand(min(t.target, s.feed.through))
		}
	}
	t.requestTurn()
}
