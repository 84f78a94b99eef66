//go:build linux

package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Empty coordinators that reach no other node must not found a new cluster: their volumes may only be unmounted.
func TestClusterOfWipedCoordinatorsCostsTheStorageNodesNothing(t *testing.T) {
	a := &diskFault{testCluster: startCluster(t, clusterOptions{shardCount: diskFaultShardCount, storageNodeCount: 3}), markers: map[string]string{}}
	a.placeMarkers()
	a.writeMarkers()
	killNodes(a.nodes...)
	coordinators, ownDisks := a.listNodes(coordinatorRole), map[*node]string{}
	for _, n := range coordinators {
		ownDisks[n] = n.copyDisk()
		n.wipeDisk()
	}
	startNodes(coordinators...)
	coordinators[0].waitForLog("a new cluster needs all configured coordinators and storage nodes", 1)
	startNodes(excludeNodes(a.nodes, coordinators...)...)
	time.Sleep(longGap)
	for _, n := range a.listNodes(storageRole) {
		require.Error(t, n.checkReadiness())
	}

	killNodes(a.nodes...)
	for n, ownDisk := range ownDisks {
		n.replaceDisk(ownDisk)
	}
	startNodes(a.nodes...)
	a.requireMarkers()
}
