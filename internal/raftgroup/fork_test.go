package raftgroup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// forkedCluster has rolled back the nodes of majority together, while intact was down.
type forkedCluster struct {
	*testCluster
	intact   *testNode
	majority []*testNode
	// lostIndex is an entry that only intact has.
	lostIndex uint64
}

const lostEntryCount = 5

func startForkedCluster(t *testing.T, isTermRepeated bool) *forkedCluster {
	c := &forkedCluster{testCluster: startCluster(t, 3, rafthost.Options{MaxLogBytes: 4 << 10})}
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	c.intact, c.majority = leader, followers
	if isTermRepeated {
		c.intact, c.majority = followers[0], []*testNode{leader, followers[1]}
	}
	firstDisk, secondDisk := c.majority[0].copyDisk(), c.majority[1].copyDisk()
	leader.Run(func() { leader.getGroup().TransferLeadership(c.intact.id) })
	c.waitUntil("the intact node leads", c.intact.isLeader)
	for range lostEntryCount {
		c.lostIndex = c.commitEntry(c.intact, []byte("lost"))
	}
	c.crashWithoutLSNs()
	require.NoError(t, c.restartNode(c.majority[0], firstDisk))
	require.NoError(t, c.restartNode(c.majority[1], secondDisk))
	return c
}

// crashWithoutLSNs keeps the intact node from refusing the old disks as a late witness.
func (c *forkedCluster) crashWithoutLSNs() {
	c.RunFor(2 * maintenanceInterval)
	c.isolateNode(c.intact)
	c.intact.forgetOtherDisks()
	c.RunFor(raftgroup.TickInterval)
	c.intact.Crash()
	c.Filter = nil
}

func (c *forkedCluster) commitOtherEntries(count, size int) (lastIndex uint64) {
	leader, _ := c.waitForLeader(c.majority)
	for range count {
		lastIndex = c.commitEntry(leader, make([]byte, size))
	}
	c.RunFor(3 * maintenanceInterval)
	return lastIndex
}

func (c *forkedCluster) hasForkAlarm() bool {
	return slices.ContainsFunc(c.intact.host.ListAlarms(), func(alarm cluster.Alarm) bool {
		return alarm.Kind == cluster.AlarmUnknownEntries && alarm.Shard == testShard && !alarm.IsResolved
	})
}

// requirePreservedEntries checks that the lost entries and the alarm last until the operator deletes them.
func (c *forkedCluster) requirePreservedEntries() {
	c.waitUntil("the alarm is raised", c.hasForkAlarm)
	c.RunFor(5 * time.Second)
	require.NoError(c.t, c.restartNode(c.intact, c.intact.copyDisk()))
	c.waitUntil("the alarm is raised again", c.hasForkAlarm)

	names, err := c.intact.getStore().Files.ListNames(testDirectory, forkPrefix)
	require.NoError(c.t, err)
	require.Len(c.t, names, 1)
	path := testDirectory + "/" + names[0]
	db, err := engine.Open(path, &engine.Options{FS: c.intact.disk, ReadOnly: true}, engine.NewPool(0))
	require.NoError(c.t, err)
	value, err := engine.ReadValue(db, fmt.Appendf(nil, "%010d", c.lostIndex))
	require.NoError(c.t, err)
	require.Equal(c.t, "lost", string(value))
	require.NoError(c.t, db.Close())

	require.NoError(c.t, c.intact.disk.RemoveAll(path))
	c.waitUntil("the alarm is resolved", func() bool { return !c.hasForkAlarm() })
}

func TestLeaderNeverOverwritesCommittedEntries(t *testing.T) {
	for name, test := range map[string]struct {
		isTermRepeated, hasLaterTerm bool
		entryCount, entrySize        int
	}{
		"shorter log":                          {},
		"longer log":                           {entryCount: 2 * lostEntryCount, entrySize: 1},
		"shorter log of the same term":         {isTermRepeated: true},
		"longer log of the same term":          {isTermRepeated: true, entryCount: 2 * lostEntryCount, entrySize: 1},
		"later term after the same term":       {isTermRepeated: true, hasLaterTerm: true, entryCount: 2 * lostEntryCount, entrySize: 1},
		"later term after an equally long one": {isTermRepeated: true, hasLaterTerm: true, entryCount: lostEntryCount, entrySize: 1},
		"snapshot of the same term":            {isTermRepeated: true, entryCount: 100, entrySize: 4 << 10},
		"snapshot":                             {entryCount: 100, entrySize: 4 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			c := startForkedCluster(t, test.isTermRepeated)
			c.commitOtherEntries(test.entryCount, test.entrySize)
			if test.hasLaterTerm {
				leader, followers := c.waitForLeader(c.majority)
				leader.Run(func() { leader.getGroup().TransferLeadership(0) })
				c.waitForLeader(followers)
			}
			require.NoError(t, c.restartNode(c.intact, c.intact.copyDisk()))
			c.RunFor(time.Second)
			c.commitOtherEntries(1, 1)
			c.requirePreservedEntries()
			c.waitUntilApplied(c.intact, c.commitOtherEntries(2*lostEntryCount, 1))
			value, err := engine.ReadValue(c.intact.getGroup().GetDatabase().DB, fmt.Appendf(nil, "%010d", c.lostIndex))
			require.NoError(t, err)
			require.NotEqual(t, "lost", string(value), "the rebuilt replica must equal its group")
		})
	}
}

func TestForkIsFoundBeyondTheStoredCommitIndex(t *testing.T) {
	c := &forkedCluster{testCluster: startCluster(t, 3, rafthost.Options{})}
	c.intact, c.majority = c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	firstDisk, secondDisk := c.majority[0].copyDisk(), c.majority[1].copyDisk()
	c.lostIndex = c.commitEntry(c.intact, []byte("lost"))
	require.Less(t, c.intact.getStore().GetLog().GetHardState(c.intact.getGroup().ID).GetCommit(), c.lostIndex)
	diskWithPageCache := world.CopyWithPageCache(c.intact.disk)
	c.intact.Crash()
	require.NoError(t, c.restartNode(c.majority[0], firstDisk))
	require.NoError(t, c.restartNode(c.majority[1], secondDisk))
	c.commitOtherEntries(2*lostEntryCount, 1)
	require.NoError(t, c.restartNode(c.intact, diskWithPageCache))
	c.requirePreservedEntries()
}

func TestRemovedReplicaIsDeletedOnlyIfItsGroupHasItsEntries(t *testing.T) {
	c := startForkedCluster(t, false)
	c.commitOtherEntries(2*lostEntryCount, 1)
	leader, followers := c.waitForLeader(c.majority)
	group, redundant := leader.getGroup(), followers[0]
	state := &cluster.State{Version: 1, Shards: []cluster.Shard{{ID: testShard, Replicas: []cluster.Replica{{ID: group.ID}}}}}
	redundant.Run(func() { redundant.host.Reconcile(state) })
	c.RunFor(time.Second)
	require.NotNil(t, redundant.getGroup(), "the group still counts its vote")

	for range 3 {
		leader.Run(func() {
			group.Reconfigure(&wire.ReconfigureRequest{Version: 1, Voters: []domain.ReplicaID{group.ID}})
		})
		c.RunFor(time.Second)
	}
	require.Nil(t, redundant.getGroup())

	require.NoError(t, c.restartNode(c.intact, c.intact.copyDisk()))
	c.intact.Run(func() { c.intact.host.Reconcile(state) })
	c.requirePreservedEntries()
	require.Empty(t, c.intact.getStore().ListReplicas())
}

func TestForkedEntriesDoNotSurviveACrashDuringTheirPreservation(t *testing.T) {
	for name, isCrashDue := range map[string]func(*testNode) bool{
		"after the rename": func(n *testNode) bool {
			names, _ := n.getStore().Files.ListNames(testDirectory, forkPrefix)
			return len(names) > 0
		},
		"after the log reset": func(n *testNode) bool {
			_, lastIndex := n.getStore().GetLog().GetBounds(domain.NewReplicaID(1, n.id))
			return lastIndex == 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startForkedCluster(t, true)
			c.commitOtherEntries(1, 1)
			require.NoError(t, c.restartNode(c.intact, c.intact.copyDisk()))
			c.waitUntil("the crash is due", func() bool { return isCrashDue(c.intact) })
			require.NoError(t, c.restartNode(c.intact, c.intact.copyDisk()))
			_, lastIndex := c.intact.getStore().GetLog().GetBounds(domain.NewReplicaID(1, c.intact.id))
			require.Zero(t, lastIndex, "the rebuilt replica would apply the forked entries of its log")
			c.requirePreservedEntries()
			c.waitUntilApplied(c.intact, c.commitOtherEntries(1, 1))
		})
	}
}

// The third replica has elected the rolled-back one, and has stopped for good before any commit.
func TestForkedReplicaIsRebuiltFromALeaderWithoutACommit(t *testing.T) {
	c := &forkedCluster{testCluster: startCluster(t, 3, rafthost.Options{})}
	c.intact, c.majority = c.waitForLeader(c.nodes)
	rolledBack, third := c.majority[0], c.majority[1]
	c.RunFor(time.Second)
	third.Crash()
	index := c.commitEntry(c.intact, []byte("before the fork"))
	oldDisk := rolledBack.copyDisk()
	c.commitEntry(c.intact, []byte("lost"))
	c.crashWithoutLSNs()

	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		return to != third.id || !hasRaftType(message, raftpb.MsgApp)
	}
	require.NoError(t, c.restartNode(rolledBack, oldDisk))
	c.restartNodes(third)
	c.waitUntil("the rolled-back replica is elected", func() bool { return rolledBack.getGroup() != nil && rolledBack.getGroup().IsRaftLeader() })
	third.Crash()
	c.restartNodes(c.intact)
	c.waitUntil("the alarm is raised", c.hasForkAlarm)
	c.waitUntil("the replica is rebuilt", func() bool { return c.intact.getGroup() != nil })

	require.Less(t, c.intact.getGroup().GetAppliedIndex(), index)
	rolledBack.Crash()
	c.Filter = nil
	c.restartNodes(third)
	require.False(t, c.RunUntil(testTimeout, func() bool { return slices.ContainsFunc(c.nodes, (*testNode).isLeader) }), "a replica without entry %d leads", index)
	third.Crash()
	c.restartNodes(rolledBack)
	c.requireEntryOnNodes([]*testNode{rolledBack, c.intact}, index, "before the fork")
}

func TestDeletionOfAReplicaKeepsItsDivergedDatabase(t *testing.T) {
	for name, isStopped := range map[string]bool{"before its stop": false, "before the rename": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, rafthost.Options{})
			_, followers := c.waitForLeader(c.nodes)
			targetNode := followers[0]
			targetNode.Run(func() {
				if targetNode.getGroup().GetDatabase().RecordDamage(integrity.ErrDiverged); isStopped {
					targetNode.host.GetGroupSet().StopDamagedGroups()
				}
				targetNode.host.Reconcile(&cluster.State{Version: 1, LastShardID: testShard})
			})
			c.waitUntil("the replica is deleted", func() bool { return len(targetNode.getStore().ListReplicas()) == 0 })
			c.RunFor(time.Second)
			require.NoError(t, targetNode.HaltError)
			targetNode.findFile(t, raftstore.DivergedPrefix+"1", "*.sst")
		})
	}
}

// Both histories have an entry with the same index and term, which Raft takes for the same entry.
func TestForkIsFoundInAnEntryThatIsNotKnownToBeCommitted(t *testing.T) {
	c := &forkedCluster{testCluster: startCluster(t, 3, rafthost.Options{})}
	c.intact, c.majority = c.nodes[2], c.nodes[:2]
	c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	crashNodes(c.nodes...)
	firstDisk, secondDisk := c.majority[0].copyDisk(), c.majority[1].copyDisk()
	c.restartNodes(c.majority...)
	leader, _ := c.waitForLeader(c.majority)
	c.restartNodes(c.intact)
	c.RunFor(time.Second)
	term, commitIndex := leader.getGroup().GetTerm(), leader.getGroup().GetAppliedIndex()
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		decoded, ok := message.(*raftgroup.RaftMessage)
		return to != c.intact.id || !ok || decoded.SenderCommit <= commitIndex
	}
	c.lostIndex = c.commitEntry(leader, []byte("lost"))
	c.crashWithoutLSNs()
	require.NoError(t, c.restartNode(c.majority[0], firstDisk))
	require.NoError(t, c.restartNode(c.majority[1], secondDisk))
	require.Equal(t, c.lostIndex, c.commitOtherEntries(1, 1))
	require.Equal(t, term, c.majority[0].getGroup().GetTerm())
	require.NoError(t, c.restartNode(c.intact, c.intact.copyDisk()))
	c.requirePreservedEntries()
}
