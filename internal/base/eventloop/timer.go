package eventloop

import (
	"container/heap"
	"time"
)

// Timer is a scheduled callback.
type Timer struct {
	loop     *Loop
	deadline time.Duration
	serial   uint64 // orders timers with equal deadlines
	interval time.Duration
	index    int // position in the heap, or -1
	callback func()
}

// RunAfter runs callback once, no earlier than delay from now.
func (l *Loop) RunAfter(delay time.Duration, callback func()) *Timer {
	timer := &Timer{callback: callback}
	l.scheduleTimer(timer, delay)
	return timer
}

// RunEvery runs callback repeatedly, interval apart. Missed runs are skipped.
func (l *Loop) RunEvery(interval time.Duration, callback func()) *Timer {
	timer := l.RunAfter(interval, callback)
	timer.interval = interval
	return timer
}

// Stop cancels the timer. It does nothing if the timer is nil or has fired.
func (t *Timer) Stop() {
	if t.IsPending() {
		heap.Remove(&t.loop.timers, t.index)
	}
}

// IsPending reports whether the timer will still fire. A nil timer will not.
func (t *Timer) IsPending() bool { return t != nil && t.index >= 0 }

func (l *Loop) scheduleTimer(timer *Timer, delay time.Duration) {
	l.timerSerial++
	timer.loop, timer.serial, timer.deadline = l, l.timerSerial, l.GetTime()+max(delay, 1)
	heap.Push(&l.timers, timer)
}

func (l *Loop) runExpiredTimers() {
	for now := l.GetTime(); len(l.timers) > 0 && l.timers[0].deadline <= now; {
		timer := l.timers[0]
		heap.Pop(&l.timers)
		if timer.interval > 0 {
			l.scheduleTimer(timer, timer.interval)
		}
		timer.callback()
	}
}

type timerHeap []*Timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	if h[i].deadline != h[j].deadline {
		return h[i].deadline < h[j].deadline
	}
	return h[i].serial < h[j].serial
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(element any) {
	timer := element.(*Timer)
	timer.index = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	(*h)[last], timer.index = nil, -1
	*h = (*h)[:last]
	return timer
}
