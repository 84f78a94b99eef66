package watch

import (
	"container/list"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	// maxRequestedBytes bounds the sum of the byte limits of a scheduler's open reads. Read-ahead may use
	// maxReadAheadBytes of it.
	maxRequestedBytes = 12 << 20
	maxReadAheadBytes = 8 << 20
	// A read that has taken slowReadTimeout stops counting toward those limits, so that a failing shard does not
	// delay the others. The shards with such reads divide maxSlowBytes equally, and get no further read beyond it.
	slowReadTimeout = 200 * time.Millisecond
	maxSlowBytes    = 32 << 20
)

// readScheduler gives the topics that are behind turns in round-robin order, unless orderReplays has postponed them.
type readScheduler struct {
	loop *eventloop.Loop
	// isUrgent is the value of wire.ChangesRequest.IsUrgent.
	isUrgent      bool
	queue         []*topic
	activeBytes   int64
	slowShards    map[domain.ShardID]*slowShard
	scheduleTurns func()
}

// slowShard exists while a shard has slow reads.
type slowShard struct {
	// byteCount is the sum of their byte limits.
	byteCount int64
	// waiters holds the topics that need another read of the shard. They have no turns meanwhile.
	waiters list.List
}

func newReadScheduler(loop *eventloop.Loop, isUrgent bool) *readScheduler {
	scheduler := &readScheduler{loop: loop, isUrgent: isUrgent, slowShards: map[domain.ShardID]*slowShard{}}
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

func (c *readScheduler) isSaturated(shard *slowShard) bool {
	return shard != nil && shard.byteCount*int64(len(c.slowShards)) >= maxSlowBytes
}

// waitForSlowShard queues t at a saturated shard that it has to read, and reports whether there is one.
func (c *readScheduler) waitForSlowShard(t *topic) bool {
	for _, s := range t.sources {
		if shard := c.slowShards[s.route.Shard]; c.isSaturated(shard) && s.findUnreadGap() >= 0 {
			t.isQueued, t.slowShard, t.slowShardElement = true, shard, shard.waiters.PushBack(t)
			return true
		}
	}
	return false
}

func (t *topic) leaveSlowShard() {
	if t.slowShard != nil {
		t.slowShard.waiters.Remove(t.slowShardElement)
		t.isQueued, t.slowShard, t.slowShardElement = false, nil, nil
	}
}

// historyRead is an open request for stored events.
type historyRead struct {
	scheduler *readScheduler
	source    *source
	byteCount int64
	task      *eventloop.Task
	slowTimer *eventloop.Timer
	// slowShard is set once the read is slow.
	slowShard *slowShard
}

// startRead runs read, which requests byteCount bytes for s, as a task. Unless it is cancelled, read must call release.
func (c *readScheduler) startRead(s *source, byteCount int64, read func(*eventloop.Task)) *historyRead {
	r := &historyRead{scheduler: c, source: s, byteCount: byteCount, task: c.loop.StartTask(read)}
	r.slowTimer = c.loop.RunAfter(slowReadTimeout, r.markSlow)
	c.activeBytes += byteCount
	s.topic.readCount++
	return r
}

func (r *historyRead) markSlow() {
	c, id := r.scheduler, r.source.route.Shard
	if c.slowShards[id] == nil {
		c.slowShards[id] = &slowShard{}
	}
	r.slowShard = c.slowShards[id]
	r.slowShard.byteCount += r.byteCount
	c.activeBytes -= r.byteCount
	c.scheduleTurns()
}

func (r *historyRead) release() {
	c, shard := r.scheduler, r.slowShard
	r.slowTimer.Stop()
	r.source.topic.readCount--
	c.scheduleTurns()
	if shard == nil {
		c.activeBytes -= r.byteCount
		return
	}
	r.source.recordContention()
	if shard.byteCount -= r.byteCount; shard.byteCount == 0 {
		delete(c.slowShards, r.source.route.Shard)
	}
	for shard.waiters.Len() > 0 && !c.isSaturated(shard) {
		t := shard.waiters.Front().Value.(*topic)
		t.leaveSlowShard()
		c.addTopic(t)
	}
}

// Cancel ends the read without a result.
func (r *historyRead) Cancel() {
	r.task.Cancel()
	r.release()
}
