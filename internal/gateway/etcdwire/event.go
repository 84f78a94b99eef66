package etcdwire

import (
	"sync"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// With more watchers, the senders would contend for the event's mutex.
	maxRecyclingWatcherCount = 16
	encodingSizeStep         = 128
)

// encodingPools[i] holds buffers with a capacity of i*encodingSizeStep bytes.
var encodingPools [256]sync.Pool

// Event is a change that all its watchers share. It is encoded by the first
// goroutine that sends it, so creating one costs the event loop no decompression.
// The embedded event must not change, and an Event must not be copied, after first use.
type Event struct {
	domain.Event
	// WatcherCount is the expected number of deliveries. If it is small, the last of them recycles the encoding.
	// A wrong count costs only time.
	WatcherCount int
	// Attributes caches what the hints of watchers test. It belongs to the loop.
	Attributes []EventAttribute

	// bodySizes are the encoded sizes without and with prev_kv.
	bodySizes [2]int
	hasFailed atomic.Bool
	// isRetained is set once encoded is constant, and may be read without the mutex.
	isRetained atomic.Bool

	// mutex guards the remaining fields.
	mutex         sync.Mutex
	deliveryCount int
	// encoded is nil or an mvccpb.Event whose last field is prev_kv, so a prefix serves the watchers
	// that did not request it.
	encoded *[]byte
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

func (e *Event) encodeBody(buffer []byte, withPrevious bool) ([]byte, error) {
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

// HasFailed reports whether an attempt to send the event has found an altered value. It is safe on any goroutine.
func (e *Event) HasFailed() bool { return e.hasFailed.Load() }

func (e *Event) getPoolIndex() int {
	return (e.getBodySize(true) + encodingSizeStep - 1) / encodingSizeStep
}

// prepareEncoding sets encoded unless it fails. It requires the mutex.
func (e *Event) prepareEncoding() (err error) {
	if e.encoded != nil {
		return nil
	}
	var buffer *[]byte
	index := e.getPoolIndex()
	if index < len(encodingPools) {
		buffer, _ = encodingPools[index].Get().(*[]byte)
	}
	if buffer == nil {
		buffer = new(make([]byte, 0, index*encodingSizeStep))
	}
	if *buffer, err = e.encodeBody((*buffer)[:0], true); err == nil {
		e.encoded = buffer
	}
	return err
}

// appendBody appends the bytes [from, to) of the encoded mvccpb.Event. The last byte ends a delivery.
func (e *Event) appendBody(buffer []byte, withPrevious bool, from, to int) ([]byte, error) {
	endsDelivery := to == e.getBodySize(withPrevious)
	switch {
	case e.isRetained.Load():
		return append(buffer, (*e.encoded)[from:to]...), nil
	case e.WatcherCount == 1 && from == 0 && endsDelivery:
		return e.encodeBody(buffer, withPrevious)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.prepareEncoding(); err != nil {
		return buffer, err
	}
	if buffer = append(buffer, (*e.encoded)[from:to]...); endsDelivery {
		e.deliveryCount++
	}
	switch index := e.getPoolIndex(); {
	case e.deliveryCount > e.WatcherCount || e.WatcherCount > maxRecyclingWatcherCount || index >= len(encodingPools):
		e.isRetained.Store(true)
	case e.deliveryCount == e.WatcherCount && endsDelivery:
		encodingPools[index].Put(e.encoded)
		e.encoded = nil
	}
	return buffer, nil
}
