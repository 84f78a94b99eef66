package simulation

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

func (w *lossyWorkload) sendDataCall(task *eventloop.Task, p *process, request ingest.Request) (reply ingest.Reply, err error) {
	err = w.runProcessTask(task, p, func(task *eventloop.Task) error {
		encoded, err := p.NewIngestServer().HandleCall(task, codec.Append(nil, &request), false, func(string) {})
		if err != nil {
			return err
		}
		return codec.Decode(encoded, &reply)
	})
	return reply, err
}

// repeatDataCall returns the first definite answer to request.
func (w *lossyWorkload) repeatDataCall(task *eventloop.Task, request ingest.Request) (reply ingest.Reply, err error) {
	w.waitUntil(task, "the operation "+request.Operation.String(), func() bool {
		reply, err = w.sendDataCall(task, w.listMachines(cluster.RoleGateway)[0].process, request)
		return status.Code(err) != codes.Unavailable
	})
	return reply, err
}

func (w *lossyWorkload) requireDataCall(task *eventloop.Task, request ingest.Request) ingest.Reply {
	reply, err := w.repeatDataCall(task, request)
	if err != nil {
		w.failTask(task, ruleRecovery, "operation %v: %v", request.Operation, err)
	}
	return reply
}

func (w *lossyWorkload) requireRefusal(task *eventloop.Task, request ingest.Request, expected string) {
	if _, err := w.repeatDataCall(task, request); err == nil || !strings.Contains(err.Error(), expected) {
		w.failTask(task, ruleRecovery, "operation %v returned the error %v, expected %q", request.Operation, err, expected)
	}
}

// A restore is refused until clients have deleted their keys. A backup then returns what it has stored.
// Nodes crash between the calls.
func TestBackupReturnsRestoredObjects(t *testing.T) {
	runLossySeeds(t, 6, func(w *lossyWorkload, task *eventloop.Task) {
		allSpans, id := []keyspace.Span{{}}, ingest.NewID(0, w.random.Uint32())
		w.requireRefusal(task, ingest.Request{Operation: ingest.CheckEmpty}, "not empty")
		w.requireRefusal(task, ingest.Request{Operation: ingest.Begin, ID: id}, "not empty")
		w.deleteAllKeys(task)
		objects := createObjects(w.simulation, allSpans)
		store := ingest.Request{Operation: ingest.Store, ID: id, KeyValues: objects}
		for _, request := range []ingest.Request{
			{Operation: ingest.CheckEmpty}, {Operation: ingest.MoveSpan, Span: w.drawMoveSpan(), Shard: w.drawDataShard().ID}, {Operation: ingest.Begin, ID: id}, store,
		} {
			w.requireDataCall(task, request)
			w.crashAtRandomSteps(task, w.machines)
		}
		advanced := w.requireDataCall(task, ingest.Request{Operation: ingest.Advance, Revision: restoreFloor})
		w.checkObjects(task, ingest.Request{Operation: ingest.ReadStored, ID: id, Revision: advanced.Revision}, allSpans, objects)
		w.requireDataCall(task, ingest.Request{Operation: ingest.Finish, ID: id, Revision: restoreFloor, HistoryFloor: -1})
		w.requireRefusal(task, store, "has replaced this one")
		w.crashAtRandomSteps(task, w.machines)

		described := w.requireDataCall(task, ingest.Request{Operation: ingest.Describe})
		read := ingest.Request{Operation: ingest.ReadPage, ID: described.State.ClusterID, Revision: described.Revision}
		w.checkObjects(task, read, allSpans, objects)
		read.ID++
		w.requireRefusal(task, read, "must name one cluster")
	})
}

// An import shortens the TTLs of half of its objects and discards its history. Nodes crash between the calls.
func TestRestoredObjectsExpireAtTheirCorrectedDeadlines(t *testing.T) {
	runLossySeedSequence(t, 1, 8, 3, func(w *lossyWorkload, task *eventloop.Task) {
		allSpans, id := []keyspace.Span{{}}, ingest.NewID(0, w.random.Uint32())
		w.deleteAllKeys(task)
		objects := createObjects(w.simulation, allSpans)
		var corrections []domain.KeyValue
		for index := range objects {
			if objects[index].Lease, objects[index].Deadline = 1, time.Hour; index < len(objects)/2 {
				corrections = append(corrections, domain.KeyValue{Key: objects[index].Key, ModRevision: objects[index].ModRevision, Version: 1, Deadline: time.Second})
			}
		}
		lastRevision := objects[len(objects)-1].ModRevision
		for _, request := range []ingest.Request{
			{Operation: ingest.Begin}, {Operation: ingest.Store, KeyValues: objects}, {Operation: ingest.DiscardHistory, Revision: lastRevision},
			{Operation: ingest.SetDeadlines, KeyValues: corrections}, {Operation: ingest.Finish, Revision: restoreFloor, HistoryFloor: -1},
		} {
			request.ID = id
			w.requireDataCall(task, request)
			w.crashAtRandomSteps(task, w.machines)
		}
		task.Sleep(20 * time.Second)
		described := w.requireDataCall(task, ingest.Request{Operation: ingest.Describe})
		w.checkObjects(task, ingest.Request{Operation: ingest.ReadPage, Revision: described.Revision}, allSpans, objects[len(corrections):])
	})
}
