package merge

import (
	"slices"
	"sort"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

// eventOverhead approximates the memory of an event besides its key and values.
const eventOverhead = 256

// Event caches the fields of a shared event that merging and accounting read.
type Event struct {
	Shared   *etcdwire.Event
	Revision domain.Revision
	Size     int64
}

// NewEvent prepares stored for all inputs and responses that contain it.
func NewEvent(stored domain.Event) Event {
	event := etcdwire.NewEvent(stored)
	return Event{event, stored.Current.ModRevision, GetEventSize(event)}
}

// GetEventSize approximates the memory of event.
func GetEventSize(event *etcdwire.Event) int64 { return int64(event.GetSize(true)) + eventOverhead }

// Log holds all events of a span with revisions in (After, Through], in revision order.
type Log struct {
	After, Through domain.Revision
	// Events is shared with responses, so an element is never overwritten.
	Events []*etcdwire.Event
	// puts and deletes divide events by type, so that a watcher does not visit those that its filter discards.
	puts, deletes []*etcdwire.Event
	// offsets[i] is the value of EndOffset before events[i] was appended.
	offsets []int64
	// EndOffset is the total size of all events ever appended.
	EndOffset int64
}

// AppendEvent adds event, whose revision must not be below that of the last one. It charges no Pool.
func (l *Log) AppendEvent(event Event) {
	l.Events = append(l.Events, event.Shared)
	if event.Shared.Current.IsLive() {
		l.puts = append(l.puts, event.Shared)
	} else {
		l.deletes = append(l.deletes, event.Shared)
	}
	l.offsets = append(l.offsets, l.EndOffset)
	l.EndOffset += event.Size
}

// GetOffset returns the offset of an index, which may equal the number of events.
func (l *Log) GetOffset(index int) int64 {
	if index == len(l.offsets) {
		return l.EndOffset
	}
	return l.offsets[index]
}

// GetSize returns the size of all events.
func (l *Log) GetSize() int64 { return l.EndOffset - l.GetOffset(0) }

// GetSizeAfter returns the size of the events above revision.
func (l *Log) GetSizeAfter(revision domain.Revision) int64 {
	return l.EndOffset - l.GetOffset(l.FindIndexAfter(revision))
}

// GetRevision returns the revision of the event at index.
func (l *Log) GetRevision(index int) domain.Revision { return l.Events[index].Current.ModRevision }

// FindIndexAfter returns the index of the first event above revision, or the number of events.
func (l *Log) FindIndexAfter(revision domain.Revision) int {
	return countEventsThrough(l.Events, revision)
}

// countEventsThrough returns the number of events, which are in revision order, at or below revision.
func countEventsThrough(events []*etcdwire.Event, revision domain.Revision) int {
	return sort.Search(len(events), func(index int) bool { return events[index].Current.ModRevision > revision })
}

// FindIndexAtOffset returns the first index at or above offset that does not split a revision.
func (l *Log) FindIndexAtOffset(offset int64) int {
	if offset >= l.EndOffset {
		return len(l.Events)
	}
	index, _ := slices.BinarySearch(l.offsets, offset)
	for index > 0 && index < len(l.Events) && l.GetRevision(index) == l.GetRevision(index-1) {
		index++
	}
	return index
}

// trimToOffset drops the events that start below offset and returns their size. It copies the
// rest, so that the dropped events become garbage.
func (l *Log) trimToOffset(offset int64) int64 {
	index := l.FindIndexAtOffset(offset)
	if index == 0 {
		return 0
	}
	size := l.GetOffset(index) - l.offsets[0]
	l.After = l.GetRevision(index - 1)
	for _, events := range [...]*[]*etcdwire.Event{&l.Events, &l.puts, &l.deletes} {
		*events = append([]*etcdwire.Event(nil), (*events)[countEventsThrough(*events, l.After):]...)
	}
	l.offsets = append([]int64(nil), l.offsets[index:]...)
	return size
}

// SelectEvents returns the events with indexes in [start, end), which must be one or more whole revisions, without the
// skipped types. The result is a new slice, so that an unread response retains only its own events.
func (l *Log) SelectEvents(start, end int, skipsPuts, skipsDeletes bool) []*etcdwire.Event {
	var selected []*etcdwire.Event
	switch {
	case !skipsPuts && !skipsDeletes:
		return slices.Clone(l.Events[start:end])
	case !skipsPuts:
		selected = l.puts
	case !skipsDeletes:
		selected = l.deletes
	}
	return slices.Clone(selected[countEventsThrough(selected, l.GetRevision(start)-1):countEventsThrough(selected, l.GetRevision(end-1))])
}
