package watch

import (
	"bytes"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

// protobufPaceFactor multiplies Options.CatchUpBytesPerSecond for built-in types, which an API server
// decodes about ten times as fast as JSON (journal/scale-watch-catch-up.md).
const protobufPaceFactor = 4

// hasProtobufValue reports whether event holds an unencrypted object in Kubernetes' protobuf format.
func hasProtobufValue(event *etcdwire.Event) bool {
	stored := event.Current.Value
	if !event.Current.IsLive() {
		stored = event.Previous.Value
	}
	value, err := payload.AppendDecoded(nil, stored)
	return err == nil && bytes.HasPrefix(value, []byte("k8s\x00"))
}

// pace limits how fast a watcher replays history. An API server reads its stream at once and
// queues the events that it has not decoded without bound, so flow control does not protect it.
//
// A replay may send what its topic receives, plus getCatchUpRate.
type pace struct {
	bucket flowcontrol.TokenBucket
	// creation is the topic's count at the watcher's start, and refilledBytes its size at the last refill.
	creation      writeCount
	refilledBytes int64
	// listRate is the speed of the client in the list that preceded the watch, or zero.
	listRate float64
	timer    *eventloop.Timer
}

func (t *topic) newPace(start domain.Revision) pace {
	return pace{
		bucket:   flowcontrol.TokenBucket{Capacity: float64(t.hub.options.CatchUpBurstBytes)},
		listRate: t.hub.options.GetListRate(t.span, start-1),
		creation: t.writes.getCount(t.hub.loop.GetTime()),
	}
}

// getCatchUpRate returns the bytes per second by which the replay may exceed the topic's writes. That is
// the highest of Options.CatchUpBytesPerSecond, the current write rate, and a rate that outlasts the
// writes:
//
//   - History that is younger than the watcher has the rate at which it was written. A live watcher
//     would have been sent the same events at the same speed.
//   - Older history may be a bulk update that the client cannot decode at that speed. It has the mean
//     write rate since the watcher's start, to which a short burst adds little.
//
// A client that has listed the span has also shown that it decodes those objects at listRate. That applies
// until the watcher is live.
func (w *watcher) getCatchUpRate(now writeCount) float64 {
	h, batch := w.topic.hub, w.replay.sample
	minRate := h.options.CatchUpBytesPerSecond
	if batch.isProtobuf {
		minRate *= protobufPaceFactor
	}
	pastRate := now.getRateSince(w.pace.creation)
	startTime, isKnown := h.timeline.estimateTime(batch.after, now.time)
	if endTime, _ := h.timeline.estimateTime(batch.through-1, now.time); isKnown && startTime >= w.pace.creation.time && endTime > startTime {
		pastRate = float64(batch.size) / (endTime - startTime).Seconds()
	}
	return max(float64(minRate), w.topic.writes.rate, pastRate, w.pace.listRate-w.topic.writes.rate)
}

// waitForPace starts the pace timer and returns true if the watcher is replaying history too fast.
func (w *watcher) waitForPace() bool {
	loop, p := w.topic.hub.loop, &w.pace
	now := w.topic.writes.getCount(loop.GetTime())
	rate := w.getCatchUpRate(now)
	p.bucket.Refill(now.time, rate)
	p.bucket.Take(float64(p.refilledBytes - now.byteCount))
	p.refilledBytes = now.byteCount
	delay := p.bucket.GetDelay(rate)
	if delay == 0 {
		return false
	}
	w.state, w.replay.wasPaced = statePaced, true
	// The delay ignores the tokens of new events, whose surplus would be lost during a long one.
	const maxDelay = 20 * time.Millisecond
	p.timer = loop.RunAfter(min(max(delay, time.Millisecond), maxDelay), w.resume)
	return true
}
