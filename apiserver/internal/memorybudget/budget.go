// Package memorybudget bounds the bytes that all watches of the process hold together.
//
// Work reserves its bytes in a flow. Its users take turns, and the waiters of a user are admitted in order, so that
// they finish in order. A flow may hold half of what the other flows leave, so a flow whose holders are slow does not
// block the others. Histories cannot wait, and are trimmed to their part of the budget instead.
//
// All methods of Budget are safe for concurrent use.
package memorybudget

import (
	"container/list"
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/apiserver/internal/metrics"
)

const maxNamedFlowCount = 3

// Budget is a limit for reservations and one for histories.
type Budget struct {
	reservationLimit, historyLimit int
	// historyCount is the number of histories that are not empty.
	historyBytes, historyCount atomic.Int64

	mutex sync.Mutex
	// reservedBytes is the sum over flows, which has each flow with a reservation or a waiter.
	reservedBytes int
	flows         map[string]*flow
	waiterCount   int
}

type flow struct {
	reservedBytes int
	// waiters has elements of type *waiter, ordered by round.
	waiters list.List
	// lastRounds has the highest round of each user since waiters was last empty.
	lastRounds map[string]int
}

type waiter struct {
	byteCount int
	// round differs for all waiters of one user.
	round   int
	granted chan struct{}
}

// New returns a budget of reservationLimit plus historyLimit bytes.
func New(reservationLimit, historyLimit int) *Budget {
	return &Budget{reservationLimit: reservationLimit, historyLimit: historyLimit, flows: map[string]*flow{}}
}

// Reservation is the bytes of one holder. It starts empty, and only one goroutine may use it at a time.
type Reservation struct {
	budget    *Budget
	userName  string
	flowName  string
	byteCount int
}

// NewReservation returns an empty reservation.
func (b *Budget) NewReservation(userName string) *Reservation {
	return &Reservation{budget: b, userName: userName}
}

// IsHeld reports whether the reservation has any bytes.
func (r *Reservation) IsHeld() bool { return r.byteCount > 0 }

// Acquire waits until the reservation has at least byteCount bytes. It holds none while it waits, so holders cannot
// deadlock, but a former holder waits at the front of the flow. After an error, the reservation is empty.
func (r *Reservation) Acquire(ctx context.Context, flowName string, byteCount int) error {
	b := r.budget
	if byteCount = min(byteCount, b.reservationLimit/2); byteCount <= r.byteCount {
		return nil
	}
	b.mutex.Lock()
	f, w := b.getFlow(flowName), &waiter{byteCount: byteCount, granted: make(chan struct{})}
	element := f.insertWaiter(w, r.userName, r.IsHeld())
	b.waiterCount++
	r.releaseLocked()
	b.mutex.Unlock()
	select {
	case <-w.granted:
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case <-w.granted:
		r.flowName, r.byteCount = flowName, byteCount
		return nil
	default:
		f.waiters.Remove(element)
		b.waiterCount--
		b.grantWaiters()
		return ctx.Err()
	}
}

func (f *flow) insertWaiter(w *waiter, userName string, isFirst bool) *list.Element {
	if first := f.waiters.Front(); first != nil {
		w.round = first.Value.(*waiter).round
	} else {
		clear(f.lastRounds)
	}
	if isFirst {
		return f.waiters.PushFront(w)
	}
	w.round = max(w.round, f.lastRounds[userName]+1)
	f.lastRounds[userName] = w.round
	for element := f.waiters.Back(); element != nil; element = element.Prev() {
		if element.Value.(*waiter).round <= w.round {
			return f.waiters.InsertAfter(w, element)
		}
	}
	return f.waiters.PushFront(w)
}

// TryAcquire replaces the reservation by one of byteCount bytes, or leaves it empty if those are not free.
func (r *Reservation) TryAcquire(flowName string, byteCount int) (isAcquired bool) {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	r.releaseLocked()
	if f := b.getFlow(flowName); f.waiters.Len() == 0 && b.hasRoom(f, byteCount) {
		b.addBytes(f, byteCount)
		r.flowName, r.byteCount = flowName, byteCount
	}
	return r.IsHeld()
}

// Release empties the reservation.
func (r *Reservation) Release() {
	if r.IsHeld() {
		r.budget.mutex.Lock()
		defer r.budget.mutex.Unlock()
		r.releaseLocked()
	}
}

func (r *Reservation) releaseLocked() {
	if r.IsHeld() {
		r.budget.addBytes(r.budget.flows[r.flowName], -r.byteCount)
		r.byteCount = 0
	}
	r.budget.grantWaiters()
}

// SelectFlow returns the flow of name in a group. Names beyond maxNamedFlowCount share one, so that clients cannot enlarge
// the group's part of the budget. Concurrent calls that precede their Acquire can exceed that count.
func (b *Budget) SelectFlow(groupName, name string) string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	prefix, flowCount := groupName+"/", 0
	for flowName := range b.flows {
		if strings.HasPrefix(flowName, prefix) {
			flowCount++
		}
	}
	if b.flows[prefix+name] == nil && flowCount >= maxNamedFlowCount {
		return groupName
	}
	return prefix + name
}

// GetWaiterCount returns the number of calls of Acquire that wait.
func (b *Budget) GetWaiterCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.waiterCount
}

func (b *Budget) getFlow(name string) *flow {
	if b.flows[name] == nil {
		b.flows[name] = &flow{lastRounds: map[string]int{}}
	}
	return b.flows[name]
}

func (b *Budget) addBytes(f *flow, byteCount int) {
	f.reservedBytes += byteCount
	b.reservedBytes += byteCount
}

func (b *Budget) hasRoom(f *flow, byteCount int) bool {
	remainingBytes := b.reservationLimit - b.reservedBytes - byteCount
	return remainingBytes >= 0 && (f.reservedBytes == 0 || f.reservedBytes+byteCount <= remainingBytes)
}

// grantWaiters prefers the flow that holds least. It also deletes the unused flows.
func (b *Budget) grantWaiters() {
	for {
		var chosen *flow
		for name, f := range b.flows {
			switch first := f.waiters.Front(); {
			case first == nil && f.reservedBytes == 0:
				delete(b.flows, name)
			case first != nil && b.hasRoom(f, first.Value.(*waiter).byteCount) && (chosen == nil || f.reservedBytes < chosen.reservedBytes):
				chosen = f
			}
		}
		if chosen == nil {
			metrics.MemoryWaiters.WithLabelValues().Set(float64(b.waiterCount))
			return
		}
		w := chosen.waiters.Remove(chosen.waiters.Front()).(*waiter)
		b.waiterCount--
		b.addBytes(chosen, w.byteCount)
		close(w.granted)
	}
}

// ResizeHistory records that a history has changed from oldBytes to newBytes.
func (b *Budget) ResizeHistory(oldBytes, newBytes int) {
	b.historyBytes.Add(int64(newBytes - oldBytes))
	b.historyCount.Add(int64(min(newBytes, 1) - min(oldBytes, 1)))
}

// ShouldTrimHistory reports whether the histories exceed their limit, and one of byteCount bytes its equal share.
func (b *Budget) ShouldTrimHistory(byteCount int) bool {
	return b.historyBytes.Load() > int64(b.historyLimit) && int64(byteCount)*b.historyCount.Load() > int64(b.historyLimit)
}
