package raftgroup

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func TestMisplacedDatabaseIsRebuilt(t *testing.T) {
	for name, changeOwner := range map[string]func(*Host, *raftstore.ReplicaRecord){
		"of another shard":   func(h *Host, record *raftstore.ReplicaRecord) { record.ID = domain.NewReplicaID(2, h.loop.ID) },
		"of another cluster": func(h *Host, _ *raftstore.ReplicaRecord) { h.witness.GetOwnLSN().Disk++ },
	} {
		t.Run(name, func(t *testing.T) {
			c, leader, followers := startFilledCluster(t, 3, Options{ScrubInterval: noScrub})
			victim := followers[0]
			record := *victim.host.store.FindReplica(testShard)
			other := raftstore.ReplicaRecord{Shard: testShard, ID: record.ID, Generation: 9}
			changeOwner(victim.host, &other)
			// Its applied index fits the victim's log, but it has none of the values.
			misplaced, err := victim.host.store.CreateDatabase(other, *victim.getGroup().GetAppliedState(), nil)
			require.NoError(t, err)
			require.NoError(t, misplaced.DB.Close())

			disk, path := victim.copyDisk(), victim.host.store.Files.GetStorePath(record.GetDirectoryName())
			require.NoError(t, disk.RemoveAll(path))
			_, err = vfs.Clone(disk, disk, victim.host.store.Files.GetStorePath(other.GetDirectoryName()), path)
			require.NoError(t, err)
			require.NoError(t, c.restartNode(victim, disk))
			c.requireRepaired(victim, cluster.AlarmDamaged, leader, followers[1])
		})
	}
}

func TestDatabaseWithoutOwnerFileGetsOne(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, Options{ScrubInterval: noScrub})
	node := followers[0]
	disk, path := node.copyDisk(), node.findDatabaseFile(t, "owner-*")
	require.NoError(t, world.RemoveFile(disk, path))
	require.NoError(t, c.restartNode(node, disk))
	c.waitUntilApplied(node, c.commitEntry(leader, []byte("last")))
	require.Empty(t, node.host.ListAlarms())
	require.Equal(t, path, node.findDatabaseFile(t, "owner-*"))
}

func TestMisplacedDatabaseWithoutOwnerFileIsRebuilt(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, Options{ScrubInterval: noScrub})
	victim := followers[0]
	record, applied := *victim.host.store.FindReplica(testShard), *victim.getGroup().GetAppliedState()
	other := raftstore.ReplicaRecord{Shard: testShard + 1, ID: domain.NewReplicaID(9, victim.host.loop.ID)}
	applied.Voters = []domain.ReplicaID{other.ID}
	misplaced, err := victim.host.store.CreateDatabase(other, applied, nil)
	require.NoError(t, err)
	require.NoError(t, misplaced.DB.Close())

	disk, path := victim.copyDisk(), victim.host.store.Files.GetStorePath(record.GetDirectoryName())
	require.NoError(t, disk.RemoveAll(path))
	_, err = vfs.Clone(disk, disk, victim.host.store.Files.GetStorePath(other.GetDirectoryName()), path)
	require.NoError(t, err)
	require.NoError(t, world.RemoveFile(disk, disk.PathJoin(path, victim.host.store.GetOwnerFileName(other))))
	require.NoError(t, c.restartNode(victim, disk))
	c.requireRepaired(victim, cluster.AlarmDamaged, leader, followers[1])
}
