package raftgroup_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

func TestGroupSurvivesItsLeaderOnceARemovalIsComplete(t *testing.T) {
	c := startCluster(t, 4, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	group, removed, remaining := leader.getGroup(), followers[0], followers[1:]
	request := &wire.ReconfigureRequest{Version: 1, Voters: []domain.ReplicaID{group.ID, remaining[0].getGroup().ID, remaining[1].getGroup().ID}}
	repeatRequest := func() (isComplete bool) {
		for range 5 {
			leader.Run(func() {
				isComplete = group.Reconfigure(request)
			})
			c.RunFor(raftgroup.TickInterval / 2)
		}
		return isComplete
	}
	changeIndex := group.GetLastIndex() + 1
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		sent, isRaft := message.(*raftgroup.RaftMessage)
		return !isRaft || sent.Commit < changeIndex
	}
	require.False(t, repeatRequest(), "no follower knows that the removal is committed")
	require.Equal(t, 3, group.GetVoterCount())
	c.Filter = nil
	require.True(t, repeatRequest())

	leader.Crash()
	removed.Crash()
	for _, node := range remaining {
		require.NoError(t, c.restartNode(node, node.copyDisk()))
	}
	c.waitForLeader(remaining)
}

// A node is down and a spare takes over. Whichever disks are then lost, a majority of the original
// voters is enough to continue.
func TestReplacementOnASpareSurvivesDiskLossAtEachStep(t *testing.T) {
	const maxStepCount = 5
	for stepCount := 1; stepCount <= maxStepCount; stepCount++ {
		for _, isSpareLost := range []bool{true, false} {
			c := startCluster(t, 3, rafthost.Options{})
			leader, followers := c.waitForLeader(c.nodes)
			group, kept, down, spare := leader.getGroup(), followers[0], followers[1], &testNode{id: 4}
			down.Crash()
			require.NoError(t, c.restartNode(spare, vfs.NewCrashableMem()))
			successor := cluster.Replica{ID: domain.NewReplicaID(2, spare.id), Disk: spare.host.GetWitness().GetOwnLSN().Disk}
			spare.Run(func() {
				spare.host.Reconcile(&cluster.State{Version: 1, Shards: []cluster.Shard{{ID: testShard, Replicas: []cluster.Replica{successor}}}})
			})
			request, isComplete := &wire.ReconfigureRequest{Version: 1, Voters: []domain.ReplicaID{group.ID, kept.getGroup().ID, successor.ID}}, false
			for range stepCount {
				leader.Run(func() {
					isComplete = group.Reconfigure(request)
				})
				c.RunFor(10 * raftgroup.TickInterval)
			}
			require.Equal(t, stepCount == maxStepCount, isComplete)

			survivors, lost := []*testNode{leader, down, spare}, kept
			if isSpareLost {
				survivors, lost = []*testNode{leader, kept}, spare
			}
			lost.Crash()
			for _, node := range survivors {
				require.NoError(t, c.restartNode(node, node.copyDisk()))
			}
			leader, _ = c.waitForLeader(survivors)
			isConfirmed := false
			leader.Run(func() { leader.getGroup().Confirm(func() { isConfirmed = true }) })
			c.waitUntil("the leader is confirmed", func() bool { return isConfirmed })
		}
	}
}
