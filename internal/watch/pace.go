package watch

import (
	"bytes"
	"time"

	"github.com/rovana-cloud/kshard/internal/etcdwire"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/payload"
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
// A replay may send what its topic receives, plus a gain; see getGain.
type pace struct {
	// debt is the size of the history sent beyond the pace, as of repayment.
	debt int64
	// creation and repayment are the topic's counts at the watcher's start and at the last update of debt.
	creation, repayment writeCount
	timer               *eventloop.Timer
}

// getGain returns the bytes per second by which the replay may exceed the topic's writes. That is
// the highest of Options.CatchUpBytesPerSecond, the current write rate, and a rate that outlasts the
// writes:
//
//   - History that is younger than the watcher has the rate at which it was written. A live watcher
//     would have been sent the same events at the same speed.
//   - Older history may be a bulk update that the client cannot decode at that speed. It has the mean
//     write rate since the watcher's start, to which a short burst adds little.
func (w *watcher) getGain(now writeCount) float64 {
	writes, minGain := &w.topic.writes, w.topic.hub.options.CatchUpBytesPerSecond
	if w.replay.sample.isProtobuf {
		minGain *= protobufPaceFactor
	}
	pastRate := now.getRateSince(w.pace.creation)
	if interval := writes.findBusyInterval(w.position); interval.endTime > w.pace.creation.time {
		pastRate = interval.rate
	}
	return max(float64(minGain), writes.rate, pastRate)
}

// waitForPace starts the pace timer and returns true if the watcher is replaying history too fast.
func (w *watcher) waitForPace() bool {
	t, p := w.topic, &w.pace
	loop, options := t.hub.loop, &t.hub.options
	now := t.writes.getCount(loop.GetTime())
	gain := w.getGain(now)
	repaid := (now.time-p.repayment.time).Seconds()*gain + float64(now.byteCount-p.repayment.byteCount)
	p.debt, p.repayment = int64(max(0, float64(p.debt)-repaid)), now
	excess := p.debt - options.CatchUpBurstBytes
	if excess <= 0 {
		return false
	}
	w.state, w.replay.wasPaced = statePaced, true
	delay := time.Duration(float64(excess) / gain * float64(time.Second))
	// The delay ignores repayment by new events, whose surplus would be lost during a long one.
	const maxDelay = 20 * time.Millisecond
	p.timer = loop.RunAfter(min(max(delay, time.Millisecond), maxDelay), w.resume)
	return true
}
