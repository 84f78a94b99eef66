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
// A replay may send what its topic receives, plus Options.CatchUpBytesPerSecond or the topic's write
// rate again, whichever is higher. It therefore takes no longer than the time that it is behind. A
// client whose range is written faster than CatchUpBytesPerSecond needs that decoding speed anyway.
type pace struct {
	// debt is the size of the history sent beyond the pace, as of time and of the topic's receivedBytes.
	debt          int64
	receivedBytes int64
	time          time.Duration
	timer         *eventloop.Timer
}

// waitForPace starts the pace timer and returns true if the watcher is replaying history too fast.
func (w *watcher) waitForPace() bool {
	t, p := w.topic, &w.pace
	loop, options := t.hub.loop, &t.hub.options
	minGain := options.CatchUpBytesPerSecond
	if w.replay.sample.isProtobuf {
		minGain *= protobufPaceFactor
	}
	now, gain := loop.GetTime(), max(float64(minGain), t.writeRate)
	repaid := (now-p.time).Seconds()*gain + float64(t.receivedBytes-p.receivedBytes)
	p.debt = int64(max(0, float64(p.debt)-repaid))
	p.time, p.receivedBytes = now, t.receivedBytes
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
