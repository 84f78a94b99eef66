// Package backoff decides how long a node or a link that has failed stays without new work.
//
// Its types are values without a clock or a goroutine of their own. Only Sleep blocks.
package backoff

import (
	"cmp"
	"time"
)

// PenaltyLimits bound a Penalty.
type PenaltyLimits struct {
	// MinDelay is the delay after a first failure, and MaxDelay bounds those after later ones.
	MinDelay, MaxDelay time.Duration
	// ResetAge is the time without a failure after which all earlier ones are forgotten, unless twice the delay is longer.
	ResetAge time.Duration
	// GrowthFactor multiplies the delay at each further failure. Zero selects 2.
	GrowthFactor int
}

// NewLimits returns limits under which failures up to five minutes apart count as a repetition.
func NewLimits(minDelay, maxDelay time.Duration) PenaltyLimits {
	return PenaltyLimits{MinDelay: minDelay, MaxDelay: maxDelay, ResetAge: 5 * time.Minute}
}

// Penalty is the failure history of one node or link. The zero value has no failure.
//
// Each further failure doubles the delay, or the uptime that preceded it if that is longer. From its
// second failure on, a node whose uptime is constant and below MaxDelay is therefore always penalized.
//
// Only Update needs the clock, so a copy in the catalog is valid on every node.
type Penalty struct {
	FailureCount int `json:"failure_count"`
	// IsFailing holds during a failure. IsActive also holds for Delay afterward.
	IsFailing bool          `json:"is_failing"`
	IsActive  bool          `json:"is_active"`
	Delay     time.Duration `json:"delay"`
	// FailureTime is when IsActive last became true, and RecoveryTime when the last failure ended.
	FailureTime  time.Duration `json:"failure_time"`
	RecoveryTime time.Duration `json:"recovery_time"`
}

// Update returns the penalty after an observation at now. The result equals p unless a failure has
// begun or ended, a limit has passed, or the clock has stepped back.
func (p Penalty) Update(now time.Duration, isFailing bool, limits PenaltyLimits) Penalty {
	p.FailureTime, p.RecoveryTime = min(p.FailureTime, now), min(p.RecoveryTime, now)
	uptime := now - p.RecoveryTime
	switch {
	case p.IsFailing && isFailing:
		return p
	case p.IsFailing:
		p.IsFailing, p.RecoveryTime = false, now
	case uptime >= max(limits.ResetAge, 2*p.Delay):
		p = Penalty{}
	case uptime >= p.Delay:
		p.IsActive = false
	}
	if !isFailing {
		return p
	}
	if p.FailureCount > 0 {
		p.Delay = min(time.Duration(cmp.Or(limits.GrowthFactor, 2))*max(p.Delay, uptime), limits.MaxDelay)
	}
	if !p.IsActive {
		p.FailureTime = now
	}
	p.FailureCount, p.IsFailing, p.IsActive, p.Delay = p.FailureCount+1, true, true, max(p.Delay, limits.MinDelay)
	return p
}

// GetLevel returns FailureCount while the penalty is active, and zero otherwise.
func (p Penalty) GetLevel() int {
	if p.IsActive {
		return p.FailureCount
	}
	return 0
}

// HasFailedWith reports whether the last failures of both have overlapped.
func (p Penalty) HasFailedWith(other Penalty) bool {
	isEarlier := func(a, b Penalty) bool { return !a.IsFailing && a.RecoveryTime < b.FailureTime }
	return p.FailureCount > 0 && other.FailureCount > 0 && !isEarlier(p, other) && !isEarlier(other, p)
}
