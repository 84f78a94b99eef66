package tuning

import (
	"math/rand/v2"
	"time"
)

// Tick holds the thresholds from which a node derives its tick interval. journal/tick.md has the reasons
// for their values.
type Tick struct {
	// The interval grows from zero at MinConcurrency to its limit at MinConcurrency+ConcurrencyRange. The
	// concurrency is the number of operations that the cluster receives in one round trip.
	MinConcurrency, ConcurrencyRange float64
	// MinRoundTrip replaces a shorter round trip, since a client's request takes at least that long.
	MinRoundTrip time.Duration
	// The limit is IntervalPerClient for each client of the sequencer, from BusyInterval to MaxInterval.
	BusyInterval, MaxInterval, IntervalPerClient time.Duration
	// From MinLeadingNodeCount nodes that lead shards, or MinSkippingRate operations per second, a storage node's interval is
	// twice a gateway's. Its limit is then at least IntervalPerLeadingNode for each, up to MaxStorageInterval. That does not
	// apply if gateways need more than half of that maximum.
	MinSkippingRate                            int64
	MinLeadingNodeCount                        int
	IntervalPerLeadingNode, MaxStorageInterval time.Duration
}

func drawTick(random *rand.Rand) Tick {
	return Tick{
		MinConcurrency:    drawValue[float64](random, 4, 0, -1),
		ConcurrencyRange:  drawValue(random, 24, 0.5, 1),
		MinRoundTrip:      500 * time.Microsecond,
		BusyInterval:      drawValue(random, 4*time.Millisecond, 2*time.Millisecond),
		MaxInterval:       10 * time.Millisecond,
		IntervalPerClient: drawValue(random, 105*time.Microsecond, time.Millisecond),

		MinLeadingNodeCount:    drawValue(random, 14, 2),
		MinSkippingRate:        100_000,
		IntervalPerLeadingNode: 440 * time.Microsecond,
		MaxStorageInterval:     14 * time.Millisecond,
	}
}
