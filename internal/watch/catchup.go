package watch

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/etcdwire"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	// catchUpConcurrency is the number of topics that read history at once.
	catchUpConcurrency = 32
	// A read that has taken slowReadTimeout stops counting toward catchUpConcurrency, so that a
	// failing shard does not delay the others. At most maxSlowReads do so.
	slowReadTimeout = 200 * time.Millisecond
	maxSlowReads    = 256
	// historyBatchBytes is the stored size that a first turn requests from all shards together. It
	// doubles in consecutive turns, at most maxBatchDoublings times: one batch per round trip must
	// exceed the range's write rate, or the watcher never catches up.
	historyBatchBytes = 512 << 10
	maxBatchDoublings = 4
	minCursorBytes    = 64 << 10
	historyRetryDelay = 20 * time.Millisecond
)

// history is a topic's window into stored history. A topic reads one batch at a time, for one of
// its watchers, and all watchers inside that batch share it.
type history struct {
	batch eventLog
	// cursors partition the topic's span and continue at batch.through.
	cursors []*cursor
	// size is what batch and cursors add to Statistics.BufferedBytes.
	size         int64
	lastReadTime time.Duration
	// doublingCount scales historyBatchBytes.
	doublingCount int

	// hasWaiters is true if a watcher may be in stateBehind.
	hasWaiters bool
	isQueued   bool
	// task and finishTurn are set during the topic's turn.
	task       *eventloop.Task
	finishTurn func()
	// prefersNewest alternates, so that neither a long replay nor a series of short ones starves
	// the other watchers of the topic.
	prefersNewest bool
}

// cursor holds all events of span above the batch and at or below through.
type cursor struct {
	span    keyspace.Span
	through wire.Revision
	events  []sizedEvent
}

// catchUpScheduler gives topics turns of one batch each, in round-robin order.
type catchUpScheduler struct {
	hub                    *Hub
	queue                  []*topic
	activeCount, slowCount int
	scheduleTurns          func()
}

func (c *catchUpScheduler) initialize(hub *Hub) {
	c.hub, c.scheduleTurns = hub, hub.loop.NewTrigger(c.startTurns)
}

// scheduleCatchUp queues the topic for a turn if a watcher needs one.
func (t *topic) scheduleCatchUp() {
	if history := &t.history; history.hasWaiters && !history.isQueued && history.task == nil {
		history.isQueued = true
		t.hub.catchUp.queue = append(t.hub.catchUp.queue, t)
		t.hub.catchUp.scheduleTurns()
	}
}

func (c *catchUpScheduler) startTurns() {
	for len(c.queue) > 0 && c.activeCount < catchUpConcurrency {
		t := c.queue[0]
		c.queue[0], c.queue = nil, c.queue[1:]
		t.history.isQueued = false
		if len(t.watchers) > 0 && t.checkFeedHealth() {
			c.startTurn(t)
		}
	}
}

// checkFeedHealth reports whether all shards of the topic answer. If not, the next update of a
// silent one queues the topic again.
func (t *topic) checkFeedHealth() bool {
	for _, s := range t.sources {
		if !s.feed.isHealthy {
			s.awaitUpdate()
			return false
		}
	}
	return len(t.sources) > 0
}

func (c *catchUpScheduler) startTurn(t *topic) {
	counter := &c.activeCount
	*counter++
	timer := c.hub.loop.RunAfter(slowReadTimeout, func() {
		if c.slowCount < maxSlowReads {
			*counter--
			counter = &c.slowCount
			*counter++
			c.scheduleTurns()
		}
	})
	t.history.finishTurn = func() {
		t.history.task, t.history.finishTurn = nil, nil
		timer.Stop()
		*counter--
		c.scheduleTurns()
	}
	t.history.task = c.hub.loop.StartTask(func(task *eventloop.Task) {
		t.runTurn(task)
		t.history.finishTurn()
		t.scheduleCatchUp()
	})
}

func (t *topic) cancelTurn() {
	if t.history.task != nil {
		t.history.task.Cancel()
		t.history.finishTurn()
	}
}

// runTurn reads one batch and resumes the watchers that are behind.
func (t *topic) runTurn(task *eventloop.Task) {
	if after, found := t.selectPosition(); found {
		failure := t.readBatch(task, after)
		switch {
		case failure == nil:
		case failure.Status == wire.StatusCompacted:
			t.visitWatchers(func(w *watcher) {
				if w.state == stateBehind && w.position <= after {
					w.expire(max(failure.CompactRevision, w.position+2))
				}
			})
		default:
			task.Sleep(historyRetryDelay)
		}
	}
	t.history.hasWaiters = false
	t.visitWatchers(func(w *watcher) {
		if w.state == stateBehind {
			w.resume()
		}
	})
	if t.hub.statistics.BufferedBytes > t.hub.options.BufferBytes/2 {
		t.dropHistory()
	}
}

// selectPosition returns the position of the watcher that the turn serves.
func (t *topic) selectPosition() (position wire.Revision, found bool) {
	prefersNewest := t.history.prefersNewest
	t.history.prefersNewest = !prefersNewest
	for _, w := range t.watchers {
		if w.state == stateBehind && w.position < t.log.after && (!found || (w.position > position) == prefersNewest) {
			position, found = w.position, true
		}
	}
	return position, found
}

// readBatch replaces the batch with one that starts at after, unless it returns a failed reply.
func (t *topic) readBatch(task *eventloop.Task, after wire.Revision) *wire.ChangesReply {
	history := &t.history
	if history.batch.through != after || len(history.cursors) == 0 {
		t.dropHistory()
		history.batch = eventLog{after: after, through: after}
		history.cursors = []*cursor{{span: t.span, through: after}}
		history.doublingCount = 0
	} else if hub := t.hub; hub.statistics.BufferedBytes < hub.options.BufferBytes/4 && history.size < hub.options.BufferBytes/topicBufferShare/2 {
		history.doublingCount = min(history.doublingCount+1, maxBatchDoublings)
	} else {
		history.doublingCount = max(history.doublingCount-1, 0)
	}
	failure := t.fillCursors(task, after)
	history.lastReadTime = t.hub.loop.GetTime()
	if failure != nil {
		t.dropHistory()
		return failure
	}
	through := history.cursors[0].through
	for _, c := range history.cursors {
		through = min(through, c.through)
	}
	var events []sizedEvent
	size := int64(0)
	for _, c := range history.cursors {
		count := 0
		for _, event := range c.events {
			size += event.size
			if event.revision <= through {
				count++
			}
		}
		events = append(events, c.events[:count]...)
		c.events = slices.Delete(c.events, 0, count)
	}
	sortEvents(events)
	history.batch = eventLog{after: after, through: through}
	for _, event := range events {
		history.batch.appendEvent(event)
	}
	t.hub.statistics.BufferedBytes += size - history.size
	history.size = size
	return nil
}

func (c *cursor) getSize() (size int64) {
	for _, event := range c.events {
		size += event.size
	}
	return size
}

// fillCursors advances, in parallel, every cursor that ends at after or holds less than one read.
// Cursors end at different revisions, so advancing only the exhausted ones would read one shard a turn.
func (t *topic) fillCursors(task *eventloop.Task, after wire.Revision) (failure *wire.ChangesReply) {
	h, history := t.hub, &t.history
	var cursors []*cursor
	for _, c := range history.cursors {
		routes := h.getRoutes(c.span)
		if c.through > after || len(routes) == 0 {
			cursors = append(cursors, c)
			continue
		}
		for _, route := range routes {
			cursors = append(cursors, &cursor{span: route.Span, through: after})
		}
	}
	request := wire.ChangesRequest{
		Closed: t.log.after, CompactRevision: h.state.CompactRevision,
		MaxBytes: max(int64(historyBatchBytes)<<history.doublingCount/int64(len(cursors)), minCursorBytes),
	}
	history.cursors = cursors
	advancing := slices.DeleteFunc(slices.Clone(cursors), func(c *cursor) bool {
		isFilled := c.through > after && (c.through >= request.Closed || c.getSize() >= request.MaxBytes)
		return isFilled || len(h.getRoutes(c.span)) == 0
	})
	task.RunParallel(len(advancing), func(task *eventloop.Task, index int) {
		c := advancing[index]
		request := request
		request.Span, request.After = c.span, c.through
		h.statistics.HistoryReads++
		reply, readSpan := h.shards.ReadChanges(task, request)
		if reply.Status != wire.StatusOK {
			if failure == nil || reply.Status == wire.StatusCompacted {
				failure = reply
			}
			return
		}
		// If the routing table has changed, the rest of the span waits for the next turn.
		for _, rest := range c.span.Subtract(readSpan) {
			history.cursors = append(history.cursors, &cursor{span: rest, through: request.After})
		}
		c.span, c.through = readSpan, max(request.After, reply.Through)
		for _, event := range reply.Events {
			c.events = append(c.events, newSizedEvent(etcdwire.NewEvent(event)))
		}
	})
	return failure
}

func (t *topic) dropHistory() {
	t.hub.statistics.BufferedBytes -= t.history.size
	t.history.batch, t.history.cursors, t.history.size = eventLog{}, nil, 0
}
