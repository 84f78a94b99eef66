package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestDrainedStorageNodeIsNoWitness(t *testing.T) {
	roles, n := []cluster.Role{cluster.RoleStorage}, &Node{View: cluster.NewView()}
	n.View.Publish(&cluster.State{
		Version: 1, Routing: keyspace.Table{{Shard: 1}},
		Nodes:  []cluster.Node{{ID: 1, Roles: roles}, {ID: 2, Roles: roles, IsDraining: true}, {ID: 3, Roles: roles, IsDraining: true}},
		Shards: []cluster.Shard{{ID: 1, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, 2)}}}},
	})
	require.Equal(t, []domain.NodeID{1, 2}, n.getWitnesses().StorageNodes)
}
