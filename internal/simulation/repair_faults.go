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

// RuleHarmfulMove names an optional replica move that has lowered a group's chance to survive.
const RuleHarmfulMove = "harmful-replica-move"

func init() {
	registerFaults([]fault{
		{name: "disk loss at a repair step", inject: injectDiskLossAtRepairStep},
		{name: "crash loop", inject: injectCrashLoop},
	})
}

// injectDiskLossAtRepairStep empties the disk of one node several times, each time at a random step
// of the repair that the previous loss started.
func injectDiskLossAtRepairStep(s *simulation, task *eventloop.Task) bool {
	shard := drawGroup(s)
	targetNode := drawElement(s.random, s.listReplicaMachines(shard)...)
	if !canLoseDisk(s, targetNode) {
		return false
	}
	for count := 2 + s.random.IntN(4); count > 0 && targetNode.verifiedDisk != 0 && isRepairedExcept(s, targetNode.ID); count-- {
		crashAndReplaceDisk(s, targetNode, vfs.NewCrashableMem())
		task.Sleep(s.drawSkewedDuration(time.Second))
		s.restartMachines(targetNode)
		awaitRepairStep(s, task, shard.ID)
	}
	s.waitUntil(task, "the repair after repeated disk losses", func() bool { return isRepaired(s) || !isRepairedExcept(s, targetNode.ID) })
	return true
}

// awaitRepairStep returns shortly after a random one of the requests that reconfigure shard. Each
// request starts at most one membership change.
func awaitRepairStep(s *simulation, task *eventloop.Task, shard domain.ShardID) {
	const maxStepCount = 7
	isStep := func(_, _ domain.NodeID, message wire.Message) bool {
		request, ok := message.(*wire.ReconfigureRequest)
		return ok && request.Shard == shard
	}
	for range 1 + s.random.IntN(maxStepCount) {
		if !s.network.awaitMessage(task, 2*time.Second, isStep) {
			return
		}
	}
	task.Sleep(s.drawSkewedDuration(100 * time.Millisecond))
}

// injectCrashLoop stops one or two nodes in turn, which may lead to their repair. They then start and crash
// together with a constant period.
func injectCrashLoop(s *simulation, task *eventloop.Task) bool {
	candidates := s.listMachines(drawElement(s.random, cluster.RoleStorage, cluster.RoleStorage, cluster.RoleCoordinator))
	s.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	targetNodes := candidates[:drawElement(s.random, 1, 2, 2)]
	uptime, downtime := s.world.DrawDuration(0, 3*time.Second), drawElement(s.random, 10*time.Millisecond, time.Second/2)
	// Without the operator and other faults, every new replica is the controller's choice.
	isChecked := s.injectorCount == 1 && !s.changesShards && s.tuning.Placement.PenaltyResetAge > time.Minute
	if s.deadNodeTimeout < 5*time.Second && (isChecked || s.drawChance(0.3)) {
		downtime = s.deadNodeTimeout + time.Second
	}
	runCrashLoop(s, task, targetNodes, uptime, downtime, isChecked)
	return true
}

func runCrashLoop(s *simulation, task *eventloop.Task, targetNodes []*machine, uptime, downtime time.Duration, isChecked bool) {
	if isChecked {
		s.clients.isCheckingRecovery = true
		defer func() { s.clients.isCheckingRecovery = false }()
	}
	for _, targetNode := range targetNodes {
		s.crashMachines(targetNode)
		task.Sleep(downtime)
	}
	for count := 2 + s.random.IntN(2); ; count-- {
		before, repairCount := s.getState(), s.result.Counts["log: replacing a replica"]
		s.restartMachines(targetNodes...)
		task.Sleep(uptime)
		if isChecked && repairCount == s.result.Counts["log: replacing a replica"] {
			checkMovesToTargetNodes(s, before, targetNodes, uptime)
		}
		if count == 1 || s.isStopping {
			return
		}
		s.crashMachines(targetNodes...)
		task.Sleep(downtime)
	}
}

// checkMovesToTargetNodes checks the changes since a state in which all target nodes were known to be down: no group has
// come to depend on them, and none whose penalty exceeds uptime has received a replica.
func checkMovesToTargetNodes(s *simulation, before *cluster.State, targetNodes []*machine, uptime time.Duration) {
	if slices.ContainsFunc(targetNodes, func(m *machine) bool {
		return before.FindNode(m.ID) == nil || !before.FindNode(m.ID).Failures.Penalty.IsFailing
	}) {
		return
	}
	s.result.Counts["crash cycles checked"]++
	dependsOnTargetNodes := func(shard *cluster.Shard) bool {
		others := slices.DeleteFunc(shard.ListVoters(), func(id domain.ReplicaID) bool { return slices.Contains(targetNodes, s.getMachine(id.GetNode())) })
		return 2*len(others) <= len(shard.ListVoters())
	}
	for _, shard := range s.getState().Shards {
		previous := before.FindShard(shard.ID)
		if (dependsOnTargetNodes(&shard) && !dependsOnTargetNodes(previous)) || slices.ContainsFunc(targetNodes, func(m *machine) bool {
			return before.FindNode(m.ID).Failures.Penalty.Delay > uptime && shard.HasReplicaOn(m.ID) && !previous.HasReplicaOn(m.ID)
		}) {
			s.reportViolation(RuleHarmfulMove, "shard %d has the replicas %x, although nodes %v are in a crash loop", shard.ID, shard.ListVoters(), listIDs(targetNodes))
		}
	}
}
