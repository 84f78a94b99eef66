package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func TestRestartsDoNotOutrunTheRestoreFloor(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	for index := range 12 {
		c.startNode(c.coordinators[index%3], cluster.RoleCoordinator)
		c.RunFor(time.Second)
	}
	revision := c.allocateRevision(gateway, 1)
	require.Less(t, revision, cluster.CountRevisions(c.GetTime()))
}

// startRestoredCluster returns a gateway, and a function that checks the ceiling against the time since the restore.
func startRestoredCluster(t *testing.T, c *testCluster) (gateway *testNode, checkCeiling func()) {
	const floor = 1 << 48
	gateway = c.startCluster()
	c.RunFor(time.Minute) // The time before the restore gives no credit.
	restoreTime := c.GetTime()
	c.runTask(gateway, func(task *eventloop.Task) {
		for _, command := range []catalogstate.Command{catalogstate.BeginIngest{ID: 1}, catalogstate.ReserveRevisions{Through: floor}, catalogstate.FinishIngest{ID: 1, HistoryFloor: floor}} {
			_, err := gateway.client.Execute(task, command)
			require.NoError(t, err)
		}
		task.Wait(func(resolve func()) { gateway.client.options.Sequencer.Advance(floor, resolve) })
	})
	return gateway, func() {
		limit := floor + cluster.CountRevisions(c.GetTime()-restoreTime+cluster.FloorDelay-cluster.ClockTolerance)
		require.LessOrEqual(t, gateway.view.GetState().Sequencer.Ceiling, limit)
	}
}

func TestRestoredClusterDoesNotOutrunTheClock(t *testing.T) {
	for seed := range uint64(5) {
		c := newTestCluster(t, seed)
		gateway, checkCeiling := startRestoredCluster(t, c)
		for index := range 200 {
			if index%20 == 19 {
				c.startNode(c.coordinators[index%3], cluster.RoleCoordinator)
			}
			c.allocateRevision(gateway, 100_000)
			checkCeiling()
		}
	}
}

func TestRestoredClusterAllocatesAMillionWritesPerSecond(t *testing.T) {
	const writesPerSecond, batchSize, seconds = 1_000_000, 10_000, 10
	c := newTestCluster(t, 1)
	gateway, checkCeiling := startRestoredCluster(t, c)
	startTime := c.GetTime()
	for range seconds * writesPerSecond / batchSize {
		c.allocateRevision(gateway, batchSize)
	}
	require.Less(t, c.GetTime()-startTime, seconds*time.Second)
	c.RunFor(time.Second)
	checkCeiling()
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

// A client can pass the first counter of one member to another member, whose view lacks that start.
func TestRestartsOfAnUnusedClusterKeepAllGaps(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			const restartCount = 4
			c := newTestCluster(t, seed)
			gateway := c.startCluster()
			c.RunFor(time.Second)
			c.DelayRate, c.MaxDelay = 0.2, 20*time.Millisecond
			for range restartCount {
				for _, id := range c.coordinators {
					c.startNode(id, cluster.RoleCoordinator)
				}
				for deadline := c.GetTime() + 3*time.Second; c.GetTime() < deadline; {
					c.allocateRevision(gateway, 0)
				}
			}
			state := c.waitForLeader().view.GetState().Sequencer
			require.NotZero(t, state.Gap)
			require.Len(t, state.RestartGaps, restartCount*len(c.coordinators))
		})
	}
}

func TestOnlyARaiseAtTheCurrentCeilingRemovesTheGaps(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway, leader := c.startCluster(), c.waitForLeader()
	c.RunFor(time.Second)
	raiseKnownCeiling := func() cluster.Sequencer {
		c.runTask(gateway, func(task *eventloop.Task) {
			known := gateway.view.GetState().Sequencer
			require.NoError(t, gateway.client.RaiseCeiling(task, known.Epoch, known.Ceiling, false))
		})
		return gateway.view.GetState().Sequencer
	}
	c.startNode(leader.Loop.ID%3+1, cluster.RoleCoordinator)
	c.waitUntil("the member has started", func() bool { return len(leader.view.GetState().Sequencer.RestartGaps) > 0 })
	started := leader.view.GetState().Sequencer
	require.Less(t, gateway.view.GetState().Sequencer.Ceiling, started.Ceiling)
	require.Equal(t, started, raiseKnownCeiling())

	raised := raiseKnownCeiling()
	require.Greater(t, raised.Ceiling, started.Ceiling)
	require.Zero(t, raised.Gap)
	require.Empty(t, raised.RestartGaps)
}
