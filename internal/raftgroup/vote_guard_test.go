package raftgroup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/membership"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rollback"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const unwitnessedEntry = "on no witness"

// copiedCluster has an acknowledged entry that only holder, which is down, still has. No LSN covers it.
type copiedCluster struct {
	*testCluster
	holder, copied, stale *testNode
	witnesses             []*testNode
	oldDisk               *vfs.MemFS
	index                 uint64
}

func startCopiedCluster(t *testing.T) *copiedCluster {
	base, witnesses := startWitnessedCluster(t)
	leader, followers := base.waitForLeader(base.nodes)
	c := &copiedCluster{testCluster: base, witnesses: witnesses, holder: leader, copied: followers[0], stale: followers[1]}
	c.stale.Crash()
	c.RunFor(3 * maintenanceInterval)
	c.oldDisk = c.copied.copyDisk()
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		_, isReport := message.(*witness.Report)
		return !isReport
	}
	leader.getGroup().DisableAttestation()
	c.index = c.commitEntry(leader, []byte(unwitnessedEntry))
	c.copied.Crash()
	c.isolateNode(leader)
	leader.forgetOtherDisks()
	c.RunFor(raftgroup.TickInterval)
	leader.Crash()
	c.RunFor(time.Second)
	c.Filter = nil
	return c
}

func (c *testCluster) restartOnCopy(node *testNode, disk *vfs.MemFS) {
	node.fileIdentity++
	require.NoError(c.t, c.restartNode(node, disk.CrashClone(vfs.CrashCloneCfg{})))
}

func (c *testCluster) restartNodes(nodes ...*testNode) {
	for _, node := range nodes {
		require.NoError(c.t, c.restartNode(node, node.copyDisk()))
	}
}

func (c *copiedCluster) requireNoLeader() {
	c.t.Helper()
	require.False(c.t, c.RunUntil(30*time.Second, func() bool { return c.copied.isLeader() || c.stale.isLeader() }), "a replica without the entry leads")
}

func (c *copiedCluster) requireEntryOnAllReplicas() {
	for _, node := range c.nodes {
		c.waitUntilApplied(node, c.index)
		value, err := engine.ReadValue(node.getGroup().GetDatabase().DB, fmt.Appendf(nil, "%010d", c.index))
		require.NoError(c.t, err)
		require.Equal(c.t, unwitnessedEntry, string(value))
	}
	c.waitUntil("the copy has caught up", func() bool { return !c.copied.host.IsSuspect() })
}

func TestSuspectDiskVotesOnlyAfterItsPeersHaveAnswered(t *testing.T) {
	for name, startSuspect := range map[string]func(*copiedCluster){
		"copy": func(c *copiedCluster) { c.restartOnCopy(c.copied, c.oldDisk) },
		"restart while suspect": func(c *copiedCluster) {
			c.restartOnCopy(c.copied, c.oldDisk)
			c.waitUntil("the copy has passed the disk check", func() bool { return c.copied.host.GetDisk() != 0 })
			c.restartNodes(c.copied)
		},
		"second copy while suspect": func(c *copiedCluster) {
			c.restartOnCopy(c.copied, c.oldDisk)
			c.RunFor(5 * time.Second)
			c.restartOnCopy(c.copied, c.copied.copyDisk())
		},
		"damaged last record": func(c *copiedCluster) {
			log, err := wal.Open(c.oldDisk, c.copied.getStore().Files.GetStorePath(raftstore.LogName), c.options.WAL)
			require.NoError(c.t, err)
			require.NoError(c.t, log.Write(wal.Batch{Values: map[string][]byte{wal.LostTailKey: []byte("damaged")}}))
			require.NoError(c.t, log.Close())
			require.NoError(c.t, c.restartNode(c.copied, c.oldDisk))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCopiedCluster(t)
			startSuspect(c)
			c.restartNodes(c.stale)
			c.requireNoLeader()

			// The holder answers, but cannot campaign.
			c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
				_, isRaft := message.(*raftgroup.RaftMessage)
				return !isRaft || from != c.holder.id
			}
			c.restartNodes(c.holder)
			c.requireNoLeader()
			require.True(t, c.copied.getGroup().HasVoteBounds())
			c.Filter = nil
			c.requireEntryOnAllReplicas()

			c.RunFor(raftgroup.TickInterval)
			c.holder.Crash()
			c.restartNodes(c.copied, c.stale)
			c.waitForLeader([]*testNode{c.copied, c.stale})
		})
	}
}

// Status would otherwise allow the stop of another node.
func TestWaitingReplicaIsInactiveToItsLeader(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	id := followers[0].getGroup().ID
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		_, isAnswer := message.(*rollback.PositionReply)
		return !isAnswer
	}
	c.restartOnCopy(followers[0], followers[0].copyDisk())
	c.RunFor(time.Second)
	require.False(t, c.RunUntil(testTimeout, func() bool { return leader.getGroup().IsPeerActive(id) }))
	require.Equal(t, []domain.ShardID{testShard}, followers[0].host.ListWaitingShards())
}

func TestWipedPeerDoesNotAnswerForItsFormerReplica(t *testing.T) {
	c := startCopiedCluster(t)
	c.restartOnCopy(c.copied, c.oldDisk)
	c.restartNodes(c.stale)
	require.NoError(t, c.restartNode(c.holder, vfs.NewCrashableMem()))
	c.requireNoLeader()

	c.options.AcceptedCopyID = c.copied.getRollbackState().ID
	c.restartNodes(c.copied)
	c.waitForLeader([]*testNode{c.copied, c.stale})
}

func TestCopyCatchesUpFromAConfirmedLeaderWhileAPeerIsDown(t *testing.T) {
	c := startCluster(t, 5, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	followers[0].Crash()
	c.restartOnCopy(followers[1], followers[1].copyDisk())
	c.waitUntil("the copy has caught up", func() bool { return !followers[1].host.IsSuspect() })
	leader.Crash()
	c.waitForLeader(followers[1:])
}

func checkStartOnCopies(t *testing.T, version codec.Version, prepare func(c *testCluster, leader, follower *testNode)) {
	c, witnesses := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	prepare(c, leader, followers[0])
	index, nodes := c.commitEntry(leader, []byte("acknowledged")), slices.Concat(c.nodes, witnesses)
	for _, node := range nodes {
		node.Crash()
	}
	c.RunFor(time.Second)
	c.InitialVersion = version
	for _, node := range nodes {
		c.restartOnCopy(node, node.copyDisk())
	}
	c.waitUntil("no node is suspect", func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.host.IsSuspect() })
	})
	require.Equal(t, version, leader.Loop.GetActiveVersion())
	for _, node := range c.nodes {
		c.waitUntilApplied(node, index)
	}
}

func (c *testCluster) commitMembershipChange(leader *testNode, id domain.ReplicaID, kind raftpb.ConfChangeType) (laterIndex uint64) {
	group, change := leader.getGroup(), membership.Change{Kind: kind, ID: id}.EncodeChange(nil)
	leader.Run(func() { group.ProposeChange(change) })
	c.RunFor(time.Second)
	return c.commitEntry(leader, []byte("after the change"))
}

// promoteAbsentLearner leaves follower a learner in its own configuration, and a voter in that of the others.
func promoteAbsentLearner(c *testCluster, leader, follower *testNode) {
	id := follower.getGroup().ID
	c.waitUntilApplied(follower, c.commitMembershipChange(leader, id, raftpb.ConfChangeAddLearnerNode))
	require.Contains(c.t, follower.getGroup().GetAppliedState().Learners, id)
	follower.Crash()
	c.commitMembershipChange(leader, id, raftpb.ConfChangeAddNode)
	require.Contains(c.t, leader.getGroup().GetAppliedState().Voters, id)
}

func TestCopiesOfAllNodesElectALeader(t *testing.T) {
	for _, version := range supportedVersions {
		checkStartOnCopies(t, version, func(*testCluster, *testNode, *testNode) {})
		checkStartOnCopies(t, version, promoteAbsentLearner)
	}
}

// The rollback is at the block level, so only the LSNs can show it.
func TestWitnessCountsOnlyOnceItHasTheLSNs(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		t.Run(fmt.Sprint("wiped=", isWiped), func(t *testing.T) {
			c, witnesses := startWitnessedCluster(t)
			leader, followers := c.waitForLeader(c.nodes)
			rolledBack := followers[0]
			c.RunFor(time.Second)
			witnesses[0].Crash()
			oldDisk, witnessDisk := rolledBack.copyDisk(), witnesses[1].copyDisk()
			if isWiped {
				witnessDisk = vfs.NewCrashableMem()
			}
			c.commitEntry(leader, []byte("acknowledged"))
			c.RunFor(2 * maintenanceInterval)
			for _, node := range slices.Concat(c.nodes, witnesses) {
				node.Crash()
			}

			c.restartOnCopy(witnesses[1], witnessDisk)
			c.restartNodes(witnesses[0])
			require.NoError(t, c.restartNode(rolledBack, oldDisk))
			for range 2 {
				c.RunFor(30 * time.Second)
				require.Zero(t, rolledBack.host.GetDisk())
				c.restartNodes(witnesses[1])
			}

			// The other holder of the LSNs returns, but sends no periodic report.
			rolledBack.Crash()
			c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
				report, isReport := message.(*witness.Report)
				return !isReport || report.LSN.Disk != rolledBack.host.GetWitness().GetOwnLSN().Disk
			}
			c.restartNodes(witnesses[2])
			c.waitUntil("the witness has the LSNs", func() bool { return !witnesses[1].host.IsSuspect() })
			witnesses[2].Crash()
			c.restartNodes(rolledBack)
			c.waitUntil("the disk is replaced", rolledBack.hasQuarantine)
		})
	}
}

func TestWrappedPositionQueryIsAnswered(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	asker, answer := followers[0].getGroup(), wire.Message(nil)
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		require.IsNotType(t, &rollback.PositionReply{}, message)
		return true
	}
	request := asker.WrapPositionQuery(leader.getGroup().ID)
	followers[0].Loop.Call(leader.id, request, time.Second, func(message wire.Message, _ error) { answer = message })
	c.RunFor(time.Second)
	require.IsType(t, &snapshot.ChunkReply{}, answer)
	require.True(t, raftgroup.UnwrapPositionReply(answer).(*rollback.PositionReply).IsConfirmedLeader)
}
