package gateway

import "time"

const (
	loadInterval = 4 * time.Second
	// requestCost is the number of bytes that a request counts as, besides its data.
	requestCost = 16 << 10
	// minBusyCost is 50 to 100 requests a second, or about 1 MiB a second. Less overloads no gateway.
	minBusyCost = 400 * requestCost
)

// loadMeter sums the cost of the gateway's requests in the current and the previous loadInterval.
type loadMeter struct{ cost, previousCost int }

func (m *loadMeter) addCost(cost int) { m.cost += cost }

func (m *loadMeter) startInterval() { m.cost, m.previousCost = 0, m.cost }

// IsBusy reports whether the gateway's recent load is high enough to explain slow calls.
func (g *Gateway) IsBusy() bool { return g.load.cost+g.load.previousCost >= minBusyCost }
