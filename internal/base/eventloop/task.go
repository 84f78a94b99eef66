package eventloop

import (
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Task is a coroutine on the loop, for multi-step logic that reads best as sequential code. It
// runs exclusively, like any callback, and yields only inside Await and the methods built on it.
type Task struct {
	Loop *Loop

	resume      func() (struct{}, bool)
	stop        func()
	yield       func(struct{}) bool
	isRunning   bool
	isCancelled bool
}

// cancellation is the panic value that unwinds a cancelled task.
type cancellation struct{}

// StartTask runs body as a task, starting after the current batch of events. A task that is
// cancelled before then never runs.
func (l *Loop) StartTask(body func(*Task)) *Task {
	task := &Task{Loop: l}
	l.tasks[task] = struct{}{}
	task.resume, task.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			delete(l.tasks, task)
			// iter.Pull forwards a panic without the coroutine's stack.
			if value := recover(); value != nil && value != (cancellation{}) {
				panic(fmt.Sprintf("%v\n%s", value, debug.Stack()))
			}
		}()
		task.yield = yield
		body(task)
	})
	l.Defer(task.runUntilSuspended)
	return task
}

func (t *Task) runUntilSuspended() {
	if !t.isCancelled {
		t.isRunning = true
		t.resume()
		t.isRunning = false
	}
}

// Cancel unwinds the task, running its deferred functions: immediately if it is suspended, or else
// at its next Await. It does nothing for a nil or finished task.
func (t *Task) Cancel() {
	if t == nil || t.isCancelled {
		return
	}
	t.isCancelled = true
	delete(t.Loop.tasks, t)
	if !t.isRunning {
		t.stop()
	}
}

// Await calls start and suspends the task until start's argument is called, on the loop. The first
// such call supplies the result and later ones are ignored, so a timeout can race with a reply.
func Await[T any](t *Task, start func(resolve func(T))) T {
	if t.isCancelled {
		panic(cancellation{})
	}
	var result T
	isResolved, isSuspended := false, false
	start(func(value T) {
		if !isResolved {
			result, isResolved = value, true
			if isSuspended {
				t.Loop.Defer(t.runUntilSuspended)
			}
		}
	})
	isSuspended = !isResolved
	if t.isCancelled || (isSuspended && !t.yield(struct{}{})) {
		panic(cancellation{})
	}
	return result
}

// Wait is Await without a result.
func (t *Task) Wait(start func(resolve func())) {
	Await(t, func(resolve func(struct{})) { start(func() { resolve(struct{}{}) }) })
}

// Sleep suspends the task for duration.
func (t *Task) Sleep(duration time.Duration) {
	t.Wait(func(resolve func()) { t.Loop.RunAfter(duration, resolve) })
}

// RunInBackground suspends the task while work runs off the loop. Cancel does not stop work.
func (t *Task) RunInBackground(work func()) {
	t.Wait(func(resolve func()) { t.Loop.RunInBackground(work, resolve) })
}

// Call suspends the task until the reply to request arrives or the call fails.
func (t *Task) Call(to domain.NodeID, request wire.Message, timeout time.Duration) (reply wire.Message, err error) {
	t.Wait(func(resolve func()) {
		t.Loop.Call(to, request, timeout, func(message wire.Message, callErr error) {
			reply, err = message, callErr
			resolve()
		})
	})
	return reply, err
}

// Signal wakes the tasks that wait on it. The zero value is ready for use.
type Signal struct {
	waiters []signalWaiter
}

type signalWaiter struct {
	timer   *Timer
	resolve func(bool)
}

// Wait suspends the task until the next Broadcast, and returns false if timeout passes first.
func (s *Signal) Wait(t *Task, timeout time.Duration) bool {
	for len(s.waiters) > 0 && !s.waiters[0].timer.IsPending() {
		s.waiters = s.waiters[1:]
	}
	return Await(t, func(resolve func(bool)) {
		s.waiters = append(s.waiters, signalWaiter{t.Loop.RunAfter(timeout, func() { resolve(false) }), resolve})
	})
}

// Broadcast wakes every waiting task.
func (s *Signal) Broadcast() {
	for _, waiter := range s.waiters {
		waiter.timer.Stop()
		waiter.resolve(true)
	}
	s.waiters = nil
}
