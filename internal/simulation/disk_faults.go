package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/wal/waltest"
)

func init() {
	registerFaults([]fault{
		{name: "crash in a log write", inject: injectCrashInLogWrite},
		{name: "power loss with a dead node", inject: injectPowerLossWithDeadNode, isExclusive: true},
		{name: "empty or damaged disk", inject: injectLostDisk},
		{name: "near-full disks", inject: injectNearFullDisks},
		{name: "old disk", inject: injectOldDisk, isExclusive: true},
	})
}

// witnessDelay is the time within which the witnesses learn of a start, on a reliable network.
const witnessDelay = 1200 * time.Millisecond

// isRepaired reports whether the catalog no longer depends on a lost disk. Only then may another
// disk be lost, since a group survives the loss of a minority only.
func isRepaired(s *simulation) bool { return isRepairedExcept(s, 0) }

// isRepairedExcept is isRepaired without regard to the disks of the node excluded.
func isRepairedExcept(s *simulation, excluded domain.NodeID) bool {
	state := s.getState()
	isLost := func(node domain.NodeID, disk domain.DiskID) bool { return node != excluded && s.lostDisks[disk] }
	return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.hasDamage || m.isSuspect() && m.ID != excluded }) &&
		!slices.ContainsFunc(state.Nodes, func(node cluster.Node) bool { return isLost(node.ID, node.Disk) }) &&
		!slices.ContainsFunc(state.Sequencer.Members, func(member cluster.SequencerMember) bool { return isLost(member.Node, member.Disk) }) &&
		!slices.ContainsFunc(state.Shards, func(shard cluster.Shard) bool {
			return slices.ContainsFunc(shard.Replicas, func(replica cluster.Replica) bool { return isLost(replica.ID.GetNode(), replica.Disk) })
		})
}

func canLoseDisk(s *simulation, m *machine) bool {
	node := s.getState().FindNode(m.ID)
	return m.process != nil && m.verifiedDisk != 0 && node != nil && node.Disk == m.verifiedDisk && isRepaired(s)
}

func (m *machine) isCheckingDisk() bool {
	return m.process != nil && m.process.Host != nil && m.process.Host.GetDisk() == 0
}

// crashAndReplaceDisk crashes m, and gives it fs as its disk.
func crashAndReplaceDisk(s *simulation, m *machine, fs *vfs.MemFS) {
	s.logger.Debug("losing a disk", "node", m.ID, "disk", m.verifiedDisk)
	s.crashMachines(m)
	s.lostDisks[m.verifiedDisk], m.verifiedDisk, m.fs = true, 0, fs
}

func injectLostDisk(s *simulation, task *eventloop.Task) bool {
	targetNode := awaitRandomMessage(s, task)
	if !canLoseDisk(s, targetNode) {
		return false
	}
	fs := vfs.NewCrashableMem()
	if s.drawChance(0.3) {
		fs = targetNode.fs.CrashClone(vfs.CrashCloneCfg{})
		if err := damageLog(fs); err != nil {
			panic(err)
		}
	}
	crashAndReplaceDisk(s, targetNode, fs)
	task.Sleep(s.drawSkewedDuration(3 * time.Second))
	s.restartMachines(targetNode)
	return true
}

// damageLog overwrites a part of the first record of the newest segment of the log.
func damageLog(fs vfs.FS) error {
	path, err := waltest.FindNewestSegment(fs, logDirectory)
	if err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte("damaged"), 24)
	return errors.Join(err, file.Sync(), file.Close())
}

// injectNearFullDisks makes the disks of a shard report so little free space that it refuses puts.
func injectNearFullDisks(s *simulation, task *eventloop.Task) bool {
	targetNodes := s.listReplicaMachines(s.drawDataShard())
	setFreeSpace := func(byteCount uint64) {
		for _, m := range targetNodes {
			m.fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: byteCount})
		}
	}
	setFreeSpace(1 << 20)
	task.Sleep(s.world.DrawDuration(time.Second, 2*time.Second))
	setFreeSpace(1 << 30)
	waitUntilDisksHaveSpace(s, task)
	// A delayed Raft message can report a near-full disk again, until its sender's next message.
	task.Sleep(s.world.MaxDelay)
	waitUntilDisksHaveSpace(s, task)
	return true
}

// injectCrashInLogWrite crashes a node between two file operations of one write to its log.
func injectCrashInLogWrite(s *simulation, task *eventloop.Task) bool {
	targetNode := drawTargetNode(s)
	p, remainingCount, hasCrashed := targetNode.process, 1+s.random.IntN(40), false
	if p == nil {
		return false
	}
	s.awaitCallback(task, time.Second, func(done func()) {
		p.beforeFileOperation = func(errorfs.OpKind) {
			if remainingCount--; remainingCount == 0 && !p.isStopped {
				s.crashMachines(targetNode)
				hasCrashed = true
				done()
			}
		}
	})
	if p.beforeFileOperation = nil; hasCrashed {
		waitDuringFault(s, task)
		s.restartMachines(targetNode)
	}
	return hasCrashed
}

func injectPowerLossWithDeadNode(s *simulation, task *eventloop.Task) bool {
	return checkRecoveryWithDeadNode(s, task, func() { s.crashMachines(s.machines...) })
}

// checkRecoveryWithDeadNode calls crashAllNodes. The cluster must serve every key again while one node stays down.
func checkRecoveryWithDeadNode(s *simulation, task *eventloop.Task, crashAllNodes func()) bool {
	dead := awaitRandomMessage(s, task)
	if !isRepaired(s) || dead.HasRole(cluster.RoleGateway) {
		return false
	}
	hadSixWitnesses := hasSixWitnesses(s)
	crashAllNodes()
	s.restartMachines(excludeMachines(s.machines, dead)...)
	defer s.restartMachines(dead)
	acceptUnprovenDisks(s, task, hadSixWitnesses, dead)
	checkAllKeysWritable(s, task)
	return true
}

// injectOldDisk rolls back a follower whose newest entries only the leader has, while the leader is
// down. If it voted, the remaining followers would elect a leader without those entries.
func injectOldDisk(s *simulation, task *eventloop.Task) bool {
	shard := drawGroup(s)
	members := s.listReplicaMachines(shard)
	targetNode := drawElement(s.random, members...)
	if !canLoseDisk(s, targetNode) {
		return false
	}
	// The system detects only a rollback that a reachable witness saw, so their messages must arrive.
	s.world.LossRate, s.world.DelayRate = 0, 0
	defer func() { s.world.Conditions = s.conditions }()
	s.crashMachines(targetNode)
	old := targetNode.fs.CrashClone(vfs.CrashCloneCfg{})
	s.restartMachines(targetNode)
	s.waitUntil(task, "a restarted node to verify its disk", func() bool { return targetNode.process.Host.GetDisk() != 0 })
	task.Sleep(witnessDelay)

	leader := s.findLeader(shard)
	undo := s.network.blockLinks([]*machine{leader}, excludeMachines(members, leader, targetNode))
	task.Sleep(s.world.DrawDuration(0, 400*time.Millisecond))
	crashAndReplaceDisk(s, targetNode, old)
	s.crashMachines(leader)
	undo()
	s.restartMachines(targetNode)
	waitDuringFault(s, task)
	s.restartMachines(leader)
	s.waitUntil(task, "a rolled-back node to replace its disk", func() bool { return targetNode.verifiedDisk != 0 })
	return true
}
