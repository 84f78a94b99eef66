package catchup

import "time"

// The ramp of a Credit starts at one, and grows by one in each rampPeriod.
const rampPeriod = 4 * time.Second

// Credit is the work that a catch-up may do before the next tick, in the caller's unit. The zero value has no limit.
type Credit struct {
	isLimited bool
	// rampDuration is the time since the start of the ramp.
	rampDuration time.Duration
	// balance is negative after work that was larger than the credit.
	balance int64
}

// Renew must run in each tick. It drops a positive balance, and adds amountPerTick times the ramp.
func (c *Credit) Renew(isLimited bool, amountPerTick int64) {
	if !isLimited {
		*c = Credit{}
		return
	}
	c.balance = min(c.balance, 0) + amountPerTick*int64(rampPeriod+c.rampDuration)/int64(rampPeriod)
	c.isLimited, c.rampDuration = true, c.rampDuration+tickInterval
}

// RestartRamp is for a catch-up that cannot begin yet.
func (c *Credit) RestartRamp() { c.rampDuration = 0 }

// AddAmount changes the balance. Work adds a negative amount.
func (c *Credit) AddAmount(amount int64) { c.balance += amount }

// LimitAmount returns the part of amount that the balance covers.
func (c *Credit) LimitAmount(amount int64) int64 {
	if c.isLimited {
		return min(amount, max(c.balance, 0))
	}
	return amount
}

// IsExhausted reports whether further work must wait.
func (c *Credit) IsExhausted() bool { return c.LimitAmount(1) == 0 }
