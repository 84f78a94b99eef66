package raftgroup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// The deposed leader was paused during the election of its successor, and knows of no later term.
func TestDeposedLeaderDoesNotConfirmACopy(t *testing.T) {
	for name, test := range map[string]struct {
		version       codec.Version
		lacksElection bool
	}{
		"released format, lacks an election": {codec.MinActiveVersion, true},
		"newest format, lacks an election":   {codec.MaxVersion, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, rafthost.Options{})
			c.waitForLeader(c.nodes)
			for _, node := range c.nodes {
				node.Crash()
			}
			c.RunFor(time.Second)
			c.InitialVersion = test.version
			c.restartNodes(c.nodes...)
			deposed, others := c.waitForLeader(c.nodes)
			holder, copied := others[0], others[1]
			c.RunFor(3 * maintenanceInterval)
			oldDisk := copied.copyDisk()
			c.isolateNode(deposed)
			forceCampaign(holder, deposed)
			c.waitUntil("the holder leads", holder.isLeader)
			if !test.lacksElection {
				oldDisk = copied.copyDisk()
			}
			index := c.commitEntry(holder, []byte("acknowledged"))
			holder.Crash()
			deposed.Pause(3 * time.Second)
			c.restartOnCopy(copied, oldDisk)
			c.waitUntil("the copy has passed the disk check", func() bool { return copied.getGroup() != nil })
			c.Filter = nil
			c.RunFor(10 * time.Second)
			require.Equal(t, test.version, copied.Loop.GetActiveVersion())
			require.False(t, deposed.isLeader() || copied.isLeader(), "a replica without entry %d leads", index)
		})
	}
}

// Only the absent replica has entered the term that bounds the copy's votes.
func TestCopyAndOnePeerPassTheTermOfAnAbsentCandidate(t *testing.T) {
	for laggingIndex, name := range []string{"the copy lags", "the peer lags"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, rafthost.Options{})
			absent, followers := c.waitForLeader(c.nodes)
			copied := followers[0]
			c.RunFor(time.Second)
			c.isolateNode(followers[laggingIndex])
			index := c.commitEntry(absent, []byte("acknowledged"))
			c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
				_, isRaft := message.(*raftgroup.RaftMessage)
				return !isRaft
			}
			c.RunFor(3 * time.Second)
			forceCampaign(absent, copied)
			c.restartOnCopy(copied, copied.copyDisk())
			c.waitUntil("the copy has its bounds", func() bool { return copied.getGroup() != nil && copied.getGroup().HasVoteBounds() })
			absent.Crash()
			c.Filter = nil
			c.requireEntryOnNodes(followers, index, "acknowledged")
		})
	}
}

// The forked replica has acknowledged entries before the fork, which the stale one lacks.
func TestForkedReplicaIsNotRebuiltFromAStaleFollower(t *testing.T) {
	c := &forkedCluster{testCluster: startCluster(t, 3, rafthost.Options{})}
	c.intact, c.majority = c.waitForLeader(c.nodes)
	rolledBack, stale := c.majority[0], c.majority[1]
	c.RunFor(time.Second)
	stale.Crash()
	index := c.commitEntry(c.intact, []byte("before the fork"))
	oldDisk := rolledBack.copyDisk()
	c.commitEntry(c.intact, []byte("lost"))
	c.crashWithoutLSNs()

	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		return to != stale.id || !hasRaftType(message, raftpb.MsgApp)
	}
	require.NoError(t, c.restartNode(rolledBack, oldDisk))
	c.restartNodes(stale)
	c.waitUntil("the rolled-back replica is elected", func() bool { return rolledBack.getGroup() != nil && rolledBack.getGroup().IsRaftLeader() })
	c.restartNodes(c.intact)
	c.waitUntil("the fork is found", func() bool { return c.intact.getGroup() != nil && c.intact.getGroup().IsForked() })
	rolledBack.Crash()
	c.Filter = nil
	require.False(t, c.RunUntil(30*time.Second, func() bool { return slices.ContainsFunc(c.nodes, (*testNode).isLeader) }),
		"a replica without entry %d leads", index)
	c.restartNodes(rolledBack)
	c.requireEntryOnNodes(c.majority, index, "before the fork")
	c.waitUntilApplied(c.intact, index)
}

func TestDatabaseIsReopenedAgainIfItsOnlySourceIsStale(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second, MaxLogBytes: 1, NewPebbleOptions: newOptionsWithoutCompactions})
	targetNode, stale := followers[0], followers[1]
	c.isolateNode(stale)
	c.commitValues(leader, 70)
	c.RunFor(3 * time.Second)
	path := targetNode.findDatabaseFile(t, "*.sst")
	stopTargetNode := func() {
		targetNode.readFaults.FailReads(func(operation errorfs.Op) bool { return operation.Path == path })
		c.waitUntil("the replica stops", func() bool { return targetNode.getGroup() == nil })
	}
	stopTargetNode()
	targetNode.readFaults.RestoreReads()
	c.waitUntilApplied(targetNode, c.commitEntry(leader, []byte("next")))

	leader.Crash()
	stopTargetNode()
	c.Filter = nil
	c.RunFor(5 * time.Second)
	targetNode.readFaults.RestoreReads()
	c.waitForLeader(followers)
}

// A catalog has four replicas on its way from three to five.
func TestFourthCoordinatorBecomesAWitnessWhileOneIsDown(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	c.RunFor(3 * time.Second)
	witnesses[0].Crash()
	witnesses[0] = &testNode{id: 7}
	c.options.GetWitnesses = func() witness.Members { return witness.Members{Coordinators: []domain.NodeID{4, 5, 6, 7}} }
	require.NoError(t, c.restartNode(witnesses[0], vfs.NewCrashableMem()))
	witnesses[0].getWitnesses = func() witness.Members { return witness.Members{Coordinators: []domain.NodeID{4, 5, 6}} }
	c.waitUntil("the disk is verified", func() bool { return witnesses[0].host.GetDisk() != 0 })
	require.True(t, witnesses[0].getRollbackState().LacksLSNs)
	witnesses[0].getWitnesses = c.options.GetWitnesses
	c.RunFor(time.Second)
	c.restartNodes(slices.Concat(witnesses, c.nodes)...)
	c.waitForLeader(c.nodes)
}

// The power fails just after the catalog has listed node 7, and node 5 stays down. Node 4 has missed the LSNs of
// a rolled-back disk, so node 7 must get them from node 6.
func TestNewCoordinatorGetsTheLSNsAfterAPowerLoss(t *testing.T) {
	for name, changed := range map[string]witness.Members{
		"added": {Coordinators: []domain.NodeID{4, 5, 6, 7}},
		"moved": {Coordinators: []domain.NodeID{4, 5, 7}, LeavingCoordinators: []domain.NodeID{6}},
	} {
		t.Run(name, func(t *testing.T) {
			c, witnesses := startWitnessedCluster(t)
			added := &testNode{id: 7, bootRecord: &world.BootRecord{}}
			require.NoError(t, c.restartNode(added, vfs.NewCrashableMem()))
			leader, followers := c.waitForLeader(c.nodes)
			c.RunFor(time.Second)
			witnesses[0].Crash()
			oldDisk := followers[0].copyDisk()
			c.commitEntry(leader, []byte("acknowledged"))
			c.RunFor(2 * maintenanceInterval)
			for _, node := range slices.Concat(c.nodes, witnesses) {
				node.Crash()
			}

			c.options.GetWitnesses = func() witness.Members { return changed }
			added.Run(func() {
				added.getRollbackState().NoteCreatedReplica(raftstore.ReplicaRecord{Shard: domain.CatalogShard}, false)
			})
			c.RunFor(time.Second)
			c.restartNodes(added, witnesses[0], witnesses[2], followers[1])
			c.waitUntil("the intact disk has passed its check", func() bool { return followers[1].host.GetDisk() != 0 })
			witnesses[2].Crash()
			followers[1].Crash()
			require.NoError(t, c.restartNode(followers[0], oldDisk))
			c.waitUntil("the rolled-back disk is replaced", followers[0].hasQuarantine)
		})
	}
}

// The new leader can apply nothing of its own term until the forked replica has been rebuilt.
func TestForkedReplicaIsRebuiltFromALeaderThatNeedsIt(t *testing.T) {
	for _, isTermRepeated := range []bool{false, true} {
		c := startForkedCluster(t, isTermRepeated)
		c.commitOtherEntries(2*lostEntryCount, 1)
		c.restartNodes(c.majority...)
		index := c.commitOtherEntries(1, 1)
		leader, followers := c.waitForLeader(c.majority)
		leader.Crash()
		c.restartNodes(c.intact)
		c.waitUntil("the alarm is raised", c.hasForkAlarm)
		c.waitForLeader(append(followers, c.intact))
		c.waitUntilApplied(c.intact, index)
	}
}

// The first crash keeps both names of the marker's rename, and the second interrupts the next start.
func TestRepeatedCrashesMakeNoCopy(t *testing.T) {
	c := startCluster(t, 1, rafthost.Options{})
	node, _ := c.waitForLeader(c.nodes)
	node.Crash()
	detector := &node.getStore().CopyDetector
	require.NoError(t, node.disk.Link(detector.GetMarkerPath(detector.MarkerName), detector.GetMarkerPath("0")))
	require.NoError(t, raftstore.SyncTree(node.disk, detector.StorePath))
	c.restartNodes(node)
	var disks []*vfs.MemFS
	detector = &node.getStore().CopyDetector
	detector.FS = errorfs.Wrap(detector.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
		disks = append(disks, node.copyDisk())
		return nil
	}))
	c.waitForLeader(c.nodes)
	require.NotEmpty(t, disks)
	for _, disk := range disks {
		require.NoError(t, c.restartNode(node, disk))
		require.False(t, node.getRollbackState().HasSuspectReplicas())
	}
}
