package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

const (
	// A stream may leave unread streamShare of the Options.BufferBytes that the other streams leave, and
	// always minWindowBytes.
	streamShare    = 0.25
	minWindowBytes = 32 << 10
	// maxResponseBytes bounds a response, except for the events of its last revision.
	maxResponseBytes = 1 << 20
	// historyCostFactor gives a live watcher that many turns for each of a replay, because it would
	// otherwise become one.
	historyCostFactor = 4
	// turnRetryInterval is how long a turn that waits for history delays the next ones.
	turnRetryInterval = 20 * time.Millisecond
	// A fast reader needs fastReaderLatency for a response, plus its transfer at fastReaderBytesPerSecond.
	fastReaderLatency        = 100 * time.Millisecond
	fastReaderBytesPerSecond = 1 << 20
	// slowReaderDelay and maxTransferDelay are the threshold and the bound of window.transferDelay.
	slowReaderDelay, maxTransferDelay = time.Second, 1500 * time.Millisecond
)

// window bounds the unread responses of a stream. While it is full, the watchers take turns of one small
// response, so those of one topic advance together and find their events in the processor's cache.
type window struct {
	// unread covers Stream.output and the responses that the sink has not acknowledged.
	unread *flowcontrol.Budget
	// blocked holds the watchers in stateBlocked. Unless it is empty, an Acknowledge or retryTimer follows.
	blocked    flowcontrol.FairQueue[*watcher, *watcher]
	retryTimer *eventloop.Timer
	// readBytes is the size of all acknowledged responses.
	readBytes int64
	// progressTime is when the client last received a response or a part of one, or last had none to read.
	progressTime time.Duration
	// transferredBytes is the last result of Stream.GetTransferredBytes that counted as progress.
	transferredBytes int64
	// transferStart is when the oldest unread response became the oldest.
	transferStart time.Duration
	// transferDelay is how much longer the recent responses took than they would for a fast reader.
	transferDelay time.Duration
	// charges is ordered by endOffset.
	charges []responseCharge
}

// recordTransfer accounts for the acknowledgement of size bytes.
func (w *window) recordTransfer(now time.Duration, size int64) {
	w.transferDelay += max(now-w.transferStart-fastReaderLatency, 0) - time.Duration(size)*(time.Second/fastReaderBytesPerSecond)
	w.transferDelay, w.transferStart, w.progressTime = min(max(w.transferDelay, 0), maxTransferDelay), now, now
}

func (w *window) getSize() int64 {
	return max(w.unread.GetUsed()+w.unread.GetHeadroom(), min(minWindowBytes, w.unread.GetLimit()))
}

func (w *window) getCapacity() int64 { return w.getSize() - w.unread.GetUsed() }

// isOverfull reports whether a second window is full too. That one is for progress responses and for turns
// that have waited for history, because busy watchers keep the first one full.
func (w *window) isOverfull() bool { return w.unread.GetUsed() >= 2*w.getSize() }

// canSend reports whether the watcher may send a response now.
func (w *watcher) canSend() bool {
	window := &w.stream.window
	if w.hasTurn {
		return !window.isOverfull()
	}
	return window.blocked.GetLength() == 0 && window.getCapacity() > 0
}

// getResponseLimit returns the size after which the watcher's next response ends.
func (w *watcher) getResponseLimit() int64 {
	h, limit := w.topic.hub, int64(maxResponseBytes)
	if h.unread.GetHeadroom() <= 0 {
		limit = minWindowBytes / 2 // Small events stay in the small size classes.
	}
	if w.hasTurn {
		return min(h.loop.Tuning.Watches.TurnBytes, limit)
	}
	return min(w.stream.window.getCapacity(), limit)
}

// awaitTurn queues the watcher at the cost of its next response, so a quiet watch overtakes busy ones.
func (w *watcher) awaitTurn() {
	log, cost := &w.topic.Log, w.topic.hub.loop.Tuning.Watches.TurnBytes
	switch {
	case w.hasTurn:
		cost = 1
	case w.position < log.After || w.topic.isBehind():
		cost *= historyCostFactor
	default:
		cost = min(cost, 1+log.GetSizeAfter(w.position))
	}
	w.state, w.blockedItem = stateBlocked, w.stream.window.blocked.Push(w, cost, w)
}

func (s *Stream) grantTurns() {
	window := &s.window
	var awaitedBytes int64
	for window.blocked.GetLength() > 0 && window.getCapacity() > awaitedBytes {
		w := window.blocked.Pop()
		w.hasTurn = true
		w.resume()
		if w.state == stateLive && w.hasTurn {
			awaitedBytes += s.hub.loop.Tuning.Watches.TurnBytes
		}
	}
	if window.blocked.GetLength() > 0 && awaitedBytes > 0 && !window.retryTimer.IsPending() {
		window.retryTimer = s.hub.loop.RunAfter(turnRetryInterval, s.grantTurns)
	}
}
