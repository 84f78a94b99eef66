package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartedNodeOpensItsReplicasAtTheSameTime(t *testing.T) {
	const shardCount, maxOpenDuration = 8, time.Second
	c := startCluster(t, shardCount, 3)
	c.stopNode(firstStorageID)
	c.MaxBackgroundTime = maxOpenDuration
	c.startNode(firstStorageID)
	isOpen := func() bool { return len(c.nodes[firstStorageID].Host.ListGroups()) == shardCount }
	require.True(t, c.RunUntil(2*maxOpenDuration, isOpen))
	c.MaxBackgroundTime = time.Millisecond
	c.waitUntilHealthy()
}
