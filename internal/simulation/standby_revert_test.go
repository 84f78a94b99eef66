package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

var revertSeedCount = flag.Int("revert-seeds", 6, "number of seeds of TestFenceKeepsBothStatesOfAStandby")

// A follower has stored the deletion of half of the keys, and sends the others after the fence. Nodes crash between the calls.
func TestFenceKeepsBothStatesOfAStandby(t *testing.T) {
	runLossySeeds(t, *revertSeedCount, func(w *lossyWorkload, task *eventloop.Task) {
		if w.getState().GetFormatVersion() < codec.Version7 {
			w.requireRefusal(task, ingest.Request{Operation: ingest.Fence}, "needs format version 7")
			return
		}
		allSpans, id := []keyspace.Span{{}}, ingest.NewID(0, w.random.Uint32())
		w.deleteAllKeys(task)
		objects := createObjects(w.simulation, allSpans)
		storedRevision, half := restoreFloor/2, len(objects)/2
		limit, tombstones, reverts := storedRevision+domain.Revision(len(objects)), []domain.KeyValue(nil), slices.Clone(objects[:half])
		for index, object := range objects {
			tombstones = append(tombstones, domain.KeyValue{Key: object.Key, ModRevision: storedRevision + domain.Revision(index+1)})
		}
		for index := range reverts {
			reverts[index].ModRevision = limit + domain.Revision(index+1)
		}
		record := cluster.Standby{
			IngestID: id, Stored: cluster.ArchivePosition{Sequence: 1, Revision: storedRevision}, Limit: cluster.ArchivePosition{Sequence: 2, Revision: limit}, IsPromoting: true, RevertRevision: limit,
		}
		var fenced ingest.Reply
		for _, request := range []ingest.Request{
			{Operation: ingest.Begin}, {Operation: ingest.Store, KeyValues: objects}, {Operation: ingest.DiscardHistory, Revision: storedRevision},
			{Operation: ingest.Store, KeyValues: tombstones[:half]}, {Operation: ingest.AdvanceStandby, Standby: &record}, {Operation: ingest.Fence, Revision: limit},
			{Operation: ingest.Store, KeyValues: tombstones}, {Operation: ingest.Store, KeyValues: reverts}, {Operation: ingest.Fence, Revision: limit},
		} {
			request.ID = id
			fenced = w.requireDataCall(task, request)
			w.crashAtRandomSteps(task, w.machines)
		}
		task.Sleep(5 * time.Second) // A discard would run now.
		read := ingest.Request{Operation: ingest.ReadStoredHistory, ID: id, Revision: fenced.Revision, After: storedRevision}
		w.checkObjects(task, read, allSpans, objects)
		read.After = limit
		w.checkObjects(task, read, allSpans, objects[half:])
		w.requireDataCall(task, ingest.Request{Operation: ingest.Finish, ID: id, Revision: restoreFloor, HistoryFloor: -1})
		w.checkObjects(task, ingest.Request{Operation: ingest.ReadPage, Revision: w.readRevision(task)}, allSpans, objects)
	})
}
