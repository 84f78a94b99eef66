package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/gateway"
)

// shardTimeout is below the client's timeout for one attempt.
const shardTimeout = 8 * time.Second

var (
	// ErrNotEmpty refuses an ingest into a cluster that holds keys.
	ErrNotEmpty = errors.New("the cluster is not empty; a restore or an import needs a new cluster that no API server has written to")
	// ErrReplaced refuses a call of an ingest that is no longer the current one.
	ErrReplaced = errors.New("another restore, import or abort has replaced this one")
)

const noSpaceMessage = "is nearly full; add disk space and repeat the command, or add shards, run it with --abort, and then repeat it"

// IsNoSpace reports whether err, which may have crossed gRPC, is a shard's refusal of versions for lack of disk space.
func IsNoSpace(err error) bool { return err != nil && strings.Contains(err.Error(), noSpaceMessage) }

// visitRoutes runs visit for all routes in parallel, and returns the first error in key order.
func (s Server) visitRoutes(task *eventloop.Task, visit func(*eventloop.Task, keyspace.Span) error) error {
	routes := s.View.GetState().Routing.Partition(keyspace.Span{})
	errs := make([]error, len(routes))
	task.RunParallel(len(routes), func(task *eventloop.Task, index int) { errs[index] = visit(task, routes[index].Span) })
	return cmp.Or(errs...)
}

// checkUnused fails at once during an ingest, for whose end the scans of checkEmpty would wait.
func (s Server) checkUnused(task *eventloop.Task) error {
	state, err := s.fetchState(task)
	if err != nil {
		return err
	}
	if state.IsIngesting {
		return ErrReplaced
	}
	return s.checkEmpty(task)
}

// checkEmpty spares a cluster with keys the outage of a refused ingest. The shards check again.
func (s Server) checkEmpty(task *eventloop.Task) error {
	revision := s.allocateRevision(task, 0)
	return s.visitRoutes(task, func(task *eventloop.Task, span keyspace.Span) error {
		reply, scanned := s.Shards.Scan(task, wire.ScanRequest{Span: span, Revision: revision, Limit: 1, KeysOnly: true})
		if len(reply.KeyValues) > 0 {
			return fmt.Errorf("%w (found key %q)", ErrNotEmpty, reply.KeyValues[0].Key)
		} else if reply.Status != wire.StatusOK || scanned != span {
			return newUnavailableError("span %v is moving or its shard does not answer", span)
		}
		return nil
	})
}

// findHistoryFloor returns the current revision if clients have ever changed a key, and else zero.
// An ingest deletes that history, so watches of it must expire.
func (s Server) findHistoryFloor(task *eventloop.Task) (floor domain.Revision, err error) {
	revision := s.allocateRevision(task, 0)
	err = s.visitRoutes(task, func(task *eventloop.Task, span keyspace.Span) error {
		reply, scanned := s.Shards.ReadChanges(task, wire.ChangesRequest{Span: span, Closed: revision, MaxBytes: 1})
		if reply.Status == wire.StatusUnavailable || scanned != span {
			return newUnavailableError("span %v is moving or its shard does not answer", span)
		}
		for reply.Status == wire.StatusOK && len(reply.Events) == 0 && reply.HasMore {
			reply, _ = s.Shards.ReadChanges(task, wire.ChangesRequest{Span: span, After: reply.Through, Closed: revision, MaxBytes: 1})
		}
		if reply.Status != wire.StatusOK || len(reply.Events) > 0 {
			floor = revision
		}
		return nil
	})
	return floor, err
}

// moveSpan waits briefly for the move, because that of an empty span ends well before a client's retry.
func (s Server) moveSpan(task *eventloop.Task, span keyspace.Span, destination domain.ShardID) error {
	const pollInterval, maxPollCount = 2 * time.Millisecond, 250
	state, err := s.fetchState(task)
	if err != nil {
		return err
	}
	for pollCount := 0; ; pollCount++ {
		if err := s.startMove(task, state, span, destination); !errors.Is(err, gateway.ErrUnavailable) || pollCount == maxPollCount {
			return err
		}
		task.Sleep(pollInterval)
		state = s.View.GetState()
	}
}

// startMove returns nil if destination owns span. Otherwise it starts the next move, if it can.
func (s Server) startMove(task *eventloop.Task, state *cluster.State, span keyspace.Span, destination domain.ShardID) (err error) {
	for _, route := range state.Routing.Partition(span) {
		if route.Shard == destination {
			continue
		}
		if state.FindActiveMove(route.Shard) == nil && state.FindActiveMove(destination) == nil {
			_, err = s.Catalog.Execute(task, catalogstate.StartMove{Span: route.Span, Source: route.Shard, Destination: destination, Reason: "restore or import"})
		}
		if err != nil && !errors.Is(err, catalogstate.ErrConflict) {
			return err
		}
		return newUnavailableError("span %v has not reached shard %d", route.Span, destination)
	}
	return nil
}

func (s Server) beginIngest(task *eventloop.Task, request *Request) error {
	state, err := s.fetchState(task)
	if err != nil {
		return err
	}
	command := catalogstate.BeginIngest{ID: request.ID, Replaces: request.PreviousID, IsResumption: state.IsIngesting && state.IngestID != request.ID}
	if !state.IsIngesting {
		if err := s.checkEmpty(task); err != nil {
			return err
		}
		if command.HistoryFloor, err = s.findHistoryFloor(task); err != nil {
			return err
		}
	}
	if _, err = s.Catalog.Execute(task, command); errors.Is(err, catalogstate.ErrConflict) && isConflictTransient(s.View.GetState(), command) {
		return newUnavailableError("%v", err)
	} else if err != nil {
		return err
	}
	// A shard resets itself at the first request with a new ID. One without a span must do so too: it
	// may get back a span that a stale gateway still routes to it.
	batches := map[domain.ShardID][]domain.StoredVersion{}
	for _, shard := range s.View.GetState().Shards[1:] {
		batches[shard.ID] = nil
	}
	if err = s.sendBatches(task, request.ID, batches); errors.Is(err, ErrNotEmpty) {
		// A client wrote between the check and the catalog command. Its shard has kept the change and
		// refuses every copy of this call, so nothing is stored under the ID.
		return cmp.Or(s.finishIngest(task, &Request{ID: request.ID}), err)
	}
	return err
}

// isConflictTransient reports whether a repetition of the refused command may succeed. state is at least as new
// as the refusal, so the move that caused it may have finished.
func isConflictTransient(state *cluster.State, command catalogstate.BeginIngest) bool {
	_, _, err := catalogstate.ApplyCommand(state, command)
	return err == nil || len(state.Moves) > 0
}

// checkCurrentIngest returns nil once the view shows the ingest id as running.
func (s Server) checkCurrentIngest(task *eventloop.Task, id uint64) (err error) {
	state := s.View.GetState()
	if state.IngestID < id {
		if state, err = s.fetchState(task); err != nil {
			return err
		}
	}
	if state.IngestID != id || !state.IsIngesting {
		return ErrReplaced
	}
	return nil
}

func (s Server) storeVersions(task *eventloop.Task, request *Request) error {
	if err := s.checkCurrentIngest(task, request.ID); err != nil {
		return err
	}
	state, batches := s.View.GetState(), map[domain.ShardID][]domain.StoredVersion{}
	for _, version := range request.KeyValues {
		if err := CheckVersion(state.GetLayout(), &version); err != nil {
			return err
		}
		version.Value = payload.AddChecksum(version.Key, version.Value)
		shard := state.Routing.FindRoute(version.Key).Shard
		batches[shard] = append(batches[shard], domain.StoredVersion{KeyValue: version})
	}
	return s.sendBatches(task, request.ID, batches)
}

// CheckVersion returns an error if a cluster with layout cannot store version.
func CheckVersion(layout keyspace.Layout, version *domain.KeyValue) error {
	switch {
	case version.Key == "" || len(version.Key) > keyspace.MaxKeyBytes:
		return fmt.Errorf("key %.100q has %d bytes, but kshard supports 1 to %d", version.Key, len(version.Key), keyspace.MaxKeyBytes)
	case version.IsLive() && layout.IsProbeKey(version.Key):
		return fmt.Errorf("key %q only names a resource type under the cluster's key_prefix %q, so it cannot hold a value; delete it at the source, or correct key_prefix", version.Key, layout.Prefix)
	case version.ModRevision <= 0 || version.ModRevision > cluster.MaxFloor || version.Version < 0 || version.Deadline < 0 ||
		version.CreateRevision < 0 || version.CreateRevision > version.ModRevision:
		return fmt.Errorf("key %q has an unsupported mod revision %d, create revision %d, version %d or TTL %v",
			version.Key, version.ModRevision, version.CreateRevision, version.Version, version.Deadline)
	}
	return nil
}

func (s Server) sendBatches(task *eventloop.Task, id uint64, batches map[domain.ShardID][]domain.StoredVersion) error {
	return s.callShards(task, slices.Sorted(maps.Keys(batches)), func(target wire.Target) wire.ShardRequest {
		return &wire.IngestRequest{Target: target, ID: id, Versions: batches[target.Shard]}
	})
}

// callShards calls shards in parallel. It returns ErrNotEmpty only if no shard has another error.
func (s Server) callShards(task *eventloop.Task, shards []domain.ShardID, newRequest func(wire.Target) wire.ShardRequest) (err error) {
	isNotEmpty := false
	task.RunParallel(len(shards), func(task *eventloop.Task, index int) {
		switch status := s.Shards.CallLeader(task, newRequest(wire.Target{Shard: shards[index]}), shardTimeout).GetHeader().Status; status {
		case wire.StatusOK:
		case wire.StatusNotEmpty:
			isNotEmpty = true
		case wire.StatusNoSpace:
			// That may last only while the majority needs a full node, so the command retries.
			err = newUnavailableError("shard %d %s", shards[index], noSpaceMessage)
		default:
			err = cmp.Or(err, newUnavailableError("shard %d answered %q", shards[index], status))
		}
	})
	if err == nil && isNotEmpty {
		return ErrNotEmpty
	}
	return err
}

// advanceSequencer returns a new revision above floor. No replica has closed it yet, so one that
// closes it has applied every entry that was committed before this call.
func (s Server) advanceSequencer(task *eventloop.Task, floor domain.Revision) (domain.Revision, error) {
	if _, err := s.Catalog.Execute(task, catalogstate.ReserveRevisions{Through: floor}); err != nil {
		return 0, err
	}
	// Ingested versions were never declared, so every copy of a key from before them must become invalid.
	bound := max(floor, s.allocateRevision(task, 0))
	if failpoint.IsEnabled("ingest-declares-nothing") {
		bound = 0
	}
	task.Wait(func(resolve func()) { s.Sequencer.RaiseAllBounds(bound, resolve) })
	task.Wait(func(resolve func()) { s.Sequencer.Advance(floor, resolve) })
	return s.allocateRevision(task, 1), nil
}

func (s Server) finishIngest(task *eventloop.Task, request *Request) error {
	revision, err := s.advanceSequencer(task, request.Revision)
	if err != nil {
		return err
	}
	state, command := s.View.GetState(), catalogstate.FinishIngest{ID: request.ID, Revision: revision}
	switch {
	case request.HistoryFloor > state.CompactRevision:
		command.HistoryFloor, command.ImportedRevision = request.HistoryFloor, request.Revision
	case request.HistoryFloor != 0:
		// Shards recognize a stale gateway by its compaction revision, so new data must raise that.
		command.HistoryFloor = revision
	}
	command.CompactRevision = command.HistoryFloor
	command.KeepsLeases = true
	_, err = s.Catalog.Execute(task, command)
	if errors.Is(err, catalogstate.ErrConflict) {
		return ErrReplaced
	}
	return err
}

// waitForSeals returns nil once every shard with a span has committed the end of the last ingest, before which it
// returns no changes. A recovery of the catalog has only the shards' logs to tell that the ingest has finished.
func (s Server) waitForSeals(task *eventloop.Task) error {
	revision := s.allocateRevision(task, 1)
	return s.visitRoutes(task, func(task *eventloop.Task, span keyspace.Span) error {
		reply, scanned := s.Shards.ReadChanges(task, wire.ChangesRequest{Span: span, After: revision - 1, Closed: revision, MaxBytes: 1})
		if reply.Status != wire.StatusOK || scanned != span {
			return newUnavailableError("the cluster is open to clients, but the shard of span %v has not confirmed that; see `kshard status`", span)
		}
		return nil
	})
}
