package balancer

// Resource is a limit of a node that traffic can exhaust.
type Resource int

// The utilization of CPU is the process's CPU time over that of its cores. The capacity of the other
// resources is unknown, so their utilization is their queueing delay over the tolerated delay.
const (
	CPU Resource = iota
	EventLoop
	Disk
	Link

	resourceCount
)

const (
	// highUtilization is the utilization from which a resource is near its limit.
	highUtilization = 0.8
	// targetUtilization is the highest utilization that a move may cause at its destination.
	targetUtilization = 0.7
)

// Usage is the measured state of one resource. Its zero value is an idle resource.
type Usage struct {
	// Utilization is the last sample, from 0 to 1.
	Utilization float64
	// HighRoundCount is the number of monitoring rounds at or above highUtilization, less those below,
	// since the last one below targetUtilization.
	HighRoundCount int
}

// AddSample records the utilization of one monitoring round.
func (u *Usage) AddSample(utilization float64) {
	switch u.Utilization = min(utilization, 1); {
	case utilization >= highUtilization:
		u.HighRoundCount++
	case utilization >= targetUtilization:
		u.HighRoundCount = max(u.HighRoundCount-1, 0)
	default:
		u.HighRoundCount = 0
	}
}

func (u *Usage) isNearLimit() bool { return u.Utilization >= highUtilization }

// NodeUsage holds the Usage of each Resource.
type NodeUsage [resourceCount]Usage

// ListUtilizations returns the utilization of each resource by its name.
func (u NodeUsage) ListUtilizations() map[string]float64 {
	utilizations := map[string]float64{}
	for index, resource := range resources {
		utilizations[resource.name] = u[index].Utilization
	}
	return utilizations
}
