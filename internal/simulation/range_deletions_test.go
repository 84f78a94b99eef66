package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/gateway/rangedelete"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

// deletedSpan has 7 keys. In a deletionTest, the 3 in lateSpan belong to another shard than those in earlySpan.
var (
	deletedSpan = keyspace.NewPrefixSpan("/registry/pods/")
	earlySpan   = keyspace.Span{Start: deletedSpan.Start, End: "/registry/pods/b/"}
	lateSpan    = keyspace.Span{Start: earlySpan.End, End: deletedSpan.End}
)

const earlyKey, lateKey = "/registry/pods/a/0", "/registry/pods/b/0"

// deletionTest holds a deletion of deletedSpan that the first gateway starts. All other requests use the second one.
type deletionTest struct {
	*lossyWorkload
	task                  *eventloop.Task
	earlyShard, lateShard domain.ShardID
}

func runDeletionTest(t *testing.T, body func(*deletionTest)) {
	runLossySeeds(t, *recoverySeedCount/8, func(w *lossyWorkload, task *eventloop.Task) {
		body(startDeletionTest(w, task))
	})
}

func startDeletionTest(w *lossyWorkload, task *eventloop.Task) *deletionTest {
	d := &deletionTest{w, task, w.getState().Shards[1].ID, w.getState().Shards[2].ID}
	d.moveSpan(keyspace.Span{}, d.earlyShard)
	d.moveSpan(lateSpan, d.lateShard)
	w.recordReplicatedRevisions(task)
	w.isPaused = true
	w.allowLoss([]keyspace.Span{deletedSpan}, nil)
	return d
}

func (d *deletionTest) getGateway(index int) *machine {
	return d.listMachines(cluster.RoleGateway)[index]
}

func (d *deletionTest) moveSpan(span keyspace.Span, destination domain.ShardID) {
	d.waitUntil(d.task, "a span to move", func() bool {
		routes := slices.DeleteFunc(d.getState().Routing.Partition(span), func(route keyspace.Route) bool { return route.Shard == destination })
		if len(routes) > 0 && isClusterSettled(d.simulation) {
			d.startMove(routes[0].Span, destination, false)
		}
		return len(routes) == 0 && isClusterSettled(d.simulation)
	})
}

// dropStep drops the step droppedStep to the late shard until undo is called.
func (d *deletionTest) dropStep(droppedStep wire.DeletionStep) (undo func()) {
	filter := d.world.Filter
	d.world.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		request, isStep := message.(*wire.DeletionRequest)
		return (!isStep || request.Step != droppedStep || request.Shard == d.earlyShard) && filter(from, to, message)
	}
	return func() { d.world.Filter = filter }
}

// startDeletion calls dropStep, and returns once a deletion waits for droppedStep.
func (d *deletionTest) startDeletion(droppedStep wire.DeletionStep) (undo func()) {
	undo = d.dropStep(droppedStep)
	p := d.getGateway(0).process
	d.history.AddRangeDeletion(deletedSpan)
	d.runOnProcess(p, func() {
		p.Loop.StartTask(func(task *eventloop.Task) {
			_, _ = p.Deleter.DeleteRange(task, 0, deletedSpan, func() bool { return false })
		})
	})
	d.waitUntil(d.task, "the deletion to reach the dropped step", func() bool {
		deletions := d.getState().Deletions
		return len(deletions) > 0 && (droppedStep == wire.DeletionFence || len(deletions[0].PendingShards) == 1)
	})
	d.task.Sleep(time.Second)
	return undo
}

// delayLinks gives all links of distant a round trip of 1.2 s, and returns once the nodes have measured it.
func (d *deletionTest) delayLinks(distant *machine) (undo func()) {
	for _, m := range excludeMachines(d.machines, distant) {
		d.network.linkDelays[distant.ID][m.ID], d.network.linkDelays[m.ID][distant.ID] = 600*time.Millisecond, 600*time.Millisecond
	}
	d.task.Sleep(10 * time.Second)
	return func() { clear(d.network.linkDelays[:]) }
}

func (d *deletionTest) countKeys(span keyspace.Span, revision domain.Revision) (count int64, err error) {
	p := d.getGateway(1).process
	err = d.runProcessTask(d.task, p, func(task *eventloop.Task) error {
		counted, err := p.Gateway.CountKeys(task, gateway.ListRequest{Span: span, Revision: revision})
		if err == nil {
			count = counted.Count
		}
		return err
	})
	return count, err
}

func (d *deletionTest) requireCount(span keyspace.Span, revision domain.Revision, expectedCount int64, expectedErr error) {
	if count, err := d.countKeys(span, revision); count != expectedCount || !errors.Is(err, expectedErr) {
		d.failTask(d.task, ruleRecovery, "the count of %v at revision %d is %d with error %v, expected %d with error %v", span, revision, count, err, expectedCount, expectedErr)
	}
}

func (d *deletionTest) requireAnswer(key string, mutation wire.Mutation, timeout time.Duration, expectedErr error) {
	err := errors.New("no answer")
	d.awaitCallback(d.task, timeout, func(done func()) {
		d.sendRequest(d.getGateway(1).process, key, mutation, func(requestErr error) {
			err = requestErr
			done()
		})
	})
	if !errors.Is(err, expectedErr) {
		d.failTask(d.task, ruleRecovery, "mutation %d of %q has error %v after at most %v, expected %v", mutation, key, err, timeout, expectedErr)
	}
}

func TestRangeDeletionIsAbortedWithoutAllFences(t *testing.T) {
	for name, crashesGateway := range map[string]bool{"by its gateway": false, "by the controller": true} {
		t.Run(name, func(t *testing.T) {
			runDeletionTest(t, func(d *deletionTest) {
				defer d.startDeletion(wire.DeletionFence)()
				if crashesGateway {
					d.crashMachines(d.getGateway(0))
					d.restartMachines(d.getGateway(0))
				}
				d.requireAnswer(earlyKey, wire.MutationPut, 8*time.Second, nil)
				d.requireCount(deletedSpan, 0, 7, nil)
			})
		})
	}
}

func TestNewControllerDoesNotProlongAnUndecidedRangeDeletion(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		defer d.startDeletion(wire.DeletionFence)()
		d.crashMachines(d.getGateway(0))
		d.restartMachines(d.getGateway(0))
		d.task.Sleep(2 * time.Second)
		leader := d.findLeader(d.getState().FindShard(domain.CatalogShard))
		d.crashMachines(leader)
		d.restartMachines(leader)
		d.requireAnswer(earlyKey, wire.MutationPut, 5*time.Second, nil)
	})
}

func TestDistantFollowerDoesNotProlongAnUndecidedRangeDeletion(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		shard := d.getState().FindShard(domain.CatalogShard)
		distant := excludeMachines(d.listReplicaMachines(shard), d.findLeader(shard))[0]
		defer d.delayLinks(distant)()
		defer d.startDeletion(wire.DeletionFence)()
		d.crashMachines(d.getGateway(0))
		d.restartMachines(d.getGateway(0))
		d.requireAnswer(earlyKey, wire.MutationPut, 8*time.Second, nil)
	})
}

func TestCommittedRangeDeletionSurvivesCrashesAndMoves(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		undo := d.startDeletion(wire.DeletionCommit)
		previousRevision := d.getState().Deletions[0].Revision
		d.requireCount(earlySpan, 0, 0, nil)
		d.requireAnswer(earlyKey, wire.MutationPut, 5*time.Second, nil)
		partialRevision := d.floor
		d.requireCount(deletedSpan, 0, 0, gateway.ErrUnavailable)
		d.requireCount(deletedSpan, partialRevision, 4, nil)
		d.crashMachines(d.machines...)
		undo()
		d.restartMachines(d.machines...)
		d.moveSpan(lateSpan, d.earlyShard)
		d.requireCount(deletedSpan, 0, 1, nil)
		d.requireCount(deletedSpan, previousRevision, 7, nil)
		// The late shard still had its 3 keys. A client may name that revision, but a backup selects another one.
		d.requireCount(deletedSpan, partialRevision, 4, nil)
		if found := d.requireDataCall(d.task, ingest.Request{Operation: ingest.FindReadable, Revision: partialRevision}); found.Revision != previousRevision {
			d.failTask(d.task, ruleRecovery, "a backup of revision %d reads revision %d, expected %d", partialRevision, found.Revision, previousRevision)
		}
		d.requireCount(earlySpan, partialRevision, 1, nil)
	})
}

func TestRangeDeletionDelaysNoOtherKeyOfItsShard(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		d.moveSpan(keyspace.NewKeySpan(keys[0]), d.lateShard)
		defer d.startDeletion(wire.DeletionCommit)()
		for range 2 * d.tuning.ShardClient.MinWindow {
			d.sendRequest(d.getGateway(1).process, lateKey, wire.MutationPut, func(error) {})
		}
		d.task.Sleep(time.Second)
		d.requireAnswer(keys[0], wire.MutationPut, 5*time.Second, nil)
		d.requireCount(keyspace.NewKeySpan(keys[0]), 0, 1, nil)
	})
}

func TestReplicaWithoutTheFenceServesNoPartOfARangeDeletion(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		shard, span := d.getState().FindShard(d.lateShard), keyspace.NewKeySpan(lateKey)
		replicas := d.listReplicaMachines(shard)
		for range 2 * len(replicas) {
			d.requireCount(span, 0, 1, nil) // Each follower closes a revision above the bound of span.
		}
		follower := excludeMachines(replicas, d.findLeader(shard))[:1]
		defer d.network.partitionMachines(follower, excludeMachines(d.machines, follower[0], d.getGateway(1)))()
		defer d.network.partitionMachines([]*machine{d.getGateway(1)}, excludeMachines(replicas, follower...))() // It would be a relay.
		defer d.freezeViews([]*machine{d.getGateway(1)})()
		defer d.startDeletion(wire.DeletionCommit)()
		d.requireCount(span, 0, 0, gateway.ErrUnavailable)
		d.requireAnswer(lateKey, wire.MutationNone, time.Minute, gateway.ErrUnavailable)
	})
}

func TestRangeDeletionContinuesOnASurvivorWithTheFence(t *testing.T) {
	runShardRecoveryDuringDeletion(t, true)
}

func TestRangeDeletionContinuesOnASurvivorWithoutTheFence(t *testing.T) {
	runShardRecoveryDuringDeletion(t, false)
}

func runShardRecoveryDuringDeletion(t *testing.T, hasFence bool) {
	runDeletionTest(t, func(d *deletionTest) {
		shard := d.getState().FindShard(d.lateShard)
		survivor := excludeMachines(d.listReplicaMachines(shard), d.findLeader(shard))[:1]
		lost, undoLag := excludeMachines(d.listReplicaMachines(shard), survivor...), func() {}
		if !hasFence {
			undoLag = d.network.partitionMachines(survivor, excludeMachines(d.machines, survivor...))
		}
		undo := d.startDeletion(wire.DeletionCommit)
		defer d.network.partitionMachines(lost, excludeMachines(d.machines, lost...))()
		d.task.Sleep(2 * time.Second)
		undoLag()
		d.task.Sleep(6 * time.Second) // The controller must not select the lost nodes.
		d.replaceShard(d.task, admin.RecoverShardRequest{Shard: shard.ID}, nil, survivor)
		d.requireCount(deletedSpan, 0, 0, gateway.ErrUnavailable)
		d.requireAnswer(lateKey, wire.MutationNone, time.Minute, gateway.ErrUnavailable)
		d.requireAnswer(lateKey, wire.MutationPut, time.Minute, gateway.ErrUnavailable)
		undo()
		d.requireCount(deletedSpan, 0, 0, nil)
		d.allowLoss([]keyspace.Span{deletedSpan}, nil)
	})
}

func TestRangeDeletionIsDecidedByACatalogRecovery(t *testing.T) {
	for name, test := range map[string]struct {
		droppedStep   wire.DeletionStep
		expectedCount int64
	}{"undecided": {wire.DeletionFence, 7}, "committed": {wire.DeletionCommit, 0}} {
		t.Run(name, func(t *testing.T) {
			runDeletionTest(t, func(d *deletionTest) {
				undo := d.startDeletion(test.droppedStep)
				d.recoverCatalog(undo, d.listMachines(cluster.RoleCoordinator))
				d.requireCount(deletedSpan, 0, test.expectedCount, nil)
			})
		})
	}
}

func TestRangeDeletionWithoutAFenceIsDecidedByACatalogRecovery(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		shard, coordinators := d.getState().FindShard(d.lateShard), d.listMachines(cluster.RoleCoordinator)
		survivor := excludeMachines(d.listReplicaMachines(shard), d.findLeader(shard))[:1]
		lost := excludeMachines(d.listReplicaMachines(shard), survivor...)
		undoLag := d.network.partitionMachines(survivor, excludeMachines(d.machines, survivor...))
		undo := d.startDeletion(wire.DeletionCommit)
		d.recoverCatalog(func() { undo(); undoLag() }, slices.Concat(lost, coordinators[1:]))
		d.requireCount(deletedSpan, 0, 0, nil)
		d.allowLoss([]keyspace.Span{deletedSpan}, nil)
	})
}

// recoverCatalog stops all nodes, calls undoFaults, and recovers the cluster without the disks of lost.
func (d *deletionTest) recoverCatalog(undoFaults func(), lost []*machine) {
	d.crashMachines(d.machines...)
	d.task.Sleep(2 * time.Second) // No message of the former cluster may be in flight.
	undoFaults()
	for _, m := range lost {
		d.loseDisk(m)
	}
	disks := slices.Concat(d.listMachines(cluster.RoleCoordinator), d.listMachines(cluster.RoleStorage))
	d.applyPlan(d.task, disks, d.buildPlan(d.task, disks))
	d.network.sentSteps = nil
	d.history.AddRangeDeletion(deletedSpan) // The plan's commit has a revision of its own.
	d.restartMachines(d.machines...)
	d.waitUntil(d.task, "the deletion to end", func() bool { return isSettled(d.simulation) })
}

// deleteRange returns the error of a deletion of deletedSpan through the first gateway.
func (d *deletionTest) deleteRange() error {
	p := d.getGateway(0).process
	d.history.AddRangeDeletion(deletedSpan)
	return d.runProcessTask(d.task, p, func(task *eventloop.Task) error {
		_, err := p.Deleter.DeleteRange(task, 0, deletedSpan, func() bool { return false })
		return err
	})
}

func TestRepeatedRangeDeletionFailsOnAShardWithoutAMajority(t *testing.T) {
	for name, droppedStep := range map[string]wire.DeletionStep{"aborted": wire.DeletionFence, "committed": wire.DeletionCommit} {
		t.Run(name, func(t *testing.T) {
			runDeletionTest(t, func(d *deletionTest) {
				undo, lost := d.startDeletion(droppedStep), d.listReplicaMachines(d.getState().FindShard(d.lateShard))[1:]
				d.crashMachines(lost...)
				undo()
				d.task.Sleep(5 * time.Second)
				startTime := d.world.GetTime()
				if err, duration := d.deleteRange(), d.world.GetTime()-startTime; !errors.Is(err, rangedelete.ErrAborted) || duration > shardclient.RequestTimeout+2*time.Second {
					d.failTask(d.task, ruleRecovery, "the deletion has error %v after %v, expected ErrAborted within RequestTimeout", err, duration)
				}
				d.restartMachines(lost...)
			})
		})
	}
}

func TestOperationsOfAPartialBackupNeedNoOtherShard(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		undo, p := d.startDeletion(wire.DeletionCommit), d.getGateway(1).process
		execute := func(request ingest.Request) (reply ingest.Reply, err error) {
			err = d.runProcessTask(d.task, p, func(task *eventloop.Task) (err error) {
				reply, err = p.NewIngestServer().Execute(task, &request)
				return err
			})
			return reply, err
		}
		_, deletingErr := execute(ingest.Request{Operation: ingest.CheckLeader, Shard: d.lateShard})
		previousRevision, lost := d.getState().Deletions[0].Revision, d.listReplicaMachines(d.getState().FindShard(d.lateShard))
		d.crashMachines(lost...)
		_, lostErr := execute(ingest.Request{Operation: ingest.CheckLeader, Shard: d.lateShard})
		reply, err := execute(ingest.Request{Operation: ingest.FindReadable, Span: earlySpan, Revision: previousRevision + 1})
		if deletingErr != nil || !errors.Is(lostErr, gateway.ErrUnavailable) || err != nil || reply.Revision != previousRevision {
			d.failTask(d.task, ruleRecovery, "CheckLeader has errors %v and %v, expected nil and ErrUnavailable; FindReadable has revision %d and error %v, expected %d",
				deletingErr, lostErr, reply.Revision, err, previousRevision)
		}
		undo()
		d.restartMachines(lost...)
	})
}

func TestPausedGatewayAcknowledgesNoRangeDeletionThatARecoveryHasLost(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		shard, paused := d.getState().FindShard(d.lateShard), d.getGateway(1).process
		survivor := excludeMachines(d.listReplicaMachines(shard), d.findLeader(shard))[:1]
		lost := excludeMachines(d.listReplicaMachines(shard), survivor...)
		d.crashMachines(survivor...)
		var deletionErr error
		isAnswered := false
		d.history.AddRangeDeletion(deletedSpan)
		d.runRequestTask(paused, func(task *eventloop.Task, p *process) {
			_, deletionErr = p.Deleter.DeleteRange(task, 0, deletedSpan, func() bool { return false })
			isAnswered = true
		})
		d.network.awaitMessage(d.task, convergenceTimeout, func(_, _ domain.NodeID, message wire.Message) bool {
			request, isStep := message.(*wire.DeletionRequest)
			return isStep && request.Step == wire.DeletionCommit
		})
		paused.runner.Pause(20 * time.Second)
		d.waitUntil(d.task, "the deletion to end", func() bool { return len(d.getState().Deletions) == 0 })
		d.crashMachines(lost...)
		defer d.restartMachines(lost...)
		d.restartMachines(survivor...)
		d.task.Sleep(6 * time.Second) // The controller must not select the lost nodes.
		d.replaceShard(d.task, admin.RecoverShardRequest{Shard: shard.ID}, nil, survivor)
		d.waitUntil(d.task, "the paused gateway's answer", func() bool { return isAnswered })
		d.requireCount(deletedSpan, 0, 3, nil)
		if !errors.Is(deletionErr, gateway.ErrUnavailable) {
			d.failTask(d.task, ruleRecovery, "the lost deletion has error %v, expected ErrUnavailable", deletionErr)
		}
	})
}

func TestRangeDeletionSucceedsOverSlowLinks(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		defer d.delayLinks(d.getGateway(0))()
		if err := d.deleteRange(); err != nil {
			d.failTask(d.task, ruleRecovery, "delete %v: %v", deletedSpan, err)
		}
	})
}

// The gateway repeats the fence after four round trips, which leaves less than two for the decision.
func TestKnownIssueLostMessageAbortsARangeDeletionOverSlowLinks(t *testing.T) {
	expectLossyFailure(t, 1, rangedelete.ErrAborted.Error(), func(w *lossyWorkload, task *eventloop.Task) error {
		d := startDeletionTest(w, task)
		defer d.delayLinks(d.getGateway(0))()
		filter, hasDropped := d.world.Filter, false
		d.world.Filter = func(from, to domain.NodeID, message wire.Message) bool {
			if request, isStep := message.(*wire.DeletionRequest); isStep && request.Step == wire.DeletionFence && !hasDropped {
				hasDropped = true
				return false
			}
			return filter(from, to, message)
		}
		return d.deleteRange()
	})
}

// countDuringDeletions counts span four times, while each gateway repeats deletions of one of deletedKeys that take deletionDuration.
func (d *deletionTest) countDuringDeletions(span keyspace.Span, deletionDuration time.Duration, deletedKeys ...string) (violation error) {
	filter, commitTimes, isStopped := d.world.Filter, map[uint64]time.Duration{}, false
	d.world.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		if request, isStep := message.(*wire.DeletionRequest); isStep && request.Step == wire.DeletionCommit {
			if commitTimes[request.ID] = cmp.Or(commitTimes[request.ID], d.world.GetTime()); d.world.GetTime() < commitTimes[request.ID]+deletionDuration {
				return false
			}
		}
		return filter(from, to, message)
	}
	for index, key := range deletedKeys {
		d.runRequestTask(d.getGateway(index).process, func(task *eventloop.Task, p *process) {
			for !isStopped {
				_ = eventloop.Await(task, func(resolve func(error)) { d.sendRequest(p, key, wire.MutationPut, resolve) })
				d.history.AddRangeDeletion(keyspace.NewKeySpan(key))
				_, _ = p.Deleter.DeleteRange(task, 0, keyspace.NewKeySpan(key), func() bool { return false })
			}
		})
		d.task.Sleep(deletionDuration / 2)
	}
	for range 4 {
		if _, err := d.countKeys(span, 0); err != nil {
			violation = fmt.Errorf("count %v: %w", span, err)
		}
		d.task.Sleep(deletionDuration / 2)
	}
	isStopped = true
	d.waitUntil(d.task, "the deletions to end", func() bool { return isSettled(d.simulation) })
	return violation
}

func TestLongRangeDeletionsOnSeveralShardsStarveNoList(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		if err := d.countDuringDeletions(deletedSpan, 2*time.Second, earlyKey, lateKey); err != nil {
			d.failTask(d.task, ruleRecovery, "%v", err)
		}
	})
}

func TestRangeDeletionsOfFifteenSecondsStarveNoList(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		if err := d.countDuringDeletions(deletedSpan, 15*time.Second, earlyKey, lateKey); err != nil {
			d.failTask(d.task, ruleRecovery, "%v", err)
		}
	})
}

func TestRangeDeletionsOfSeveralTypesStarveNoList(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		d.allowLoss([]keyspace.Span{keyspace.NewKeySpan(keys[0])}, nil)
		if err := d.countDuringDeletions(keyspace.Span{}, 4*time.Second, keys[0], lateKey); err != nil {
			d.failTask(d.task, ruleRecovery, "%v", err)
		}
	})
}

// The lists' gateway learns of each end only after the next deletion has committed.
func TestListThatMissesTheGapsBetweenRangeDeletionsSucceeds(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		for _, m := range excludeMachines(d.machines, d.getGateway(1)) {
			d.network.linkDelays[m.ID][d.getGateway(1).ID] = 600 * time.Millisecond
		}
		defer clear(d.network.linkDelays[:])
		d.task.Sleep(10 * time.Second)
		if err := d.countDuringDeletions(deletedSpan, 4*time.Second, lateKey); err != nil {
			d.failTask(d.task, ruleRecovery, "%v", err)
		}
	})
}

func TestStalledRangeDeletionBlocksNoOtherShard(t *testing.T) {
	for name, test := range map[string]struct {
		isUnreachable bool
		timeout       time.Duration
	}{"unreachable": {true, 8 * time.Second}, "without progress": {false, shardclient.RequestTimeout + 5*time.Second}} {
		t.Run(name, func(t *testing.T) {
			runDeletionTest(t, func(d *deletionTest) {
				defer d.startDeletion(wire.DeletionCommit)()
				if test.isUnreachable {
					filter := d.world.Filter
					d.world.Filter = func(from, to domain.NodeID, message wire.Message) bool {
						request, isRequest := message.(wire.ShardRequest)
						return (!isRequest || request.GetTarget().Shard != d.lateShard) && filter(from, to, message)
					}
				}
				p, span, startTime := d.getGateway(1).process, keyspace.NewKeySpan(keys[0]), d.world.GetTime()
				p.Loop.Tuning.Deletions.MaxShortKeyCount = 0
				d.allowLoss([]keyspace.Span{span}, nil)
				d.history.AddRangeDeletion(span)
				err := d.runProcessTask(d.task, p, func(task *eventloop.Task) error {
					_, err := p.Deleter.DeleteRange(task, 0, span, func() bool { return d.world.GetTime()-startTime > test.timeout })
					return err
				})
				if err != nil {
					d.failTask(d.task, ruleRecovery, "delete %v within %v: %v", span, test.timeout, err)
				}
			})
		})
	}
}

func TestRangeDeletionOfADistantGatewayDelaysOthersOnlyBriefly(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		distant := d.getGateway(0)
		defer d.delayLinks(distant)()
		// The gateway is cut off after its first step.
		defer d.startDeletion(wire.DeletionFence)()
		defer d.network.partitionMachines([]*machine{distant}, excludeMachines(d.machines, distant))()
		d.requireAnswer(earlyKey, wire.MutationPut, 8*time.Second, nil)
	})
}

func TestContinuousRangeDeletionsStarveNoListOrMove(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		isStopped, deletionCount := false, 0
		for index, key := range slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !deletedSpan.ContainsKey(key) }) {
			d.runRequestTask(d.getGateway(index%2).process, func(task *eventloop.Task, p *process) {
				for ; !isStopped; deletionCount++ {
					_ = eventloop.Await(task, func(resolve func(error)) { d.sendRequest(p, key, wire.MutationPut, resolve) })
					d.history.AddRangeDeletion(keyspace.NewKeySpan(key))
					_, _ = p.Deleter.DeleteRange(task, 0, keyspace.NewKeySpan(key), func() bool { return false })
				}
			})
		}
		d.waitUntil(d.task, "20 deletions", func() bool { return deletionCount >= 20 })
		for range 20 {
			if _, err := d.countKeys(deletedSpan, 0); err != nil {
				d.failTask(d.task, ruleRecovery, "count %v: %v", deletedSpan, err)
			}
		}
		d.waitUntil(d.task, "the move", func() bool {
			d.startMove(lateSpan, d.earlyShard, false)
			return d.pollUntil(d.task, 30*time.Second, func() bool { return d.getState().Routing.FindRoute(lateKey).Shard == d.earlyShard })
		})
		isStopped = true
		d.waitUntil(d.task, "the deletions to end", func() bool { return isSettled(d.simulation) })
	})
}

// writeInsideDeletion returns a revision at which only the early shard has deleted its keys.
func (d *deletionTest) writeInsideDeletion() domain.Revision {
	defer d.startDeletion(wire.DeletionCommit)()
	d.requireCount(earlySpan, 0, 0, nil)
	d.requireAnswer(keys[0], wire.MutationPut, 5*time.Second, nil)
	return d.floor
}

func TestKnownIssueRevisionInsideARangeDeletionHasPartOfItsKeys(t *testing.T) {
	expectLossyFailure(t, 1, "3 of 7 keys", func(w *lossyWorkload, task *eventloop.Task) error {
		d := startDeletionTest(w, task)
		count, err := d.countKeys(deletedSpan, d.writeInsideDeletion())
		if err == nil && count != 0 && count != 7 {
			return fmt.Errorf("the range has %d of 7 keys", count)
		}
		return err
	})
}

// A gateway of v0.5.0 lacks wire.ScanRequest.IsPinned, which NeedsWholeDeletions omits too.
func TestKnownIssueUnpinnedReadInsideARangeDeletionIsRefused(t *testing.T) {
	expectLossyFailure(t, 1, gateway.ErrHiddenRevision.Error(), func(w *lossyWorkload, task *eventloop.Task) error {
		d := startDeletionTest(w, task)
		request, p := gateway.ListRequest{Span: deletedSpan, Revision: d.writeInsideDeletion(), NeedsWholeDeletions: true}, d.getGateway(1).process
		return d.runProcessTask(task, p, func(task *eventloop.Task) error {
			_, err := p.Gateway.CountKeys(task, request)
			return err
		})
	})
}
