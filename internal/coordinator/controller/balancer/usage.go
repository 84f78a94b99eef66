package balancer

// Resource is a limit of a node that traffic can exhaust.
type Resource int

// The utilization of CPU is the process's CPU time over that of its cores. That of Traffic is the sum of
// GetTrafficUtilization over the node's replicas. The capacity of the other resources is unknown, so their
// utilization is their queueing delay over the tolerated delay.
const (
	CPU Resource = iota
	EventLoop
	Disk
	Link
	Traffic

	resourceCount
)

const (
	// highUtilization is the utilization from which a resource is near its limit.
	highUtilization = 0.8
	// targetUtilization is the highest utilization that a move may cause at its destination.
	targetUtilization = 0.7
	// trafficBudget, in bytes per second, is a node's share of the SentBytes of its shards from which idle nodes
	// are worth their cost. It is a constant because Link, a probe's round trip, can stay low on a full link.
	// journal/balancer-traffic.md has the measurements.
	trafficBudget = 125e6
)

// GetTrafficUtilization returns the part of its node's trafficBudget that each of the replicaCount replicas of a shard with load uses.
func GetTrafficUtilization(load Load, replicaCount int) float64 {
	return load.estimateSentBytes() / float64(replicaCount) / trafficBudget
}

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
