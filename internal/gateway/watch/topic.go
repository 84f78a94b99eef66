package watch

import (
	"container/list"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/merge"
)

// topic merges the sources of one span, from some revision on, for the watchers that have reached that revision.
type topic struct {
	*merge.Merger
	hub       *Hub
	span      keyspace.Span
	state     topicState
	sources   []*source
	watchers  []*watcher
	hints     hintIndex
	admission admissionRecord
	replay    replayState
	// hint is set only in an indexed replay.
	hint *selector.Hint
	// hasExcessOverlap is true from a suspension because of maxExtraCopyCount until the topic is current again.
	hasExcessOverlap bool
	// extensionOffset is log.EndOffset at the last call of extendOrEndSuspension.
	extensionOffset int64
	// prefetchTarget is the target at the last call of prefetchBounds.
	prefetchTarget domain.Revision

	writes writeMeter
	sample writeSample
	// isProtobuf is the result of hasProtobufValue for the last event at decodedRevision.
	isProtobuf      bool
	decodedRevision domain.Revision
	// trimOffset was log.EndOffset at the end of the last interval of writes.
	trimOffset int64
	// wasEvicted is true from an eviction until the log next grows.
	wasEvicted bool
	// stallStart is the last maintenance run at which the log had grown or no event was unmerged.
	stallStart revisionSample

	// hasProgressWaiters is true if a watcher may have a progressTarget.
	hasProgressWaiters bool
	// isChanged is true while the topic is in hub.changedTopics, and isQueued while it is in a readScheduler.
	isChanged, isQueued bool
	// isIdle is true while maintenance skips the topic.
	isIdle bool
	// slowShard is set while the topic is queued at slowShardElement of its waiters.
	slowShard        *slowShard
	slowShardElement *list.Element
	// lastCurrentTime is that of the last maintenance run at which isCurrent held, or zero.
	lastCurrentTime time.Duration
	// readCount is the number of open history reads.
	readCount int
}

func (t *topic) releaseMemory() {
	t.sample.closeCounter()
	t.releaseSources()
	t.Close()
}

func (t *topic) releaseSources() {
	t.leaveSlowShard()
	for _, s := range t.sources {
		s.releaseEvents()
	}
	t.setSources(nil)
}

func (t *topic) setSources(sources []*source) {
	t.hub.admission.sources.Add(getExcessSourceBytes(len(sources)) - getExcessSourceBytes(len(t.sources)))
	inputs := make([]*merge.Input, len(sources))
	for index, s := range sources {
		inputs[index] = &s.Input
	}
	t.sources = sources
	t.SetInputs(inputs)
}

// attachSources adapts the sources to the current routing table, and replaces their closed feeds.
func (t *topic) attachSources() {
	if t.isDeferred() {
		return
	}
	t.leaveSlowShard()
	t.mergeEvents()
	obsolete := make(map[keyspace.Route]*source, len(t.sources))
	for _, s := range t.sources {
		obsolete[s.route] = s
	}
	var sources []*source
	for _, route := range t.hub.getRoutes(t.span) {
		s := obsolete[route]
		if delete(obsolete, route); s == nil {
			s = &source{topic: t, route: route, Input: t.NewInput()}
			s.inheritReadWidth(t.sources)
		}
		sources = append(sources, s)
	}
	for _, s := range t.sources {
		if obsolete[s.route] != nil {
			s.releaseEvents()
		} else if s.feed != nil && s.feed.isClosed {
			s.disconnect()
		}
	}
	t.setSources(sources)
	t.updateFeeds()
}

func (t *topic) hasGaps() bool {
	return slices.ContainsFunc(t.sources, func(s *source) bool { return len(s.ListGaps()) > 0 })
}

// hasLiveWatcher reports whether a watcher waits for the next events of the log.
func (t *topic) hasLiveWatcher() bool {
	return slices.ContainsFunc(t.watchers, func(w *watcher) bool { return w.state == stateLive && !w.awaitsPass() })
}

// isBehind reports whether the log waits for stored history.
func (t *topic) isBehind() bool { return t.isSuspended() || t.hasGaps() }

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

// mergeEvents extends the log to the closed revision and delivers the new events to the live watchers.
func (t *topic) mergeEvents() {
	previousThrough, firstIndex := t.Log.Through, len(t.Log.Events)
	if !t.ExtendLog() {
		return
	}
	t.wasEvicted = false
	if len(t.Log.Events) > firstIndex {
		t.hints.dispatchEvents(t, previousThrough, firstIndex)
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
			s.requireHistory(t.GetTarget())
		case s.GetEnd() < t.GetTarget():
			if len(t.sources) > 1 {
				s.feed.markMerged()
			}
			s.feed.raiseDemand(t.GetTarget())
			s.awaitUpdate()
		}
	}
	t.requestTurn()
}
