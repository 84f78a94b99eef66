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
			victim := followers[0]
			record := *victim.getStore().FindReplica(testShard)
			other := raftstore.ReplicaRecord{Shard: testShard, ID: record.ID, Generation: 9}
			changeOwner(victim, &other)
			// Its applied index fits the victim's log, but it has none of the values.
			misplaced, err := victim.getStore().CreateDatabase(other, *victim.getGroup().GetAppliedState(), nil)
			require.NoError(t, err)
			require.NoError(t, misplaced.DB.Close())

			disk, path := victim.copyDisk(), victim.getStore().Files.GetStorePath(record.GetDirectoryName())
			require.NoError(t, disk.RemoveAll(path))
			_, err = vfs.Clone(disk, disk, victim.getStore().Files.GetStorePath(other.GetDirectoryName()), path)
			require.NoError(t, err)
			require.NoError(t, c.restartNode(victim, disk))
			c.requireRepaired(victim, cluster.AlarmDamaged, leader, followers[1])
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
	victim := followers[0]
	record, applied := *victim.getStore().FindReplica(testShard), *victim.getGroup().GetAppliedState()
	other := raftstore.ReplicaRecord{Shard: testShard + 1, ID: domain.NewReplicaID(9, victim.id)}
	applied.Voters = []domain.ReplicaID{other.ID}
	misplaced, err := victim.getStore().CreateDatabase(other, applied, nil)
	require.NoError(t, err)
	require.NoError(t, misplaced.DB.Close())

	disk, path := victim.copyDisk(), victim.getStore().Files.GetStorePath(record.GetDirectoryName())
	require.NoError(t, disk.RemoveAll(path))
	_, err = vfs.Clone(disk, disk, victim.getStore().Files.GetStorePath(other.GetDirectoryName()), path)
	require.NoError(t, err)
	require.NoError(t, world.RemoveFile(disk, disk.PathJoin(path, victim.getStore().GetOwnerFileName(other))))
	require.NoError(t, c.restartNode(victim, disk))
	c.requireRepaired(victim, cluster.AlarmDamaged, leader, followers[1])
}
