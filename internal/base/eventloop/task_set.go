package eventloop

import (
	"slices"
	"time"
)

// TaskSet keeps one task for each key of a changing list. The zero value is empty.
type TaskSet[Key comparable] struct {
	// Keys orders tasks, so that cancellation is deterministic.
	keys  []Key
	tasks map[Key]*Task
}

// Synchronize starts a task for each new key, and cancels the task of each key that is gone. A task
// that has returned is not started again while its key stays.
func (s *TaskSet[Key]) Synchronize(loop *Loop, keys []Key, body func(*Task, Key)) {
	previous := *s
	s.keys, s.tasks = keys, make(map[Key]*Task, len(keys))
	for _, key := range keys {
		if s.tasks[key] = previous.tasks[key]; s.tasks[key] == nil {
			s.tasks[key] = loop.StartTask(func(task *Task) { body(task, key) })
		}
	}
	for _, key := range previous.keys {
		if s.tasks[key] == nil {
			previous.tasks[key].Cancel()
		}
	}
}

// TaskLock is a mutual exclusion lock for tasks. The zero value is unlocked.
type TaskLock struct {
	isHeld   bool
	released Signal
	// waiters get the lock in order.
	waiters []*Task
}

// Acquire suspends task until it holds the lock.
func (l *TaskLock) Acquire(task *Task) {
	l.waiters = append(l.waiters, task)
	defer func() {
		l.waiters = slices.DeleteFunc(l.waiters, func(waiter *Task) bool { return waiter == task })
	}()
	for l.isHeld || l.waiters[0] != task {
		l.released.Wait(task, time.Second)
	}
	l.isHeld = true
}

// Release wakes the next waiter.
func (l *TaskLock) Release() {
	l.isHeld = false
	l.released.Broadcast()
}

// RunInParallel runs body for each item in its own task, and cancels those that have not returned
// after timeout. It reports whether all returned.
func RunInParallel[Item any](task *Task, items []Item, timeout time.Duration, body func(*Task, Item)) bool {
	var finished Signal
	remainingCount := len(items)
	for _, item := range items {
		child := task.Loop.StartTask(func(child *Task) {
			body(child, item)
			if remainingCount--; remainingCount == 0 {
				finished.Broadcast()
			}
		})
		defer child.Cancel()
	}
	return remainingCount == 0 || finished.Wait(task, timeout)
}
