package shardclient

import (
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

// A client sends a shard at most retriesPerSuccess retries for each operation that succeeds, and minRetryRate more a
// second. The rate thus falls with the shard's capacity, and doubles with each round trip once the shard recovers.
// journal/retry-storm.md has the measurements.
const (
	retriesPerSuccess = 2
	minRetryRate      = 200
	maxRetryBurst     = 256
)

// retryBudget paces the retries of one shard's operations. A new leader or owner gets them all at once.
type retryBudget struct {
	loop   *eventloop.Loop
	tokens flowcontrol.TokenBucket
	// Unless waiting is empty, timer is pending or triggerRetries has been called.
	waiting        []waitingRetry
	timer          *eventloop.Timer
	triggerRetries func()
}

// waitingRetry is obsolete once the callNumber of op has changed.
type waitingRetry struct {
	op         *operation
	callNumber int
}

func (b *retryBudget) initialize(loop *eventloop.Loop) {
	b.loop, b.tokens.Capacity, b.triggerRetries = loop, maxRetryBurst, loop.NewTrigger(b.dispatchRetries)
}

// startRetry runs at the end of the backoff.
func (op *operation) startRetry() {
	if op.shard == nil {
		op.dispatch()
		return
	}
	budget := &op.shard.retries
	budget.waiting = append(budget.waiting, waitingRetry{op, op.callNumber})
	budget.triggerRetries()
}

func (b *retryBudget) addSuccess() {
	if b.tokens.Take(-retriesPerSuccess); len(b.waiting) > 0 {
		b.triggerRetries()
	}
}

func (b *retryBudget) dispatchRetries() {
	b.timer.Stop()
	b.tokens.Refill(b.loop.GetTime(), minRetryRate)
	for len(b.waiting) > 0 {
		if delay := b.tokens.GetDelay(minRetryRate); delay > 0 {
			b.timer = b.loop.RunAfter(delay, b.dispatchRetries)
			return
		}
		next := b.waiting[0]
		if b.waiting[0], b.waiting = (waitingRetry{}), b.waiting[1:]; next.op.callNumber == next.callNumber {
			// An operation without a leader, or with a delayed copy, sends nothing.
			if next.op.dispatch(); next.op.isSent {
				b.tokens.Take(1)
			}
		}
	}
}
