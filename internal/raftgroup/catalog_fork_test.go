package raftgroup_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/witness"
)

func TestStateThatNeverCreatedAShardDeletesNoReplica(t *testing.T) {
	c := startCluster(t, 1, rafthost.Options{})
	node, _ := c.waitForLeader(c.nodes)
	node.Run(func() { node.host.Reconcile(&cluster.State{Version: 100}) })
	c.RunFor(time.Second)
	require.NotNil(t, node.getGroup())
}

// restoreSnapshotFromBeforeGrowth starts the only coordinator, isolated, on a snapshot from before node 2 became its witness.
func restoreSnapshotFromBeforeGrowth(t *testing.T, unlistedNodes ...domain.NodeID) (*testCluster, *testNode) {
	witnesses := witness.Members{Coordinators: []domain.NodeID{1}}
	c := startCluster(t, 0, rafthost.Options{GetWitnesses: func() witness.Members { return witnesses }})
	node, id := &testNode{id: 1}, domain.NewReplicaID(1, 1)
	require.NoError(t, c.restartNode(node, vfs.NewCrashableMem()))
	node.Run(func() { node.host.Bootstrap(domain.CatalogShard, id, []domain.ReplicaID{id}, nil) })
	c.RunFor(time.Second)
	snapshot := node.copyDisk()
	witnesses.Coordinators = []domain.NodeID{1, 2}
	require.NoError(t, c.restartNode(&testNode{id: 2}, vfs.NewCrashableMem()))
	require.NoError(t, c.restartNode(node, node.copyDisk()))
	c.RunFor(5 * time.Second)

	c.isolateNode(node)
	c.options.GetWitnesses = func() witness.Members {
		return witness.Members{Coordinators: []domain.NodeID{1}, UnlistedNodes: unlistedNodes}
	}
	require.NoError(t, c.restartNode(node, snapshot))
	c.RunFor(20 * time.Second)
	return c, node
}

func TestSnapshotFromBeforeGrowthAwaitsAConfiguredNode(t *testing.T) {
	c, node := restoreSnapshotFromBeforeGrowth(t, 2)
	require.Zero(t, node.host.GetDisk())
	c.Filter = nil
	c.waitUntil("the disk is replaced", node.hasQuarantine)
	require.NoError(t, node.HaltError)
}

func TestCoordinatorThatForkedTheCatalogHaltsAfterItsQuarantine(t *testing.T) {
	c, node := restoreSnapshotFromBeforeGrowth(t)
	c.Filter = nil
	node.Run(func() { node.Loop.NotifyOverPath(2, &witness.Report{LSN: *node.host.GetWitness().GetOwnLSN()}) })
	c.waitUntil("the disk is replaced", node.hasQuarantine)
	require.ErrorContains(t, node.HaltError, "only coordinator")
}

func TestSnapshotWithItsFormerClusterFilePassesTheDiskCheck(t *testing.T) {
	var violation error
	if _, node := restoreSnapshotFromBeforeGrowth(t); node.host.GetDisk() != 0 {
		violation = errors.New("the snapshot has passed its check")
	}
	knownissue.ExpectFailure(t, violation, "passed its check")
}

type spanMachine struct {
	testMachine
	hasSpans bool
}

func (m spanMachine) HasStoredSpans() bool { return m.hasSpans }

func TestReplicaOfARemovedShardIsKeptUnlessItIsDrained(t *testing.T) {
	for _, hasSpans := range []bool{false, true} {
		c := startCluster(t, 1, rafthost.Options{OpenDetachedMachine: func(domain.ShardID, *engine.DB, []byte) (raftstore.DetachedMachine, error) {
			return spanMachine{hasSpans: hasSpans}, nil
		}})
		node, _ := c.waitForLeader(c.nodes)
		c.commitEntry(node, []byte("acknowledged"))
		node.Run(func() { node.host.Reconcile(&cluster.State{Version: 100, LastShardID: testShard}) })
		c.waitUntil("the replica is deleted", func() bool { return len(node.getStore().ListReplicas()) == 0 })
		names, err := node.getStore().Files.ListNames(testDirectory, "removed-shard-")
		require.NoError(t, err)
		require.Equal(t, hasSpans, len(names) == 1)
	}
}

func TestDamagedReplicaOfARemovedShardIsKept(t *testing.T) {
	c := startCluster(t, 1, rafthost.Options{})
	node, _ := c.waitForLeader(c.nodes)
	c.commitEntry(node, []byte("acknowledged"))
	directory := node.getStore().Files.GetStorePath(node.getGroup().GetDatabase().Record.GetDirectoryName())
	node.Crash()
	disk := node.copyDisk()
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") {
			require.NoError(t, disk.Remove(disk.PathJoin(directory, name)))
		}
	}
	require.NoError(t, c.restartNode(node, disk))
	node.Run(func() { node.host.Reconcile(&cluster.State{Version: 100, LastShardID: testShard}) })
	c.waitUntil("the replica is deleted", func() bool { return len(node.getStore().ListReplicas()) == 0 })
	entries, err := disk.Stat(disk.PathJoin(testDirectory, fmt.Sprintf(undrainedNameFormat, testShard, uint64(c.founders[0])), forkLogName))
	require.NoError(t, err)
	require.NotZero(t, entries.Size())
}

func TestLaggingReplicaOfARemovedShardIsDeletedIfAPeerWasDrained(t *testing.T) {
	require.NoError(t, checkLaggingReplicaIsDeleted(t, shardRemoval{isPeerDrained: true}))
	require.Error(t, checkLaggingReplicaIsDeleted(t, shardRemoval{}))
}

func TestRestartedNodeDeletesTheReplicaOfARemovedShardOnlyIfAPeerWasDrained(t *testing.T) {
	require.NoError(t, checkLaggingReplicaIsDeleted(t, shardRemoval{isPeerDrained: true, isRestarted: true}))
	require.Error(t, checkLaggingReplicaIsDeleted(t, shardRemoval{isRestarted: true}))
}

func TestKnownIssueReplicaOfARemovedShardStaysAfterAnElection(t *testing.T) {
	knownissue.ExpectFailure(t, checkLaggingReplicaIsDeleted(t, shardRemoval{isPeerDrained: true, hasMissedTerm: true}), "has kept")
}

func TestKnownIssueReplicaOfARemovedShardStaysAfterACrash(t *testing.T) {
	knownissue.ExpectFailure(t, checkLaggingReplicaIsDeleted(t, shardRemoval{isPeerDrained: true, hasCrashed: true}), "has kept")
}

type shardRemoval struct{ isPeerDrained, hasMissedTerm, hasCrashed, isRestarted bool }

// checkLaggingReplicaIsDeleted removes the shard of a replica that has missed the entry that passed the keys on.
func checkLaggingReplicaIsDeleted(t *testing.T, removal shardRemoval) error {
	hasSpans := true
	c := startCluster(t, 3, rafthost.Options{OpenDetachedMachine: func(domain.ShardID, *engine.DB, []byte) (raftstore.DetachedMachine, error) {
		return spanMachine{hasSpans: hasSpans}, nil
	}})
	leader, followers := c.waitForLeader(c.nodes)
	lagging, peers := followers[0], []*testNode{leader, followers[1]}
	c.waitUntilApplied(lagging, c.commitEntry(leader, []byte("acknowledged")))
	if c.isolateNode(lagging); removal.hasMissedTerm {
		leader.Crash()
		c.restartNodes(leader)
		leader, _ = c.waitForLeader(peers)
	}
	c.commitEntry(leader, []byte("release"))
	if removal.hasCrashed {
		lagging.Crash()
		c.restartNodes(lagging)
	}
	for _, node := range append([]*testNode{lagging}, peers...) {
		node.Run(func() { node.host.Reconcile(&cluster.State{Version: 100, LastShardID: testShard}) })
		c.waitUntil("the replica is deleted", func() bool { return len(node.getStore().ListReplicas()) == 0 })
		hasSpans = !removal.isPeerDrained
	}
	if removal.isRestarted {
		lagging.Crash()
		c.restartNodes(lagging)
	}
	c.Filter = nil
	c.RunFor(testTimeout)
	names, err := lagging.getStore().Files.ListNames(testDirectory, undrainedPrefix)
	require.NoError(t, err)
	if len(names) > 0 {
		return fmt.Errorf("node %d has kept %v", lagging.id, names)
	}
	return nil
}
