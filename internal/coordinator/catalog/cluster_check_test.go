package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func TestNodesWithForeignDisksHaltAndNoOtherNodeDoes(t *testing.T) {
	for name, test := range map[string]struct {
		coordinators, foreign []domain.NodeID
		// keepsRunning leaves the other nodes running. Otherwise they restart together with the foreign ones.
		keepsRunning, expectsHalt bool
	}{
		"a storage node":                 {coordinators: []domain.NodeID{1, 2, 3}, foreign: []domain.NodeID{20}, expectsHalt: true},
		"a coordinator":                  {coordinators: []domain.NodeID{1, 2, 3}, foreign: []domain.NodeID{1}, expectsHalt: true},
		"a majority of the coordinators": {coordinators: []domain.NodeID{1, 2, 3}, foreign: []domain.NodeID{1, 2}, expectsHalt: true},
		"the only coordinator":           {coordinators: []domain.NodeID{1}, foreign: []domain.NodeID{1}, expectsHalt: true},
		"all storage nodes":              {coordinators: []domain.NodeID{1, 2, 3}, foreign: []domain.NodeID{20, 21, 22}},
		"a majority of all disks":        {coordinators: []domain.NodeID{1, 2, 3}, foreign: []domain.NodeID{1, 2, 20, 21}, keepsRunning: true},
	} {
		t.Run(name, func(t *testing.T) {
			var clusters [2]*testCluster
			for index := range clusters {
				c := newTestCluster(t, uint64(index))
				c.coordinators, c.otherNodes, clusters[index] = test.coordinators, []domain.NodeID{20, 21, 22}, c
				c.startCluster()
				for _, id := range c.otherNodes {
					c.startNode(id, cluster.RoleStorage)
				}
				c.RunFor(3 * time.Second)
			}
			c, other := clusters[0], clusters[1]
			clusterID, ownNodes := c.nodes[10].Loop.GetClusterID(), map[domain.NodeID]*testNode{}
			for _, id := range test.foreign {
				c.crashNode(id)
				other.crashNode(id)
				ownNodes[id], c.nodes[id] = c.nodes[id], other.nodes[id]
			}
			all := slices.Concat(c.coordinators, c.otherNodes, []domain.NodeID{10})
			for _, id := range all {
				if !test.keepsRunning || ownNodes[id] != nil {
					c.startNode(id, c.nodes[id].role)
				}
			}
			c.RunFor(10 * time.Second)

			for _, id := range all {
				if ownNodes[id] != nil && test.expectsHalt {
					require.ErrorIs(t, c.nodes[id].HaltError, ErrForeignCluster, "node %d", id)
				} else {
					require.NoError(t, c.nodes[id].HaltError, "node %d", id)
				}
			}
			for _, id := range test.foreign {
				c.crashNode(id)
				c.nodes[id] = ownNodes[id]
				c.startNode(id, ownNodes[id].role)
			}
			c.executeCommand(c.nodes[10], catalogstate.SetNodeDraining{Node: 20, IsDraining: true})
			require.Equal(t, clusterID, c.nodes[10].view.GetState().ClusterID)
		})
	}
}

func TestNodeDoesNotJoinAMinorityOfTheCoordinators(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startCluster()
	c.crashNode(2)
	c.crashNode(3)
	storage := c.startNode(20, cluster.RoleStorage)
	c.RunFor(20 * time.Second)
	require.Zero(t, storage.Loop.GetClusterID())
	c.startNode(2, cluster.RoleCoordinator)
	c.waitUntil("node 20 is registered", storage.client.IsRegistered)
}

func TestMajorityOfAReplacedClusterHalts(t *testing.T) {
	c := newTestCluster(t, 1)
	c.otherNodes = []domain.NodeID{20}
	formerID := c.startCluster().Loop.GetClusterID()
	recoveredID := cluster.DeriveClusterID(cluster.DeriveClusterID(formerID, 3, time.Time{}), 5, time.Time{})
	require.False(t, cluster.IsReplacedCluster(recoveredID, formerID))
	c.crashNode(20)
	c.nodes[20].disk.values[membershipKey] = catalogstate.EncodeVersioned(&membershipRecord{ClusterID: recoveredID})
	c.eraseDisk(10)
	for _, id := range []domain.NodeID{20, 1, 2, 3} {
		c.startNode(id, c.nodes[id].role)
	}
	c.RunFor(10 * time.Second)
	require.NoError(t, c.nodes[20].HaltError)
	for _, id := range c.coordinators {
		require.ErrorIs(t, c.nodes[id].HaltError, ErrForeignCluster)
		c.eraseDisk(id)
	}
}
