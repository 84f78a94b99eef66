package etcdwire

import (
	"sync"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// Event is a change that all its watchers share. It is encoded at most once, by the first
// goroutine that sends it, so creating one costs the event loop no decompression.
// The embedded event must not change, and an Event must not be copied, after first use.
type Event struct {
	wire.Event

	once sync.Once
	// encoded is an mvccpb.Event whose last field is prev_kv, so a prefix serves the watchers
	// that did not request it.
	encoded []byte
	err     error
}

// NewEvent returns a shared event. The values of event stay aliased.
func NewEvent(event wire.Event) *Event { return &Event{Event: event} }

func (e *Event) getBodySize(withPrevious bool) int {
	size := GetKeyValueSize(&e.Current)
	if !e.Current.IsLive() {
		size += 2
	}
	if withPrevious && e.Previous.IsLive() {
		size += GetKeyValueSize(&e.Previous)
	}
	return size
}

// GetSize returns the bytes that the event adds to a WatchResponse, without encoding it.
func (e *Event) GetSize(withPrevious bool) int { return getFieldSize(e.getBodySize(withPrevious)) }

func (e *Event) encode() {
	// Field 1 is the type: PUT is 0 and DELETE is 1.
	buffer := appendBool(make([]byte, 0, e.getBodySize(true)), 1, !e.Current.IsLive())
	e.encoded, e.err = appendKeyValue(buffer, 2, &e.Current)
	if e.err == nil && e.Previous.IsLive() {
		e.encoded, e.err = appendKeyValue(e.encoded, 3, &e.Previous)
	}
}

func (e *Event) appendTo(buffer []byte, withPrevious bool) ([]byte, error) {
	if e.once.Do(e.encode); e.err != nil {
		return buffer, e.err
	}
	size := len(e.encoded)
	if !withPrevious {
		size = e.getBodySize(false)
	}
	return append(appendFieldStart(buffer, 11, size), e.encoded[:size]...), nil
}

// WatchResponse is etcd's message of that name.
type WatchResponse struct {
	Header          Header
	WatchID         int64
	IsCreated       bool
	IsCanceled      bool
	CompactRevision wire.Revision
	CancelReason    string
	Events          []*Event
	// WithPrevious includes prev_kv in the events.
	WithPrevious bool
}

// GetSize returns the encoded size, without encoding any event.
func (r *WatchResponse) GetSize() int {
	size := r.Header.getSize() + getIntSize(r.WatchID) + getIntSize(r.CompactRevision)
	if r.IsCreated {
		size += 2
	}
	if r.IsCanceled {
		size += 2
	}
	if r.CancelReason != "" {
		size += getFieldSize(len(r.CancelReason))
	}
	for _, event := range r.Events {
		size += event.GetSize(r.WithPrevious)
	}
	return size
}

// AppendTo appends the encoding to buffer.
func (r *WatchResponse) AppendTo(buffer []byte) ([]byte, error) {
	buffer = appendInt(r.Header.appendTo(buffer), 2, r.WatchID)
	buffer = appendBool(buffer, 3, r.IsCreated)
	buffer = appendBool(buffer, 4, r.IsCanceled)
	buffer = appendInt(buffer, 5, r.CompactRevision)
	buffer = appendString(buffer, 6, r.CancelReason)
	for _, event := range r.Events {
		var err error
		if buffer, err = event.appendTo(buffer, r.WithPrevious); err != nil {
			return buffer, err
		}
	}
	return buffer, nil
}
