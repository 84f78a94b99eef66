package raftgroup_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func TestMisplacedDatabaseIsRebuilt(t *testing.T) {
	for name, changeOwner := range map[string]func(*testNode, *raftstore.ReplicaRecord){
		"of another shard":   func(n *testNode, record *raftstore.ReplicaRecord) { record.ID = domain.NewReplicaID(2, n.id) },
		"of another cluster": func(n *testNode, _ *raftstore.ReplicaRecord) { n.host.GetWitness().GetOwnLSN().Disk++ },
	} {
		t.Run(name, func(t *testing.T) {
			c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
			targetNode := followers[0]
			record := *targetNode.getStore().FindReplica(testShard)
			other := raftstore.ReplicaRecord{Shard: testShard, ID: record.ID, Generation: 9}
			changeOwner(targetNode, &other)
			// Its applied index fits the target node's log, but it has none of the values.
			misplaced, err := targetNode.getStore().CreateDatabase(other, *targetNode.getGroup().GetAppliedState(), nil)
			require.NoError(t, err)
			require.NoError(t, misplaced.DB.Close())

			disk, path := targetNode.copyDisk(), targetNode.getStore().Files.GetStorePath(record.GetDirectoryName())
			require.NoError(t, disk.RemoveAll(path))
			_, err = vfs.Clone(disk, disk, targetNode.getStore().Files.GetStorePath(other.GetDirectoryName()), path)
			require.NoError(t, err)
			require.NoError(t, c.restartNode(targetNode, disk))
			c.requireRepaired(targetNode, cluster.AlarmDamaged, leader, followers[1])
		})
	}
}

func TestDatabaseWithoutOwnerFileGetsOne(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
	node := followers[0]
	disk, path := node.copyDisk(), node.findDatabaseFile(t, "owner-*")
	require.NoError(t, world.RemoveFile(disk, path))
	require.NoError(t, c.restartNode(node, disk))
	c.waitUntilApplied(node, c.commitEntry(leader, []byte("last")))
	require.Empty(t, node.host.ListAlarms())
	require.Equal(t, path, node.findDatabaseFile(t, "owner-*"))
}

func TestMisplacedDatabaseWithoutOwnerFileIsRebuilt(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
	targetNode := followers[0]
	record, applied := *targetNode.getStore().FindReplica(testShard), *targetNode.getGroup().GetAppliedState()
	other := raftstore.ReplicaRecord{Shard: testShard + 1, ID: domain.NewReplicaID(9, targetNode.id)}
	applied.Voters = []domain.ReplicaID{other.ID}
	misplaced, err := targetNode.getStore().CreateDatabase(other, applied, nil)
	require.NoError(t, err)
	require.NoError(t, misplaced.DB.Close())

	disk, path := targetNode.copyDisk(), targetNode.getStore().Files.GetStorePath(record.GetDirectoryName())
	require.NoError(t, disk.RemoveAll(path))
	_, err = vfs.Clone(disk, disk, targetNode.getStore().Files.GetStorePath(other.GetDirectoryName()), path)
	require.NoError(t, err)
	require.NoError(t, world.RemoveFile(disk, disk.PathJoin(path, targetNode.getStore().GetOwnerFileName(other))))
	require.NoError(t, c.restartNode(targetNode, disk))
	c.requireRepaired(targetNode, cluster.AlarmDamaged, leader, followers[1])
}
