package eventloop

import "time"

const (
	// baseTimeout is the first wait for a reply over a link without latency. It doubles at most maxTimeoutCount times.
	baseTimeout     = 500 * time.Millisecond
	maxTimeoutCount = 3
	// The delay between two attempts doubles with every second failure, within these bounds.
	minRetryDelay = time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// Retry is the policy for the timeouts of one request and the delays between its attempts. The zero value precedes the first attempt.
type Retry struct{ failureCount, timeoutCount int }

// GetTimeout returns how long the next attempt over path waits for its reply.
func (r Retry) GetTimeout(path *Path) time.Duration {
	return r.GetWorkTimeout() + 4*path.RoundTrip
}

// GetWorkTimeout returns the part of GetTimeout that allows for the work of the peer.
func (r Retry) GetWorkTimeout() time.Duration { return baseTimeout << r.timeoutCount }

// RecordFailure accounts for an attempt over path that ended with err, and returns the delay before the next. Only a timeout of a peer
// that answers other requests shows that this one needs longer, so an outage does not delay the attempts after it.
func (r *Retry) RecordFailure(path *Path, err error) time.Duration {
	if err == ErrTimeout && !path.IsSilent() { //nolint:errorlint // never wrapped
		r.timeoutCount = min(r.timeoutCount+1, maxTimeoutCount)
	}
	return r.RecordRefusal()
}

// RecordRefusal is RecordFailure for an attempt that did not time out.
func (r *Retry) RecordRefusal() time.Duration {
	r.failureCount++
	return min(minRetryDelay<<min((r.failureCount-1)/2, 16), maxRetryDelay)
}

// RunWithRetry calls tryOnce until that returns true, with the delays of Retry in between.
func (t *Task) RunWithRetry(tryOnce func() (isFinished bool)) {
	for retry := (Retry{}); !tryOnce(); {
		t.Sleep(retry.RecordRefusal())
	}
}

// WaitUntil calls isFinished, at once and then every interval, until that returns true.
func (t *Task) WaitUntil(interval time.Duration, isFinished func() bool) {
	for !isFinished() {
		t.Sleep(interval)
	}
}
