package replica

// minBusyRate is the requests per second from which background work yields to them.
const minBusyRate = 1_000

// requestMeter measures the point requests of all replicas of a node.
type requestMeter struct {
	// count covers the time since updateRate. rate is smoothed, and per second.
	count int
	rate  float64
}

// takeRate resets count, and returns its rate averaged with previous.
func takeRate(count *int, previous float64) float64 {
	rate := (previous + float64(*count)/tickInterval.Seconds()) / 2
	*count = 0
	return rate
}

func (m *requestMeter) updateRate()  { m.rate = takeRate(&m.count, m.rate) }
func (m *requestMeter) isBusy() bool { return m.rate >= minBusyRate }
