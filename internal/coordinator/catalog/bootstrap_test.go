package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func TestFoundingWaitsForAllCoordinators(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startNode(1, cluster.RoleCoordinator)
	c.startNode(2, cluster.RoleCoordinator)
	c.RunFor(20 * time.Second)
	require.Empty(t, c.states)

	last := c.startNode(3, cluster.RoleCoordinator)
	c.waitUntil("node 3 is registered", last.client.IsRegistered)
	require.Len(t, last.view.GetState().Shards[0].Founders, 3)
	require.Equal(t, domain.Revision(1), c.allocateRevision(last, 0))
}

func TestSingleCoordinatorFoundsAndRestarts(t *testing.T) {
	c := newTestCluster(t, 1)
	c.coordinators = []domain.NodeID{1}
	gateway := c.startCluster()
	before := c.allocateRevision(gateway, 1)
	c.startNode(1, cluster.RoleCoordinator)
	require.Greater(t, c.allocateRevision(gateway, 1), before)
}

func TestCrashesDuringFoundingYieldOneCluster(t *testing.T) {
	for seed := range uint64(12) {
		c := newTestCluster(t, seed)
		c.otherNodes = []domain.NodeID{10}
		c.degradeNetwork()
		for _, id := range c.coordinators {
			c.startNode(id, cluster.RoleCoordinator)
		}
		for range 10 {
			c.RunFor(c.DrawDuration(0, 100*time.Millisecond))
			c.startNode(c.coordinators[c.Random.IntN(3)], cluster.RoleCoordinator)
		}
		gateway := c.startNode(10, cluster.RoleGateway)
		c.allocateRevision(gateway, 1)
		for key := range c.states {
			require.Equal(t, gateway.view.GetState().ClusterID, key.ClusterID, "seed %d", seed)
		}
	}
}

func TestEmptyCoordinatorsDoNotFoundSecondCluster(t *testing.T) {
	for name, test := range map[string]struct {
		erased     []domain.NodeID
		otherNodes []domain.NodeID
		isPolling  bool
	}{
		"one coordinator remains":        {erased: []domain.NodeID{1, 2}},
		"a configured node remains":      {erased: []domain.NodeID{1, 2, 3}, otherNodes: []domain.NodeID{20}},
		"an unconfigured node is active": {erased: []domain.NodeID{1, 2, 3}, isPolling: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.otherNodes = test.otherNodes
			c.addShards(c.startCluster())
			c.eraseDisk(10)
			c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
				_, isProbe := message.(*probeRequest)
				_, isProbeReply := message.(*probeReply)
				return test.isPolling || isProbe || isProbeReply
			}
			c.startNode(20, cluster.RoleStorage)
			for _, id := range test.erased {
				c.eraseDisk(id)
			}
			for _, id := range test.erased {
				c.startNode(id, cluster.RoleCoordinator)
			}
			c.RunFor(30 * time.Second)
			for _, id := range test.erased {
				require.Nil(t, c.nodes[id].client.bootstrapper.founding)
				require.Nil(t, c.nodes[id].client.machine)
			}
		})
	}
}

func TestNodeRefusesAnotherCluster(t *testing.T) {
	c := newTestCluster(t, 1)
	c.addShards(c.startCluster())
	c.crashNode(20)
	for _, id := range []domain.NodeID{1, 2, 3, 10} {
		c.eraseDisk(id)
	}
	c.RunFor(time.Second) // A message of the first cluster that is still in flight would prevent the founding.
	gateway := c.startCluster()

	storage := c.startNode(20, cluster.RoleStorage)
	c.RunFor(10 * time.Second)
	require.ErrorIs(t, storage.HaltError, ErrForeignCluster)
	c.eraseDisk(20)
	require.Zero(t, storage.view.GetState().Version)
	require.Nil(t, gateway.view.GetState().FindNode(20))
}

func TestNodeRegistersNewDiskAndStaysRemoved(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	c.waitUntil("node 20 is registered", c.startNode(20, cluster.RoleStorage).client.IsRegistered)
	c.executeCommand(gateway, catalogstate.SetNodeDraining{Node: 20, IsDraining: true})

	c.eraseDisk(20)
	storage := c.startNode(20, cluster.RoleStorage)
	c.waitUntil("the new disk is registered", storage.client.IsRegistered)
	require.Equal(t, storage.disk.disk, storage.view.GetState().FindNode(20).Disk)
	require.True(t, storage.view.GetState().FindNode(20).IsDraining)

	c.executeCommand(gateway, catalogstate.RemoveNode{Node: 20})
	c.RunFor(5 * time.Second)
	require.Nil(t, gateway.view.GetState().FindNode(20))
}

func TestNodeJoinsThroughReplacedCoordinator(t *testing.T) {
	c := newTestCluster(t, 1)
	c.coordinators = []domain.NodeID{1}
	gateway := c.startCluster()
	c.waitUntil("node 2 is registered", c.startNode(2, cluster.RoleCoordinator).client.IsRegistered)
	before := c.allocateRevision(gateway, 1)
	c.replaceReplica(gateway, 1, 2)
	c.waitUntil("node 1 has deleted its replica", func() bool { return c.nodes[1].client.machine == nil })

	storage := c.startNode(20, cluster.RoleStorage)
	c.waitUntil("node 20 is registered", storage.client.IsRegistered)
	require.Greater(t, c.allocateRevision(storage, 1), before)
}

func TestFoundingWaitsForAllStorageNodes(t *testing.T) {
	c := newTestCluster(t, 1)
	c.otherNodes = []domain.NodeID{20, 21}
	for _, id := range c.coordinators {
		c.startNode(id, cluster.RoleCoordinator)
	}
	c.startNode(20, cluster.RoleStorage)
	c.RunFor(5 * time.Minute)
	require.Empty(t, c.states)
	c.waitUntil("node 21 is registered", c.startNode(21, cluster.RoleStorage).client.IsRegistered)
}

func TestFormerGatewayPreventsFoundingOnlyWhileItRuns(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startCluster()
	c.otherNodes = []domain.NodeID{10}
	for _, id := range c.coordinators {
		c.eraseDisk(id)
	}
	for _, id := range c.coordinators {
		c.startNode(id, cluster.RoleCoordinator).client.options.DisklessNodes = c.otherNodes
	}
	c.RunFor(30 * time.Second)
	require.Nil(t, c.nodes[1].client.bootstrapper.founding)
	c.eraseDisk(10)
	c.waitUntil("node 1 is registered", c.nodes[1].client.IsRegistered)
}

// Node 20 reaches all coordinators with the ID of the former cluster, and is then emptied or stopped for good.
func TestFormerNodePreventsFoundingOnlyWhileItReports(t *testing.T) {
	for _, isListed := range []bool{false, true} {
		c := newTestCluster(t, 1)
		c.addShards(c.startCluster())
		c.eraseDisk(10)
		if isListed {
			c.otherNodes = []domain.NodeID{20}
		}
		for _, id := range c.coordinators {
			c.eraseDisk(id)
		}
		for _, id := range c.coordinators {
			c.startNode(id, cluster.RoleCoordinator)
		}
		c.RunFor(30 * time.Second)
		require.Nil(t, c.nodes[1].client.bootstrapper.founding)
		if c.eraseDisk(20); isListed {
			c.RunFor(30 * time.Second)
			require.Nil(t, c.nodes[1].client.bootstrapper.founding, "a silent storage node may have data")
			c.startNode(20, cluster.RoleStorage)
		}
		c.waitUntil("node 1 is registered", c.nodes[1].client.IsRegistered)
	}
}

// Each round of probes waits for the stopped gateway 10, after node 20 has reported its cluster.
func TestPausedFounderKeepsTheRepliesOfItsRound(t *testing.T) {
	c := newTestCluster(t, 1)
	c.addShards(c.startCluster())
	c.otherNodes = []domain.NodeID{10, 20}
	c.nodes[10].Pause(time.Hour)
	c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
		_, isProbeReply := message.(*probeReply)
		return from != 20 || isProbeReply
	}
	for _, id := range c.coordinators {
		c.eraseDisk(id)
	}
	for _, id := range c.coordinators {
		c.startNode(id, cluster.RoleCoordinator).client.options.DisklessNodes = []domain.NodeID{10}
	}
	for range 5 {
		c.RunFor(time.Second + probeTimeout/2)
		c.nodes[1].Pause(reportTimeout + time.Second)
		c.RunFor(reportTimeout + time.Second)
	}
	require.Nil(t, c.nodes[1].client.bootstrapper.founding)
}

func TestFounderHearsNodesBeyondTheProbeTimeout(t *testing.T) {
	const roundTrip = 3 * probeTimeout
	c := newTestCluster(t, 1)
	c.GetExtraDelay = func(domain.NodeID, domain.NodeID, wire.Message) time.Duration { return roundTrip / 2 }
	for _, id := range c.coordinators {
		c.startNode(id, cluster.RoleCoordinator)
	}
	c.RunFor(15 * time.Second)
	require.NotNil(t, c.nodes[1].client.bootstrapper.founding)
}
