package world

import "time"

type event struct {
	time   time.Duration
	serial uint64
	action func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || (e.time == other.time && e.serial < other.serial)
}

// eventQueue is a binary heap. Package heap would allocate twice for each event.
type eventQueue []event

func (q *eventQueue) pushEvent(added event) {
	*q = append(*q, added)
	events, index := *q, len(*q)-1
	for ; index > 0 && added.isBefore(&events[(index-1)/2]); index = (index - 1) / 2 {
		events[index] = events[(index-1)/2]
	}
	events[index] = added
}

// popEvent removes the first event. The queue must not be empty.
func (q *eventQueue) popEvent() event {
	events, count := *q, len(*q)-1
	first, last, index := events[0], events[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && events[child+1].isBefore(&events[child]) {
			child++
		}
		if last.isBefore(&events[child]) {
			break
		}
		events[index], index = events[child], child
	}
	events[index] = last
	events[count], *q = event{}, events[:count]
	return first
}
