package simulation

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
)

const ruleRecovery = "recovery"

var recoverySeedCount = flag.Int("recovery-seeds", 24, "number of seeds of each test of a lost majority")

// lossyWorkload has clients that accept the losses that a recovery announces, which package oracle does not.
// It deletes all keys at its end, so that the usual checks of convergence can follow.
type lossyWorkload struct {
	*simulation
	// floor is the highest revision of any answer.
	floor domain.Revision
	// minRevisions holds the lowest mod revision that a read of each key may return.
	minRevisions map[string]domain.Revision
	// uncertainKeys may lose writes. A request that starts while its key is uncertain is not checked.
	uncertainKeys map[string]bool
	// lossCount is the number of calls of allowLoss. The answer to an earlier request adds no requirement.
	lossCount int
	isPaused  bool
	isMoving  bool
	// hasAllKeys is set while no read may find a key absent.
	hasAllKeys bool
}

func runLossyWorkloads(t *testing.T, body func(*lossyWorkload, *eventloop.Task)) {
	runLossySeeds(t, *recoverySeedCount, body)
}

func runLossySeeds(t *testing.T, seedCount int, body func(*lossyWorkload, *eventloop.Task)) {
	runLossySeedSequence(t, 1, 2, seedCount, body) // Even seeds may stay in the released format version.
}

func runLossySeedSequence(t *testing.T, firstSeed, seedStep, seedCount int, body func(*lossyWorkload, *eventloop.Task)) {
	for index := range seedCount {
		seed := uint64(firstSeed + index*seedStep)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			selected := drawScenario(seed)
			selected.storageNodeCount, selected.coordinatorsHaveStorage, selected.lateCoordinatorCount = 2*selected.replicaCount, false, 0
			selected.isBalancerEnabled, selected.hasZones, selected.deadNodeTimeout = false, false, time.Hour
			requireNoViolations(t, runScenario(Options{Seed: seed}, selected, func(s *simulation, task *eventloop.Task) {
				w := &lossyWorkload{simulation: s, minRevisions: map[string]domain.Revision{}, uncertainKeys: map[string]bool{}}
				s.world.Conditions = s.conditions
				w.sendRequests()
				w.waitForWrites(task)
				body(w, task)
				w.waitForWrites(task)
				w.deleteAllKeys(task)
			}))
		})
	}
}

func (w *lossyWorkload) sendRequests() {
	w.world.Schedule(w.world.DrawDuration(0, 30*time.Millisecond), w.sendRequests)
	if w.isMoving && w.drawChance(0.2) {
		w.startMove(w.drawMoveSpan(), w.drawDataShard().ID, w.drawChance(0.2))
	}
	if p := w.drawProcess(cluster.RoleGateway); p != nil && !w.isPaused {
		w.sendRequest(p, drawElement(w.random, keys...), drawElement(w.random, wire.MutationNone, wire.MutationPut), func(error) {})
	}
}

// sendRequest reads key if mutation is wire.MutationNone.
func (w *lossyWorkload) sendRequest(p *process, key string, mutation wire.Mutation, done func(error)) {
	w.clients.callGateway(p, func(finish func(error) bool) {
		floor, minRevision, lossCount, isChecked := w.floor, w.minRevisions[key], w.lossCount, !w.uncertainKeys[key]
		checkAnswer := func(revision, modRevision domain.Revision) {
			isChecked = isChecked && lossCount == w.lossCount
			if revision < floor || (revision == floor && mutation != wire.MutationNone) || (isChecked && modRevision < minRevision) {
				w.reportViolation(ruleRecovery, "gateway %d has %q with mod revision %d at %d, expected at least %d at %d", p.Loop.ID, key, modRevision, revision, minRevision, floor)
			}
			if w.hasAllKeys && modRevision == 0 {
				w.reportViolation(ruleRecovery, "gateway %d lacks %q at revision %d, although the backup has it", p.Loop.ID, key, revision)
			}
			w.floor = max(w.floor, revision)
			if isChecked {
				w.minRevisions[key] = max(w.minRevisions[key], modRevision)
			}
		}
		if mutation == wire.MutationNone {
			p.Gateway.Read(key, func(reply *wire.ReadReply, err error) {
				if finish(err) && err == nil {
					checkAnswer(reply.Revision, reply.KeyValue.ModRevision)
				}
				done(err)
			})
			return
		}
		p.Gateway.Write(wire.Write{Key: key, Mutation: mutation, Value: w.clients.createValue(0)}, func(reply *wire.WriteReply, err error) {
			if finish(err) && err == nil {
				checkAnswer(reply.Revision, reply.Revision)
			}
			done(err)
		})
	})
}

// requestAllKeys repeats a request for each key until it succeeds.
func (w *lossyWorkload) requestAllKeys(task *eventloop.Task, mutation wire.Mutation) {
	w.requestKeysThrough(task, mutation, func() *process { return w.drawProcess(cluster.RoleGateway) })
}

func (w *lossyWorkload) requestKeysThrough(task *eventloop.Task, mutation wire.Mutation, selectGateway func() *process) {
	task.RunParallel(len(keys), func(task *eventloop.Task, index int) {
		w.waitUntil(task, "an answer for "+keys[index], func() (hasSucceeded bool) {
			w.awaitCallback(task, 5*time.Second, func(done func()) {
				w.sendRequest(selectGateway(), keys[index], mutation, func(err error) {
					hasSucceeded = err == nil
					done()
				})
			})
			return hasSucceeded
		})
	})
}

func (w *lossyWorkload) waitForWrites(task *eventloop.Task) { w.requestAllKeys(task, wire.MutationPut) }

func (w *lossyWorkload) deleteAllKeys(task *eventloop.Task) {
	w.isPaused = true
	w.waitUntil(task, "all requests to end", func() bool { return isSettled(w.simulation) })
	w.hasAllKeys = false
	w.requestAllKeys(task, wire.MutationDelete)
	w.history.AddCompaction(w.floor)
	w.history.AddRevision(0, w.floor)
	w.clients.auditedRevision = w.floor
}

// recordReplicatedRevisions returns the mod revisions that every replica has.
func (w *lossyWorkload) recordReplicatedRevisions(task *eventloop.Task) map[string]domain.Revision {
	w.isPaused, w.isMoving = true, false
	w.waitUntil(task, "all replicas to apply their logs", func() bool { return isSettled(w.simulation) && haveReplicasCaughtUp(w.simulation) })
	task.Sleep(50 * time.Millisecond)
	w.isPaused = false
	return maps.Clone(w.minRevisions)
}

// allowLoss lets the keys of spans go back to minRevisions, and makes them uncertain.
func (w *lossyWorkload) allowLoss(spans []keyspace.Span, minRevisions map[string]domain.Revision) {
	w.lossCount++
	for _, key := range keys {
		if slices.ContainsFunc(spans, keyspace.NewKeySpan(key).Overlaps) {
			w.uncertainKeys[key], w.minRevisions[key] = true, minRevisions[key]
		}
	}
}

// watchAllKeys returns the set of keys whose watch through p has expired.
func (w *lossyWorkload) watchAllKeys(p *process, after domain.Revision) (expiredKeys map[string]bool) {
	expiredKeys = map[string]bool{}
	w.runOnProcess(p, func() {
		var stream *watch.Stream
		stream = p.Gateway.OpenWatchStream(func(responses []etcdwire.WatchResponse, size int64) {
			for _, response := range responses {
				if response.IsCanceled && response.CompactRevision > after {
					expiredKeys[keys[response.WatchID-1]] = true
				}
			}
			w.runOnProcess(p, func() { stream.Acknowledge(size) })
		})
		for index, key := range keys {
			stream.Create(watch.Request{ID: int64(index + 1), Span: keyspace.NewKeySpan(key), StartRevision: after + 1})
		}
	})
	return expiredKeys
}

// checkExpiry checks that exactly the keys of spans have lost their watches and their state at revision.
func (w *lossyWorkload) checkExpiry(task *eventloop.Task, spans []keyspace.Span, revision domain.Revision, watches ...map[string]bool) {
	w.isPaused = true
	w.waitUntil(task, "the recovery to reach all nodes", func() bool { return isSettled(w.simulation) })
	p := w.drawProcess(cluster.RoleGateway)
	watches = append(watches, w.watchAllKeys(p, revision))
	task.Sleep(2 * time.Second)
	for _, key := range keys {
		var listErr error
		w.awaitCallback(task, convergenceTimeout, func(done func()) {
			w.runOnProcess(p, func() {
				var list *gateway.List
				list = p.Gateway.StartList(gateway.ListRequest{Span: keyspace.NewKeySpan(key), Revision: revision}, func(_ *gateway.Chunk, err error) {
					listErr = err
					p.Loop.Defer(func() { list.Close() })
					done()
				})
			})
		})
		expected := slices.ContainsFunc(spans, keyspace.NewKeySpan(key).Overlaps)
		if errors.Is(listErr, gateway.ErrCompacted) != expected || slices.ContainsFunc(watches, func(expired map[string]bool) bool { return expired[key] != expected }) {
			w.reportViolation(ruleRecovery, "expiry of %q: expected %t, but the list returned %v and the expired watches are %v", key, expected, listErr, watches)
		}
	}
}

// crashAtRandomSteps crashes one of candidates after a random number of its messages, or a random delay.
func (w *lossyWorkload) crashAtRandomSteps(task *eventloop.Task, candidates []*machine) {
	for range w.random.IntN(4) {
		targetNode, stepCount := drawElement(w.random, candidates...), w.random.IntN(1<<w.random.IntN(8))
		if w.drawChance(0.5) {
			w.network.awaitMessage(task, time.Second, func(from, _ domain.NodeID, _ wire.Message) bool {
				if from == targetNode.ID {
					stepCount--
				}
				return stepCount < 0
			})
		} else {
			task.Sleep(w.drawSkewedDuration(time.Second))
		}
		w.crashMachines(targetNode)
		task.Sleep(w.drawSkewedDuration(200 * time.Millisecond))
		w.restartMachines(targetNode)
	}
}

func (w *lossyWorkload) callRecoverShard(task *eventloop.Task, p *process, request admin.RecoverShardRequest) (reply admin.ShardRecovery, err error) {
	err = w.callController(task, p, admin.MethodRecoverShard, request, &reply)
	return reply, err
}

func (w *lossyWorkload) callController(task *eventloop.Task, p *process, method string, request, reply any) error {
	return w.runProcessTask(task, p, func(task *eventloop.Task) error {
		body, _ := json.Marshal(request)
		body, err := p.Catalog.CallAdmin(task, method, body, 8*time.Second)
		if err != nil {
			return err
		}
		return json.Unmarshal(body, reply)
	})
}

func (w *lossyWorkload) runProcessTask(task *eventloop.Task, p *process, body func(*eventloop.Task) error) error {
	err := errors.New("the task has not ended")
	w.awaitCallback(task, convergenceTimeout, func(done func()) {
		w.runOnProcess(p, func() {
			p.Loop.StartTask(func(task *eventloop.Task) {
				defer done()
				err = body(task)
			})
		})
	})
	return err
}

// areGatewaysInformed reports whether `kshard recover shard` would report success without a warning.
func (w *lossyWorkload) areGatewaysInformed(task *eventloop.Task, p *process, request admin.RecoverShardRequest) bool {
	var progress admin.Progress
	reply, err := w.callRecoverShard(task, p, request)
	err = errors.Join(err, w.callController(task, p, admin.MethodProgress, admin.Goal{GatewayCatalogVersion: reply.CatalogVersion}, &progress))
	reply, lastErr := w.callRecoverShard(task, p, request)
	return errors.Join(err, lastErr) == nil && progress.IsDone && len(reply.UninformedGateways) == 0
}

// freezeViews drops the catalog's messages to machines, which still reach the sequencer and each other.
func (w *lossyWorkload) freezeViews(machines []*machine) (undo func()) {
	w.world.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		return w.network.filterMessage(from, to, message) && (!slices.Contains(listIDs(machines), to) || !strings.HasPrefix(fmt.Sprintf("%T", message), "*catalog."))
	}
	return func() { w.world.Filter = w.network.filterMessage }
}

// The lost majority is either wiped, or returns intact. It then has a stale view, and so has one gateway.
func TestShardRecoversFromALostMajority(t *testing.T) {
	runLossyWorkloads(t, func(w *lossyWorkload, task *eventloop.Task) {
		w.isMoving = true
		task.Sleep(time.Second)
		replicated, gateways := w.recordReplicatedRevisions(task), w.listMachines(cluster.RoleGateway)
		shard := w.getState().FindShard(w.getState().Routing.FindRoute(drawElement(w.random, keys...)).Shard)
		request, oldRevision := admin.RecoverShardRequest{Shard: shard.ID, IsEmpty: w.drawChance(0.25)}, w.floor
		if _, err := w.callRecoverShard(task, gateways[0].process, request); err == nil {
			w.failTask(task, ruleRecovery, "shard %d has a recovery plan although it has a majority", shard.ID)
		}
		request.IsRestoring = request.IsEmpty && w.drawChance(0.7)
		w.hasAllKeys = request.IsRestoring
		liveWatches, members := w.watchAllKeys(gateways[1].process, oldRevision), w.listReplicaMachines(shard)
		w.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		survivors, lost := members[:len(members)/2], members[len(members)/2:]

		// The survivors miss writes and moves.
		w.isMoving = w.drawChance(0.7)
		undoLag := w.network.partitionMachines(survivors, lost)
		task.Sleep(w.drawSkewedDuration(4 * time.Second))
		w.isMoving = false
		undoLoss, isWiped := w.network.partitionMachines(lost, excludeMachines(w.machines, lost...)), w.drawChance(0.3) && !w.breaksOtherShard(shard.ID, lost)
		undoLag()
		staleMachines := []*machine{gateways[1]}
		if isWiped {
			for _, m := range lost {
				crashAndReplaceDisk(w.simulation, m, vfs.NewCrashableMem())
			}
			w.restartMachines(lost...)
		} else {
			staleMachines = append(staleMachines, lost...)
		}
		task.Sleep(6 * time.Second) // The controller must not select the lost nodes.
		undoFreeze := w.freezeViews(staleMachines)
		spans := w.replaceShard(task, request, replicated, slices.Concat(survivors, survivors, w.listMachines(cluster.RoleCoordinator)))
		w.fillShards(task, w.getState().Recoveries)
		if gateways[1].process.View.GetState().FindRecovery(shard.ID) == nil && w.areGatewaysInformed(task, gateways[0].process, request) {
			w.reportViolation(ruleRecovery, "the recovery has succeeded although gateway %d still accepts replies of shard %d", gateways[1].ID, shard.ID)
		}
		undoLoss()
		task.Sleep(3 * time.Second)
		w.isPaused = true
		source, hasLaterEntries := w.getState().FindRecovery(shard.ID), map[domain.NodeID]bool{}
		for _, m := range lost {
			hasLaterEntries[m.ID] = !isWiped // Only a log that is known to be a prefix may be deleted.
			if group := m.process.Host.FindGroup(shard.ID); group != nil && !isWiped {
				hasLaterEntries[m.ID] = group.DescribeLog().LastIndex > source.SourceIndex || group.DescribeLog().LastTerm > source.SourceTerm
			}
		}
		undoFreeze()
		w.waitUntil(task, "all gateways to report the recovery", func() bool { return w.areGatewaysInformed(task, gateways[0].process, request) })
		w.crashAtRandomSteps(task, lost)
		w.checkExpiry(task, spans, oldRevision, liveWatches)
		w.requestAllKeys(task, wire.MutationNone)
		for _, m := range lost {
			w.waitUntil(task, "a returned node to remove its replica from the store", func() bool { return isWiped || !hasReplicaDirectory(m, shard) })
			if hasLaterEntries[m.ID] && !hasFileWithPrefix(m, dataDirectory, fmt.Sprintf("fork-shard-%d-", shard.ID)) {
				w.reportViolation(ruleRecovery, "node %d has deleted entries of shard %d that the source lacked", m.ID, shard.ID)
			}
		}
	})
}

func (w *lossyWorkload) breaksOtherShard(id domain.ShardID, lost []*machine) bool {
	return slices.ContainsFunc(w.getState().Shards, func(other cluster.Shard) bool {
		return other.ID != id && 2*len(excludeMachines(w.listReplicaMachines(&other), lost...)) <= len(other.Replicas)
	})
}

// replaceShard returns the shard's spans once its successor leads. Meanwhile, targetNodes crash.
func (w *lossyWorkload) replaceShard(task *eventloop.Task, request admin.RecoverShardRequest, replicated map[string]domain.Revision, targetNodes []*machine) []keyspace.Span {
	var reply admin.ShardRecovery
	task.RunParallel(2, func(task *eventloop.Task, index int) {
		if index == 1 {
			w.network.awaitMessage(task, convergenceTimeout, func(domain.NodeID, domain.NodeID, wire.Message) bool { return len(w.getState().Recoveries) > 0 })
			w.crashAtRandomSteps(task, targetNodes)
			return
		}
		w.waitUntil(task, "the recovery to be accepted", func() bool {
			reply, _ = w.callRecoverShard(task, w.listMachines(cluster.RoleGateway)[0].process, request)
			if reply.Successor == 0 {
				w.allowLoss(reply.Spans, replicated)
				w.allowLoss(reply.EmptySpans, nil)
			}
			request.Confirmation = reply.Confirmation
			return reply.Successor != 0
		})
	})
	w.waitUntil(task, "the successor to elect a leader", func() bool {
		group := w.findLeader(w.getState().FindShard(reply.Successor)).process.Host.FindGroup(reply.Successor)
		return group != nil && group.IsLeader()
	})
	clear(w.uncertainKeys)
	return reply.Spans
}

func TestReplicaWithoutLaterEntriesIsDeletedAfterARecovery(t *testing.T) {
	runLossySeeds(t, 4, func(w *lossyWorkload, task *eventloop.Task) {
		replicated := w.recordReplicatedRevisions(task)
		shard := w.getState().FindShard(w.getState().Routing.FindRoute(keys[0]).Shard)
		leader := w.findLeader(shard)
		lost := excludeMachines(w.listReplicaMachines(shard), leader)
		w.crashMachines(lost...)
		task.Sleep(6 * time.Second) // The controller must not select the lost nodes.
		w.replaceShard(task, admin.RecoverShardRequest{Shard: shard.ID}, replicated, []*machine{leader})
		for _, m := range lost {
			if !hasReplicaDirectory(m, shard) {
				w.failTask(task, ruleRecovery, "node %d has no directory of shard %d", m.ID, shard.ID)
			}
			w.restartMachines(m)
			w.waitUntil(task, "a returned node to delete its replica", func() bool { return !hasReplicaDirectory(m, shard) })
			if hasFileWithPrefix(m, dataDirectory, "fork-") {
				w.reportViolation(ruleRecovery, "node %d reports unknown entries, although the source had its whole log", m.ID)
			}
		}
	})
}

func hasReplicaDirectory(m *machine, shard *cluster.Shard) bool {
	return slices.ContainsFunc(shard.ListVoters(), func(id domain.ReplicaID) bool {
		return hasFileWithPrefix(m, dataDirectory+"/store", fmt.Sprintf("replica-%x-", uint64(id)))
	})
}

func hasFileWithPrefix(m *machine, directory, prefix string) bool {
	names, _ := m.fs.List(directory)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
}
