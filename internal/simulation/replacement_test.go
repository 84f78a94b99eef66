package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/recovery"
)

// recoverWithoutCoordinators stops all nodes at once, and recovers the catalog from the storage nodes and survivorCount coordinators.
func (w *lossyWorkload) recoverWithoutCoordinators(task *eventloop.Task, survivorCount int) *recovery.Plan {
	w.crashMachines(w.machines...)
	for _, m := range w.listMachines(cluster.RoleCoordinator)[survivorCount:] {
		w.loseDisk(m)
	}
	plan := w.recoverStoppedCluster(task)
	w.restartMachines(w.machines...)
	return plan
}

// prepareRestore makes the calls of `kshard restore` for a backup from the first moments of the run, and returns the last one.
func (w *lossyWorkload) prepareRestore(task *eventloop.Task, objects []domain.KeyValue) ingest.Request {
	startTime := w.world.GetTime()
	clock := w.requireDataCall(task, ingest.Request{Operation: ingest.ReadClock})
	evidence := cluster.FloorEvidence{DataRevision: domain.Revision(len(objects)), Readings: []cluster.ClockReading{clock.GetClockReading(w.world.GetTime() - startTime)}}
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		if _, err := cluster.SelectFloor(evidence, w.world.GetWallTime().Add(offset)); err == nil {
			w.failTask(task, ruleRecovery, "a restore accepts a clock with the offset %v", offset)
		}
	}
	floor, err := cluster.SelectFloor(evidence, w.readSkewedClock())
	if err != nil || floor <= w.floor {
		w.failTask(task, ruleRecovery, "the restore has the floor %d and the error %v, but clients have seen revision %d", floor, err, w.floor)
	}
	task.Sleep(cluster.FloorDelay)
	previousID := w.requireDataCall(task, ingest.Request{Operation: ingest.Describe}).State.IngestID
	id := ingest.NewID(previousID, w.random.Uint32())
	w.requireDataCall(task, ingest.Request{Operation: ingest.Begin, ID: id, PreviousID: previousID})
	w.requireDataCall(task, ingest.Request{Operation: ingest.Store, ID: id, KeyValues: objects})
	return ingest.Request{Operation: ingest.Finish, ID: id, Revision: floor, HistoryFloor: -1}
}

func (w *lossyWorkload) checkServedObjects(task *eventloop.Task, spans []keyspace.Span, expected []domain.KeyValue) {
	described := w.requireDataCall(task, ingest.Request{Operation: ingest.Describe})
	w.checkObjects(task, ingest.Request{Operation: ingest.ReadPage, Revision: described.Revision}, spans, expected)
}

// Each command has another clock, and no restore's data shows an earlier restore or recovery.
func TestRestoresAndRecoveriesContinueAboveEachOther(t *testing.T) {
	runLossySeeds(t, *recoverySeedCount/6, func(w *lossyWorkload, task *eventloop.Task) {
		for range 4 {
			if w.drawChance(0.5) {
				w.recoverWithoutCoordinators(task, 0)
			} else {
				w.deleteAllKeys(task)
				w.requireDataCall(task, w.prepareRestore(task, createObjects(w.simulation, []keyspace.Span{{}})))
			}
			coordinators := w.listMachines(cluster.RoleCoordinator)
			w.crashMachines(coordinators...) // Each start skips to the ceiling.
			w.restartMachines(coordinators...)
			w.waitForWrites(task)
			if limit := cluster.ComputeClockRevision(w.world.GetWallTime().Add(cluster.ClockTolerance / 2)); w.floor > limit {
				w.failTask(task, ruleRecovery, "clients have seen revision %d, but the fastest clock permits only %d", w.floor, limit)
			}
		}
	})
}

func TestCatalogRecoveryAtTheEndOfARestore(t *testing.T) {
	runLossySeeds(t, *recoverySeedCount/3, func(w *lossyWorkload, task *eventloop.Task) {
		w.deleteAllKeys(task)
		allSpans := []keyspace.Span{{}}
		objects := createObjects(w.simulation, allSpans)
		finish, hasSucceeded := w.prepareRestore(task, objects), false
		// The leaders among these nodes learn of the end late.
		lateNodes := slices.DeleteFunc(w.listMachines(cluster.RoleStorage), func(*machine) bool { return w.drawChance(0.3) })
		undoFreeze := w.freezeViews(lateNodes)
		call := task.Loop.StartTask(func(task *eventloop.Task) {
			w.requireDataCall(task, finish)
			hasSucceeded = true
		})
		w.pollUntil(task, w.world.DrawDuration(0, 3*time.Second), func() bool { return hasSucceeded })
		undoFreeze()
		w.pollUntil(task, drawElement(w.random, 0, time.Minute), func() bool { return hasSucceeded })
		call.Cancel()

		plan := w.recoverWithoutCoordinators(task, w.random.IntN(2))
		if hasSucceeded && (plan.State.IsIngesting || plan.MayLoseKeys) || plan.State.IsIngesting != strings.Contains(strings.Join(plan.Actions, "\n"), "until you repeat it") {
			w.failTask(task, ruleRecovery, "the restore has succeeded: %t, but the plan says %q and %q", hasSucceeded, plan.Actions, plan.Losses)
		}
		if plan.State.IsIngesting {
			w.requireDataCall(task, w.prepareRestore(task, objects))
		}
		w.checkServedObjects(task, allSpans, objects)
		if plan = w.recoverWithoutCoordinators(task, 0); plan.State.IsIngesting || plan.MayLoseKeys {
			w.failTask(task, ruleRecovery, "the cluster has served the restored objects, but the next plan says %q and %q", plan.Actions, plan.Losses)
		}
		w.checkServedObjects(task, allSpans, objects)
	})
}

func TestCatalogRecoveryAtTheEndOfAFill(t *testing.T) {
	runLossySeeds(t, *recoverySeedCount/8, func(w *lossyWorkload, task *eventloop.Task) {
		fill, spans := w.startFill(task)
		w.requireDataCall(task, fill)
		undoFreeze := w.freezeViews(w.listMachines(cluster.RoleStorage))
		w.requireDataCall(task, ingest.Request{Operation: ingest.FinishFill, Shard: fill.Shard})
		undoFreeze()
		if plan := w.recoverWithoutCoordinators(task, 0); plan.State.FindFill(keyspace.Span{}) != nil {
			w.failTask(task, ruleRecovery, "the fill has succeeded, but the plan says %q", plan.Actions)
		}
		w.checkServedObjects(task, spans, fill.KeyValues)
		w.requestAllKeys(task, wire.MutationNone)
	})
}
