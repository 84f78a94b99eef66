package flowcontrol

import (
	"cmp"
	"slices"
	"time"
)

// journal/scale-overload.md has the measurements behind these limits.
const (
	// An outage is a time of BacklogAge, which exceeds a failover, in which a queue serves nothing. While a flow holds
	// requests from before its end, the newest are served first. A shard with little spare capacity would otherwise
	// delay every request by the whole backlog for a multiple of the outage's duration.
	BacklogAge = time.Second
	// defaultMinOutageBacklog is the number of requests that an outage must leave for that.
	defaultMinOutageBacklog = 256
	// One in oldestTurnPeriod turns of a flow still serves its oldest request. Closed-loop clients
	// leave no spare capacity, and would starve the backlog.
	oldestTurnPeriod = 16
	// A group's share of the arrivals is measured over at least minShareWindow and at most maxShareWindow of them.
	minShareWindow, maxShareWindow = 256, 1 << 16
	// expiryInterval is the shortest time between two scans for expired requests.
	expiryInterval = 100 * time.Millisecond
)

// RequestQueue holds requests of equal cost that wait for a window. Groups are served round-robin, and so
// are the flows within a group, each in order. In an overload, the queue refuses the new requests of the flows that
// exceed their share.
//
// A group gets as many requests in its turn as it receives times the mean of the groups, and at least one. A busy type thus
// keeps a part of its demand beside hundreds of small ones, and a flood leaves the others half of an equal share.
//
// A request needs no allocation of its own. The zero value is empty.
type RequestQueue[Key comparable, Value any] struct {
	// MinOutageBacklog replaces defaultMinOutageBacklog, unless it is zero.
	MinOutageBacklog int
	// IsServerLoading may be nil. It reports whether the requests' server is loading its cache, so that its capacity is about to rise.
	IsServerLoading func() bool

	// groups and turns hold the groups that have requests.
	groups map[Key]*requestGroup[Key, Value]
	turns  []*requestGroup[Key, Value]
	// No request started before minStartTime.
	minStartTime, nextScanTime time.Duration
	nextRefusalTime            time.Duration
	// arrivalCount is the number of calls of AdmitRequest.
	arrivalCount int
	queuedCount  int
	// progressTime is when the queue last served a request, or ceased to be empty, and reorderTime when it last served the newest.
	progressTime, reorderTime, outageEnd time.Duration
	overload                             overloadDetector
}

type requestGroup[Key comparable, Value any] struct {
	key Key
	// flows and turns hold the flows that have requests.
	flows map[string]*requestFlow[Value]
	turns []*requestFlow[Value]
	// The group has had arrivalCount of the queue's arrivals since firstArrival, and servedCount requests in this turn.
	arrivalCount, firstArrival, servedCount int
}

// getTurnSize returns the number of requests in a turn of group.
func (q *RequestQueue[Key, Value]) getTurnSize(group *requestGroup[Key, Value]) int {
	for q.arrivalCount-group.firstArrival > maxShareWindow {
		group.arrivalCount, group.firstArrival = group.arrivalCount/2, (group.firstArrival+q.arrivalCount)/2
	}
	return max(group.arrivalCount*len(q.turns)/max(q.arrivalCount-group.firstArrival, minShareWindow), 1)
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

// IsOverloaded reports whether the queue refuses requests.
func (q *RequestQueue[Key, Value]) IsOverloaded(now time.Duration) bool {
	return now < q.overload.overloadEnd
}

// AdmitRequest records the arrival of a new request of the flow flowName of the group key. It reports whether the
// caller should Push it, or else refuse it.
func (q *RequestQueue[Key, Value]) AdmitRequest(now time.Duration, key Key, flowName string) bool {
	d := &q.overload
	d.advanceInterval(now, q.queuedCount, q.IsServerLoading)
	d.arrivalCount++
	q.arrivalCount++
	group, turnCount := q.groups[key], 1
	if group == nil {
		return true
	}
	if group.arrivalCount++; !q.IsOverloaded(now) {
		return true
	}
	if flow := group.flows[flowName]; flow != nil {
		turnCount += len(flow.requests)
	}
	maxWait := maxOverloadWait
	if turnCount <= maxLightFlowLength {
		maxWait = overloadTimeout
	}
	if float64(turnCount*len(group.turns)) > d.groupRate*float64(q.getTurnSize(group))*maxWait.Seconds() {
		d.recordRefusal(now)
		return false
	}
	return true
}

// RecordRepetition precedes the Push of a request whose turn has not served it.
func (q *RequestQueue[Key, Value]) RecordRepetition() { q.overload.servedCount-- }

// Push appends value to the flow flowName of the group key.
func (q *RequestQueue[Key, Value]) Push(key Key, flowName string, value Value, startTime time.Duration) {
	if q.queuedCount++; q.queuedCount == 1 {
		q.progressTime = startTime
	}
	group := q.groups[key]
	if group == nil {
		if q.groups == nil {
			q.groups = map[Key]*requestGroup[Key, Value]{}
		}
		group = &requestGroup[Key, Value]{key: key, flows: map[string]*requestFlow[Value]{}, firstArrival: q.arrivalCount}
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
	q.overload.advanceInterval(now, q.queuedCount, q.IsServerLoading)
	if q.IsOverloaded(now) {
		q.outageEnd = 0
	} else if now-q.progressTime >= BacklogAge && q.queuedCount >= cmp.Or(q.MinOutageBacklog, defaultMinOutageBacklog) {
		q.outageEnd = now
	}
	q.progressTime, q.queuedCount = now, q.queuedCount-1
	group, groupIndex := q.turns[index], index
	flow, turnSize := removeElement(&group.turns, 0), q.getTurnSize(group)
	q.overload.recordService(len(q.turns) * turnSize)
	index = 0
	if oldestStart := flow.requests[0].StartTime; oldestStart >= q.outageEnd {
		q.overload.maxWait = max(q.overload.maxWait, now-max(oldestStart, q.reorderTime))
	} else if flow.turnCount++; flow.turnCount%oldestTurnPeriod != 0 {
		index, q.reorderTime = flow.getNewestIndex(), now
	}
	if request = removeElement(&flow.requests, index); len(flow.requests) > 0 {
		group.turns = append(group.turns, flow)
	} else {
		delete(group.flows, flow.name)
	}
	if group.servedCount++; len(group.turns) == 0 {
		delete(q.groups, removeElement(&q.turns, groupIndex).key)
	} else if group.servedCount >= turnSize {
		removeElement(&q.turns, groupIndex)
		q.turns, group.servedCount = append(q.turns, group), 0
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

// RemoveRefused is RemoveExpired for the requests that have waited too long in an overload. The caller refuses them.
func (q *RequestQueue[Key, Value]) RemoveRefused(now time.Duration, canRefuse func(Value) bool) []Value {
	if !q.IsOverloaded(now) || now < q.nextRefusalTime {
		return nil
	}
	q.nextRefusalTime = now + expiryInterval
	return q.removeRequests(func(request Request[Value], flowLength int) bool {
		wait := now - request.StartTime
		return (wait >= maxFlowWait || wait >= overloadTimeout && flowLength > maxLightFlowLength) && canRefuse(request.Value)
	})
}

// RemoveExpired removes and returns the requests that started at least timeout before now. It may leave them
// for a call that is up to expiryInterval later.
func (q *RequestQueue[Key, Value]) RemoveExpired(now, timeout time.Duration) (expired []Value) {
	if now-q.minStartTime < timeout || now < q.nextScanTime {
		return nil
	}
	q.minStartTime, q.nextScanTime = now, now+expiryInterval
	return q.removeRequests(func(request Request[Value], _ int) bool {
		if now-request.StartTime < timeout {
			q.minStartTime = min(q.minStartTime, request.StartTime)
			return false
		}
		return true
	})
}

func (q *RequestQueue[Key, Value]) removeRequests(isSelected func(request Request[Value], flowLength int) bool) (removed []Value) {
	q.turns = slices.DeleteFunc(q.turns, func(group *requestGroup[Key, Value]) bool {
		group.turns = slices.DeleteFunc(group.turns, func(flow *requestFlow[Value]) bool {
			flow.requests = slices.DeleteFunc(flow.requests, func(request Request[Value]) bool {
				isRemoved := isSelected(request, len(flow.requests))
				if isRemoved {
					removed = append(removed, request.Value)
				}
				return isRemoved
			})
			if len(flow.requests) == 0 {
				delete(group.flows, flow.name)
			}
			return len(flow.requests) == 0
		})
		if len(group.turns) == 0 {
			delete(q.groups, group.key)
		}
		return len(group.turns) == 0
	})
	q.queuedCount -= len(removed)
	return removed
}
