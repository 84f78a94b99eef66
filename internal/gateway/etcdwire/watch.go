package etcdwire

import (
	"sync"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Event is a change that all its watchers share. It is encoded at most once, by the first
// goroutine that sends it, so creating one costs the event loop no decompression.
// The embedded event must not change, and an Event must not be copied, after first use.
type Event struct {
	domain.Event
	// HasOneWatcher lets a response encode the event directly into its buffer, each time that it is sent.
	HasOneWatcher bool

	// bodySizes are the encoded sizes without and with prev_kv.
	bodySizes [2]int
	once      sync.Once
	// encoded is an mvccpb.Event whose last field is prev_kv, so a prefix serves the watchers
	// that did not request it.
	encoded []byte
	err     error
	// hasFailed publishes to the event loop that err is set.
	hasFailed atomic.Bool
}

// NewEvent returns a shared event. The values of event stay aliased.
func NewEvent(event domain.Event) *Event {
	size := GetKeyValueSize(&event.Current)
	if !event.Current.IsLive() {
		size += 2
	}
	e := &Event{Event: event, bodySizes: [2]int{size, size}}
	if event.Previous.IsLive() {
		e.bodySizes[1] += GetKeyValueSize(&e.Previous)
	}
	return e
}

func (e *Event) getBodySize(withPrevious bool) int {
	if withPrevious {
		return e.bodySizes[1]
	}
	return e.bodySizes[0]
}

// GetSize returns the bytes that the event adds to a WatchResponse, without encoding it.
func (e *Event) GetSize(withPrevious bool) int { return getFieldSize(e.getBodySize(withPrevious)) }

func (e *Event) appendBody(buffer []byte, withPrevious bool) ([]byte, error) {
	// Field 1 is the type: PUT is 0 and DELETE is 1.
	buffer, err := appendKeyValue(appendBool(buffer, 1, !e.Current.IsLive()), 2, &e.Current)
	if err == nil && withPrevious && e.Previous.IsLive() {
		buffer, err = appendKeyValue(buffer, 3, &e.Previous)
	}
	if err != nil {
		e.hasFailed.Store(true)
	}
	return buffer, err
}

func (e *Event) encode() { e.encoded, e.err = e.appendBody(make([]byte, 0, e.getBodySize(true)), true) }

// HasFailed reports whether an attempt to send the event has found an altered value. It is safe on any goroutine.
func (e *Event) HasFailed() bool { return e.hasFailed.Load() }

// getBody returns the encoded mvccpb.Event, which the caller must not change.
func (e *Event) getBody(withPrevious bool) ([]byte, error) {
	if e.once.Do(e.encode); e.err != nil {
		return nil, e.err
	}
	return e.encoded[:e.getBodySize(withPrevious)], nil
}

// WatchResponse is etcd's message of that name.
type WatchResponse struct {
	Header          Header
	WatchID         int64
	IsCreated       bool
	IsCanceled      bool
	CompactRevision domain.Revision
	CancelReason    string
	Events          []*Event
	// WithPrevious includes prev_kv in the events.
	WithPrevious bool

	// AppendNext has appended partIndex parts and partOffset bytes of the next. Part 0 holds the
	// fields before the events, and each further part one event.
	partIndex, partOffset int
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

// appendPartStart appends the part with the given index, except for the body of its event, which
// it returns.
func (r *WatchResponse) appendPartStart(buffer []byte, partIndex int) (extended, body []byte, err error) {
	if partIndex > 0 {
		body, err = r.Events[partIndex-1].getBody(r.WithPrevious)
		return appendFieldStart(buffer, 11, len(body)), body, err
	}
	buffer = appendInt(r.Header.appendTo(buffer), 2, r.WatchID)
	buffer = appendBool(buffer, 3, r.IsCreated)
	buffer = appendBool(buffer, 4, r.IsCanceled)
	buffer = appendInt(buffer, 5, r.CompactRevision)
	return appendString(buffer, 6, r.CancelReason), nil, nil
}

// appendPart appends all of a part, or nothing.
func (r *WatchResponse) appendPart(buffer []byte, partIndex int) (extended []byte, err error) {
	var body []byte
	if partIndex > 0 && r.Events[partIndex-1].HasOneWatcher {
		event := r.Events[partIndex-1]
		extended, err = event.appendBody(appendFieldStart(buffer, 11, event.getBodySize(r.WithPrevious)), r.WithPrevious)
	} else {
		extended, body, err = r.appendPartStart(buffer, partIndex)
	}
	if err != nil {
		return buffer, err
	}
	return append(extended, body...), nil
}

// AppendTo appends the encoding to buffer.
func (r *WatchResponse) AppendTo(buffer []byte) ([]byte, error) {
	for partIndex := range len(r.Events) + 1 {
		var err error
		if buffer, err = r.appendPart(buffer, partIndex); err != nil {
			return buffer, err
		}
	}
	return buffer, nil
}

// AppendNext appends the next size bytes of the encoding, or the rest if that is shorter.
func (r *WatchResponse) AppendNext(buffer []byte, size int) ([]byte, error) {
	for size > 0 && r.partIndex <= len(r.Events) {
		if r.partIndex > 0 && r.partOffset == 0 && r.Events[r.partIndex-1].GetSize(r.WithPrevious) <= size {
			extended, err := r.appendPart(buffer, r.partIndex)
			if err != nil {
				return buffer, err
			}
			buffer, size, r.partIndex = extended, size-(len(extended)-len(buffer)), r.partIndex+1
			continue
		}
		var scratch [64]byte
		start, body, err := r.appendPartStart(scratch[:0], r.partIndex)
		if err != nil {
			return buffer, err
		}
		partSize := len(start) + len(body)
		from, to := r.partOffset, min(r.partOffset+size, partSize)
		buffer = append(buffer, start[min(from, len(start)):min(to, len(start))]...)
		buffer = append(buffer, body[max(from-len(start), 0):max(to-len(start), 0)]...)
		if size, r.partOffset = size-(to-from), to; to == partSize {
			r.partIndex, r.partOffset = r.partIndex+1, 0
		}
	}
	return buffer, nil
}
