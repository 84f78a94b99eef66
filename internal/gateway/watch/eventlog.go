package watch

import (
	"cmp"
	"slices"
	"sort"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

// eventOverhead approximates the memory of an event besides its key and values.
const eventOverhead = 256

// sizedEvent caches the fields of a shared event that merging and accounting read.
type sizedEvent struct {
	event    *etcdwire.Event
	revision domain.Revision
	size     int64
}

func newSizedEvent(stored domain.Event) sizedEvent {
	event := etcdwire.NewEvent(stored)
	return sizedEvent{event, stored.Current.ModRevision, getEventSize(event)}
}

func getEventSize(event *etcdwire.Event) int64 { return int64(event.GetSize(true)) + eventOverhead }

// sortEvents orders events by revision. Only imported transactions share one.
func sortEvents(events []sizedEvent) {
	slices.SortStableFunc(events, func(a, b sizedEvent) int { return cmp.Compare(a.revision, b.revision) })
}

// eventLog holds all events of a span with revisions in (after, through], in revision order.
type eventLog struct {
	after, through domain.Revision
	// events is shared with responses, so an element is never overwritten.
	events []*etcdwire.Event
	// puts and deletes divide events by type, so that a watcher does not visit those that its filter discards.
	puts, deletes []*etcdwire.Event
	// offsets[i] is the value of endOffset before events[i] was appended.
	offsets []int64
	// endOffset is the total size of all events ever appended.
	endOffset int64
}

func (l *eventLog) appendEvent(event sizedEvent) {
	l.events = append(l.events, event.event)
	if event.event.Current.IsLive() {
		l.puts = append(l.puts, event.event)
	} else {
		l.deletes = append(l.deletes, event.event)
	}
	l.offsets = append(l.offsets, l.endOffset)
	l.endOffset += event.size
}

// getOffset returns the offset of an index, which may equal the number of events.
func (l *eventLog) getOffset(index int) int64 {
	if index == len(l.offsets) {
		return l.endOffset
	}
	return l.offsets[index]
}

func (l *eventLog) getSize() int64 { return l.endOffset - l.getOffset(0) }

func (l *eventLog) getSizeAfter(revision domain.Revision) int64 {
	return l.endOffset - l.getOffset(l.findIndexAfter(revision))
}

func (l *eventLog) getRevision(index int) domain.Revision { return l.events[index].Current.ModRevision }

// findIndexAfter returns the index of the first event above revision, or the number of events.
func (l *eventLog) findIndexAfter(revision domain.Revision) int {
	return countEventsThrough(l.events, revision)
}

// countEventsThrough returns the number of events, which are in revision order, at or below revision.
func countEventsThrough(events []*etcdwire.Event, revision domain.Revision) int {
	return sort.Search(len(events), func(index int) bool { return events[index].Current.ModRevision > revision })
}

// findIndexAtOffset returns the first index at or above offset that does not split a revision.
func (l *eventLog) findIndexAtOffset(offset int64) int {
	if offset >= l.endOffset {
		return len(l.events)
	}
	index, _ := slices.BinarySearch(l.offsets, offset)
	for index > 0 && index < len(l.events) && l.getRevision(index) == l.getRevision(index-1) {
		index++
	}
	return index
}

// trimToOffset drops the events that start below offset and returns their size. It copies the
// rest, so that the dropped events become garbage.
func (l *eventLog) trimToOffset(offset int64) int64 {
	index := l.findIndexAtOffset(offset)
	if index == 0 {
		return 0
	}
	size := l.getOffset(index) - l.offsets[0]
	l.after = l.getRevision(index - 1)
	for _, events := range [...]*[]*etcdwire.Event{&l.events, &l.puts, &l.deletes} {
		*events = append([]*etcdwire.Event(nil), (*events)[countEventsThrough(*events, l.after):]...)
	}
	l.offsets = append([]int64(nil), l.offsets[index:]...)
	return size
}
