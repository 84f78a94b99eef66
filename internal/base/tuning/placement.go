package tuning

import (
	"math/rand/v2"
	"time"
)

// Placement holds the thresholds by which the controller moves replicas and avoids slow nodes.
// journal/slow-nodes.md has the reasons for their values.
type Placement struct {
	// ReplicaMoveInterval is the period in which the controller plans replica moves.
	ReplicaMoveInterval time.Duration
	// MinExcessLatency is by how much a slow CPU or disk exceeds its peers' latency. A slow network
	// exceeds it by twice as much, because zones differ in distance.
	MinExcessLatency time.Duration
	// SlowDelay is how long a node must be slow before it loses its leaderships. The production value
	// spans three heartbeats, and a single stall affects two at most.
	SlowDelay time.Duration
	// MinRecoveryDelay is how long a node must be fast again before it regains them.
	MinRecoveryDelay time.Duration
	// MaxPenaltyDelay and PenaltyResetAge are the backoff.PenaltyLimits of a node's replicas.
	// journal/node-penalty.md has the reasons for their values.
	MaxPenaltyDelay, PenaltyResetAge time.Duration
}

func drawPlacement(random *rand.Rand) Placement {
	return Placement{
		ReplicaMoveInterval: drawValue(random, time.Second, 100*time.Millisecond, 200*time.Millisecond),
		MinExcessLatency:    drawValue(random, 10*time.Millisecond, 2*time.Millisecond),
		SlowDelay:           drawValue(random, 2250*time.Millisecond, 0),
		MinRecoveryDelay:    drawValue(random, 5*time.Second, 500*time.Millisecond),
		MaxPenaltyDelay:     drawValue(random, time.Hour, 500*time.Millisecond, 5*time.Second),
		PenaltyResetAge:     drawValue(random, 24*time.Hour, 2*time.Second),
	}
}
