package harness

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestClusterKeepsDataThroughFaults(t *testing.T) {
	SkipOnEtcd(t)
	const key = "/registry/configmaps/default/example"
	cluster := StartCluster(t, ClusterOptions{ShardCount: 2})
	client := NewClient(t, cluster.Endpoints)
	status := cluster.GetStatus(t)
	for _, role := range []string{RoleCoordinator, RoleStorage, RoleGateway} {
		require.NotEmpty(t, status.GetNodesWithRole(role), "nodes with role %s", role)
	}
	shardIDs := status.GetShardIDsOfKeys(key)
	require.Len(t, shardIDs, 1)
	shardID := shardIDs[0]

	for _, fault := range []struct {
		name   string
		inject func(t *testing.T, leader uint64)
	}{
		{"KillLeader", func(t *testing.T, leader uint64) {
			cluster.KillNode(t, leader)
			cluster.WaitForLeader(t, shardID, leader)
			cluster.StartNode(t, leader)
		}},
		{"PauseLeader", func(t *testing.T, leader uint64) {
			cluster.PauseNode(t, leader)
			cluster.WaitForLeader(t, shardID, leader)
			cluster.ResumeNode(t, leader)
		}},
		{"RestartCluster", func(t *testing.T, _ uint64) { cluster.Restart(t) }},
		{"CrashCluster", func(t *testing.T, _ uint64) {
			cluster.Crash(t)
			cluster.Start(t)
		}},
	} {
		t.Run(fault.name, func(t *testing.T) {
			written, err := client.Put(NewContext(t), key, fault.name)
			require.NoError(t, err)
			fault.inject(t, cluster.WaitForLeader(t, shardID))
			WaitUntil(t, "the key is readable", func() error {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				read, err := client.Get(ctx, key)
				if err == nil {
					require.Len(t, read.Kvs, 1)
					assert.Equal(t, fault.name, string(read.Kvs[0].Value))
					assert.Equal(t, written.Header.Revision, read.Kvs[0].ModRevision)
				}
				return err
			})
		})
	}
}
