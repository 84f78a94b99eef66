package simulation

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func init() {
	registerFaults([]fault{
		{name: "rollback of a zone", inject: injectRollbackOfZone, isExclusive: true},
		{name: "rollbacks in turn", inject: injectRollbacksInTurn, isExclusive: true},
	})
}

// isMinorityOfAllGroups reports whether the disks of machines may be lost together.
func isMinorityOfAllGroups(s *simulation, machines []*machine) bool {
	state := s.getState()
	return len(state.ListWitnessCoordinators()) == len(state.FindShard(domain.CatalogShard).Replicas) &&
		slices.EqualFunc(state.Sequencer.Members, state.ListSequencerCandidates(), cluster.SequencerMember.HasSameIdentity) &&
		!slices.ContainsFunc(state.Shards, func(shard cluster.Shard) bool {
			members := s.listReplicaMachines(&shard)
			count := len(members) - len(excludeMachines(members, machines...))
			return count > 1 && (shard.IsReconfiguring() || 2*count >= len(members))
		})
}

// copyDisksBeforeRestart is copyStoppedDisk for several machines, which keep their boot records.
func copyDisksBeforeRestart(s *simulation, task *eventloop.Task, machines []*machine) map[*machine]*vfs.MemFS {
	copies := map[*machine]*vfs.MemFS{}
	for _, m := range machines {
		s.killProcess(m)
		copies[m] = m.fs.CrashClone(vfs.CrashCloneCfg{})
	}
	s.restartMachines(machines...)
	isStarting := func(m *machine) bool { return m.process == nil || m.process.Host.GetDisk() == 0 }
	if !s.pollUntil(task, 5*time.Second, func() bool { return !slices.ContainsFunc(machines, isStarting) }) {
		return nil
	}
	return copies
}

// drawZone returns a storage node and as many other disks as may be lost with it, preferably coordinators and those of its zone.
func drawZone(s *simulation) (zone []*machine) {
	first := drawElement(s.random, s.listMachines(cluster.RoleStorage)...)
	for _, m := range slices.Concat([]*machine{first}, s.listMachines(cluster.RoleCoordinator), s.listMachines(cluster.RoleStorage)) {
		if m.Zone == first.Zone && !slices.Contains(zone, m) && canLoseDisk(s, m) && isMinorityOfAllGroups(s, append(zone, m)) {
			zone = append(zone, m)
		}
	}
	return zone
}

// injectRollbackOfZone restores snapshots of all disks of a zone after a power loss. The zone starts first,
// with as many coordinators as can have missed what it has lost.
func injectRollbackOfZone(s *simulation, task *eventloop.Task) bool {
	zone, coordinators := drawZone(s), s.listReplicaMachines(s.getState().FindShard(domain.CatalogShard))
	if len(zone) == 0 {
		return false
	}
	stale := excludeMachines(coordinators, zone...)[:(len(coordinators)-1)/2]
	s.crashMachines(stale...)
	copies := copyDisksBeforeRestart(s, task, zone)
	if task.Sleep(s.drawSkewedDuration(time.Second)); copies == nil || !isMinorityOfAllGroups(s, zone) {
		s.restartMachines(stale...)
		return false
	}
	early := slices.Concat(zone, stale)
	late := excludeMachines(s.machines, early...)
	s.crashMachines(late...)
	nextShard, earlierTokens := s.getState().LastShardID+1, s.clients.shardTokens
	for _, m := range zone {
		crashAndReplaceDisk(s, m, copies[m])
	}
	s.restartMachines(early...)
	task.Sleep(drawStartGap(s))
	restartInAnyOrder(s, task, late)
	s.waitUntil(task, "a rolled-back zone to replace its disks", func() bool {
		return !slices.ContainsFunc(zone, func(m *machine) bool { return m.verifiedDisk == 0 })
	})
	checkAllKeysWritable(s, task)
	// The catalog's log may have held the creation of a shard, which isMinorityOfAllGroups cannot see.
	if shard := s.getState().FindShard(nextShard); shard != nil && slices.Contains(earlierTokens, shard.CreationToken) {
		removeShardWithLostFounders(s, task, shard)
	}
	return true
}

// removeShardWithLostFounders is the operator if a majority of the founders of shard is on lost disks. Such a shard has never owned a key.
func removeShardWithLostFounders(s *simulation, task *eventloop.Task, shard *cluster.Shard) {
	lostFounders := slices.DeleteFunc(slices.Clone(shard.Replicas), func(replica cluster.Replica) bool {
		return !slices.Contains(shard.Founders, replica.ID) || !s.lostDisks[replica.Disk]
	})
	if 2*len(lostFounders) < len(shard.Founders) {
		return
	}
	s.result.Counts["removed shards with lost founders"]++
	s.waitUntil(task, "the removal of a shard with lost founders", func() bool {
		current := s.getState().FindShard(shard.ID)
		if current != nil && !current.IsDraining {
			s.runOnCoordinator(func(task *eventloop.Task, p *process) {
				s.executeCommand(task, p, catalogstate.DrainShard{Shard: shard.ID})
			})
		}
		return current == nil
	})
}

// injectRollbacksInTurn lets a bare majority of the coordinators witness a start of a storage node. It then rolls back
// each of them, after the repair of the previous one, and last the storage node, which reaches only coordinators.
func injectRollbacksInTurn(s *simulation, task *eventloop.Task) bool {
	catalog := s.getState().FindShard(domain.CatalogShard)
	first, others, stale := splitGroup(s, catalog)
	witnesses, targetNode := append([]*machine{first}, others...), drawElement(s.random, s.listMachines(cluster.RoleStorage)...)
	if s.coordinatorsHaveStorage || !canLoseDisk(s, targetNode) || catalog.IsReconfiguring() {
		return false
	}
	s.crashMachines(stale...)
	copies := copyDisksBeforeRestart(s, task, append(witnesses, targetNode))
	if copies != nil {
		crashAndReplaceDisk(s, targetNode, copies[targetNode])
	}
	if s.restartMachines(stale...); copies == nil {
		return false
	}
	for _, m := range witnesses {
		s.waitUntil(task, "the repair of the coordinators", func() bool {
			isStarting := func(m *machine) bool { return m.process.Host.GetDisk() == 0 }
			return isRepairedExcept(s, targetNode.ID) && !slices.ContainsFunc(s.listMachines(cluster.RoleCoordinator), isStarting)
		})
		crashAndReplaceDisk(s, m, copies[m])
		s.restartMachines(m)
	}
	peers := excludeMachines(s.listMachines(cluster.RoleStorage), targetNode)
	s.crashMachines(peers...)
	s.restartMachines(targetNode)
	task.Sleep(drawStartGap(s))
	s.restartMachines(peers...)
	s.waitUntil(task, "a rolled-back node to replace its disk", func() bool { return targetNode.verifiedDisk != 0 })
	return true
}
