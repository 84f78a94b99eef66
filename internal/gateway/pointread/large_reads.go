package pointread

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// maxCoalescingDelay bounds the wait for an earlier request, which a failure may hold for much longer.
const maxCoalescingDelay = 20 * time.Millisecond

// largeReader reads values that are too large for a replica read from their leaders. Reads that arrive during a request
// for their key share the next one. They must not share the current one, which may precede a write that was
// acknowledged before they began.
type largeReader struct {
	loop    *eventloop.Loop
	leaders Leaders
	// waiting has an entry for each key whose last request is unanswered and newer than maxCoalescingDelay.
	waiting map[string][]func(*wire.ReadReply)
}

func newLargeReader(loop *eventloop.Loop, leaders Leaders) *largeReader {
	return &largeReader{loop: loop, leaders: leaders, waiting: map[string][]func(*wire.ReadReply){}}
}

func (r *largeReader) readKey(key string, done func(*wire.ReadReply)) {
	waiting, isRequested := r.waiting[key]
	r.waiting[key] = append(waiting, done)
	if !isRequested {
		r.sendNextRequest(key)
	}
}

func (r *largeReader) sendNextRequest(key string) {
	callbacks := r.waiting[key]
	if len(callbacks) == 0 {
		delete(r.waiting, key)
		return
	}
	r.waiting[key] = nil
	timer := r.loop.RunAfter(maxCoalescingDelay, func() { r.sendNextRequest(key) })
	r.leaders.Read(key, func(reply *wire.ReadReply) {
		if timer.IsPending() {
			if failpoint.IsEnabled("large-read-joins-earlier-request") {
				callbacks, r.waiting[key] = append(callbacks, r.waiting[key]...), nil
			}
			timer.Stop()
			r.sendNextRequest(key)
		}
		for _, done := range callbacks {
			done(reply)
		}
	})
}
