package watch

import (
	"cmp"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/merge"
)

// All responses with an event are sent from one encoding of it. A window counts each response in full, but the hub
// counts an event of at least minSharedEventBytes once, plus referenceBytes for each response.
const (
	minSharedEventBytes = 8 << 10
	referenceBytes      = 512
)

// sharedEventKey includes the reserve that is charged, or nil. Only the responses of its class share an event in a
// reserve, or a slow stream would prolong the charge of a fast one.
type sharedEventKey struct {
	event   *etcdwire.Event
	reserve *memoryQueue
}

// sharedEvent is the charge for an event that is in responseCount unread responses.
type sharedEvent struct {
	sharedEventKey
	responseCount int
}

// responseCharge is byteCount bytes of an unread response, which are either shared or in reserve. It ends when
// window.readBytes reaches endOffset.
type responseCharge struct {
	shared               *sharedEvent
	reserve              *memoryQueue
	byteCount, endOffset int64
}

// addUnreadBytes charges the hub and reserve, which may be nil.
func (h *Hub) addUnreadBytes(reserve *memoryQueue, byteCount int64) {
	if h.unread.Add(byteCount); reserve != nil {
		reserve.usedReserveBytes += byteCount
	}
}

// findSharedEvent returns the charge for event that a response of class may share, or nil.
func (h *Hub) findSharedEvent(event *etcdwire.Event, class *memoryQueue) *sharedEvent {
	return cmp.Or(h.sharedEvents[sharedEventKey{event, nil}], h.sharedEvents[sharedEventKey{event, class}])
}

// sharesAllEvents reports whether a response of class with events needs no memory for them.
func (h *Hub) sharesAllEvents(events []*etcdwire.Event, class *memoryQueue) bool {
	for _, event := range events {
		if h.findSharedEvent(event, class) == nil {
			return false
		}
	}
	return true
}

// chargeResponse accounts for the stream's last response, which has events and size bytes. What it does not share is
// charged to reserve, which is class or nil. It reports whether that includes an event that others can share.
func (s *Stream) chargeResponse(events []*etcdwire.Event, size int64, class, reserve *memoryQueue) (addsSharedEvent bool) {
	h, window := s.hub, &s.window
	endOffset := window.readBytes + window.unread.GetUsed()
	for index := 0; index < len(events) && size >= minSharedEventBytes; index++ {
		byteCount := merge.GetEventSize(events[index])
		if byteCount < minSharedEventBytes {
			continue
		}
		byteCount -= referenceBytes
		shared := h.findSharedEvent(events[index], class)
		if shared == nil {
			shared, addsSharedEvent = &sharedEvent{sharedEventKey: sharedEventKey{events[index], reserve}}, true
			h.sharedEvents[shared.sharedEventKey] = shared
			h.addUnreadBytes(reserve, byteCount)
		}
		shared.responseCount++
		size -= byteCount
		h.unread.Add(-byteCount) // The window has charged its parent in full.
		window.charges = append(window.charges, responseCharge{shared: shared, byteCount: byteCount, endOffset: endOffset})
	}
	if reserve != nil {
		reserve.usedReserveBytes += size
		window.charges = append(window.charges, responseCharge{reserve: reserve, byteCount: size, endOffset: endOffset})
	}
	return addsSharedEvent
}

// releaseResponses ends all charges for the oldest size bytes of unread responses.
func (s *Stream) releaseResponses(size int64) {
	h, window := s.hub, &s.window
	window.unread.Add(-size)
	h.windowBytes -= size
	for window.readBytes += size; len(window.charges) > 0 && window.charges[0].endOffset <= window.readBytes; {
		charge := window.charges[0]
		window.charges[0], window.charges = responseCharge{}, window.charges[1:]
		if charge.shared == nil {
			charge.reserve.usedReserveBytes -= charge.byteCount
			continue
		}
		h.unread.Add(charge.byteCount)
		if charge.shared.responseCount--; charge.shared.responseCount == 0 {
			delete(h.sharedEvents, charge.shared.sharedEventKey)
			h.addUnreadBytes(charge.shared.reserve, -charge.byteCount)
		}
	}
}

// resumeSharingWatchers resumes the watchers that wait for memory at position, after another has charged the next
// events to reserve, which may be nil.
func (t *topic) resumeSharingWatchers(position domain.Revision, reserve *memoryQueue) {
	t.hub.loop.Defer(func() {
		t.visitWatchers(func(w *watcher) {
			if w.state == stateAwaitingMemory && w.position == position && (reserve == nil || reserve == w.memory.queue) {
				w.hasTurn = w.memory.hadTurn
				w.cancelMemoryRequest()
				w.resume()
			}
		})
	})
}
