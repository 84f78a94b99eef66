package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	// maxRequestedBytes bounds the sum of the byte limits of a scheduler's open reads. Read-ahead may use
	// maxReadAheadBytes of it.
	maxRequestedBytes = 12 << 20
	maxReadAheadBytes = 8 << 20
	// A read that has taken slowReadTimeout stops counting toward those limits, so that a failing shard does not
	// delay the others. That applies to at most maxSlowBytes.
	slowReadTimeout = 200 * time.Millisecond
	maxSlowBytes    = 32 << 20
)

// readScheduler gives the topics that are behind turns in round-robin order.
type readScheduler struct {
	loop *eventloop.Loop
	// isUrgent is the value of wire.ChangesRequest.IsUrgent.
	isUrgent               bool
	queue                  []*topic
	activeBytes, slowBytes int64
	scheduleTurns          func()
}

func newReadScheduler(loop *eventloop.Loop, isUrgent bool) *readScheduler {
	scheduler := &readScheduler{loop: loop, isUrgent: isUrgent}
	scheduler.scheduleTurns = loop.NewTrigger(scheduler.startTurns)
	return scheduler
}

func (c *readScheduler) addTopic(t *topic) {
	t.isQueued, c.queue = true, append(c.queue, t)
	c.scheduleTurns()
}

func (c *readScheduler) startTurns() {
	for len(c.queue) > 0 && c.activeBytes < maxRequestedBytes {
		t := c.queue[0]
		c.queue[0], c.queue = nil, c.queue[1:]
		if t.isQueued = false; t.startReads(c) {
			c.addTopic(t)
		}
	}
}

// historyRead is an open request for stored events.
type historyRead struct {
	task    *eventloop.Task
	release func()
}

func (r *historyRead) cancel() {
	r.task.Cancel()
	r.release()
}

// startRead runs read, which requests maxBytes for t, as a task. Unless it is cancelled, read must call release.
func (c *readScheduler) startRead(t *topic, maxBytes int64, read func(*eventloop.Task)) *historyRead {
	counter := &c.activeBytes
	*counter += maxBytes
	t.readCount++
	timer := c.loop.RunAfter(slowReadTimeout, func() {
		if c.slowBytes < maxSlowBytes {
			*counter -= maxBytes
			counter = &c.slowBytes
			*counter += maxBytes
			c.scheduleTurns()
		}
	})
	return &historyRead{task: c.loop.StartTask(read), release: func() {
		timer.Stop()
		*counter -= maxBytes
		t.readCount--
		c.scheduleTurns()
	}}
}
