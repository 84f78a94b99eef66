package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/wal/waltest"
)

func init() {
	registerFaults([]fault{
		{name: "torn log writes", inject: injectTornLogWrites},
		{name: "torn log writes with a dead node", isExclusive: true, inject: func(s *simulation, task *eventloop.Task) bool {
			return checkRecoveryWithDeadNode(s, task, func() { crashWithTornWrites(s, task, s.machines) })
		}},
		{name: "failed log sync", inject: injectFailedLogSync, isExclusive: true},
		{name: "damaged log tail", inject: injectDamagedLogTail, isExclusive: true},
	})
}

const logDirectory = dataDirectory + "/store/wal"

// crashBeforeLogSyncs crashes each of targetNodes when it next syncs its log, and then passes that write to
// onCrash. It crashes the target nodes that write nothing after a timeout.
func crashBeforeLogSyncs(s *simulation, task *eventloop.Task, targetNodes []*machine, onCrash func(*machine, *world.UnsyncedWrite) error) {
	remaining := slices.Clone(targetNodes)
	crashBeforeSync := func(m *machine) error {
		path, err := waltest.FindNewestSegment(m.fs, logDirectory)
		if err != nil {
			return err
		}
		write, err := world.CaptureUnsyncedWrite(m.fs, path)
		if err != nil {
			return err
		}
		remaining = excludeMachines(remaining, m)
		s.crashMachines(m)
		s.result.Counts["interrupted log syncs"]++
		return onCrash(m, write)
	}
	for _, m := range targetNodes {
		if p := m.process; p != nil {
			p.beforeFileOperation = func(kind errorfs.OpKind) {
				if kind != errorfs.OpFileSyncData || p.isStopped || !slices.Contains(remaining, m) {
					return
				}
				if err := crashBeforeSync(m); err != nil {
					panic(err)
				}
			}
		}
	}
	task.Sleep(100 * time.Millisecond)
	s.crashMachines(remaining...)
}

// crashWithTornWrites cuts the power of targetNodes while a random part of the sectors of a log write is on the disk.
func crashWithTornWrites(s *simulation, task *eventloop.Task, targetNodes []*machine) {
	crashBeforeLogSyncs(s, task, targetNodes, func(m *machine, write *world.UnsyncedWrite) error {
		return errors.Join(write.DropSectors(s.random, 0.5), write.CopyFileTo(m.fs))
	})
}

func injectTornLogWrites(s *simulation, task *eventloop.Task) bool {
	targetNodes := s.listReplicaMachines(drawGroup(s))
	crashWithTornWrites(s, task, targetNodes)
	waitDuringFault(s, task)
	s.restartMachines(targetNodes...)
	return true
}

// injectFailedLogSync makes the nodes of a group exit on a failed sync. They restart with the page cache,
// which holds that write as clean pages, and lose it in a later power loss.
func injectFailedLogSync(s *simulation, task *eventloop.Task) bool {
	targetNodes := s.listReplicaMachines(drawGroup(s))
	var writes []*world.UnsyncedWrite
	crashBeforeLogSyncs(s, task, targetNodes, func(m *machine, write *world.UnsyncedWrite) error {
		m.fs, writes = write.FS, append(writes, write)
		return nil
	})
	s.restartMachines(targetNodes...)
	waitDuringFault(s, task)
	for _, write := range writes {
		if err := write.DropSectors(s.random, drawElement(s.random, 0.5, 1)); err != nil {
			panic(err)
		}
	}
	crashTemporarily(s, task, targetNodes...)
	return len(writes) > 0
}

// injectDamagedLogTail destroys the last record of a follower, directly after a write that only a bare majority
// has, and while the leader is down. If it voted, the remaining followers would elect a leader without that write.
func injectDamagedLogTail(s *simulation, task *eventloop.Task) bool {
	shard := drawGroup(s)
	leader := s.findLeader(shard)
	followers := excludeMachines(s.listReplicaMachines(shard), leader)
	targetNode, damage := drawElement(s.random, followers...), drawElement(s.random, waltest.TailDamages...)
	undo := s.network.blockLinks([]*machine{leader}, excludeMachines(followers, targetNode))
	task.Sleep(s.world.DrawDuration(0, 100*time.Millisecond))
	s.network.awaitMessage(task, 300*time.Millisecond, func(from, _ domain.NodeID, message wire.Message) bool {
		return from == leader.ID && message.GetKind() == (*wire.WriteReply)(nil).GetKind()
	})
	if undo(); !canLoseDisk(s, targetNode) {
		return false
	}
	s.logger.Debug("damaging the end of a log", "node", targetNode.ID, "kind", damage.Name)
	cached := world.CopyWithPageCache(targetNode.fs)
	if s.crashMachines(leader, targetNode); s.drawChance(0.5) {
		targetNode.fs = cached
	}
	if err := damage.DamageLog(targetNode.fs, logDirectory); err != nil {
		panic(err)
	}
	disk := targetNode.verifiedDisk
	targetNode.mayReplaceDisk = true
	s.restartMachines(targetNode)
	task.Sleep(s.world.DrawDuration(0, 4*time.Second))
	s.restartMachines(leader)
	s.waitUntil(task, "a node with a damaged log to verify a disk", func() bool { return targetNode.process.Host.GetDisk() != 0 })
	checkAllKeysWritable(s, task)
	discardSuspectDisk(s, targetNode, disk)
	return true
}
