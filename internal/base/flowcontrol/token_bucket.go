package flowcontrol

import "time"

// TokenBucket paces work whose cost is known only afterwards: a charge may overdraw the bucket, and the
// next work waits until the balance is zero again. The caller supplies the rate at each refill, so
// the rate may follow a measurement. A new bucket is full.
type TokenBucket struct {
	// Capacity is the largest burst.
	Capacity float64
	// deficit is Capacity minus the balance at refillTime. It is never negative.
	deficit    float64
	refillTime time.Duration
}

// Refill adds the tokens that rate, per second, has produced since the last call.
func (b *TokenBucket) Refill(now time.Duration, rate float64) {
	b.Take(-rate * (now - b.refillTime).Seconds())
	b.refillTime = now
}

// Take removes tokenCount tokens. A negative tokenCount adds tokens, up to Capacity.
func (b *TokenBucket) Take(tokenCount float64) { b.deficit = max(b.deficit+tokenCount, 0) }

// GetDelay returns how long after the last refill the balance is negative at rate, per second.
func (b *TokenBucket) GetDelay(rate float64) time.Duration {
	return time.Duration(max(b.deficit-b.Capacity, 0) / rate * float64(time.Second))
}
