package watch

import (
	"container/list"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// The windows of all streams add up to Options.BufferBytes, but each has a minimum, and admits an event of any size.
// The hub therefore bounds the sum as well. Each class of response may use one step more than the previous class,
// so streams that are never read cannot displace those that are, nor large events small ones.
const (
	// A class is a sum of these.
	classSmall, classProvenReader = 1, 2
	responseClassCount            = 4
	// A stream is a proven reader once it has acknowledged provenReaderBytes, which exceeds HTTP/2's default window.
	provenReaderBytes = 256 << 10
	// A step is 1/classStepDivisor of Options.BufferBytes, and holds at least one event of the default maximum size.
	classStepDivisor  = 4
	minClassStepBytes = 4 << 20
	// reservationTimeout is how long memory stays reserved for a watcher that has to read its events again.
	reservationTimeout = time.Second
	// stallTimeout is how long a client may read nothing while Options.BufferBytes is over half full.
	// contendedStallTimeout replaces it while watchers may have to wait for memory.
	stallTimeout, contendedStallTimeout = 10 * time.Second, 5 * time.Second
)

// memoryQueue holds the watchers in stateAwaitingMemory whose responses have one class.
type memoryQueue struct {
	list.List
	// The newest and the oldest watcher take turns, so neither waits for all the others.
	isNewestNext bool
}

// memoryRequest is a watcher's claim to byteCount bytes for its next response.
type memoryRequest struct {
	byteCount int64
	// queue is set while the watcher waits at element, and timer while the bytes are reserved.
	queue   *memoryQueue
	element *list.Element
	timer   *eventloop.Timer
}

func (h *Hub) hasResponseMemory(class int) bool {
	return h.unread.GetHeadroom()+int64(class+1)*max(h.options.BufferBytes/classStepDivisor, minClassStepBytes) > 0
}

// waitForMemory queues the watcher and returns true if the hub has no memory for a response of size bytes.
func (w *watcher) waitForMemory(size int64) bool {
	h, class := w.stream.hub, 0
	if w.memory.timer != nil {
		w.cancelMemoryRequest()
		return false
	}
	if size <= minWindowBytes {
		class += classSmall
	}
	if w.stream.window.readBytes >= provenReaderBytes {
		class += classProvenReader
	}
	queue := &h.memoryQueues[class]
	if queue.Len() == 0 && h.hasResponseMemory(class) {
		return false
	}
	w.state, w.memory = stateAwaitingMemory, memoryRequest{byteCount: size, queue: queue, element: queue.PushBack(w)}
	return true
}

func (w *watcher) cancelMemoryRequest() {
	switch h, request := w.stream.hub, &w.memory; {
	case request.queue != nil:
		request.queue.Remove(request.element)
	case request.timer != nil:
		request.timer.Stop()
		h.unread.Add(-request.byteCount)
		h.scheduleMemoryGrants()
	}
	w.memory = memoryRequest{}
}

func (h *Hub) grantMemory() {
	for class := responseClassCount - 1; class >= 0; class-- {
		for queue := &h.memoryQueues[class]; queue.Len() > 0 && h.hasResponseMemory(class); {
			element := queue.Front()
			if queue.isNewestNext = !queue.isNewestNext; !queue.isNewestNext {
				element = queue.Back()
			}
			w := queue.Remove(element).(*watcher)
			h.unread.Add(w.memory.byteCount)
			w.memory.queue, w.memory.timer, w.hasTurn = nil, h.loop.RunAfter(reservationTimeout, w.cancelMemoryRequest), true
			if w.resume(); w.state == stateBlocked {
				w.cancelMemoryRequest()
			}
		}
	}
}

// endStalledStreams calls Stream.OnStall for the clients that have stopped reading, while others need their memory.
func (h *Hub) endStalledStreams(now time.Duration) {
	timeout, guaranteedBytes := stallTimeout, int64(minWindowBytes)
	if !h.hasResponseMemory(0) {
		timeout, guaranteedBytes = contendedStallTimeout, 0
	}
	for element := h.streams.Front(); element != nil && h.unread.GetUsed() > h.unread.GetHeadroom(); {
		s := element.Value.(*Stream)
		if element = element.Next(); s.OnStall != nil && s.window.unread.GetUsed() > guaranteedBytes && now-s.window.progressTime >= timeout {
			s.OnStall()
		}
	}
}
