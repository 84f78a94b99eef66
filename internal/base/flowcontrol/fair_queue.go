package flowcontrol

import "container/heap"

// FairQueue is a self-clocked weighted fair queue. Backlogged flows are served equal costs, each in
// its own order of arrival, and a cheap item of an idle flow overtakes their backlog. A caller weights
// a flow by dividing its costs. The order is deterministic. The zero value is empty.
type FairQueue[Key comparable, Value any] struct {
	// flows and order hold the flows that have items. An idle flow keeps no state, so it saves no credit.
	flows map[Key]*flow[Key, Value]
	order flowHeap[Key, Value]
	// virtualTime is the finish time of the last item served.
	virtualTime int64
	lastSerial  uint64
	length      int
}

// Item is a value in a FairQueue.
type Item[Key comparable, Value any] struct {
	Value Value
	cost  int64
	// flow is nil once the item has left the queue.
	flow           *flow[Key, Value]
	previous, next *Item[Key, Value]
}

type flow[Key comparable, Value any] struct {
	key            Key
	oldest, newest *Item[Key, Value]
	// startTime is the virtual time at which the flow was last served or became backlogged.
	startTime int64
	// serial orders flows with equal finish times by the time of that event.
	serial    uint64
	heapIndex int
}

func (f *flow[Key, Value]) getFinishTime() int64 { return f.startTime + f.oldest.cost }

// IsQueued reports whether the item is in its queue. A nil item is not.
func (i *Item[Key, Value]) IsQueued() bool { return i != nil && i.flow != nil }

// GetNewestOfFlow returns the last item of the flow of i, which must be queued.
func (i *Item[Key, Value]) GetNewestOfFlow() *Item[Key, Value] { return i.flow.newest }

// GetLength returns the number of items.
func (q *FairQueue[Key, Value]) GetLength() int { return q.length }

// Push appends value to the flow key. cost must be positive.
func (q *FairQueue[Key, Value]) Push(key Key, cost int64, value Value) *Item[Key, Value] {
	item := &Item[Key, Value]{Value: value, cost: cost, flow: q.flows[key]}
	q.length++
	if f := item.flow; f != nil {
		item.previous, f.newest.next, f.newest = f.newest, item, item
		return item
	}
	if q.flows == nil {
		q.flows = map[Key]*flow[Key, Value]{}
	}
	q.lastSerial++
	item.flow = &flow[Key, Value]{key: key, oldest: item, newest: item, startTime: q.virtualTime, serial: q.lastSerial}
	q.flows[key] = item.flow
	heap.Push(&q.order, item.flow)
	return item
}

// Peek returns the item whose turn it is, or nil if the queue is empty.
func (q *FairQueue[Key, Value]) Peek() *Item[Key, Value] {
	if q.length == 0 {
		return nil
	}
	return q.order[0].oldest
}

// FindFirst is Peek among the flows whose oldest item is eligible. Its cost grows with the number of flows
// that it skips. Those keep their turn.
func (q *FairQueue[Key, Value]) FindFirst(isEligible func(Value) bool) *Item[Key, Value] {
	if index := q.order.findFirst(0, -1, isEligible); index >= 0 {
		return q.order[index].oldest
	}
	return nil
}

// Pop serves the item that Peek returns. The queue must not be empty.
func (q *FairQueue[Key, Value]) Pop() Value { return q.Serve(q.Peek()) }

// Serve removes item and ends the turn of its flow. A flow that was skipped gets no further turns for that.
func (q *FairQueue[Key, Value]) Serve(item *Item[Key, Value]) Value {
	f := item.flow
	q.lastSerial++
	q.virtualTime = max(q.virtualTime, f.startTime+item.cost)
	f.startTime, f.serial = q.virtualTime, q.lastSerial
	q.Remove(item)
	return item.Value
}

// AddCost delays the next turn of the flow key, for a served item that has cost more than was declared. It
// does nothing if the flow is idle.
func (q *FairQueue[Key, Value]) AddCost(key Key, cost int64) {
	if f := q.flows[key]; f != nil {
		f.startTime += cost
		heap.Fix(&q.order, f.heapIndex)
	}
}

// Remove withdraws item at no cost to its flow. It does nothing unless item is queued.
func (q *FairQueue[Key, Value]) Remove(item *Item[Key, Value]) {
	if !item.IsQueued() {
		return
	}
	f := item.flow
	if item.previous == nil {
		f.oldest = item.next
	} else {
		item.previous.next = item.next
	}
	if item.next == nil {
		f.newest = item.previous
	} else {
		item.next.previous = item.previous
	}
	item.flow, item.previous, item.next = nil, nil, nil
	q.length--
	if f.oldest == nil {
		heap.Remove(&q.order, f.heapIndex)
		delete(q.flows, f.key)
	} else {
		heap.Fix(&q.order, f.heapIndex)
	}
}

// flowHeap implements heap.Interface.
type flowHeap[Key comparable, Value any] []*flow[Key, Value]

// findFirst returns the index of the first eligible flow in the subtree at root, if that precedes the flow
// at best. Otherwise it returns best, which may be -1.
func (h flowHeap[Key, Value]) findFirst(root, best int, isEligible func(Value) bool) int {
	switch {
	case root >= len(h) || (best >= 0 && h.Less(best, root)):
		return best
	case isEligible(h[root].oldest.Value):
		return root
	}
	return h.findFirst(2*root+2, h.findFirst(2*root+1, best, isEligible), isEligible)
}

func (h flowHeap[Key, Value]) Len() int { return len(h) }

func (h flowHeap[Key, Value]) Less(i, j int) bool {
	first, second := h[i].getFinishTime(), h[j].getFinishTime()
	return first < second || (first == second && h[i].serial < h[j].serial)
}

func (h flowHeap[Key, Value]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap[Key, Value]) Push(element any) {
	f := element.(*flow[Key, Value])
	f.heapIndex = len(*h)
	*h = append(*h, f)
}

func (h *flowHeap[Key, Value]) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return f
}
