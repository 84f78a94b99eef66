package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const witnessQueryKind = 42

// startClusterWithSpareCoordinator also returns the catalog's followers.
func startClusterWithSpareCoordinator(t *testing.T) (c *testCluster, spare domain.NodeID, followers []domain.NodeID) {
	c = startCluster(t, 1, 3)
	spare = c.startNewNode(cluster.RoleCoordinator, "zone-3")
	c.RunFor(3 * time.Second)
	group := c.GetStatus().Catalog
	return c, spare, slices.DeleteFunc(group.Replicas, func(id domain.NodeID) bool { return id == group.Leader })
}

func (c *testCluster) hasCatalogReplica(id domain.NodeID) bool {
	return c.nodes[gatewayID].View.GetState().FindShard(domain.CatalogShard).HasReplicaOn(id)
}

func TestCatalogCommitsWithoutAVoterAndTheSuccessorOfAnother(t *testing.T) {
	c, spare, followers := startClusterWithSpareCoordinator(t)
	c.stopNode(spare)
	c.stopNode(followers[0])
	c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: followers[1]})
	c.waitUntil("the successor is listed", func() bool { return c.hasCatalogReplica(spare) })
	c.submitCommand(admin.MethodAddShard, admin.AddShardRequest{})
	c.putKey(podKey, 10)
}

func TestSuccessorBecomesAWitnessWhileAnotherCoordinatorIsDown(t *testing.T) {
	c, spare, followers := startClusterWithSpareCoordinator(t)
	c.stopNode(followers[0])
	c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: followers[1]})
	c.waitUntil("the drained coordinator has left", func() bool { return !c.hasCatalogReplica(followers[1]) })
	c.stopNode(followers[1])
	require.Contains(t, c.nodes[gatewayID].View.GetState().ListWitnessCoordinators(), spare)
	c.stopNode(firstStorageID)
	c.startNode(firstStorageID)
	c.waitUntil("a disk passes its check", func() bool { return c.nodes[firstStorageID].Host.GetDisk() != 0 })
}

func TestStatusNamesTheWitnessesThatTheCatalogAwaits(t *testing.T) {
	c, _, absent := startClusterWithSpareCoordinator(t)
	c.stopNode(absent[0])
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		return to != absent[1] || message.GetKind() != witnessQueryKind
	}
	c.RunFor(40 * time.Second)
	require.Contains(t, fmt.Sprint(c.GetStatus().Problems), fmt.Sprint("witnesses ", absent))
}

func TestPredecessorStaysUntilItsSuccessorHasTheLSNs(t *testing.T) {
	c, spare, followers := startClusterWithSpareCoordinator(t)
	c.stopNode(followers[0])
	c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		return from != spare || to != followers[1] || message.GetKind() != witnessQueryKind
	}
	c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: followers[1]})
	c.waitUntil("the successor is a witness", func() bool {
		return slices.Contains(c.nodes[gatewayID].View.GetState().ListWitnessCoordinators(), spare)
	})
	c.RunFor(3 * time.Second)
	c.Filter = nil
	c.waitUntil("the drained coordinator has left", func() bool { return !c.hasCatalogReplica(followers[1]) })
	c.waitUntil("the successor has the LSNs", func() bool { return !c.nodes[spare].Host.IsSuspect() })
}
