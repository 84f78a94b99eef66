package simulation

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func init() {
	registerFaults([]fault{
		{name: "copied directory", inject: injectCopiedDirectory, isExclusive: true},
		{name: "copies of all directories", inject: injectCopiesOfAllDirectories, isExclusive: true},
		{name: "old disk with a wiped witness", inject: injectOldDiskWithWipedWitness, isExclusive: true},
	})
}

// injectCopiedDirectory stops a minority of a group, and crashes all nodes right after the next commit, so
// that no LSN may cover it. Another member gets a copy of its directory from before that commit. It and the
// minority are a majority without the entry, whose holders start late and campaign slowly.
func injectCopiedDirectory(s *simulation, task *eventloop.Task) bool {
	shard := drawGroup(s)
	targetNode, stale, holders := splitGroup(s, shard)
	if !canLoseDisk(s, targetNode) || shard.IsReconfiguring() {
		return false
	}
	s.crashMachines(stale...)
	copied := copyDiskBeforeCommit(s, task, targetNode, shard)
	if copied == nil {
		s.restartMachines(stale...)
		return false
	}
	s.crashMachines(excludeMachines(s.machines, stale...)...)
	disk := targetNode.verifiedDisk
	targetNode.fs, targetNode.mayReplaceDisk = copied, true
	targetNode.fileIdentity++
	s.restartMachines(excludeMachines(s.machines, holders...)...)
	task.Sleep(drawStartGap(s))
	if s.drawChance(0.5) {
		s.crashMachines(targetNode)
		targetNode.fileIdentity += s.random.IntN(2)
		s.restartMachines(targetNode)
		task.Sleep(drawStartGap(s))
	}
	undo := s.network.addDelayRule(2*time.Second, func(from, _ domain.NodeID, message wire.Message) bool {
		return message.GetKind() == raftMessageKind && slices.Contains(listIDs(holders), from)
	})
	s.restartMachines(holders...)
	waitDuringFault(s, task)
	undo()
	checkAllKeysWritable(s, task)
	discardSuspectDisk(s, targetNode, disk)
	return true
}

// discardSuspectDisk ends a fault that took writes from disk. A delayed LSN could otherwise make m replace it during the next fault.
func discardSuspectDisk(s *simulation, m *machine, disk domain.DiskID) {
	crashAndReplaceDisk(s, m, vfs.NewCrashableMem())
	s.lostDisks[disk], m.mayReplaceDisk = true, false
	s.restartMachines(m)
}

// injectCopiesOfAllDirectories moves a stopped cluster to new volumes. It must need no operator and replace no disk.
func injectCopiesOfAllDirectories(s *simulation, task *eventloop.Task) bool {
	if awaitRandomMessage(s, task); !isRepaired(s) {
		return false
	}
	s.crashMachines(s.machines...)
	for _, m := range s.machines {
		m.fileIdentity++
	}
	restartInAnyOrder(s, task, s.machines)
	checkAllKeysWritable(s, task)
	s.waitUntil(task, "all copies to catch up", func() bool { return isRepaired(s) })
	return true
}

// injectOldDiskWithWipedWitness rolls back a storage node at the block level. A minority of the coordinators
// has missed its last start, and another one is wiped and repaired. The node then reaches only those.
func injectOldDiskWithWipedWitness(s *simulation, task *eventloop.Task) bool {
	catalog := s.getState().FindShard(domain.CatalogShard)
	wiped, stale, _ := splitGroup(s, catalog)
	targetNode := drawElement(s.random, s.listMachines(cluster.RoleStorage)...)
	if s.coordinatorsHaveStorage || !canLoseDisk(s, targetNode) || !canLoseDisk(s, wiped) || catalog.IsReconfiguring() {
		return false
	}
	s.crashMachines(stale...)
	old := copyStoppedDisk(s, task, targetNode, nil)
	if old == nil {
		s.restartMachines(stale...)
		return false
	}
	crashAndReplaceDisk(s, targetNode, old)
	task.Sleep(witnessDelay)
	crashAndReplaceDisk(s, wiped, vfs.NewCrashableMem())
	reached := append([]*machine{wiped}, stale...)
	s.restartMachines(reached...)
	s.pollUntil(task, 5*time.Second, func() bool { return wiped.process != nil && wiped.process.Host.FindGroup(domain.CatalogShard) != nil })
	// The coordinators that it reaches are cut off too, or they would relay its queries to the others.
	side := append(reached, targetNode)
	undo := s.network.partitionMachines(side, excludeMachines(s.machines, side...))
	s.restartMachines(targetNode)
	task.Sleep(drawStartGap(s))
	undo()
	s.waitUntil(task, "a rolled-back node to replace its disk", func() bool { return targetNode.verifiedDisk != 0 })
	return true
}
