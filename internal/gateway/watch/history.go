package watch

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/merge"
)

// A source divides a long gap by revision and reads the parts at once. The rest of a truncated reply remains a
// gap, so no event is read twice.
const (
	// The byte limits of the first requests to all sources of a topic add up to about firstReadBytes, because
	// most gaps have few events. Those of later requests add up to 1/readBufferShare of Options.BufferBytes.
	firstReadBytes               = 64 << 10
	readBufferShare              = 32
	minReplyBytes, maxReplyBytes = 16 << 10, 512 << 10
	// replyFillRatio is the part of its byte limit that a reply is expected to fill.
	replyFillRatio = 0.7
	maxWidthGrowth = 4
	// storedEventOverhead approximates what a replica counts for an event besides keys and values.
	storedEventOverhead = 64
	// A source stops reading when it has maxReadAheadCount replies open or unmerged. A decoded reply is expected
	// to have decodedSizeFactor times the size of its limit. Values that compress better get lower limits.
	maxReadAheadCount = 8
	decodedSizeFactor = 2
	// A topic stops reading when none of its watchers is within 1/unsentBufferShare of Options.BufferBytes,
	// or maxUnsentBytes, of the end of the log.
	unsentBufferShare = 16
	maxUnsentBytes    = 16 << 20
	maxResubscribeLag = 500 * time.Millisecond
	// A suspended topic always trails by the round trips of its last extension.
	extensionRoundTripCount = 3
	// A distant shard gets maxReadAheadCount further replies for each readAheadRoundTrip, or a replay could be slower than the writes.
	readAheadRoundTrip, maxReadAheadFactor = 300 * time.Millisecond, 4
	// The delay before a read is repeated doubles from historyRetryDelay to maxHistoryRetryDelay.
	historyRetryDelay, maxHistoryRetryDelay = 20 * time.Millisecond, 500 * time.Millisecond
)

// requestTurn queues a topic that is behind. Its reads are urgent if they replace the events of a feed, as opposed
// to history that is older than its watches.
func (t *topic) requestTurn() {
	if t.isQueued || !t.isBehind() {
		return
	}
	switch {
	case t.hasExcessOverlap:
		t.hub.overlapReads.addTopic(t)
	case t.lastCurrentTime > 0 || slices.ContainsFunc(t.watchers, func(w *watcher) bool { return w.creationRevision <= t.Log.Through }):
		t.hub.urgentReads.addTopic(t)
	default:
		t.hub.bulkReads.addTopic(t)
	}
}

// isAheadOfWatchers reports whether the topic has stopped reading until its clients or their pace take more events.
func (t *topic) isAheadOfWatchers() bool {
	_, highest, hasWatcher := t.findWatcherOffsets()
	return !hasWatcher || t.Log.EndOffset-highest > min(t.hub.options.BufferBytes/unsentBufferShare, maxUnsentBytes)
}

// startReads starts all reads without which the log cannot grow, or else one read ahead. It reports whether there was any.
func (t *topic) startReads(scheduler *readScheduler) bool {
	previousCount := t.readCount
	if len(t.sources) == 0 || t.isAheadOfWatchers() {
		return false
	}
	if t.isSuspended() && !t.hasGaps() {
		t.extendOrEndSuspension()
	}
	if t.replay.isPostponed || !t.checkFeedHealth() || scheduler.waitForSlowShard(t) {
		return false
	}
	var selected *source
	selectedIndex, mergeable := 0, t.findMergeableRevision()
	for _, s := range t.sources {
		index := s.findUnreadGap()
		if index >= 0 && scheduler.activeBytes >= maxReadAheadBytes {
			s.recordContention()
		}
		switch {
		case index < 0:
		case index == 0 && s.GetClosedBytes() == 0 && (!s.isEvicted() || s.evictedRevision <= mergeable):
			s.startRead(scheduler, index)
		case selected == nil || s.ListGaps()[index].After < selected.ListGaps()[selectedIndex].After:
			selected, selectedIndex = s, index
		}
	}
	if t.readCount == previousCount && selected != nil && scheduler.activeBytes < maxReadAheadBytes && !t.wasEvicted && selected.hasMemoryToReadAhead(scheduler) {
		selected.startRead(scheduler, selectedIndex)
	}
	return t.readCount > previousCount
}

// hasMemoryToReadAhead also counts the open reads if the source's events have been evicted once.
func (s *source) hasMemoryToReadAhead(scheduler *readScheduler) bool {
	h := s.topic.hub
	if s.isEvicted() {
		return float64(h.eventMemory.GetHeadroom()-scheduler.activeBytes-s.evictedBytes) > targetFreeShare*float64(h.eventMemory.GetLimit())
	}
	return h.hasSpareMemory()
}

// extendOrEndSuspension keeps a topic that is far behind without feeds, whose events would take the link from the
// older ones. A topic with excess overlap waits long for each turn, so an extension without events suffices for it.
func (t *topic) extendOrEndSuspension() {
	h := t.hub
	var roundTrip time.Duration
	for _, s := range t.sources {
		roundTrip = max(roundTrip, h.getShardRoundTrip(s.route.Shard))
	}
	isQuiet := t.hasExcessOverlap && t.extensionOffset == t.Log.EndOffset
	if t.extensionOffset = t.Log.EndOffset; !isQuiet && h.measureAge(t.Log.Through) > maxResubscribeLag+extensionRoundTripCount*roundTrip {
		t.RaiseTarget(h.revisions.GetKnownRevision())
		h.markChanged(t)
		return
	}
	// Other topics may have taken the free memory since the last merge. An excess that remains after limitSize
	// is unsent, and sending it marks the topic as changed.
	if t.limitSize(); !t.hasExcessEvents() {
		t.changeState(resumeFeeds)
	}
}

// checkFeedHealth reports whether all feeds of the topic answer. If not, the next update of a silent one
// queues the topic again.
func (t *topic) checkFeedHealth() bool {
	for _, s := range t.sources {
		if s.feed != nil && !s.feed.isHealthy {
			s.awaitUpdate()
			return false
		}
	}
	return true
}

func (s *source) getReplyLimit(isDense bool) int64 {
	totalBytes := int64(firstReadBytes)
	if isDense {
		totalBytes = s.topic.hub.options.BufferBytes / readBufferShare
	}
	sourceBytes := max(totalBytes/int64(len(s.topic.sources)), minReplyBytes)
	return min(max(sourceBytes*decodedSizeFactor/s.getDecodedRatio(), 1), maxReplyBytes)
}

func (s *source) getDecodedRatio() int64 { return max(s.decodedRatio, decodedSizeFactor) }

// findUnreadGap returns the index of the first gap without a read, or -1 if there is none within the read-ahead.
func (s *source) findUnreadGap() int {
	replyBytes := s.getDecodedRatio() * s.getReplyLimit(s.readWidth > 0)
	factor := min(1+int64(s.topic.hub.getShardRoundTrip(s.route.Shard)/readAheadRoundTrip), maxReadAheadFactor)
	precedingBytes := s.GetClosedBytes()
	for index, g := range s.ListGaps() {
		if precedingBytes >= factor*maxReadAheadCount*replyBytes {
			break
		} else if g.Read == nil {
			return index
		}
		precedingBytes += replyBytes + g.GetFollowingBytes()
	}
	return -1
}

func (s *source) startRead(scheduler *readScheduler, index int) {
	t, h := s.topic, s.topic.hub
	// A small remainder is not worth a read of its own.
	if g := s.ListGaps()[index]; s.readWidth > 0 && s.readWidth+s.readWidth/4 < g.Through-g.After {
		s.SplitGap(index, g.After+s.readWidth)
	}
	g := s.ListGaps()[index]
	request := wire.ChangesRequest{
		Span: s.route.Span, After: g.After, Through: g.Through, Closed: g.Through, CompactRevision: h.state.CompactRevision,
		MaxBytes: s.getReplyLimit(s.readWidth > 0), IsUrgent: scheduler.isUrgent, Hint: t.hint,
	}
	h.statistics.HistoryReads++
	expectedBytes := request.MaxBytes
	if index == 0 && s.isEvicted() {
		expectedBytes = max(expectedBytes, s.evictedBytes)
	}
	g.Read = scheduler.startRead(s, expectedBytes, func(task *eventloop.Task) {
		reply, readSpan := h.readChanges(task, request)
		// readSpan is narrower if the route has been split, and the source is about to be replaced.
		isValid := reply.Status == wire.StatusOK && reply.Through > request.After && readSpan == request.Span
		var events []merge.Event
		if isValid {
			events = t.prepareEvents(task, reply.Events)
		} else if reply.Status != wire.StatusCompacted && !t.isIndexedReplay() {
			task.Sleep(historyRetryDelay)
		}
		g.Read.(*historyRead).release()
		g.Read = nil
		if isValid {
			h.statistics.HistoryEvents += uint64(len(reply.Events))
			storedBytes, decodedBytes := measureEvents(reply.Events)
			t.replay.readBytes += storedBytes
			h.uncreditedReadBytes += storedBytes
			t.admission.waitStart.time = h.loop.GetTime()
			s.updateReadWidth(&request, reply, storedBytes, decodedBytes)
			s.FillGap(g, events, reply.Through)
			// An eviction must not come between the last necessary reply and its delivery.
			t.mergeEvents()
		} else if t.isIndexedReplay() {
			t.changeState(deferSources)
		} else if reply.Status == wire.StatusCompacted {
			t.visitWatchers(func(w *watcher) { w.handleCompaction(request.After, reply.CompactRevision) })
			h.admission.expireDeferredWatchers(t.span, request.After, reply.CompactRevision)
		}
		h.markChanged(t)
	})
}

// readChanges repeats request while its shard is unavailable. The read thus stays slow, and takes no further turn.
func (h *Hub) readChanges(task *eventloop.Task, request wire.ChangesRequest) (*wire.ChangesReply, keyspace.Span) {
	for delay := historyRetryDelay; ; delay = min(2*delay, maxHistoryRetryDelay) {
		reply, readSpan := h.shards.ReadChanges(task, request)
		if reply.Status != wire.StatusUnavailable || readSpan != request.Span {
			return reply, readSpan
		}
		task.Sleep(delay)
	}
}

// measureEvents returns the stored and the decoded size of events.
func measureEvents(events []domain.Event) (storedBytes, decodedBytes int64) {
	for index := range events {
		current, previous := &events[index].Current, &events[index].Previous
		storedBytes += int64(storedEventOverhead + len(current.Key) + len(current.Value) + len(previous.Key) + len(previous.Value))
		decodedBytes += int64(etcdwire.GetKeyValueSize(current) + etcdwire.GetKeyValueSize(previous))
	}
	return storedBytes, decodedBytes
}

// inheritReadWidth takes the estimates of the densest of previous that overlaps the source. A replay would otherwise
// start again with one small read after each change of the routing.
func (s *source) inheritReadWidth(previous []*source) {
	for _, other := range previous {
		if other.readWidth > 0 && (s.readWidth == 0 || other.readWidth < s.readWidth) && other.route.Overlaps(s.route.Span) {
			s.readWidth, s.decodedRatio = other.readWidth, other.decodedRatio
		}
	}
}

// updateReadWidth extrapolates from the revisions that reply covers.
func (s *source) updateReadWidth(request *wire.ChangesRequest, reply *wire.ChangesReply, storedBytes, decodedBytes int64) {
	if storedBytes > 0 {
		s.decodedRatio = decodedBytes / storedBytes
	}
	width := float64(reply.Through - request.After)
	switch {
	case reply.Through < request.Through:
		if len(reply.Events) > 0 {
			// Revisions jump when the sequencer's epoch changes.
			width = float64(reply.Through + 1 - reply.Events[0].Current.ModRevision)
		}
		width *= replyFillRatio * float64(s.getReplyLimit(true)) / float64(request.MaxBytes)
	case s.readWidth == 0 || width < float64(s.readWidth):
		return
	case len(reply.Events) == 0:
		width = float64(cluster.MaxRevision)
	default:
		width *= min(replyFillRatio*float64(s.getReplyLimit(true))/float64(storedBytes), maxWidthGrowth)
	}
	s.readWidth = max(domain.Revision(width), 1)
}
