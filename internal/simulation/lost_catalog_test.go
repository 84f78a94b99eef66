package simulation

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/tools/recovery"
)

// runWithPowerLoss runs step on the disk of m. It then usually returns to what a power loss before a random one
// of its file changes would have left, and runs step again.
func (w *lossyWorkload) runWithPowerLoss(task *eventloop.Task, m *machine, step func(recovery.Disk) error) {
	var mutex sync.Mutex
	var images []*vfs.MemFS
	for attempt := range 2 {
		fs := m.fs
		observed := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if attempt == 0 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				mutex.Lock()
				defer mutex.Unlock()
				images = append(images, fs.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		}))
		disk := recovery.Disk{
			Node: m.ID, Time: w.readSkewedClock(), FS: observed, Directory: dataDirectory, KeyPrefix: keyspace.DefaultPrefix,
			Random: w.random, BootRecord: &m.bootRecord, WAL: wal.Options{SegmentSize: logSegmentBytes},
		}
		if err := step(disk); err != nil {
			w.failTask(task, ruleRecovery, "node %d: %v", m.ID, err)
		}
		images = append(images, fs.CrashClone(vfs.CrashCloneCfg{}))
		m.fs, images = images[int(w.random.Float64()*float64(len(images)))], nil
	}
}

// readSkewedClock returns the time of a machine whose clock is at either end of the tolerance.
func (w *lossyWorkload) readSkewedClock() time.Time {
	return w.world.GetWallTime().Add(drawElement(w.random, -cluster.ClockTolerance/2, cluster.ClockTolerance/2))
}

func (w *lossyWorkload) buildPlan(task *eventloop.Task, machines []*machine) *recovery.Plan {
	reports := make([]recovery.Report, len(machines))
	for index, m := range machines {
		w.runWithPowerLoss(task, m, func(disk recovery.Disk) (err error) {
			reports[index], err = recovery.InspectDisk(disk)
			return err
		})
	}
	options := w.buildNodeOptions(nil)
	plan, err := recovery.BuildPlan(reports, recovery.Options{
		Nodes: options.Nodes, KeyPrefix: options.KeyPrefix, Settings: options.Settings, ClusterID: w.random.Uint64()>>11 | 1, Time: w.readSkewedClock(),
	})
	if err != nil {
		w.failTask(task, ruleRecovery, "build the plan: %v", err)
	} else if plan.State.Sequencer.Base <= w.floor {
		w.failTask(task, ruleRecovery, "the plan continues above revision %d, but clients have seen %d", plan.State.Sequencer.Base, w.floor)
	}
	task.Sleep(cluster.FloorDelay)
	return plan
}

func (w *lossyWorkload) applyPlan(task *eventloop.Task, machines []*machine, plan *recovery.Plan) {
	for _, m := range machines {
		w.runWithPowerLoss(task, m, func(disk recovery.Disk) error {
			return errors.Join(recovery.CheckDirectory(disk), plan.Verify(), recovery.ApplyPlan(disk, plan))
		})
	}
}

// loseDisk gives the stopped machine m an empty disk.
func (w *lossyWorkload) loseDisk(m *machine) {
	w.lostDisks[m.verifiedDisk], m.verifiedDisk, m.fs = true, 0, vfs.NewCrashableMem()
}

// startRandomChanges returns during moves or a joint configuration.
func (w *lossyWorkload) startRandomChanges(task *eventloop.Task) {
	w.isMoving = true
	task.Sleep(time.Second + w.drawSkewedDuration(2*time.Second))
	w.isMoving = w.drawChance(0.7)
	if w.drawChance(0.4) {
		shard := w.drawDataShard()
		w.replaceReplica(shard.ID, cluster.RoleStorage)
		w.pollUntil(task, w.world.DrawDuration(0, time.Second), func() bool {
			group := w.findLeader(shard).process.Host.FindGroup(shard.ID)
			return group != nil && group.GetVoterCount() > w.replicaCount
		})
	} else {
		task.Sleep(w.drawSkewedDuration(time.Second))
	}
}

// startInterruptedMoves passes one span from shard to shard, under writes. One step of each move never arrives.
func (w *lossyWorkload) startInterruptedMoves(task *eventloop.Task) {
	droppedSteps, span := map[domain.MoveID]wire.MoveStep{}, keyspace.NewKeySpan(drawElement(w.random, keys...))
	w.world.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		request, isStep := message.(*wire.MoveRequest)
		return (!isStep || request.Step != droppedSteps[request.Move]) && w.network.filterMessage(from, to, message)
	}
	defer func() { w.world.Filter = w.network.filterMessage }()
	for range 3 {
		state := w.getState()
		idle := slices.DeleteFunc(slices.Clone(state.Shards[1:]), func(shard cluster.Shard) bool {
			return state.FindActiveMove(shard.ID) != nil || shard.ID == state.Routing.FindRoute(span.Start).Shard
		})
		if len(idle) == 0 {
			return
		}
		step := drawElement(w.random, wire.StepFence, wire.StepAbort, wire.StepActivate, wire.StepRelease)
		// Usually the span leaves all other shards without a release, and the last one does not activate it.
		if w.drawChance(0.7) {
			if step = wire.StepRelease; len(idle) == 1 {
				step = wire.StepActivate
			}
		}
		droppedSteps[state.LastMoveID+1] = step
		destination := drawElement(w.random, idle...).ID
		w.waitUntil(task, "a move to start", func() bool {
			w.startMove(span, destination, step == wire.StepAbort) // It may select the coordinator that is cut off.
			return w.pollUntil(task, time.Second, func() bool { return w.getState().LastMoveID > state.LastMoveID })
		})
		task.Sleep(2 * time.Second)
		if step == wire.StepActivate {
			task.Sleep(w.world.DrawDuration(7*time.Second, 14*time.Second)) // The source releases the span after 10 s.
		}
		if step != wire.StepRelease {
			return
		}
	}
}

// loseAndRecoverCatalog cuts the power after startChanges,
// and wipes some storage nodes and all coordinators, or all but a lagging one.
// Keys may go back only if those are a majority of a shard, and the plan says so.
func (w *lossyWorkload) loseAndRecoverCatalog(task *eventloop.Task, startChanges func(*eventloop.Task)) {
	w.recordReplicatedRevisions(task)
	coordinators, storageNodes := w.listMachines(cluster.RoleCoordinator), w.listMachines(cluster.RoleStorage)
	undoLag := w.network.partitionMachines(coordinators[:1], excludeMachines(w.machines, coordinators[0]))
	startChanges(task)
	w.isMoving, w.isPaused = false, true
	w.crashMachines(w.machines...)
	undoLag()
	w.random.Shuffle(len(storageNodes), func(i, j int) { storageNodes[i], storageNodes[j] = storageNodes[j], storageNodes[i] })
	lostStorageCount, disks := drawElement(w.random, 0, 0, w.replicaCount/2, w.replicaCount-1), slices.Concat(coordinators, storageNodes)
	for _, m := range slices.Concat(coordinators[w.random.IntN(2):], storageNodes[:lostStorageCount]) {
		w.loseDisk(m)
	}
	if w.drawChance(0.3) {
		w.applyPlan(task, disks[:w.random.IntN(len(disks))], w.buildPlan(task, disks)) // The operator abandons this plan.
	}
	oldRevision := w.floor
	recoverDisks := func() *recovery.Plan {
		plan := w.buildPlan(task, disks)
		w.applyPlan(task, disks, plan)
		for _, replaced := range plan.State.Recoveries {
			for _, span := range replaced.Spans {
				if 2*lostStorageCount > w.replicaCount && strings.Contains(strings.Join(plan.Losses, "\n"), span.String()) {
					w.allowLoss([]keyspace.Span{span}, nil)
				}
			}
		}
		w.network.sentSteps = nil // No message of the former cluster is accepted.
		return plan
	}
	plan := recoverDisks()
	if w.drawChance(0.3) {
		// Another cluster serves the clients for a while, at revisions above those of the plan.
		task.Sleep(3 * cluster.FloorDelay)
		w.floor = cluster.ComputeClockRevision(w.world.GetWallTime())
		oldRevision = w.floor
	}
	if w.drawChance(0.3) {
		// Some nodes run for a moment, and the operator begins again.
		started := slices.DeleteFunc(slices.Clone(disks), func(*machine) bool { return w.drawChance(0.3) })
		w.restartMachines(started...)
		task.Sleep(w.drawSkewedDuration(8 * time.Second))
		w.crashMachines(started...)
		task.Sleep(2 * time.Second) // Unlike TCP, the network would deliver their last messages to the next processes.
		plan = recoverDisks()
	}
	clear(w.uncertainKeys)
	w.restartMachines(w.machines...)
	w.waitUntil(task, "a disk check to end", func() bool { return storageNodes[len(storageNodes)-1].process.Host.GetDisk() != 0 })
	w.crashAtRandomSteps(task, disks)
	w.fillShards(task, plan.State.Recoveries)
	w.requestAllKeys(task, wire.MutationNone)
	w.checkExpiry(task, []keyspace.Span{{}}, oldRevision)
	w.waitForWrites(task)
}

func TestCatalogRecoversFromALostMajority(t *testing.T) {
	runLossyWorkloads(t, func(w *lossyWorkload, task *eventloop.Task) {
		for range 1 + w.random.IntN(2) {
			w.loseAndRecoverCatalog(task, w.startRandomChanges)
		}
	})
}

func TestInterruptedMovesSurviveALostMajority(t *testing.T) {
	runLossyWorkloads(t, func(w *lossyWorkload, task *eventloop.Task) {
		for len(w.getState().Shards[1:]) < 3 {
			addOrRemoveShard(w.simulation, task)
		}
		w.loseAndRecoverCatalog(task, w.startInterruptedMoves)
	})
}

func TestRolledBackDiskIsSetAsideAfterALostMajority(t *testing.T) {
	runLossySeeds(t, 2, func(w *lossyWorkload, task *eventloop.Task) {
		shard := w.getState().FindShard(w.getState().Routing.FindRoute(keys[0]).Shard)
		rolledBack := excludeMachines(w.listReplicaMachines(shard), w.findLeader(shard))[0]
		w.crashMachines(rolledBack)
		snapshot := rolledBack.fs.CrashClone(vfs.CrashCloneCfg{})
		w.restartMachines(rolledBack)
		task.Sleep(5 * time.Second)
		w.recordReplicatedRevisions(task)
		w.crashMachines(rolledBack)
		w.loseDisk(rolledBack) // The simulation then reports any use of that disk.
		rolledBack.fs = snapshot
		if plan := w.recoverAfterPowerLoss(task); len(plan.RefusedRollbacks) != 1 || len(plan.State.Recoveries) > 0 {
			w.failTask(task, ruleRecovery, "the plan refuses the disks %v and has the recoveries %v, expected one disk and no recovery", plan.RefusedRollbacks, plan.State.Recoveries)
		}
		w.restartMachines(w.machines...)
		w.requestAllKeys(task, wire.MutationNone)
	})
}
