package watch

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// watcherState names what a watcher waits for.
type watcherState uint8

const (
	// stateLive waits for new events: the watcher has been sent all of its topic's log.
	stateLive watcherState = iota
	// stateBlocked waits in a queue of the stream for the client to read.
	stateBlocked
	// stateAwaitingMemory waits in a memoryQueue for the clients of all streams to read.
	stateAwaitingMemory
	// stateAwaitingCompaction waits for compactionFetch.
	stateAwaitingCompaction
	// stateAwaitingAttributes waits in the attributeQueue.
	stateAwaitingAttributes
	// statePaced waits for the pace timer.
	statePaced
	// stateSending lasts for one call of resume. It keeps getPosition exact while responses are sent.
	stateSending
	// stateEnded is final.
	stateEnded
)

// watcher is one watch.
type watcher struct {
	Request
	stream *Stream
	topic  *topic
	// topicIndex and streamIndex are the positions in topic.watchers and stream.watchers.
	topicIndex, streamIndex int
	// unindexedPosition is the position in topic.hints.unindexed, if that has the watcher.
	unindexedPosition int
	state             watcherState
	// hasJoinedPass is true if the watcher entered its topic ahead of the log, to share a replay.
	hasJoinedPass bool
	// filter is nil without a hint.
	filter *hintFilter

	// position never decreases. Every event from StartRevision through position has been sent or
	// filtered, and none above it. See getPosition for a live watcher.
	position domain.Revision
	// lastSentRevision is the last header revision of events or progress, or else precedes StartRevision.
	lastSentRevision domain.Revision
	// compactRevision is the compaction at the watch's creation. An event below it expires the
	// watch even if it is still buffered, so that the outcome does not depend on the gateway.
	compactRevision domain.Revision
	// reportedCompactRevision is that of the last compacted read which made the watcher leave a topic.
	reportedCompactRevision domain.Revision
	// isFetchingCompaction is true until compactionFetch has confirmed compactRevision. No event is sent before.
	isFetchingCompaction bool
	compactionFetch      sequencer.RevisionFetch

	// blockedItem is queued in stateBlocked. hasTurn is true from the end of that wait until the next
	// response, which may first have to wait for history.
	blockedItem *flowcontrol.Item[*watcher, *watcher]
	hasTurn     bool
	owner       watchOwner
	memory      memoryRequest

	// creationRevision was the known revision at the watch's creation.
	creationRevision domain.Revision
	pace             pace

	// progressTarget, if positive, is the position at which a progress response is due. Requests that arrive meanwhile
	// raise only lastProgressTarget, or frequent ones would postpone the response forever.
	progressTarget, lastProgressTarget domain.Revision
	// typeBookmarkRevision is the last revision for which Hub.SendTypeBookmarks has made a progress response due.
	typeBookmarkRevision domain.Revision
	// isInProgressRound is true if the stream's progress round waits for this watcher.
	isInProgressRound bool
	// hasRecentEvents is true if events were sent since the last periodic progress check.
	hasRecentEvents bool
	progressTimer   *eventloop.Timer
}

// getPosition returns the revision through which the watcher is complete. A live watcher advances
// with its topic, without being visited.
func (w *watcher) getPosition() domain.Revision {
	if w.state == stateLive {
		return max(w.position, w.topic.Log.Through)
	}
	return w.position
}

func (w *watcher) joinTopic(t *topic) {
	w.topic, w.topicIndex, t.watchers = t, len(t.watchers), append(t.watchers, w)
	t.hints.addWatcher(w)
}

func (w *watcher) leaveTopic() {
	t := w.topic
	t.hints.removeWatcher(w)
	t.watchers[len(t.watchers)-1].topicIndex = w.topicIndex
	t.watchers = removeUnordered(t.watchers, w.topicIndex)
}

// moveTo makes the watcher continue in t, which must be another topic of its span that can serve it.
func (w *watcher) moveTo(t *topic) {
	w.position, w.hasJoinedPass = w.getPosition(), false
	w.pace.shiftCounts(t.writes.byteCount - w.topic.writes.byteCount)
	w.leaveTopic()
	w.joinTopic(t)
	if w.progressTarget > 0 {
		w.awaitProgress(w.lastProgressTarget)
	}
	if w.state == stateLive {
		w.resume()
	}
}

// handleNewEvents sends the events that a merge appended at firstIndex, above previousThrough.
func (w *watcher) handleNewEvents(previousThrough domain.Revision, firstIndex int) {
	if w.state != stateLive {
		return
	}
	if w.position <= previousThrough {
		w.position = previousThrough
		if w.canSend() && !w.pace.needsCheck() {
			w.sendEvents(firstIndex)
		}
	}
	if w.state == stateLive && w.position < w.topic.Log.Through {
		w.resume()
	}
}

// resume sends what is buffered above position, and then waits for whatever is missing.
func (w *watcher) resume() {
	h := w.topic.hub
	maxHintCost := h.attributes.cost + maxStepCost
	for w.state = stateSending; w.state == stateSending; {
		switch log := &w.topic.Log; {
		case w.position >= log.Through:
			if w.state = stateLive; w.position == log.Through {
				w.topic.replay.lastLiveTime = h.loop.GetTime()
			}
		case !w.canSend():
			w.awaitTurn()
		case w.pace.needsCheck() && w.waitForPace():
		case w.filter != nil && h.attributes.cost >= maxHintCost:
			// No window bounds the events that a hint rejects.
			w.state, w.pace.timer = statePaced, h.loop.RunAfter(time.Microsecond, w.resume)
		case w.position < log.After && !failpoint.IsEnabled("watcher-stays-below-trimmed-log"):
			w.moveToReplay()
		default:
			w.sendEvents(log.FindIndexAfter(w.position))
		}
	}
	if w.state == stateEnded {
		return
	}
	if w.topic.isBehind() {
		h.markChanged(w.topic)
	} else if w.state == stateLive && w.topic.isCurrent() {
		w.hasTurn, w.pace.listRate = false, 0
	}
	w.checkProgress()
}

// sendEvents sends at most one response, with the events of the log from index start, and advances
// position. canSend must hold.
func (w *watcher) sendEvents(start int) {
	log := &w.topic.Log
	if start == len(log.Events) {
		w.position = log.Through
		return
	}
	if w.isFetchingCompaction {
		w.state = stateAwaitingCompaction
		return
	}
	// The Kubernetes storage suite expects a watch that starts below the compaction revision to
	// fail if it needs the value that an update at exactly that revision replaced.
	if first, revision := log.Events[start], log.GetRevision(start); revision < w.compactRevision ||
		(revision == w.compactRevision && w.position+1 < revision && w.WithPrevious && first.Current.IsLive() && first.Previous.IsLive()) {
		w.expire(w.compactRevision)
		return
	}
	if w.filter != nil && w.topic.hub.isTooLargeForLoop(log.Events[start], w.filter.keys...) {
		w.awaitAttributes(log.Events[start])
		return
	}
	events, size, end := w.selectEvents(start)
	startPosition, hasWaited := w.position, w.memory.timer != nil
	class, reserve, hasMemory := w.requestMemory(events, size)
	if w.hasTurn = false; !hasMemory {
		return
	}
	if w.position = log.Through; end < len(log.Events) {
		w.position = log.GetRevision(end - 1)
	}
	w.pace.uncheckedBytes += size
	if w.filter == nil {
		events = log.SelectEvents(start, end, w.SkipsPuts, w.SkipsDeletes)
	}
	if len(events) == 0 {
		return
	}
	// An event that was altered in this gateway has ended a stream, and would end each resumed one.
	if w.state != stateLive && slices.ContainsFunc(events, (*etcdwire.Event).HasFailed) {
		w.expire(w.position + 1)
		return
	}
	w.lastSentRevision, w.hasRecentEvents = w.position, true
	w.topic.hub.statistics.DeliveredEvents += uint64(len(events))
	w.stream.send(etcdwire.WatchResponse{
		Header: etcdwire.Header{Revision: w.position}, WatchID: w.ID, Events: events, WithPrevious: w.WithPrevious,
	}, size)
	if w.stream.chargeResponse(events, size, class, reserve) && hasWaited {
		w.topic.resumeSharingWatchers(startPosition, reserve)
	}
}

// selectEvents returns the events of the log from index start to end that the next response is charged for, and their size.
func (w *watcher) selectEvents(start int) (events []*etcdwire.Event, size int64, end int) {
	if w.filter != nil {
		return w.selectMatches(start, w.getResponseLimit())
	}
	log := &w.topic.Log
	end = log.FindIndexAtOffset(log.GetOffset(start) + w.getResponseLimit())
	return log.Events[start:end], log.GetOffset(end) - log.GetOffset(start), end
}

// fetchCompaction raises compactRevision to that of any Compact call which the gateway has missed.
// It expires a watch that is ahead of the fetched revision.
func (w *watcher) fetchCompaction() {
	h := w.stream.hub
	w.compactionFetch.Cancel()
	w.isFetchingCompaction = true
	w.compactionFetch = h.fetcher.FetchRevision(func(currentRevision domain.Revision) {
		w.isFetchingCompaction, w.compactRevision = false, max(w.compactRevision, h.revisions.GetCompactRevision())
		if w.isAheadOfHistory(currentRevision) {
			w.expireReplacedHistory()
		} else if w.state == stateAwaitingCompaction {
			w.resume()
		}
	})
}

// handleCompaction reacts to a source of the topic that cannot read the history above after.
func (w *watcher) handleCompaction(after, compactRevision domain.Revision) {
	if position := w.getPosition(); position <= after {
		w.expire(max(compactRevision, position+2))
	} else {
		w.reportedCompactRevision = compactRevision
		w.moveTo(w.topic.hub.openTopic(w.Span, position))
	}
}

// checkHistoryFloor expires a watch that started before a restore, an import or a recovery. Its position is
// irrelevant: feeds do not carry ingested data.
func (w *watcher) checkHistoryFloor() {
	if w.topic.hub.state.IsReplacedRevision(w.Span, w.StartRevision-1) {
		w.expireReplacedHistory()
	}
}

// isAheadOfHistory reports whether the client has its revision from a replaced cluster that was ahead of this one.
// Such a watch would stay silent. One that starts just above currentRevision waits, as in etcd.
func (w *watcher) isAheadOfHistory(currentRevision domain.Revision) bool {
	const maxFutureDistance = 1 << 16
	state := w.stream.hub.state
	return state.HistoryFloor > 0 && !state.IsIngesting && w.StartRevision > currentRevision+maxFutureDistance
}

// handleIngest keeps only a watch that starts in an import's history and has not advanced without it.
func (w *watcher) handleIngest() {
	if w.getPosition() >= w.StartRevision {
		w.expireReplacedHistory()
	} else if w.checkHistoryFloor(); !isEnded(w) {
		w.fetchCompaction()
	}
}

func (w *watcher) expireReplacedHistory() {
	state := w.topic.hub.state
	w.expire(max(state.HistoryFloor+1, state.GetRecoveryRevision(w.Span)+1, state.CompactRevision, w.StartRevision+1))
}

func (w *watcher) expire(compactRevision domain.Revision) {
	w.topic.hub.statistics.ExpiredWatches++
	w.stream.sendControl(etcdwire.WatchResponse{WatchID: w.ID, IsCanceled: true, CompactRevision: compactRevision})
	w.end()
}

// end removes the watcher from its topic and its stream.
func (w *watcher) end() {
	w.state = stateEnded
	w.pace.timer.Stop()
	w.progressTimer.Stop()
	w.compactionFetch.Cancel()
	w.cancelMemoryRequest()
	w.leaveProgressRound()
	w.leaveTopic()
	s := w.stream
	s.removeWatcher(w)
	s.hub.statistics.Watches--
	w.stream.hub.watchMemory.addUsage(w.owner, -w.getCost())
}

// removeUnordered replaces the element at index with the last one.
func removeUnordered[T any](list []*T, index int) []*T {
	last := len(list) - 1
	list[index] = list[last]
	list[last] = nil
	return list[:last]
}
