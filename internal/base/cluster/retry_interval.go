package cluster

import "time"

// GetMinRetryInterval returns the time between two attempts of a request that each of nodeCount nodes may repeat to the same
// recipient. That recipient then gets about 1,000 a second, whatever the size of the cluster.
func GetMinRetryInterval(nodeCount int) time.Duration {
	return time.Duration(nodeCount) * time.Millisecond
}
