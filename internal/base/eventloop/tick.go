package eventloop

import "time"

// The tick is the only place where a node waits in order to batch. Work that costs packets however small it
// is (a batch of reads, a round, an allocation) starts in a tick. Its later steps follow at once, and
// messages that are not urgent share their packets; see wire.DeferrableMessage.
//
// Ticks fall on multiples of the interval, so the rounds of nodes whose clocks agree share fsyncs. No result
// depends on that. journal/tick.md has the measurements.

// TickSource supplies the requests that have arrived since the last tick.
type TickSource interface {
	// SetPaced with true allows the source to leave requests unread until CollectRequests.
	SetPaced(isPaced bool)
	// CollectRequests passes the waiting requests to the loop, and then calls done on the loop.
	CollectRequests(done func())
}

type tickState struct {
	interval time.Duration
	// origin is added to the loop's time before it is divided by interval.
	origin time.Duration
	timer  *Timer
	source TickSource
	// callbacks wait for the next tick.
	callbacks []func()
	// isRunning is true from the start of a tick to the end of its batch.
	isRunning bool
	count     uint64
}

// SetTickSource makes each tick begin with the requests of source. The node's ticks then fall between
// those of nodes without a source, so that its requests arrive shortly before their rounds start.
func (l *Loop) SetTickSource(source TickSource) { l.tick.source = source }

// SetTickOrigin states the wall time at which GetTime was zero. Nodes that started at different times then have the same ticks.
func (l *Loop) SetTickOrigin(origin time.Time) { l.tick.origin = time.Duration(origin.UnixNano()) }

// SetTickInterval sets the time between ticks. With zero, every batch of events is a tick.
func (l *Loop) SetTickInterval(interval time.Duration) {
	t := &l.tick
	wasPaced := t.interval > 0
	if t.interval = interval; wasPaced == (interval > 0) {
		return
	}
	if t.source != nil {
		t.source.SetPaced(interval > 0)
	}
	if interval > 0 {
		l.scheduleTick()
	} else {
		t.timer.Stop()
		l.startTick()
	}
}

// GetTickInterval returns the time between ticks, which is zero unless the cluster is busy.
func (l *Loop) GetTickInterval() time.Duration { return l.tick.interval }

// GetTickCount returns the number of finished ticks. It is meaningful only while the interval is positive.
func (l *Loop) GetTickCount() uint64 { return l.tick.count }

// NewTickTrigger is like NewTrigger, but callback runs in a tick: the current one, or else the next.
func (l *Loop) NewTickTrigger(callback func()) func() {
	return newTrigger(callback, func(run func()) {
		if t := &l.tick; t.interval > 0 && !t.isRunning {
			t.callbacks = append(t.callbacks, run)
		} else {
			l.Defer(run)
		}
	})
}

func (l *Loop) scheduleTick() {
	t, now := &l.tick, l.GetTime()+l.tick.origin
	if t.source != nil {
		now += t.interval / 2
	}
	t.timer = l.RunAfter(t.interval-now%t.interval, l.prepareTick)
}

func (l *Loop) prepareTick() {
	l.scheduleTick()
	if l.tick.source == nil {
		l.startTick()
		return
	}
	// A part of the source that is busy with a large response must not delay the other requests.
	timeout := l.RunAfter(l.tick.interval/2, l.startTick)
	l.tick.source.CollectRequests(func() {
		timeout.Stop()
		l.startTick()
	})
}

func (l *Loop) startTick() {
	t := &l.tick
	t.isRunning, l.deferred = true, append(l.deferred, t.callbacks...)
	clear(t.callbacks)
	t.callbacks = t.callbacks[:0]
}

func (t *tickState) finishBatch() {
	if t.isRunning {
		t.isRunning = false
		t.count++
	}
}
