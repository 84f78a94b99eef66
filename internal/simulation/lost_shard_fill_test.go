package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

func createObjects(s *simulation, spans []keyspace.Span) (objects []domain.KeyValue) {
	for _, key := range keys {
		if slices.ContainsFunc(spans, keyspace.NewKeySpan(key).Overlaps) {
			revision := domain.Revision(len(objects) + 1)
			objects = append(objects, domain.KeyValue{Key: key, Value: s.clients.createValue(0), CreateRevision: revision, ModRevision: revision, Version: 1})
		}
	}
	return objects
}

// readObjects reads spans with copies of request.
func (w *lossyWorkload) readObjects(task *eventloop.Task, request ingest.Request, spans []keyspace.Span) (actual []domain.KeyValue) {
	for _, request.Span = range spans {
		for hasMore := true; hasMore; {
			reply := w.requireDataCall(task, request)
			actual, request.Span.Start, hasMore = append(actual, reply.KeyValues...), reply.NextKey, reply.NextKey != ""
		}
	}
	return actual
}

// checkObjects compares the keys and values of readObjects with expected.
func (w *lossyWorkload) checkObjects(task *eventloop.Task, request ingest.Request, spans []keyspace.Span, expected []domain.KeyValue) {
	actual := w.readObjects(task, request, spans)
	if !slices.EqualFunc(actual, expected, func(a, b domain.KeyValue) bool {
		return a.Key == b.Key && bytes.Equal(payload.AddChecksum(a.Key, a.Value), payload.AddChecksum(b.Key, b.Value))
	}) {
		w.failTask(task, ruleRecovery, "operation %v returned %v, expected %v", request.Operation, actual, expected)
	}
}

// fillShards makes the calls of `kshard recover shard --backup` for each recovery that waits for it. Meanwhile,
// the operator tries to move the keys, and coordinators and storage nodes crash.
func (w *lossyWorkload) fillShards(task *eventloop.Task, recoveries []cluster.Recovery) {
	for _, recovery := range recoveries {
		if !recovery.IsRestoring {
			continue
		}
		targetNodes := slices.Concat(w.listMachines(cluster.RoleCoordinator), w.listMachines(cluster.RoleStorage))
		sendRequest := func(operation ingest.Operation, objects []domain.KeyValue) {
			task.RunParallel(2, func(task *eventloop.Task, index int) {
				if index == 0 {
					w.requireDataCall(task, ingest.Request{Operation: operation, Shard: recovery.Shard, KeyValues: objects})
				} else if w.drawChance(0.3) {
					w.crashAtRandomSteps(task, targetNodes)
				}
			})
		}
		objects := createObjects(w.simulation, recovery.Spans)
		sendRequest(ingest.Fill, createObjects(w.simulation, recovery.Spans)) // An interrupted command had another backup.
		for _, span := range recovery.Spans {
			w.checkMoveRefusal(task, span)
		}
		for chunk := range slices.Chunk(objects, 1) {
			sendRequest(ingest.Fill, chunk)
		}
		sendRequest(ingest.SealFill, nil)
		w.checkObjects(task, ingest.Request{Operation: ingest.ReadFilled}, recovery.Spans, objects)
		sendRequest(ingest.FinishFill, nil)
	}
}

func (w *lossyWorkload) checkMoveRefusal(task *eventloop.Task, span keyspace.Span) {
	w.startMove(span, w.drawDataShard().ID, false)
	if w.pollUntil(task, 100*time.Millisecond, func() bool {
		return w.getState().FindActiveMove(w.getState().Routing.FindRoute(span.Start).Shard) != nil
	}) {
		w.failTask(task, ruleRecovery, "%v moves during its fill", span)
	}
}

// startFill replaces a shard without a majority, and returns the request that writes its objects.
func (w *lossyWorkload) startFill(task *eventloop.Task) (ingest.Request, []keyspace.Span) {
	w.recordReplicatedRevisions(task)
	shard := w.getState().FindShard(w.getState().Routing.FindRoute(drawElement(w.random, keys...)).Shard)
	members := w.listReplicaMachines(shard)
	w.hasAllKeys = true
	w.crashMachines(members[len(members)/2:]...)
	task.Sleep(6 * time.Second) // The controller must not select the lost nodes.
	spans := w.replaceShard(task, admin.RecoverShardRequest{Shard: shard.ID, IsEmpty: true, IsRestoring: true}, nil, members[:1])
	w.restartMachines(members[len(members)/2:]...)
	w.isPaused = true
	w.waitUntil(task, "all requests to end", func() bool { return isSettled(w.simulation) })
	w.hasAllKeys = false
	return ingest.Request{Operation: ingest.Fill, Shard: shard.ID, KeyValues: createObjects(w.simulation, spans)}, spans
}

// checkLateFill cuts off a gateway in the middle of a Fill call. Another one finishes the recovery, with the objects or
// without them, and clients delete the keys. The first gateway then reaches the shard before the catalog.
func (w *lossyWorkload) checkLateFill(task *eventloop.Task, fill ingest.Request, spans []keyspace.Span) {
	staleGateway := w.listMachines(cluster.RoleGateway)[1]
	var undoPartition func()
	w.network.triggers = append(w.network.triggers, new(trigger(func(from, _ domain.NodeID, message wire.Message) bool {
		_, isWrite := message.(*wire.WriteRequest)
		if isWrite && from == staleGateway.ID {
			undoPartition = w.network.partitionMachines([]*machine{staleGateway}, excludeMachines(w.machines, staleGateway))
		}
		return isWrite && from == staleGateway.ID
	})))
	task.Loop.StartTask(func(task *eventloop.Task) { _, _ = w.sendDataCall(task, staleGateway.process, fill) })
	task.Sleep(time.Second)
	w.waitUntil(task, "the first write of the fill", func() bool { return undoPartition != nil })
	if w.drawChance(0.5) {
		w.requireDataCall(task, fill)
	}
	w.requireDataCall(task, ingest.Request{Operation: ingest.FinishFill, Shard: fill.Shard})
	undoFreeze := w.freezeViews([]*machine{staleGateway})
	w.requestKeysThrough(task, wire.MutationDelete, func() *process { return w.listMachines(cluster.RoleGateway)[0].process })
	w.crashAtRandomSteps(task, w.listMachines(cluster.RoleStorage))
	undoPartition()
	task.Sleep(5 * time.Second)
	undoFreeze()
	w.checkObjects(task, ingest.Request{Operation: ingest.ReadFilled}, spans, nil)
	w.requireRefusal(task, fill, "has no unfinished recovery")
}

func TestLateFillAfterALostMajorityIsRefused(t *testing.T) {
	runLossyWorkloads(t, func(w *lossyWorkload, task *eventloop.Task) {
		fill, spans := w.startFill(task)
		w.checkLateFill(task, fill, spans)
	})
}

func TestSealedFillAfterALostMajorityAcceptsOnlyItsExpiredObjects(t *testing.T) {
	runLossySeedSequence(t, 1, 8, 3, func(w *lossyWorkload, task *eventloop.Task) {
		fill, spans := w.startFill(task)
		w.waitUntil(task, "a longer retention", func() bool {
			return w.callController(task, w.listMachines(cluster.RoleGateway)[0].process, admin.MethodSettings, admin.SettingsRequest{MinRetention: new(time.Hour)}, new(any)) == nil
		})
		for index := range fill.KeyValues {
			object := &fill.KeyValues[index]
			object.Value, object.Lease, object.Deadline = encodeValue(object.Key, object.Value), 1, time.Second
		}
		w.requireDataCall(task, fill)
		w.requireDataCall(task, ingest.Request{Operation: ingest.SealFill, Shard: fill.Shard})
		w.waitUntil(task, "the expiry", func() bool { return len(w.readObjects(task, ingest.Request{Operation: ingest.ReadFilled}, spans)) == 0 })
		w.requireDataCall(task, fill)
		fill.KeyValues[0].Value = w.clients.createValue(0)
		w.requireRefusal(task, fill, "has ended the fill")
		w.requireDataCall(task, ingest.Request{Operation: ingest.FinishFill, Shard: fill.Shard})
	})
}
