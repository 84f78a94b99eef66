package tuning

import (
	"math/rand/v2"
	"time"
)

// PointReads holds the thresholds of reads from any replica. See journal/validated-reads.md.
type PointReads struct {
	// MaxOpenCount reads of one shard may wait for replicas at once. Its leader serves the values above
	// MaxValueBytes stored bytes, and all reads if MaxOpenCount is zero.
	MaxOpenCount, MaxValueBytes int
	// LatencyMargin is added to twice a node's latency, to give the latency that counts as slow beside it.
	LatencyMargin time.Duration
	// RandomSourceShare is the probability that a batch selects its replica at random. Production uses
	// zero; the simulation reaches lagging replicas with it.
	RandomSourceShare float64
}

func drawPointReads(random *rand.Rand) PointReads {
	return PointReads{
		MaxOpenCount:      drawValue(random, 4096, 0, 2),
		MaxValueBytes:     drawValue(random, 32<<10, 100),
		LatencyMargin:     drawValue(random, 2*time.Millisecond, 0),
		RandomSourceShare: drawValue[float64](random, 0, 0.5, 1),
	}
}
