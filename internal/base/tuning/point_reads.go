package tuning

import (
	"math/rand/v2"
	"time"
)

// PointReads holds the thresholds of reads from any replica. Reads beyond them go to the shard's leader,
// whose client queues them. See journal/validated-reads.md.
type PointReads struct {
	// MaxOpenCount reads of at most MaxValueBytes stored bytes each may wait for replicas at once.
	MaxOpenCount, MaxValueBytes int
	// With more than MaxGatewayCount gateways, reads go to the leader unless it is late. Batches would
	// otherwise wait longer for their turn at the sequencer than a read waits for a round.
	MaxGatewayCount int
	// BatchSpacing is how long a batch waits for the sequencer to answer the previous one. A batch costs
	// about a dozen packets, however few keys it has.
	BatchSpacing time.Duration
	// LatencyMargin is added to twice a node's latency, to give the latency that counts as slow beside it.
	LatencyMargin time.Duration
	// RandomSourceShare is the probability that a batch selects its replica at random. Production uses
	// zero; the simulation reaches lagging replicas with it.
	RandomSourceShare float64
}

func drawPointReads(random *rand.Rand) PointReads {
	return PointReads{
		MaxOpenCount:      drawValue(random, 4096, 0, 4096),
		MaxValueBytes:     drawValue(random, 32<<10, 100),
		MaxGatewayCount:   drawValue(random, 20, 1, 20, 20),
		BatchSpacing:      drawValue(random, time.Millisecond, 0, 10*time.Millisecond),
		LatencyMargin:     drawValue(random, 2*time.Millisecond, 0),
		RandomSourceShare: drawValue[float64](random, 0, 0.5, 1),
	}
}
