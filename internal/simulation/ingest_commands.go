package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
)

// ingestKind names a command of the operator.
type ingestKind string

const (
	kindRestore ingestKind = "restore"
	kindImport  ingestKind = "import"
	kindAbort   ingestKind = "abort"
)

// restoreFloor is the revision above which a restored cluster continues.
const restoreFloor domain.Revision = 1 << 40

var errNothingToAbort = errors.New("no ingest is unfinished")

// ingestCommand makes the calls of package transfer, without gRPC.
type ingestCommand struct {
	oracle.Ingest
	kind ingestKind
	// id is zero until the command has seen the cluster's state.
	id uint64
	// hasSentFinish distinguishes a finish by the command from one by a gateway whose Begin was refused.
	hasSentFinish bool
	hasSucceeded  bool
}

// newIngestCommand returns a command with values of its own, and with revisions above base.
func (w *ingestWorkload) newIngestCommand(kind ingestKind, base domain.Revision) *ingestCommand {
	command := &ingestCommand{kind: kind}
	if kind == kindAbort {
		return command
	}
	for index, key := range keys {
		revision := base + domain.Revision(index+1)
		command.Versions = append(command.Versions, domain.KeyValue{Key: key, Value: encodeValue(key, w.clients.createValue(0)), CreateRevision: revision, ModRevision: revision, Version: 1})
	}
	if kind == kindRestore {
		return command
	}
	command.Snapshot = command.GetLastRevision()
	for _, index := range w.random.Perm(len(keys))[:len(keys)/2] {
		changed := domain.KeyValue{Key: keys[index], ModRevision: command.GetLastRevision() + 1}
		if w.drawChance(0.6) {
			changed.Value, changed.CreateRevision, changed.Version = w.clients.createValue(0), command.Versions[index].CreateRevision, 2
		}
		command.Versions = append(command.Versions, changed)
	}
	return command
}

func (w *ingestWorkload) runIngestCommand(task *eventloop.Task, command *ingestCommand) error {
	described, err := w.callIngest(task, ingest.Request{Operation: ingest.Describe})
	if err != nil {
		return err
	}
	previous := described.State
	if command.kind == kindAbort && !previous.IsIngesting {
		return errNothingToAbort
	}
	command.id = ingest.NewID(previous.IngestID, w.random.Uint32())
	requests := []ingest.Request{{Operation: ingest.Begin, PreviousID: previous.IngestID}}
	for batch := range slices.Chunk(command.Versions, 5) {
		requests = append(requests, ingest.Request{Operation: ingest.Store, KeyValues: batch})
	}
	finish := ingest.Request{Operation: ingest.Finish}
	switch command.kind {
	case kindRestore:
		finish.Revision, finish.HistoryFloor = restoreFloor, -1
	case kindImport:
		finish.Revision, finish.HistoryFloor = command.GetLastRevision(), command.Snapshot
	case kindAbort:
	}
	for _, request := range append(requests, finish) {
		task.Sleep(w.drawSkewedDuration(time.Second))
		if w.drawChance(0.03) {
			return errors.New("the command was killed")
		}
		request.ID, command.hasSentFinish = command.id, request.Operation == ingest.Finish
		if _, err := w.callIngest(task, request); err != nil {
			return err
		}
	}
	return nil
}

// callIngest retries request on random gateways. Attempts outlive their timeout, and some are repeated late.
func (w *ingestWorkload) callIngest(task *eventloop.Task, request ingest.Request) (ingest.Reply, error) {
	for deadline := w.world.GetTime() + convergenceTimeout; w.world.GetTime() < deadline; task.Sleep(5 * pollInterval) {
		var reply ingest.Reply
		var err error
		if w.drawChance(0.2) {
			task.Loop.RunAfter(w.drawSkewedDuration(4*time.Second), func() {
				// The run ends by deleting all keys, after which a refused Begin would be valid.
				if !w.isStopping {
					w.sendIngestRequest(request, func(ingest.Reply, error) {})
				}
			})
		}
		isAnswered := w.awaitCallback(task, drawElement(w.random, 300*time.Millisecond, 3*time.Second), func(done func()) {
			w.sendIngestRequest(request, func(result ingest.Reply, resultError error) {
				reply, err = result, resultError
				done()
			})
		})
		if isAnswered && !errors.Is(err, gateway.ErrUnavailable) && !errors.Is(err, catalogstate.ErrUnavailable) {
			return reply, err
		}
	}
	return ingest.Reply{}, gateway.ErrUnavailable
}

func (w *ingestWorkload) sendIngestRequest(request ingest.Request, done func(ingest.Reply, error)) {
	p := w.drawProcess(cluster.RoleGateway)
	if p == nil || p.Loop.ID == w.isolatedGateway {
		done(ingest.Reply{}, gateway.ErrUnavailable)
		return
	}
	w.clients.callGateway(p, func(finish func(error) bool) {
		p.Loop.StartTask(func(task *eventloop.Task) {
			reply, err := p.NewIngestServer().Execute(task, &request)
			w.logger.Debug("ingest", "node", p.Loop.ID, "operation", request.Operation, "id", request.ID, "error", err)
			if finish(nil) {
				done(reply, err)
			}
		})
	})
}
