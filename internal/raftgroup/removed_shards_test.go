package raftgroup_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// The peers return to snapshots, elect another leader of the same term, write a longer log, and remove the shard.
func TestForkedReplicaOfARemovedShardIsKeptAlthoughItsPeersWereDrained(t *testing.T) {
	hasSpans := false
	c := startCluster(t, 3, rafthost.Options{OpenDetachedMachine: func(domain.ShardID, *engine.DB, []byte) (raftstore.DetachedMachine, error) {
		return spanMachine{hasSpans: hasSpans}, nil
	}})
	peers, holder := c.nodes[:2], c.nodes[2]
	commitEntries := func(nodes []*testNode, entries ...string) (term uint64) {
		leader, _ := c.waitForLeader(nodes)
		for _, entry := range entries {
			c.commitEntry(leader, []byte(entry))
		}
		c.RunFor(time.Second)
		return leader.getGroup().GetAppliedState().Term
	}
	removeShard := func(node *testNode) {
		node.Run(func() { node.host.Reconcile(&cluster.State{Version: 100, LastShardID: testShard}) })
		c.waitUntil("the replica is deleted", func() bool { return len(node.getStore().ListReplicas()) == 0 })
	}
	commitEntries(c.nodes, "common")
	crashNodes(c.nodes...)
	snapshots := []*vfs.MemFS{peers[0].copyDisk(), peers[1].copyDisk()}
	c.restartNodes(c.nodes...)
	firstTerm := commitEntries(c.nodes, "acknowledged")
	crashNodes(c.nodes...)
	for index, node := range peers {
		require.NoError(t, c.restartNode(node, snapshots[index]))
	}
	require.Equal(t, firstTerm, commitEntries(peers, "other", "release"))
	for _, node := range peers {
		removeShard(node)
	}

	hasSpans = true
	c.restartNodes(holder)
	c.RunFor(time.Second)
	removeShard(holder)
	c.RunFor(testTimeout)
	names, err := holder.getStore().Files.ListNames(testDirectory, "removed-shard-")
	require.NoError(t, err)
	require.Len(t, names, 1)
}
