package tuning

import (
	"math/rand/v2"
	"time"
)

// Balancer holds the thresholds of the load measurement that moves and leader transfers follow.
type Balancer struct {
	// MonitorInterval is the period in which the controller probes all shards and collects their usage.
	MonitorInterval time.Duration
	// TrafficFactor multiplies measured request rates and the utilization of each log.
	TrafficFactor int64
}

func drawBalancer(random *rand.Rand) Balancer {
	return Balancer{
		MonitorInterval: drawValue(random, 3*time.Second, 150*time.Millisecond, 300*time.Millisecond),
		TrafficFactor:   drawValue[int64](random, 1, 100, 10_000),
	}
}
