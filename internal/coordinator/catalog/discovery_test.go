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

func TestNodeRejoinsAfterAllCoordinatorsWereReplaced(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	storage := c.startNode(20, cluster.RoleStorage)
	c.waitUntil("the storage node is registered", storage.client.IsRegistered)
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != 20 && to != 20 }
	for _, old := range c.coordinators {
		successor := c.startNode(old+3, cluster.RoleCoordinator)
		c.waitUntil("the successor is registered", successor.client.IsRegistered)
		c.replaceReplica(gateway, old, old+3)
		c.waitUntil("the epoch has changed", func() bool { return gateway.view.GetState().Sequencer.Epoch == uint64(old)+1 })
		c.crashNode(old)
	}

	c.Filter = nil
	c.waitUntil("the leader hears from the storage node", func() bool { return c.waitForLeader().client.GetContact(20).HasReport })
	require.Positive(t, c.allocateRevision(storage, 1))
}

func TestSilentCoordinatorsCauseFewQuestionsInALargeCluster(t *testing.T) {
	const firstOtherID, otherNodeCount = 100, 300
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	for id := range domain.NodeID(otherNodeCount) {
		gateway.client.options.OtherNodes = append(gateway.client.options.OtherNodes, firstOtherID+id)
	}
	questionCount := 0
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		if from == gateway.Loop.ID && to >= firstOtherID {
			questionCount++
			require.False(t, gateway.Loop.HasPeer(to), "the prober would measure the link")
		}
		return from != gateway.Loop.ID
	}
	c.RunFor(maxDiscoveryDelay * 2 / 3)
	require.Zero(t, questionCount)
	c.RunFor(maxDiscoveryDelay)
	require.Positive(t, questionCount)
	require.LessOrEqual(t, questionCount, discoveryFanout)
}

func TestFollowerForwardsCallsOfNodeThatCannotReachLeader(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	leader := c.waitForLeader()
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != 10 || to != leader.Loop.ID }
	c.RunFor(10 * time.Second)
	require.Less(t, leader.client.GetContact(10).Silence, 2*HeartbeatInterval)
	require.True(t, leader.client.IsLeader())
	c.executeCommand(gateway, catalogstate.RequestCompaction{Revision: c.allocateRevision(gateway, 1)})
}
