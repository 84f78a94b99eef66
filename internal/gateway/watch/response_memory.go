package watch

import (
	"container/list"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

// The windows of all streams add up to Options.BufferBytes, but each has a minimum, and admits an event of any size.
// The hub therefore bounds the sum as well. Once Options.BufferBytes is exhausted, a response needs the reserve of its
// class, which no other class can use. The class follows from the response's size and the stream's reader level, so
// slow and unread streams cannot displace the others, nor busy streams quiet ones, nor large events smaller ones.
const (
	levelUnprovenReader = iota
	levelProvenReader
	// levelActiveReader is a proven reader that has acknowledged a response since the next one became due.
	levelActiveReader
	// levelSlowReader is a stream whose window.transferDelay has reached slowReaderDelay.
	levelSlowReader
	readerLevelCount
)

// sizeClassLimits holds the largest response of each size class but the last.
var sizeClassLimits = [...]int64{8 << 10, minWindowBytes, 128 << 10, 512 << 10}

const (
	responseClassCount = readerLevelCount * (len(sizeClassLimits) + 1)
	// A stream is a proven reader once it has acknowledged provenReaderBytes, which exceeds HTTP/2's default window.
	provenReaderBytes = 256 << 10
	// A reserve admits responses while it holds less than 1/reserveDivisor of Options.BufferBytes, or minReserveBytes.
	reserveDivisor  = int64(responseClassCount)
	minReserveBytes = 1 << 20
	// minProgressBytes is how much of a response a client must receive to restart the stall timeout.
	minProgressBytes = 16 << 10
	// reservationTimeout is how long memory stays reserved for a watcher that has to read its events again.
	reservationTimeout = time.Second
	// stallTimeout is how long a client may read nothing while Options.BufferBytes is over half full.
	// contendedStallTimeout replaces it while watchers wait for memory.
	stallTimeout, contendedStallTimeout = 10 * time.Second, 5 * time.Second
)

// memoryQueue holds the watchers in stateAwaitingMemory whose responses have one class.
type memoryQueue struct {
	list.List
	// byConnection holds the same watchers. Its next one and the newest take turns, so that neither a connection nor
	// a new watcher waits for all the others.
	byConnection flowcontrol.FairQueue[uint64, *watcher]
	isNewestNext bool
	// usedReserveBytes is the size of the unread responses and the reservations in the reserve of the class.
	usedReserveBytes int64
}

// memoryRequest is a watcher's claim to byteCount bytes for its next response.
type memoryRequest struct {
	byteCount int64
	// hadTurn is the watcher's hasTurn at the time of the request.
	hadTurn bool
	// queue is set while the watcher waits at element and item, and timer while the bytes are reserved.
	queue   *memoryQueue
	element *list.Element
	item    *flowcontrol.Item[uint64, *watcher]
	timer   *eventloop.Timer
	// reserve is the class whose reserve holds the reserved bytes, if any does.
	reserve *memoryQueue
}

func (r *memoryRequest) leaveQueue() {
	r.queue.Remove(r.element)
	r.queue.byConnection.Remove(r.item)
}

// findResponseMemory reports whether a response of class may be sent. reserve is class if it needs the reserve.
func (h *Hub) findResponseMemory(class *memoryQueue) (reserve *memoryQueue, hasMemory bool) {
	if h.unread.GetHeadroom() > 0 {
		return nil, true
	}
	return class, class.usedReserveBytes < max(h.options.BufferBytes/reserveDivisor, minReserveBytes)
}

func (w *watcher) getResponseClass(size int64) *memoryQueue {
	level := levelProvenReader
	switch window := &w.stream.window; {
	case window.transferDelay >= slowReaderDelay:
		level = levelSlowReader
	case window.readBytes < provenReaderBytes:
		level = levelUnprovenReader
	case w.hasTurn:
		level = levelActiveReader
	}
	sizeIndex, _ := slices.BinarySearch(sizeClassLimits[:], size)
	return &w.stream.hub.memoryQueues[sizeIndex*readerLevelCount+level]
}

// requestMemory is findResponseMemory for a response with events and size bytes. Without memory, it queues the watcher.
func (w *watcher) requestMemory(events []*etcdwire.Event, size int64) (class, reserve *memoryQueue, hasMemory bool) {
	if w.memory.timer != nil {
		reserve = w.memory.reserve
		w.cancelMemoryRequest()
		return reserve, reserve, true
	}
	h, queue := w.stream.hub, w.getResponseClass(size)
	if len(events) == 0 || size >= minSharedEventBytes && h.sharesAllEvents(events, queue) {
		return queue, nil, true
	}
	if reserve, hasMemory = h.findResponseMemory(queue); hasMemory && queue.Len() == 0 {
		return queue, reserve, true
	}
	w.state, w.memory = stateAwaitingMemory, memoryRequest{byteCount: size, hadTurn: w.hasTurn, queue: queue, element: queue.PushBack(w)}
	w.memory.item = queue.byConnection.Push(w.stream.ConnectionID, size, w)
	return nil, nil, false
}

func (w *watcher) cancelMemoryRequest() {
	switch h, request := w.stream.hub, &w.memory; {
	case request.queue != nil:
		request.leaveQueue()
	case request.timer != nil:
		request.timer.Stop()
		h.addUnreadBytes(request.reserve, -request.byteCount)
		h.scheduleMemoryGrants()
	}
	w.memory = memoryRequest{}
}

// grantMemory serves the classes in round-robin order.
func (h *Hub) grantMemory() {
	for skippedCount := 0; skippedCount < responseClassCount; {
		h.lastGrantedClass = (h.lastGrantedClass + 1) % responseClassCount
		if skippedCount++; h.tryGrantMemory(&h.memoryQueues[h.lastGrantedClass]) {
			skippedCount = 0
		}
	}
}

// tryGrantMemory resumes one watcher of queue, and reports whether there was one, and memory for it.
func (h *Hub) tryGrantMemory(queue *memoryQueue) bool {
	if queue.Len() == 0 {
		return false
	}
	reserve, hasMemory := h.findResponseMemory(queue)
	if !hasMemory {
		return false
	}
	w := queue.Back().Value.(*watcher)
	if queue.isNewestNext = !queue.isNewestNext; queue.isNewestNext {
		w = queue.byConnection.Pop()
	}
	w.memory.leaveQueue()
	w.memory = memoryRequest{byteCount: w.memory.byteCount, reserve: reserve, timer: h.loop.RunAfter(reservationTimeout, w.cancelMemoryRequest)}
	h.addUnreadBytes(reserve, w.memory.byteCount)
	w.hasTurn = true
	if w.resume(); w.state == stateBlocked {
		w.cancelMemoryRequest()
	}
	return true
}

// sampleProgress counts the transfer of a part of a response as progress.
func (s *Stream) sampleProgress(now time.Duration) {
	if s.GetTransferredBytes == nil {
		return
	}
	if byteCount := s.GetTransferredBytes(); byteCount-s.window.transferredBytes >= minProgressBytes {
		s.window.transferredBytes, s.window.progressTime = byteCount, now
	}
}

// endStalledStreams calls Stream.OnStall for the clients that have stopped reading, while others need their memory.
func (h *Hub) endStalledStreams(now time.Duration) {
	timeout, guaranteedBytes := stallTimeout, int64(minWindowBytes)
	if slices.ContainsFunc(h.memoryQueues[:], func(queue memoryQueue) bool { return queue.Len() > 0 }) {
		timeout, guaranteedBytes = contendedStallTimeout, 0
	}
	for element := h.streams.Front(); element != nil && 2*max(h.windowBytes, h.unread.GetUsed()) > h.options.BufferBytes; {
		s := element.Value.(*Stream)
		s.sampleProgress(now)
		if element = element.Next(); s.OnStall != nil && s.window.unread.GetUsed() > guaranteedBytes && now-s.window.progressTime >= timeout {
			s.OnStall()
		}
	}
}
