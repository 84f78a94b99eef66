package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestSoleCoordinatorAsksNoDrainedStorageNode(t *testing.T) {
	roles, n := []cluster.Role{cluster.RoleStorage}, &Node{View: cluster.NewView(), self: cluster.Node{ID: 4}}
	n.View.Publish(&cluster.State{
		Version: 1, Routing: keyspace.Table{{Shard: 1}},
		Nodes: []cluster.Node{{ID: 1, Roles: roles}, {ID: 2, Roles: roles, IsDraining: true}, {ID: 3, Roles: roles, IsDraining: true}},
		Shards: []cluster.Shard{
			{ID: domain.CatalogShard, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, 4)}}},
			{ID: 1, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, 2)}}},
		},
	})
	require.Equal(t, []domain.NodeID{1, 2}, n.getWitnesses().StorageNodes)
}

// The state may be that of a snapshot, after which the nodes have joined again.
func TestSoleNodeAwaitsTheRetiredNodesOfItsClusterFile(t *testing.T) {
	roles := []cluster.Role{cluster.RoleCoordinator, cluster.RoleStorage}
	nodes := []cluster.Node{{ID: 1, Roles: roles}, {ID: 2, Roles: roles, IsDraining: true}, {ID: 3, Roles: roles}}
	n := &Node{View: cluster.NewView(), self: nodes[0], options: Options{Nodes: nodes}}
	n.View.Publish(&cluster.State{
		Version: 1, Routing: keyspace.Table{{Shard: 1}}, Nodes: nodes[:2], RemovedNodes: []domain.NodeID{3},
		Shards: []cluster.Shard{{ID: domain.CatalogShard, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, 1)}}}},
	})
	require.Equal(t, []domain.NodeID{2, 3}, n.getWitnesses().UnlistedNodes)
}
