package tuning

import (
	"math/rand/v2"
	"time"
)

// Balancer holds the thresholds of the load measurement that moves and leader transfers follow.
type Balancer struct {
	// MonitorInterval is the period in which the controller probes all shards and collects their usage.
	MonitorInterval time.Duration
	// UsageWindow is the time over which a leader counts requests. It is below MonitorInterval, so
	// that each collection gets a new count.
	UsageWindow time.Duration
	// TrafficFactor multiplies measured request rates before the balancer compares them with the
	// capacity of a shard.
	TrafficFactor int64
}

func drawBalancer(random *rand.Rand) Balancer {
	interval := drawValue(random, 3*time.Second, 150*time.Millisecond, 300*time.Millisecond)
	return Balancer{MonitorInterval: interval, UsageWindow: interval * 2 / 3, TrafficFactor: drawValue[int64](random, 1, 100, 10_000)}
}
