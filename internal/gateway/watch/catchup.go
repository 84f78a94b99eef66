package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	// catchUpConcurrency is the number of batches that are read at once. Read-ahead may use half.
	catchUpConcurrency = 32
	maxReadsPerTopic   = 8
	// A read that has taken slowReadTimeout stops counting toward catchUpConcurrency, so that a
	// failing shard does not delay the others. At most maxSlowReads do so.
	slowReadTimeout = 200 * time.Millisecond
	maxSlowReads    = 256
)

// catchUpScheduler gives topics turns in round-robin order. A turn starts the read of one batch.
type catchUpScheduler struct {
	hub                    *Hub
	queue                  []*topic
	activeCount, slowCount int
	scheduleTurns          func()
}

func (c *catchUpScheduler) initialize(hub *Hub) {
	c.hub, c.scheduleTurns = hub, hub.loop.NewTrigger(c.startTurns)
}

// requestTurn reports that a watcher may need another batch, or no longer needs one.
func (t *topic) requestTurn() {
	t.history.needsTurn = true
	t.scheduleCatchUp()
}

// scheduleCatchUp queues the topic if it needs a turn and may take one.
func (t *topic) scheduleCatchUp() {
	if history := &t.history; history.needsTurn && !history.isQueued && history.readCount < maxReadsPerTopic {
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
		if len(t.watchers) == 0 || !t.checkFeedHealth() {
			continue
		}
		t.trimHistory()
		b := t.planAwaitedBatch()
		if b == nil && c.activeCount < catchUpConcurrency/2 && c.hub.hasSpareHistoryMemory() {
			b = t.planReadAhead()
		}
		if t.history.needsTurn = b != nil; b != nil {
			c.startRead(t, b)
			t.scheduleCatchUp()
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

func (c *catchUpScheduler) startRead(t *topic, b *batch) {
	counter := &c.activeCount
	*counter++
	t.history.readCount++
	timer := c.hub.loop.RunAfter(slowReadTimeout, func() {
		if c.slowCount < maxSlowReads {
			*counter--
			counter = &c.slowCount
			*counter++
			c.scheduleTurns()
		}
	})
	b.releaseSlot = func() {
		b.task, b.releaseSlot = nil, nil
		timer.Stop()
		*counter--
		t.history.readCount--
		c.scheduleTurns()
	}
	b.task = c.hub.loop.StartTask(func(task *eventloop.Task) {
		failure := t.readBatch(task, b)
		b.releaseSlot()
		t.finishBatch(b, failure)
	})
}
