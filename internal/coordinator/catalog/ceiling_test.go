package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

func TestRestartsDoNotOutrunTheRestoreFloor(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway, restoreTime := c.startCluster(), time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	for index := range 12 {
		c.startNode(c.coordinators[index%3], cluster.RoleCoordinator)
		c.RunFor(time.Second)
	}
	revision := c.allocateRevision(gateway, 1)
	require.Less(t, cluster.ComputeRevisionFloor(0, restoreTime)+revision, cluster.ComputeRevisionFloor(0, restoreTime.Add(c.GetTime())))
}

func TestCeilingHeadroomFollowsTheLoad(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	for range 100 {
		c.allocateRevision(gateway, 200_000)
	}
	c.RunFor(5 * time.Second)
	revision := c.allocateRevision(gateway, 0)
	require.Greater(t, gateway.view.GetState().Sequencer.Ceiling, revision+revision/8)
}
