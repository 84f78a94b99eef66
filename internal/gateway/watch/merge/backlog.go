package merge

import (
	"unsafe"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Backlog holds the events that follow a gap of a feed, and charges them to Pool.Unmerged.
type Backlog struct {
	pool   *Pool
	gapEnd domain.Revision
	events []domain.Event
	size   int64
}

// NewBacklog returns a backlog without events, whose gap ends at gapEnd.
func (p *Pool) NewBacklog(gapEnd domain.Revision) Backlog { return Backlog{pool: p, gapEnd: gapEnd} }

// GetGapEnd returns the revision above which the backlog has all added events.
func (b *Backlog) GetGapEnd() domain.Revision { return b.gapEnd }

// ExtendGap discards the events, which must be at or below gapEnd. One read can then cover all gaps so far.
func (b *Backlog) ExtendGap(gapEnd domain.Revision) {
	b.TakeEvents()
	b.gapEnd = max(b.gapEnd, gapEnd)
}

// AddEvents appends the feed's next revisions. If the size then exceeds maxBytes, all events become part of the gap.
func (b *Backlog) AddEvents(events []domain.Event, maxBytes int64) {
	var size int64
	for index := range events {
		current, previous := &events[index].Current, &events[index].Previous
		size += int64(int(unsafe.Sizeof(events[index])) + len(current.Key) + len(current.Value) + len(previous.Key) + len(previous.Value))
	}
	b.pool.Unmerged.Add(size)
	if b.events, b.size = append(b.events, events...), b.size+size; len(events) > 0 && b.size > maxBytes {
		b.ExtendGap(events[len(events)-1].Current.ModRevision)
	}
}

// TakeEvents removes and returns the events.
func (b *Backlog) TakeEvents() []domain.Event {
	events := b.events
	b.pool.Unmerged.Add(-b.size)
	b.events, b.size = nil, 0
	return events
}
