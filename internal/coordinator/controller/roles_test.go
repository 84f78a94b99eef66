package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func (c *testCluster) restartAsStorageNode(id domain.NodeID) {
	c.stopNode(id)
	c.options.Nodes[id-1].Roles = []cluster.Role{cluster.RoleStorage}
	c.startNode(id)
	c.RunFor(5 * time.Second)
}

func TestCatalogReplicaWithoutTheRoleRunsASequencerMember(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.restartAsStorageNode(2)
	problems := c.GetStatus().Problems
	c.stopNode(3)
	c.putKey(podKey, 10)
	require.Contains(t, fmt.Sprint(problems), "node 2, which lacks the coordinator role")
}

func TestCatalogLeaderWithoutTheRoleRunsAController(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.restartAsStorageNode(2)
	c.restartAsStorageNode(3)
	c.stopNode(4)
	c.RunFor(5 * time.Second)
	require.Contains(t, []domain.NodeID{2, 3}, c.GetStatus().Catalog.Leader)
}
