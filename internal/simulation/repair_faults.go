package simulation

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wire"
)

func init() {
	registerFaults([]fault{{name: "disk loss at a repair step", inject: (*simulation).injectDiskLossAtRepairStep}})
}

// injectDiskLossAtRepairStep empties the disk of one node several times, each time at a random step
// of the repair that the previous loss started.
func (s *simulation) injectDiskLossAtRepairStep(task *eventloop.Task) bool {
	shard := s.drawGroup()
	victim := drawElement(s.random, s.listReplicaMachines(shard)...)
	if !s.canLoseDisk(victim) {
		return false
	}
	for count := 2 + s.random.IntN(4); count > 0 && victim.verifiedDisk != 0 && s.isRepairedExcept(victim.ID); count-- {
		s.crashAndReplaceDisk(victim, vfs.NewCrashableMem())
		task.Sleep(s.drawSkewedDuration(time.Second))
		s.restartMachines(victim)
		s.awaitRepairStep(task, shard.ID)
	}
	s.waitUntil(task, "the repair after repeated disk losses", func() bool { return s.isRepaired() || !s.isRepairedExcept(victim.ID) })
	return true
}

// awaitRepairStep returns shortly after a random one of the requests that reconfigure shard. Each
// request starts at most one membership change.
func (s *simulation) awaitRepairStep(task *eventloop.Task, shard wire.ShardID) {
	const maxStepCount = 7
	isStep := func(_, _ wire.NodeID, message wire.Message) bool {
		request, ok := message.(*wire.ReconfigureRequest)
		return ok && request.Shard == shard
	}
	for range 1 + s.random.IntN(maxStepCount) {
		if !s.awaitMessage(task, 2*time.Second, isStep) {
			return
		}
	}
	task.Sleep(s.drawSkewedDuration(100 * time.Millisecond))
}
