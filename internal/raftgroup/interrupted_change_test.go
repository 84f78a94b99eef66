package raftgroup_test

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/membership"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

var changeSeedCount = flag.Int("change-seeds", 100, "the number of seeds of TestPowerLossAtAnyStepOfAReplacement")

var supportedVersions = []codec.Version{codec.MinActiveVersion, codec.MaxVersion}

// restartInVersion cuts the power of all nodes, and starts running. Those of copied get a copy of their disk.
func (c *testCluster) restartInVersion(version codec.Version, running, copied []*testNode) {
	for _, node := range c.nodes {
		node.Crash()
		node.disk = node.copyDisk()
	}
	c.RunFor(time.Second)
	c.InitialVersion, c.Filter = version, nil
	for _, node := range copied {
		node.fileIdentity++
	}
	c.restartNodes(running...)
}

// storeInterruptedChange stops all nodes, and appends a change of the replica of subject to their logs. Only informed
// has stored its commit index. Only subject has the next entry, which the leader sent before it had written it.
func (c *testCluster) storeInterruptedChange(kind raftpb.ConfChangeType, subject, informed *testNode) {
	c.RunFor(time.Second)
	last := subject.getGroup().GetStoredPosition()
	entryType, data, err := raftpb.MarshalConfChange(membership.Change{Kind: kind, ID: subject.getGroup().ID}.EncodeChange(nil))
	require.NoError(c.t, err)
	for _, node := range c.nodes {
		update := wal.Update{
			Replica: node.getGroup().ID, HardState: &raftpb.HardState{Term: &last.Term, Commit: &last.Index},
			Entries: []*raftpb.Entry{{Index: new(last.Index + 1), Term: &last.Term, Type: &entryType, Data: data}},
		}
		if node == subject {
			update.Entries = append(update.Entries, &raftpb.Entry{Index: new(last.Index + 2), Term: &last.Term})
		}
		if node == informed {
			update.HardState.Commit = new(last.Index + 1)
		}
		node.Crash()
		require.NoError(c.t, node.getStore().GetLog().Write(wal.Batch{Updates: []wal.Update{update}}))
	}
}

// The replica with the longest log is no voter in its own configuration, but is one in that of the candidates.
func TestVotersElectALeaderBesideALongerLogThatCannotCampaign(t *testing.T) {
	for name, test := range map[string]struct {
		kind                                                raftpb.ConfChangeType
		nodeCount, informedIndex, runningCount, copiedCount int
	}{
		"removed, one node down":  {raftpb.ConfChangeRemoveNode, 4, 0, 3, 0},
		"removed, copies":         {raftpb.ConfChangeRemoveNode, 4, 0, 4, 4},
		"promoted, one node down": {raftpb.ConfChangeAddNode, 3, 1, 2, 0},
		"promoted, copies":        {raftpb.ConfChangeAddNode, 3, 1, 3, 3},
	} {
		for _, version := range supportedVersions {
			t.Run(fmt.Sprint(name, ", version ", version), func(t *testing.T) {
				c := startCluster(t, test.nodeCount, rafthost.Options{})
				leader, followers := c.waitForLeader(c.nodes)
				nodes := append(slices.Clip(followers), leader)
				if test.kind == raftpb.ConfChangeAddNode {
					c.commitMembershipChange(leader, nodes[0].getGroup().ID, raftpb.ConfChangeAddLearnerNode)
				}
				c.storeInterruptedChange(test.kind, nodes[0], nodes[test.informedIndex])
				c.restartInVersion(version, nodes[:test.runningCount], nodes[:test.copiedCount])
				c.waitForLeader(nodes)
			})
		}
	}
}

// The removed replica is gone, and only the other voters can tell the lagging one so.
func TestCopyWaitsForNoReplicaWhoseRemovalItHasMissed(t *testing.T) {
	for _, version := range supportedVersions {
		c := startCluster(t, 4, rafthost.Options{})
		leader, followers := c.waitForLeader(c.nodes)
		followers[0].Crash()
		c.commitMembershipChange(leader, followers[1].getGroup().ID, raftpb.ConfChangeRemoveNode)
		voters := []*testNode{leader, followers[0], followers[2]}
		c.restartInVersion(version, voters, voters)
		c.waitUntil("no voter is suspect", func() bool {
			return !slices.ContainsFunc(voters, func(node *testNode) bool { return node.host.IsSuspect() })
		})
	}
}

// Logs and commit indexes differ between the replicas, since disks and links have random delays.
func TestPowerLossAtAnyStepOfAReplacement(t *testing.T) {
	for seed := range uint64(*changeSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := world.New(seed).Random
			c := startCluster(t, 3+2*(random.IntN(4)/3), rafthost.Options{})
			*c.Random = *random
			leader, _ := c.waitForLeader(c.nodes)
			leavingIndexes := random.Perm(len(c.nodes))[:[]int{0, 1, 1, len(c.nodes) / 2}[random.IntN(4)]]
			c.assignReplicas(c.addEmptyNode())
			request := &wire.ReconfigureRequest{Version: 1}
			for index, node := range c.nodes {
				if node.MaxDiskDelay = time.Duration(random.IntN(3)) * 10 * time.Millisecond; !slices.Contains(leavingIndexes, index) {
					request.Voters = append(request.Voters, domain.NewReplicaID(1, node.id))
				}
			}
			advanceChange := func() (isPromoting bool) {
				if index := slices.IndexFunc(c.nodes, (*testNode).isLeader); index >= 0 {
					leader = c.nodes[index]
				}
				group := leader.getGroup()
				leader.Run(func() { group.Reconfigure(request) })
				return len(group.GetAppliedState().Learners) > 0 && group.GetPendingChangeIndex() > group.GetAppliedState().Index
			}
			c.waitUntil("the promotion is proposed", advanceChange)
			index := random.IntN(len(c.nodes))
			oldDisk := c.nodes[index].copyDisk()
			for range 1 + random.IntN(25) {
				if random.IntN(4) == 0 {
					oldDisk = c.nodes[index].copyDisk()
				}
				if random.IntN(8) == 0 {
					c.isolateNode(c.nodes[random.IntN(len(c.nodes))])
				}
				if candidate := c.nodes[random.IntN(len(c.nodes))]; random.IntN(20) == 0 {
					forceCampaign(candidate, leader)
				}
				leader.Run(func() { leader.getGroup().Propose([]byte("entry")) })
				c.RunFor(c.DrawDuration(0, 8*time.Millisecond))
				advanceChange()
			}

			newest := slices.MaxFunc(c.nodes, func(a, b *testNode) int {
				return cmp.Compare(a.getGroup().GetAppliedState().Index, b.getGroup().GetAppliedState().Index)
			})
			running, copied, acknowledged := c.nodes, c.nodes, newest.getGroup().GetAppliedState()
			switch random.IntN(3) {
			case 0:
				running, copied = slices.Delete(slices.Clone(running), index, index+1), nil
			case 1:
				copied, c.nodes[index].disk = copied[index:index+1], oldDisk
			}
			t.Log(len(running), "nodes run,", len(copied), "on copies")
			c.restartInVersion(supportedVersions[seed%2], running, copied)
			leader, _ = c.waitForLeader(running)
			term, err := leader.getStore().GetLog().GetTerm(leader.getGroup().ID, acknowledged.Index)
			require.NoError(t, err)
			require.Equal(t, acknowledged.Term, term, "the leader lacks the acknowledged entry %d", acknowledged.Index)
			c.waitUntil("no voter is suspect", func() bool {
				return slices.ContainsFunc(running, func(node *testNode) bool {
					return node.isLeader() && !slices.ContainsFunc(node.getGroup().GetAppliedState().Voters, func(id domain.ReplicaID) bool {
						return c.nodes[id.GetNode()-1].getRollbackState().FindGuard(id) != nil
					})
				})
			})
		})
	}
}
