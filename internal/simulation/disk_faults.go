package simulation

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
)

// witnessDelay is the time within which the witnesses learn of a start, on a reliable network.
const witnessDelay = 1200 * time.Millisecond

// isRepaired reports whether the catalog no longer depends on a lost disk. Only then may another
// disk be lost, since a group survives the loss of a minority only.
func (s *simulation) isRepaired() bool {
	state := s.getState()
	return !slices.ContainsFunc(state.Nodes, func(node cluster.Node) bool { return s.lostDisks[node.Disk] }) &&
		!slices.ContainsFunc(state.Sequencer.Members, func(member cluster.SequencerMember) bool { return s.lostDisks[member.Disk] }) &&
		!slices.ContainsFunc(state.Shards, func(shard cluster.Shard) bool {
			return slices.ContainsFunc(shard.Replicas, func(replica cluster.Replica) bool { return s.lostDisks[replica.Disk] })
		})
}

func (s *simulation) canLoseDisk(m *machine) bool {
	node := s.getState().FindNode(m.ID)
	return m.process != nil && m.verifiedDisk != 0 && node != nil && node.Disk == m.verifiedDisk && s.isRepaired()
}

// crashAndReplaceDisk crashes m, and gives it fs as its disk.
func (s *simulation) crashAndReplaceDisk(m *machine, fs *vfs.MemFS) {
	s.logger.Debug("losing a disk", "node", m.ID, "disk", m.verifiedDisk)
	s.crashMachines(m)
	s.lostDisks[m.verifiedDisk], m.verifiedDisk, m.fs = true, 0, fs
}

func (s *simulation) injectEmptyDisk(task *eventloop.Task) bool {
	victim := s.awaitRandomMessage(task)
	if !s.canLoseDisk(victim) {
		return false
	}
	s.crashAndReplaceDisk(victim, vfs.NewCrashableMem())
	task.Sleep(s.drawSkewedDuration(3 * time.Second))
	s.restartMachines(victim)
	return true
}

// injectOldDisk rolls back a follower whose newest entries only the leader has, while the leader is
// down. If it voted, the remaining followers would elect a leader without those entries.
func (s *simulation) injectOldDisk(task *eventloop.Task) bool {
	shard := s.drawGroup()
	members := s.listReplicaMachines(shard)
	victim := drawElement(s.random, members...)
	if !s.canLoseDisk(victim) {
		return false
	}
	// The system detects only a rollback that a reachable witness saw, so their messages must arrive.
	s.world.LossRate, s.world.DelayRate = 0, 0
	defer func() { s.world.Conditions = s.conditions }()
	s.crashMachines(victim)
	old := victim.fs.CrashClone(vfs.CrashCloneCfg{})
	s.restartMachines(victim)
	s.waitUntil(task, "a restarted node to verify its disk", func() bool { return victim.process.Host.GetDisk() != 0 })
	task.Sleep(witnessDelay)

	leader := s.findLeader(shard)
	undo := s.blockLinks([]*machine{leader}, excludeMachines(members, leader, victim))
	task.Sleep(s.world.DrawDuration(0, 400*time.Millisecond))
	s.crashAndReplaceDisk(victim, old)
	s.crashMachines(leader)
	undo()
	s.restartMachines(victim)
	s.waitDuringFault(task)
	s.restartMachines(leader)
	s.waitUntil(task, "a rolled-back node to replace its disk", func() bool { return victim.verifiedDisk != 0 })
	return true
}
