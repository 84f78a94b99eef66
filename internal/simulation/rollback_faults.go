package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/witness"
)

func init() {
	registerFaults([]fault{{name: "rollback at any moment", inject: injectRollbackAtAnyMoment, isExclusive: true}})
}

// injectRollbackAtAnyMoment takes a block-level snapshot of a running member, and puts it back right after a later vote,
// acknowledgement or commit, on any network. A minority of the group may have missed that step, and the other
// members or all other nodes may start late.
func injectRollbackAtAnyMoment(s *simulation, task *eventloop.Task) bool {
	shard := drawGroup(s)
	targetNode, stale, holders := splitGroup(s, shard)
	if !canLoseDisk(s, targetNode) {
		return false
	}
	if s.drawChance(0.2) {
		stale = nil
	}
	s.crashMachines(stale...)
	task.Sleep(s.drawSkewedDuration(2 * time.Second))
	snapshot := targetNode.fs.CrashClone(vfs.CrashCloneCfg{})
	kind := drawElement(s.random, raftpb.MsgStorageApply, raftpb.MsgStorageApply, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp)
	remainingCount := 1 + s.random.IntN(6)
	if kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp {
		leader := s.findLeader(shard)
		if successors := excludeMachines(append(slices.Clone(holders), targetNode), leader); len(successors) > 0 {
			transferLeadership(s, shard.ID, leader, drawElement(s.random, successors...).ID)
		}
		remainingCount = 1
	}
	var undo func()
	s.awaitCallback(task, 2*time.Second, func(done func()) {
		undo = s.addRaftListener(shard.ID, func(_ *machine, message *raftpb.Message) {
			if message.GetType() != kind {
				return
			}
			if remainingCount--; remainingCount == 0 {
				done()
			}
		})
	})
	undo()
	task.Sleep(s.drawSkewedDuration(4 * s.world.MaxLatency))
	if !canLoseDisk(s, targetNode) {
		s.restartMachines(stale...)
		return false
	}

	late := drawElement(s.random, nil, holders, holders, excludeMachines(excludeMachines(s.machines, targetNode), stale...))
	disk := targetNode.verifiedDisk
	s.crashMachines(targetNode)
	s.crashMachines(late...)
	targetNode.fs, targetNode.mayReplaceDisk = snapshot, true
	s.restartMachines(targetNode)
	s.restartMachines(stale...)
	task.Sleep(drawStartGap(s))
	restartInAnyOrder(s, task, late)
	s.waitUntil(task, "a rolled-back node to verify a disk", func() bool { return targetNode.process.Host.GetDisk() != 0 })
	checkAllKeysWritable(s, task)
	discardSuspectDisk(s, targetNode, disk)
	return true
}

// hasSixWitnesses reports whether each replica of the catalog knows of six witnesses. A sixth coordinator becomes one only after it votes.
func hasSixWitnesses(s *simulation) bool {
	return !slices.ContainsFunc(s.listReplicaMachines(s.getState().FindShard(domain.CatalogShard)), func(m *machine) bool {
		return m.process == nil || len(m.process.View.GetState().ListWitnessCoordinators()) != 6
	})
}

// acceptUnprovenDisks is the operator after a power loss from which the machines dead do not return. With an odd number of
// coordinators, or two dead ones of six, the others cannot tell that from a rollback. They must wait, and one flag must end the wait of all.
func acceptUnprovenDisks(s *simulation, task *eventloop.Task, hadSixWitnesses bool, dead ...*machine) {
	catalog := s.getState().FindShard(domain.CatalogShard)
	coordinators := s.listReplicaMachines(catalog)
	running := excludeMachines(coordinators, dead...)
	isInFormat5 := func(m *machine) bool { return !m.process.Loop.IsVersionActive(codec.Version6) }
	mustRecoverAlone := hadSixWitnesses && len(coordinators) == 6 && len(running) == 5 && !catalog.IsReconfiguring() && !slices.ContainsFunc(running, isInFormat5)
	if len(running) == len(coordinators) || mustRecoverAlone {
		return
	}
	task.Sleep(drawStartGap(s))
	for _, m := range running {
		host := m.process.Host
		getID := func() string { return cmp.Or(host.GetWitness().GetWait(), &witness.Wait{}).AcceptanceID }
		s.pollUntil(task, recoveryTimeout, func() bool { return host.GetDisk() != 0 || getID() != "" })
		if m.acceptedCopyID = getID(); m.acceptedCopyID == "" {
			continue
		}
		s.result.Counts["accepted disks"]++
		s.killProcess(m)
		s.restartMachines(m)
		// In format 5, each waiting coordinator needs its own flag.
		if m.acceptedCopyID = ""; !isInFormat5(m) {
			return
		}
	}
}
