package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func TestLeaderChangesDoNotDelayTheTimeline(t *testing.T) {
	c := newTestCluster(t, 1)
	revision := c.allocateRevision(c.startCluster(), 1)
	c.RunFor(maxSampleInterval + time.Second)
	sampledTime := c.GetTime()
	for range 3 {
		c.RunFor(maxSampleInterval * 3 / 4)
		c.startNode(c.waitForLeader().Loop.ID, cluster.RoleCoordinator)
	}
	laterRevision := c.allocateRevision(c.nodes[10], 1)
	c.RunFor(maxSampleInterval)
	found := c.waitForLeader().client.FindRevision(c.GetTime() - sampledTime)
	require.GreaterOrEqual(t, found, revision)
	require.Less(t, found, laterRevision)
}

func TestTimeDuringAnIngestHasNoRevision(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	c.executeCommand(gateway, catalogstate.BeginIngest{ID: 1})
	c.allocateRevision(gateway, 1)
	c.RunFor(time.Minute)
	revision := c.allocateRevision(gateway, 1)
	c.RunFor(5 * time.Second)
	c.executeCommand(gateway, catalogstate.FinishIngest{ID: 1, Revision: revision})
	c.RunFor(2 * time.Second)
	leader := c.waitForLeader().client
	require.Zero(t, leader.FindRevision(30*time.Second))
	require.Zero(t, leader.FindRevision(3*time.Second))
	require.GreaterOrEqual(t, leader.FindRevision(time.Second), revision)
}
