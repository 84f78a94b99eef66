package simulation

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
)

func init() {
	registerFaults([]fault{
		{name: "start in any order", inject: injectStartInAnyOrder, isExclusive: true},
		{name: "old disk with absent witnesses", inject: injectOldDiskWithAbsentWitnesses, isExclusive: true},
	})
}

// drawStartGap returns a time that is above every timeout of a starting node.
func drawStartGap(s *simulation) time.Duration {
	return s.world.DrawDuration(2*time.Second, 5*time.Second)
}

// restartInAnyOrder restarts machines in a random order, with about two long gaps.
func restartInAnyOrder(s *simulation, task *eventloop.Task, machines []*machine) {
	for _, index := range s.random.Perm(len(machines)) {
		s.restartMachines(machines[index])
		if s.random.IntN(len(machines)) < 2 {
			task.Sleep(drawStartGap(s))
		}
	}
}

func injectStartInAnyOrder(s *simulation, task *eventloop.Task) bool {
	awaitRandomMessage(s, task)
	s.crashMachines(s.machines...)
	restartInAnyOrder(s, task, s.machines)
	checkAllKeysWritable(s, task)
	return true
}

// splitGroup divides the members of shard at random. The target node and either other part are a majority.
func splitGroup(s *simulation, shard *cluster.Shard) (targetNode *machine, minority, rest []*machine) {
	members := s.listReplicaMachines(shard)
	s.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	majority := len(members)/2 + 1
	return members[0], members[1:majority], members[majority:]
}

// injectOldDiskWithAbsentWitnesses stops a minority of a group, copies the disk of another member,
// and later crashes all nodes and puts the copy back. That member and the stale minority are a
// majority without the latest entries, and all other nodes start late or are cut off from the member.
func injectOldDiskWithAbsentWitnesses(s *simulation, task *eventloop.Task) bool {
	shard := drawGroup(s)
	targetNode, stale, _ := splitGroup(s, shard)
	majority := append([]*machine{targetNode}, stale...)
	others := excludeMachines(s.machines, majority...)
	if !canLoseDisk(s, targetNode) || shard.IsReconfiguring() {
		return false
	}
	s.crashMachines(stale...)
	old := drawElement(s.random, copyStoppedDisk, copyDiskBeforeCommit)(s, task, targetNode, shard)
	task.Sleep(s.drawSkewedDuration(4 * time.Second))
	if old == nil {
		s.restartMachines(stale...)
		return false
	}

	crashAndReplaceDisk(s, targetNode, old)
	s.crashMachines(others...)
	s.restartMachines(majority...)
	if s.drawChance(0.5) {
		task.Sleep(drawStartGap(s))
		restartInAnyOrder(s, task, others)
	} else {
		// Unless the stale minority is cut off too, it relays the target node's queries.
		undo := s.network.partitionMachines(drawElement(s.random, majority, majority[:1]), others)
		s.restartMachines(others...)
		task.Sleep(drawStartGap(s))
		undo()
	}
	s.waitUntil(task, "a rolled-back node to replace its disk", func() bool { return targetNode.verifiedDisk != 0 })
	checkAllKeysWritable(s, task)
	return true
}

// copyStoppedDisk copies the disk of m between two starts. It returns nil unless the second one
// passes its check, which alone makes the copy detectable, on any network.
func copyStoppedDisk(s *simulation, task *eventloop.Task, m *machine, _ *cluster.Shard) *vfs.MemFS {
	s.crashMachines(m)
	copied := m.fs.CrashClone(vfs.CrashCloneCfg{})
	s.restartMachines(m)
	if !s.pollUntil(task, 5*time.Second, func() bool { return m.process != nil && m.process.Host.GetDisk() != 0 }) {
		return nil
	}
	return copied
}

// copyDiskBeforeCommit copies the disk of m and returns when shard has applied a later entry, or returns nil.
func copyDiskBeforeCommit(s *simulation, task *eventloop.Task, m *machine, shard *cluster.Shard) *vfs.MemFS {
	var leader *raftgroup.Group
	if !s.pollUntil(task, 2*time.Second, func() bool {
		if p := s.findLeader(shard).process; p != nil {
			leader = p.Host.FindGroup(shard.ID)
		}
		return leader != nil && leader.IsLeader()
	}) {
		return nil
	}
	copied, lastIndex := m.fs.CrashClone(vfs.CrashCloneCfg{}), leader.GetLastIndex()
	if !s.pollUntil(task, time.Second, func() bool { return leader.GetAppliedIndex() > lastIndex }) {
		return nil
	}
	return copied
}
