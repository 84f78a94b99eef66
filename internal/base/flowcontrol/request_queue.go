package flowcontrol

import (
	"slices"
	"time"
)

// journal/scale-overload.md has the measurements behind these limits.
const (
	// Once a request has waited for BacklogAge, which exceeds a failover, the newest of its flow are
	// served first. A shard with little spare capacity would otherwise delay every request by the
	// whole backlog for a multiple of the outage's duration.
	BacklogAge = time.Second
	// One in oldestTurnPeriod turns of a flow still serves its oldest request. Closed-loop clients
	// leave no spare capacity, and would starve the backlog.
	oldestTurnPeriod = 16
	// expiryInterval is the shortest time between two scans for expired requests.
	expiryInterval = 100 * time.Millisecond
)

// RequestQueue holds requests of equal cost that wait for a window. Groups are served round-robin, and so
// are the flows within a group. A request needs no allocation of its own. The zero value is empty.
type RequestQueue[Key comparable, Value any] struct {
	// groups and turns hold the groups that have requests.
	groups map[Key]*requestGroup[Key, Value]
	turns  []*requestGroup[Key, Value]
	// No request started before minStartTime.
	minStartTime, nextScanTime time.Duration
}

type requestGroup[Key comparable, Value any] struct {
	key Key
	// flows and turns hold the flows that have requests.
	flows map[string]*requestFlow[Value]
	turns []*requestFlow[Value]
}

type requestFlow[Value any] struct {
	name      string
	requests  []Request[Value]
	turnCount int
}

func (f *requestFlow[Value]) getNewestIndex() int { return len(f.requests) - 1 }

// Request is an element of a RequestQueue.
type Request[Value any] struct {
	Value     Value
	StartTime time.Duration
}

// IsEmpty reports whether no request waits.
func (q *RequestQueue[Key, Value]) IsEmpty() bool { return len(q.turns) == 0 }

// Push appends value to the flow flowName of the group key.
func (q *RequestQueue[Key, Value]) Push(key Key, flowName string, value Value, startTime time.Duration) {
	group := q.groups[key]
	if group == nil {
		if q.groups == nil {
			q.groups = map[Key]*requestGroup[Key, Value]{}
		}
		group = &requestGroup[Key, Value]{key: key, flows: map[string]*requestFlow[Value]{}}
		q.groups[key], q.turns = group, append(q.turns, group)
	}
	flow := group.flows[flowName]
	if flow == nil {
		flow = &requestFlow[Value]{name: flowName}
		group.flows[flowName], group.turns = flow, append(group.turns, flow)
	}
	flow.requests, q.minStartTime = append(flow.requests, Request[Value]{value, startTime}), min(q.minStartTime, startTime)
}

// Pop removes the request whose turn it is among the eligible groups. The other groups keep their turn.
func (q *RequestQueue[Key, Value]) Pop(now time.Duration, isEligible func(Key) bool) (request Request[Value], isFound bool) {
	index := slices.IndexFunc(q.turns, func(group *requestGroup[Key, Value]) bool { return isEligible(group.key) })
	if index < 0 {
		return request, false
	}
	group := removeElement(&q.turns, index)
	flow := removeElement(&group.turns, 0)
	index = 0
	if flow.turnCount++; flow.turnCount%oldestTurnPeriod != 0 && now-flow.requests[0].StartTime >= BacklogAge {
		index = flow.getNewestIndex()
	}
	if request = removeElement(&flow.requests, index); len(flow.requests) > 0 {
		group.turns = append(group.turns, flow)
	} else {
		delete(group.flows, flow.name)
	}
	if len(group.turns) > 0 {
		q.turns = append(q.turns, group)
	} else {
		delete(q.groups, group.key)
	}
	return request, true
}

// removeElement takes constant time for the last element, and otherwise moves the elements before index.
func removeElement[T any](slice *[]T, index int) T {
	elements, removed := *slice, (*slice)[index]
	if index == len(elements)-1 {
		clear(elements[index:])
		*slice = elements[:index]
	} else {
		copy(elements[1:], elements[:index])
		clear(elements[:1])
		*slice = elements[1:]
	}
	return removed
}

// RemoveExpired removes and returns the requests that started at least timeout before now. It may leave them
// for a call that is up to expiryInterval later.
func (q *RequestQueue[Key, Value]) RemoveExpired(now, timeout time.Duration) (expired []Value) {
	if now-q.minStartTime < timeout || now < q.nextScanTime {
		return nil
	}
	q.minStartTime, q.nextScanTime = now, now+expiryInterval
	removeRequest := func(request Request[Value]) bool {
		if now-request.StartTime < timeout {
			q.minStartTime = min(q.minStartTime, request.StartTime)
			return false
		}
		expired = append(expired, request.Value)
		return true
	}
	q.turns = slices.DeleteFunc(q.turns, func(group *requestGroup[Key, Value]) bool {
		group.turns = slices.DeleteFunc(group.turns, func(flow *requestFlow[Value]) bool {
			if flow.requests = slices.DeleteFunc(flow.requests, removeRequest); len(flow.requests) == 0 {
				delete(group.flows, flow.name)
			}
			return len(flow.requests) == 0
		})
		if len(group.turns) == 0 {
			delete(q.groups, group.key)
		}
		return len(group.turns) == 0
	})
	return expired
}
