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

// maxUnpacedLag bounds the burst at the end of a replay of changes made during the watch, in time
// at the topic's write rate.
const maxUnpacedLag = 4 * time.Second

// hasProtobufValue reports whether event holds an unencrypted object in Kubernetes' protobuf format.
func hasProtobufValue(event *etcdwire.Event) bool {
	stored := event.Current.Value
	if !event.Current.IsLive() {
		stored = event.Previous.Value
	}
	value, err := payload.AppendDecoded(nil, stored)
	return err == nil && bytes.HasPrefix(value, []byte("k8s\x00"))
}

// endsWithProtobufValue is hasProtobufValue for the last event of the log, which it decodes once for all watchers.
func (t *topic) endsWithProtobufValue() bool {
	if last := len(t.Log.Events) - 1; t.Log.GetRevision(last) != t.decodedRevision {
		t.decodedRevision, t.isProtobuf = t.Log.GetRevision(last), hasProtobufValue(t.Log.Events[last])
	}
	return t.isProtobuf
}

// pace limits how fast a watcher catches up. An API server reads its stream at once and
// queues the events that it has not decoded without bound, so flow control does not protect it.
//
// A replay may send what its topic receives, plus getCatchUpRate.
type pace struct {
	bucket flowcontrol.TokenBucket
	// creation is the topic's count at the watcher's start, and refilledBytes its size at the last refill.
	creation      writeCount
	refilledBytes int64
	// uncheckedBytes have been sent and not yet taken from bucket.
	uncheckedBytes int64
	isOverLimit    bool
	// isProtobuf is the result of hasProtobufValue for a recent event.
	isProtobuf bool
	// listRate is the speed of the client in the list that preceded the watch, or zero.
	listRate float64
	timer    *eventloop.Timer
}

func (t *topic) newPace(start domain.Revision) pace {
	return pace{
		bucket:   flowcontrol.TokenBucket{Capacity: float64(t.hub.options.CatchUpBurstBytes)},
		listRate: t.hub.options.GetListRate(t.span, start-1),
		creation: t.countWrites(t.hub.loop.GetTime()),
	}
}

// shiftCounts adapts the pace to a write meter whose count is higher by byteCount.
func (p *pace) shiftCounts(byteCount int64) {
	p.creation.byteCount += byteCount
	p.refilledBytes += byteCount
}

// needsCheck reports whether the next response must follow a call of waitForPace.
func (p *pace) needsCheck() bool {
	const maxUncheckedBytes = 256 << 10
	return p.isOverLimit || p.uncheckedBytes >= maxUncheckedBytes
}

// getCatchUpRate returns the bytes per second by which the replay may exceed the topic's writes. That is
// the highest of Options.CatchUpBytesPerSecond, the current write rate, and a rate that outlasts the
// writes:
//
//   - Changes that are younger than the watcher are sent twice as fast as they were written, as they
//     would be if those writes continued.
//   - Older history may be a bulk update that the client cannot decode at that speed. It has the mean
//     write rate since the watcher's start, to which a short burst adds little.
//
// A client that has listed the span has also shown that it decodes those objects at listRate. That applies
// until the watcher is live.
func (w *watcher) getCatchUpRate(now writeCount) float64 {
	h, log := w.topic.hub, &w.topic.Log
	minRate := h.options.CatchUpBytesPerSecond
	if w.pace.isProtobuf {
		minRate *= protobufPaceFactor
	}
	pastRate := now.getRateSince(w.pace.creation)
	if last := len(log.Events) - 1; last > 0 {
		startTime, isKnown := h.timeline.EstimateTime(log.GetRevision(0), now.time)
		if endTime, _ := h.timeline.EstimateTime(log.GetRevision(last)-1, now.time); isKnown && startTime >= w.pace.creation.time && endTime > startTime {
			pastRate = 2*float64(log.GetOffset(last)-log.GetOffset(0))/(endTime-startTime).Seconds() - w.topic.writes.rate
		}
	}
	return max(float64(minRate), w.topic.writes.rate, pastRate, w.pace.listRate-w.topic.writes.rate)
}

// isNearlyLive reports whether the watcher lacks no more than the writes of the last logRetention or maxUnpacedLag.
func (w *watcher) isNearlyLive() bool {
	t, maxLag := w.topic, logRetention
	if w.position >= w.creationRevision {
		maxLag = maxUnpacedLag
	}
	return w.position >= t.Log.After && float64(t.Log.GetSizeAfter(w.position)) <= t.writes.rate*maxLag.Seconds() && !t.isBehind()
}

// waitForPace starts the pace timer and returns true if the watcher is catching up too fast.
func (w *watcher) waitForPace() bool {
	loop, p := w.topic.hub.loop, &w.pace
	now := w.topic.countWrites(loop.GetTime())
	if len(w.topic.Log.Events) > 0 && p.isOverLimit {
		p.isProtobuf = w.topic.endsWithProtobufValue()
	}
	rate := w.getCatchUpRate(now)
	p.bucket.Take(float64(p.uncheckedBytes))
	p.bucket.Refill(now.time, rate)
	p.bucket.Take(float64(p.refilledBytes - now.byteCount))
	p.refilledBytes, p.uncheckedBytes = now.byteCount, 0
	delay := p.bucket.GetDelay(rate)
	if p.isOverLimit = delay > 0 && !w.isNearlyLive(); !p.isOverLimit {
		return false
	}
	w.state, w.topic.sample.isNeeded = statePaced, true
	w.topic.hub.statistics.ReplayDelays++
	// The delay ignores the tokens of new events, whose surplus would be lost during a long one.
	const maxDelay = 20 * time.Millisecond
	p.timer = loop.RunAfter(min(max(delay, time.Millisecond), maxDelay), w.resume)
	return true
}
