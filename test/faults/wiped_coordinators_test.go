//go:build linux

package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Empty coordinators that reach no other node found a new cluster, as if their volumes were not mounted.
func TestClusterOfWipedCoordinatorsCostsTheStorageNodesNothing(t *testing.T) {
	a := &accident{testCluster: startCluster(t, clusterOptions{shardCount: accidentShardCount, storageNodeCount: 3}), markers: map[string]string{}}
	a.placeMarkers()
	a.writeMarkers()
	killNodes(a.nodes...)
	coordinators, ownDisks := a.listNodes(coordinatorRole), map[*node]string{}
	for _, n := range coordinators {
		ownDisks[n] = n.copyDisk()
		n.wipeDisk()
	}
	startNodes(coordinators...)
	coordinators[0].waitForLog("founding a cluster", 1)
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
