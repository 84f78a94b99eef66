package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestPauseOfTheCoordinatorsIsNoFailureOfOtherNodes(t *testing.T) {
	c := startCluster(t, 1, 3)
	for id := domain.NodeID(gatewayID + 1); id < firstStorageID; id++ {
		c.processes[id].Pause(7 * time.Second)
	}
	c.Filter = func(from, _ domain.NodeID, _ wire.Message) bool { return from < firstStorageID } // Their connections have timed out.
	c.RunFor(7*time.Second + 600*time.Millisecond)
	c.Filter = nil
	c.RunFor(3 * time.Second)
	for _, node := range c.GetStatus().Nodes[firstStorageID-1:] {
		require.Zero(t, node.FailureCount, "node %d", node.ID)
	}
}

func TestEarlierFailuresHideNoLaterOne(t *testing.T) {
	c := startCluster(t, 1, 3)
	for lastID := firstStorageID + 1; lastID < firstStorageID+3; lastID++ {
		isCutOff := func(node domain.NodeID) bool { return node >= firstStorageID && node <= domain.NodeID(lastID) }
		c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return !isCutOff(from) && !isCutOff(to) }
		c.RunFor(6500 * time.Millisecond)
	}
	c.Filter = nil
	c.RunFor(10 * time.Second)
	for _, node := range c.GetStatus().Nodes {
		if node.ID == firstStorageID+2 {
			require.Positive(t, node.FailureCount)
		}
	}
}

func TestPartitionOfTheCoordinatorsIsNoFailureOfOtherNodes(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		return (from < firstStorageID) == (to < firstStorageID)
	}
	c.RunFor(7 * time.Second)
	c.Filter = nil
	c.RunFor(10 * time.Second)
	for _, node := range c.GetStatus().Nodes {
		require.Zero(t, node.FailureCount, "node %d", node.ID)
	}
}
