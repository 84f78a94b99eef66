package tuning

import (
	"math/rand/v2"
	"time"
)

// Health holds the thresholds by which nodes avoid failed links. journal/health-model.md has the reasons for their values.
type Health struct {
	// RelayMargin is the margin of IsFarSlower.
	RelayMargin time.Duration
	// MaxPenaltyDelay bounds how long a link that has failed repeatedly stays relayed, and how long a node that has
	// lost leaderships repeatedly receives none.
	MaxPenaltyDelay time.Duration
	// MaxWithdrawalDelay bounds how long a gateway that has withdrawn repeatedly refuses clients while it is still almost too slow.
	MaxWithdrawalDelay time.Duration
}

// IsFarSlower reports whether a path or a leader with latency should be replaced by one with otherLatency.
func (h Health) IsFarSlower(latency, otherLatency time.Duration) bool {
	return latency > 2*otherLatency+h.RelayMargin
}

func drawHealth(random *rand.Rand) Health {
	return Health{
		RelayMargin:        drawValue(random, 300*time.Millisecond, 100*time.Millisecond),
		MaxPenaltyDelay:    drawValue(random, 30*time.Minute, time.Second),
		MaxWithdrawalDelay: drawValue(random, 30*time.Second, time.Second),
	}
}
