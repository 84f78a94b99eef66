package etcdwire

import (
	"math"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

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

// appendPartStart appends the part with the given index, except for the body of its event.
func (r *WatchResponse) appendPartStart(buffer []byte, partIndex int) (extended []byte, bodySize int) {
	if partIndex > 0 {
		bodySize = r.Events[partIndex-1].getBodySize(r.WithPrevious)
		return appendFieldStart(buffer, 11, bodySize), bodySize
	}
	buffer = appendInt(r.Header.appendTo(buffer), 2, r.WatchID)
	buffer = appendBool(buffer, 3, r.IsCreated)
	buffer = appendBool(buffer, 4, r.IsCanceled)
	buffer = appendInt(buffer, 5, r.CompactRevision)
	return appendString(buffer, 6, r.CancelReason), 0
}

// AppendTo appends the encoding to buffer.
func (r *WatchResponse) AppendTo(buffer []byte) ([]byte, error) {
	whole := *r
	whole.partIndex, whole.partOffset = 0, 0
	return whole.AppendNext(buffer, math.MaxInt)
}

// AppendNext appends the next size bytes of the encoding, or the rest if that is shorter.
func (r *WatchResponse) AppendNext(buffer []byte, size int) (extended []byte, err error) {
	for size > 0 && r.partIndex <= len(r.Events) && err == nil {
		var scratch [64]byte
		start, bodySize := r.appendPartStart(scratch[:0], r.partIndex)
		partSize := len(start) + bodySize
		from, to := r.partOffset, r.partOffset+min(size, partSize-r.partOffset)
		if buffer = append(buffer, start[min(from, len(start)):min(to, len(start))]...); to > len(start) {
			buffer, err = r.Events[r.partIndex-1].appendBody(buffer, r.WithPrevious, max(from-len(start), 0), to-len(start))
		}
		if size, r.partOffset = size-(to-from), to; to == partSize {
			r.partIndex, r.partOffset = r.partIndex+1, 0
		}
	}
	return buffer, err
}
