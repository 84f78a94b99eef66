package controller

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// taskSet keeps one task for each key of a changing list. The zero value is empty.
type taskSet[Key comparable] struct {
	// keys orders tasks, so that cancellation is deterministic.
	keys  []Key
	tasks map[Key]*eventloop.Task
}

// synchronize starts a task for each new key, and cancels the task of each key that is gone. A task
// that has returned is not started again while its key stays.
func (s *taskSet[Key]) synchronize(loop *eventloop.Loop, keys []Key, body func(*eventloop.Task, Key)) {
	previous := *s
	s.keys, s.tasks = keys, make(map[Key]*eventloop.Task, len(keys))
	for _, key := range keys {
		if s.tasks[key] = previous.tasks[key]; s.tasks[key] == nil {
			s.tasks[key] = loop.StartTask(func(task *eventloop.Task) { body(task, key) })
		}
	}
	for _, key := range previous.keys {
		if s.tasks[key] == nil {
			previous.tasks[key].Cancel()
		}
	}
}

// taskLock is a mutual exclusion lock for tasks. The zero value is unlocked.
type taskLock struct {
	isHeld   bool
	released eventloop.Signal
	// waiters get the lock in order. An admin call that overtook earlier ones would supersede them.
	waiters []*eventloop.Task
}

func (l *taskLock) acquire(task *eventloop.Task) {
	l.waiters = append(l.waiters, task)
	defer func() {
		l.waiters = slices.DeleteFunc(l.waiters, func(waiter *eventloop.Task) bool { return waiter == task })
	}()
	for l.isHeld || l.waiters[0] != task {
		l.released.Wait(task, reconcileInterval)
	}
	l.isHeld = true
}

func (l *taskLock) release() {
	l.isHeld = false
	l.released.Broadcast()
}

// runInParallel runs body for each item in its own task, and cancels those that have not returned
// after timeout. It reports whether all returned.
func runInParallel[Item any](task *eventloop.Task, items []Item, timeout time.Duration, body func(*eventloop.Task, Item)) bool {
	var finished eventloop.Signal
	remainingCount := len(items)
	for _, item := range items {
		child := task.Loop.StartTask(func(child *eventloop.Task) {
			body(child, item)
			if remainingCount--; remainingCount == 0 {
				finished.Broadcast()
			}
		})
		defer child.Cancel()
	}
	return remainingCount == 0 || finished.Wait(task, timeout)
}
