package raftgroup_test

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const successorShard = testShard + 1

func (testMachine) AdoptSeed([]byte) (bool, error) { return false, nil }
func (testMachine) HasStoredSpans() bool           { return false }

// recoverWithPowerLoss replaces a group of one replica, and cuts the power after eventCount events. It checks
// that the group's last entry is in the successor or else preserved, and reports whether the recovery had ended before.
func recoverWithPowerLoss(t *testing.T, isSource bool, eventCount int) (hadEnded bool) {
	c := startCluster(t, 1, rafthost.Options{OpenDetachedMachine: func(domain.ShardID, *engine.DB, []byte) (raftstore.DetachedMachine, error) { return testMachine{}, nil }})
	node, _ := c.waitForLeader(c.nodes)
	key, founder := fmt.Appendf(nil, "%010d", c.commitEntry(node, []byte("last"))), domain.NewReplicaID(2, node.id)
	state := &cluster.State{
		Version: 1, Recoveries: []cluster.Recovery{{Shard: testShard, Successor: successorShard}},
		Shards: []cluster.Shard{{ID: successorShard, Replicas: []cluster.Replica{{ID: founder, Disk: node.host.GetDisk()}}, Founders: []domain.ReplicaID{founder}}},
	}
	if isSource {
		state.Recoveries[0].Source = c.founders[0]
	}
	hasEnded := func() bool {
		group := node.host.FindGroup(successorShard)
		names, _ := node.getStore().Files.ListNames(node.getStore().Files.GetStorePath(""), raftstore.ReplicaPrefix)
		return group != nil && group.IsLeader() && len(node.getStore().ListReplicas()) == 1 && len(names) == 1
	}
	node.Run(func() { node.host.Reconcile(state) })
	require.Nil(t, node.getGroup(), "a replaced replica must stop at once")
	c.waitUntil("the power loss is due", func() bool {
		eventCount--
		return eventCount < 0
	})
	hadEnded = hasEnded()
	require.NoError(t, c.restartNode(node, node.copyDisk()))
	node.Run(func() { node.host.Reconcile(state) })
	c.waitUntil("the recovery has ended", hasEnded)

	db := node.host.FindGroup(successorShard).GetDatabase().DB
	forks, err := node.getStore().Files.ListNames(testDirectory, forkPrefix)
	require.NoError(t, err)
	require.Equal(t, isSource, len(forks) == 0)
	if !isSource {
		db, err = engine.Open(testDirectory+"/"+forks[0], &engine.Options{FS: node.disk, ReadOnly: true}, engine.NewPool(0))
		require.NoError(t, err)
		defer func() { require.NoError(t, db.Close()) }()
	}
	value, err := engine.ReadValue(db, key)
	require.NoError(t, err)
	require.Equal(t, "last", string(value))
	return hadEnded
}

func TestRecoverySurvivesAPowerLossAtEveryStep(t *testing.T) {
	for _, isSource := range []bool{true, false} {
		eventCount := 0
		for !recoverWithPowerLoss(t, isSource, eventCount) {
			eventCount++
		}
		require.Positive(t, eventCount)
		t.Logf("is_source %t: %d steps", isSource, eventCount)
	}
}

func TestReplacedReplicaStaysUntilTheSuccessorHasData(t *testing.T) {
	c := startCluster(t, 1, rafthost.Options{OpenDetachedMachine: func(domain.ShardID, *engine.DB, []byte) (raftstore.DetachedMachine, error) { return testMachine{}, nil }})
	node, _ := c.waitForLeader(c.nodes)
	c.commitEntry(node, []byte("not in the source"))
	lostNode := node.id + 1
	state := &cluster.State{
		Version: 1, Recoveries: []cluster.Recovery{{Shard: testShard, Successor: successorShard, Source: domain.NewReplicaID(2, lostNode), SourceTerm: 9, SourceIndex: 2}},
		Shards: []cluster.Shard{{ID: successorShard, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(3, lostNode)}}}},
	}
	node.Run(func() { node.host.Reconcile(state) })
	c.RunFor(5 * raftgroup.DeletionQueryTimeout)
	require.NotNil(t, node.getStore().FindReplica(testShard))
}

func TestSourceWithLaterEntriesFoundsTheSuccessorOnlyAlone(t *testing.T) {
	for _, hasOtherHolder := range []bool{false, true} {
		c := startCluster(t, 1, rafthost.Options{OpenDetachedMachine: func(domain.ShardID, *engine.DB, []byte) (raftstore.DetachedMachine, error) { return testMachine{}, nil }})
		node, _ := c.waitForLeader(c.nodes)
		selected := node.getGroup().DescribeLog()
		c.commitEntry(node, []byte("after the selection"))
		recovery := cluster.Recovery{
			Shard: testShard, Nodes: []domain.NodeID{node.id}, Successor: successorShard, Source: selected.ID, SourceTerm: selected.LastTerm, SourceIndex: selected.LastIndex,
		}
		if hasOtherHolder {
			recovery.Nodes = append(recovery.Nodes, node.id+1)
		}
		founders := []domain.ReplicaID{domain.NewReplicaID(2, node.id), domain.NewReplicaID(3, node.id+1)}
		successor := cluster.Shard{ID: successorShard, Founders: founders, Replicas: []cluster.Replica{{ID: founders[0], Disk: node.host.GetDisk()}, {ID: founders[1]}}}
		node.Run(func() {
			node.host.Reconcile(&cluster.State{Version: 1, Recoveries: []cluster.Recovery{recovery}, Shards: []cluster.Shard{successor}})
		})
		c.waitUntil("the successor exists", func() bool { return node.host.FindGroup(successorShard) != nil })
		require.Equal(t, hasOtherHolder, node.host.FindGroup(successorShard).DescribeLog().LastIndex == 0)
	}
}

func TestDamagedReplicaOfAReplacedShardKeepsItsLog(t *testing.T) {
	c, node, _ := startFilledCluster(t, 1, rafthost.Options{
		ScrubInterval: noScrub, OpenDetachedMachine: func(domain.ShardID, *engine.DB, []byte) (raftstore.DetachedMachine, error) { return testMachine{}, nil },
	})
	c.commitEntry(node, []byte("the only copy"))
	require.NoError(t, world.RemoveFile(node.disk, node.findDatabaseFile(t, "*.sst")))
	node.Run(func() {
		node.host.Reconcile(&cluster.State{Version: 1, Recoveries: []cluster.Recovery{{Shard: testShard}}})
	})
	c.waitUntil("the replica has left the store", func() bool { return len(node.getStore().ListReplicas()) == 0 })
	forks, err := node.getStore().Files.ListNames(testDirectory, forkPrefix)
	require.NoError(t, err)
	require.Len(t, forks, 1)
	file, err := node.disk.Open(node.disk.PathJoin(testDirectory, forks[0], "log-entries"))
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	require.Contains(t, string(contents), "the only copy")
}
