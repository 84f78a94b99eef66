package raftgroup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

// allowLinksWithin drops all messages that start or end outside nodes.
func (c *testCluster) allowLinksWithin(nodes ...*testNode) {
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		return slices.Contains(nodes, c.nodes[from-1]) && slices.Contains(nodes, c.nodes[to-1])
	}
}

func (c *testCluster) addEmptyNode() *testNode {
	node := &testNode{id: domain.NodeID(len(c.nodes) + 1)}
	c.nodes = append(c.nodes, node)
	require.NoError(c.t, c.restartNode(node, vfs.NewCrashableMem()))
	c.waitUntil("the disk is verified", func() bool { return node.host.GetDisk() != 0 })
	return node
}

// assignReplicas gives nodes a catalog state in which each node of the cluster has a replica.
func (c *testCluster) assignReplicas(nodes ...*testNode) {
	shard := cluster.Shard{ID: testShard, Founders: c.founders}
	for _, node := range c.nodes {
		shard.Replicas = append(shard.Replicas, cluster.Replica{ID: domain.NewReplicaID(1, node.id), Disk: node.host.GetWitness().GetOwnLSN().Disk})
	}
	for _, node := range nodes {
		node.Run(func() { node.host.Reconcile(&cluster.State{Version: 1, Shards: []cluster.Shard{shard}}) })
	}
}

func TestCopyFromBeforeItsFoundingReplicaWaitsForItsPeers(t *testing.T) {
	c := startCluster(t, 0, rafthost.Options{})
	disks := map[*testNode]*vfs.MemFS{}
	for range 3 {
		node := c.addEmptyNode()
		disks[node], c.founders = node.copyDisk(), append(c.founders, domain.NewReplicaID(1, node.id))
	}
	c.catalogVersion = 1
	c.assignReplicas(c.nodes[:2]...)
	holder, followers := c.waitForLeader(c.nodes[:2])
	copied := &copiedCluster{testCluster: c, copied: followers[0], stale: c.nodes[2], index: c.commitEntry(holder, []byte(unwitnessedEntry))}
	holder.Crash()
	c.restartOnCopy(copied.copied, disks[copied.copied])
	c.RunFor(time.Second)
	c.restartNodes(copied.copied)
	c.assignReplicas(copied.copied, copied.stale)
	copied.requireNoLeader()
	require.Equal(t, []domain.ShardID{testShard}, copied.copied.host.ListWaitingShards())
}

// The copy and the removed replica know nothing of the successor, and the third voter has yet to apply its addition.
func TestCopyFromBeforeAMembershipChangeWaitsForTheSuccessor(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	copied, followers := c.waitForLeader(c.nodes)
	removed, stale := followers[0], followers[1]
	c.RunFor(time.Second)
	oldDisk, successor := copied.copyDisk(), c.addEmptyNode()
	c.assignReplicas(successor)
	c.allowLinksWithin(copied, stale, successor)
	stale.getGroup().SetPausedDatabase(stale.getGroup().GetDatabase())
	for _, change := range []*raftpb.ConfChange{
		{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(domain.NewReplicaID(1, successor.id)))},
		{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(removed.getGroup().ID))},
	} {
		group := copied.getGroup()
		copied.Run(func() { group.ProposeChange(change) })
		c.RunFor(time.Second)
	}
	c.allowLinksWithin(copied, successor)
	c.commitEntry(copied, []byte(unwitnessedEntry))

	copied.Crash()
	c.allowLinksWithin(copied, stale, removed)
	c.RunFor(time.Second)
	stale.forgetOtherDisks() // A power loss takes the LSNs that it has not stored.
	c.restartOnCopy(copied, oldDisk)
	c.RunFor(5 * time.Second)
	stale.getGroup().SetPausedDatabase(nil)
	stale.Run(stale.getGroup().RetryApply)
	(&copiedCluster{testCluster: c, copied: copied, stale: stale}).requireNoLeader()
}

// The candidate has the lost vote and needs one more, which a replica without the acknowledged entry would give.
func TestLostVoteElectsNoCandidateAmongFiveReplicas(t *testing.T) {
	c := startCluster(t, 5, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	copied, candidate, current, stale := followers[0], followers[1], followers[2], followers[3]
	c.RunFor(3 * maintenanceInterval)
	oldDisk := copied.copyDisk()
	var delayedRequest raftgroup.RaftMessage
	c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		if to == stale.id && hasRaftType(message, raftpb.MsgVote) {
			delayedRequest = *message.(*raftgroup.RaftMessage)
		}
		return (from == candidate.id || from == copied.id) == (to == candidate.id || to == copied.id)
	}
	forceCampaign(candidate, leader)
	candidate.host.GetGroupSet().StopCampaigns() // It starts no further campaign, as if it were paused.
	c.RunFor(50 * time.Millisecond)
	require.Equal(t, uint64(candidate.getGroup().ID), copied.getGroup().GetHardState().GetVote())

	c.isolateNode(candidate)
	c.restartOnCopy(copied, oldDisk)
	c.waitUntil("the copy has caught up", func() bool { return !copied.host.IsSuspect() })
	c.allowLinksWithin(leader, copied, current)
	c.commitEntry(leader, []byte("acknowledged"))
	c.allowLinksWithin(candidate, stale)
	candidate.Run(func() { candidate.Loop.Notify(stale.id, &delayedRequest) })
	require.False(t, c.RunUntil(time.Second, func() bool { return candidate.getGroup().IsRaftLeader() }), "a replica without the entry leads")
	require.Equal(t, candidate.getGroup().GetTerm(), stale.getGroup().GetTerm())
}
