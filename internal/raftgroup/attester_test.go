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
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/wal/waltest"
	"github.com/rovana-cloud/kshard/internal/witness"
)

func crashNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.Crash()
	}
}

func (c *testCluster) requireNoCommit(leader *testNode, index uint64) {
	c.t.Helper()
	require.False(c.t, c.RunUntil(testTimeout, func() bool { return leader.getGroup().GetHardState().GetCommit() >= index }), "entry %d is committed", index)
}

func TestDiskThatLosesAnEntryRightAfterItsCommitIsRefused(t *testing.T) {
	const logDirectory = testDirectory + "/" + raftstore.StoreName + "/" + raftstore.LogName
	zeroedSector := waltest.TailDamages[slices.IndexFunc(waltest.TailDamages, func(d waltest.TailDamage) bool { return d.Name == "zeroed sector" })]
	for _, name := range []string{"snapshot of the leader", "snapshot of the follower", "zeroed sector"} {
		t.Run(name, func(t *testing.T) {
			c, witnesses := startWitnessedCluster(t)
			leader, followers := c.waitForLeader(c.nodes)
			targetNode := followers[0]
			if name == "snapshot of the leader" {
				targetNode = leader
			}
			followers[1].Crash()
			c.RunFor(3*maintenanceInterval + maintenanceInterval/4)
			disk := targetNode.copyDisk()
			c.commitEntry(leader, slices.Repeat([]byte("acknowledged"), 300))
			crashNodes(slices.Concat(c.nodes, witnesses)...)
			c.RunFor(time.Second)
			if name == "zeroed sector" {
				disk = targetNode.copyDisk()
				require.NoError(t, zeroedSector.DamageLog(disk, logDirectory))
			}
			c.restartNodes(append(witnesses[1:], followers[1])...)
			require.NoError(t, c.restartNode(targetNode, disk))
			c.waitUntil("the disk is replaced", targetNode.hasQuarantine)
		})
	}
}

func TestDiskThatLosesAVoteIsRefused(t *testing.T) {
	for index, kind := range []raftpb.MessageType{raftpb.MsgVote, raftpb.MsgVoteResp} {
		t.Run(kind.String(), func(t *testing.T) {
			c, witnesses := startWitnessedCluster(t)
			leader, followers := c.waitForLeader(c.nodes)
			c.RunFor(3*maintenanceInterval + maintenanceInterval/4)
			voter, isSent := followers[index], false
			disk := voter.copyDisk()
			c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
				isSent = isSent || from == voter.id && hasRaftType(message, kind)
				return !isSent
			}
			forceCampaign(followers[0], leader)
			c.waitUntil("the vote is sent", func() bool { return isSent })
			crashNodes(slices.Concat(c.nodes, witnesses)...)
			c.Filter = nil
			c.restartNodes(witnesses[1:]...)
			require.NoError(t, c.restartNode(voter, disk))
			c.waitUntil("the disk is replaced", voter.hasQuarantine)
		})
	}
}

func TestCommitNeedsAllMembersOrTheWitnesses(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	crashNodes(witnesses[1:]...)
	c.commitEntry(leader, []byte("on all members"))
	followers[0].Crash()
	index := c.proposeEntry(leader, []byte("on a majority"))
	c.requireNoCommit(leader, index)
	c.restartNodes(witnesses[1])
	c.waitUntilApplied(leader, index)
}

// The follower passes its check on a snapshot while the leader, which is cut off, still withholds its acknowledgement.
func TestLSNIsNotAttestedAfterARestartWithoutIt(t *testing.T) {
	c, _ := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	followers[1].Crash()
	c.RunFor(3*maintenanceInterval + maintenanceInterval/4)
	disk := followers[0].copyDisk()
	c.Filter = func(_, to domain.NodeID, _ wire.Message) bool { return to <= 3 }
	index := c.proposeEntry(leader, []byte("on the leader only"))
	c.RunFor(50 * time.Millisecond)
	leader.Pause(3 * time.Second)
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from > 3 || to > 3 }
	require.NoError(t, c.restartNode(followers[0], disk))
	c.requireNoCommit(leader, index)
	require.False(t, followers[0].hasQuarantine())
}

// lsnWaiter requests the attestation of one LSN, as a gate does.
type lsnWaiter struct {
	attester *witness.Attester
	lsn      witness.DurableLSN
	isDone   bool
}

func (*lsnWaiter) NeedsRecoveries() bool { return false }

func (w *lsnWaiter) ReleaseAttested() {
	if w.isDone = w.attester.IsAttested(w.lsn, w); !w.isDone {
		w.attester.RequestAttestation(w.lsn, w)
	}
}

func TestLSNOfAFormerIncarnationDelaysNoOtherAttestation(t *testing.T) {
	c, _ := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	former := &lsnWaiter{attester: leader.host.GetWitness().Attester, lsn: *followers[0].host.GetWitness().GetOwnLSN()}
	c.restartNodes(followers[0])
	c.RunFor(3 * time.Second)
	current := &lsnWaiter{attester: former.attester, lsn: *followers[0].host.GetWitness().GetOwnLSN()}
	leader.Run(func() {
		current.ReleaseAttested()
		former.ReleaseAttested()
	})
	c.waitUntil("the current LSN is attested", func() bool { return current.isDone })
	require.False(t, former.isDone)
}

func TestMajorityOfAReplacedShardCommitsNothing(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	followers[0].Crash()
	c.commitEntry(leader, []byte("before the recovery"))
	for _, node := range witnesses[1:] {
		node.Run(func() { node.host.Reconcile(&cluster.State{Recoveries: []cluster.Recovery{{Shard: testShard}}}) })
	}
	c.requireNoCommit(leader, c.proposeEntry(leader, []byte("after the recovery")))
}

// Node 6 is down, and node 4 may have missed a recovery. Node 5 has yet to get a view of the founded cluster.
func TestCoordinatorWithoutAViewAttestsNoCommitOfAShard(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	crashNodes(followers[0], witnesses[2])
	c.commitEntry(leader, []byte("first"))
	witnesses[0].Run(func() { witnesses[0].host.Reconcile(&cluster.State{Version: 1}) })
	replica := cluster.Replica{ID: domain.NewReplicaID(1, witnesses[1].id), Disk: witnesses[1].host.GetDisk()}
	state := &cluster.State{Version: 1, Shards: []cluster.Shard{{ID: domain.CatalogShard, Replicas: []cluster.Replica{replica}}}}
	witnesses[1].Run(func() { witnesses[1].host.Reconcile(state) })
	c.RunFor(time.Second)
	c.restartNodes(witnesses[1])
	index := c.proposeEntry(leader, []byte("second"))
	c.requireNoCommit(leader, index)
	witnesses[1].Run(func() { witnesses[1].host.Reconcile(state) })
	c.waitUntilApplied(leader, index)
}

func TestNodeWithoutOutsideWitnessesStartsOnlyOnACurrentDisk(t *testing.T) {
	for name, test := range map[string]struct{ isRolledBack, isRebooted bool }{
		"process restart": {}, "machine restart": {isRebooted: true}, "snapshot": {isRolledBack: true}, "snapshot and machine restart": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, rafthost.Options{GetWitnesses: func() witness.Members { return witness.Members{Coordinators: []domain.NodeID{1, 2, 3}} }})
			c.waitForLeader(c.nodes)
			holder, restarted, stale, record := c.nodes[0], c.nodes[1], c.nodes[2], &world.BootRecord{}
			restarted.bootRecord, stale.bootRecord = record, &world.BootRecord{}
			c.restartNodes(restarted, stale)
			c.RunFor(3 * time.Second)
			disk := restarted.copyDisk()
			stale.Crash()
			leader, _ := c.waitForLeader(c.nodes)
			index := c.commitEntry(leader, []byte("acknowledged"))
			if crashNodes(holder, restarted); !test.isRolledBack {
				disk = restarted.copyDisk()
			}
			if test.isRebooted {
				record.RestartMachine()
			}
			c.restartNodes(stale)
			require.NoError(t, c.restartNode(restarted, disk))
			if test.isRolledBack || test.isRebooted {
				require.False(t, c.RunUntil(time.Minute, func() bool { return restarted.host.GetDisk() != 0 }), "the disk has passed its check")
			}
			majority := []*testNode{stale, restarted}
			if test.isRolledBack {
				majority[1] = holder
				c.restartNodes(holder)
				c.waitUntil("the disk is replaced", restarted.hasQuarantine)
			} else if test.isRebooted {
				c.options.AcceptedCopyID = restarted.getAcceptanceID()
				c.restartNodes(restarted)
			}
			c.requireEntryOnNodes(majority, index, "acknowledged")
		})
	}
}

// The snapshot has passed a check with witnesses that are as old, and has then been written more often than its original.
func TestRolledBackDiskIsRefusedAfterItHasPassedTheLSN(t *testing.T) {
	c, _ := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	targetNode, getWitnesses := followers[0], c.options.GetWitnesses
	disk := targetNode.copyDisk()
	followers[1].Crash()
	c.commitEntry(leader, []byte("acknowledged"))
	leader.Crash()
	lastSequence := targetNode.host.GetWitness().GetOwnLSN().Sequence

	c.isolateNode(targetNode)
	c.options.GetWitnesses = func() witness.Members { return witness.Members{} }
	for targetNode.disk = disk; targetNode.host.GetWitness().GetOwnLSN().Start <= lastSequence; c.RunFor(2 * witness.GracePeriod) {
		c.restartNodes(targetNode)
	}
	c.Filter, c.options.GetWitnesses = nil, getWitnesses
	c.restartNodes(targetNode)
	c.waitUntil("the disk is replaced", targetNode.hasQuarantine)
}

// Of five coordinators, the removed one, the absent one and the wiped one were a majority.
func TestWipedWitnessOfFourNeedsThreeSources(t *testing.T) {
	c := startCluster(t, 4, rafthost.Options{GetWitnesses: func() witness.Members {
		return witness.Members{Coordinators: []domain.NodeID{1, 2, 3, 4}, LeavingCoordinators: []domain.NodeID{5}}
	}})
	c.RunFor(3 * time.Second)
	wiped, absent := c.nodes[0], c.nodes[1]
	absent.Crash()
	require.NoError(t, c.restartNode(wiped, vfs.NewCrashableMem()))
	c.RunFor(testTimeout)
	require.True(t, wiped.getRollbackState().LacksLSNs)
	c.restartNodes(absent)
	c.waitUntil("the witness has the LSNs", func() bool { return !wiped.getRollbackState().LacksLSNs })
}

// The running nodes have the bytes that they would have if the write had never been made.
func TestRollbackOfAHolderAndItsWitnessLosesNoWrite(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	crashNodes(followers[1], witnesses[1])
	holderDisk, witnessDisk := followers[0].copyDisk(), witnesses[0].copyDisk()
	c.commitEntry(leader, []byte("acknowledged"))
	crashNodes(slices.Concat(c.nodes, witnesses)...)
	c.RunFor(time.Second)

	for _, node := range witnesses {
		node.bootRecord = &world.BootRecord{}
	}
	c.restartNodes(followers[1], witnesses[1])
	require.NoError(t, c.restartNode(followers[0], holderDisk))
	require.NoError(t, c.restartNode(witnesses[0], witnessDisk))
	require.False(t, c.electsLeader(followers), "a replica without the acknowledged entry leads")
	c.restartNodes(witnesses[2])
	c.waitUntil("the disk is replaced", followers[0].hasQuarantine)
}
