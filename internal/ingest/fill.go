package ingest

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// fillConcurrency is the number of open writes of one Fill call.
const fillConcurrency = 64

func (s Server) fillKeys(task *eventloop.Task, request *Request) error {
	state, err := s.fetchState(task)
	if err != nil {
		return err
	}
	recovery := state.FindReplacement(request.Shard)
	if recovery == nil || !recovery.IsFilling {
		return fmt.Errorf("shard %d has no unfinished recovery from a backup; another command may have finished it", request.Shard)
	}
	for _, object := range request.KeyValues {
		if err := CheckVersion(state.GetLayout(), &object); err != nil {
			return err
		}
		if !slices.ContainsFunc(recovery.Spans, keyspace.NewKeySpan(object.Key).Overlaps) {
			return fmt.Errorf("key %q did not belong to shard %d", object.Key, request.Shard)
		}
	}
	task.RunParallel(fillConcurrency, func(task *eventloop.Task, index int) {
		for ; index < len(request.KeyValues) && err == nil; index += fillConcurrency {
			writeErr := s.fillKey(task, &request.KeyValues[index])
			err = cmp.Or(err, writeErr)
		}
	})
	return err
}

func (s Server) fillKey(task *eventloop.Task, object *wire.KeyValue) error {
	write := wire.Write{
		Key: object.Key, Compares: []wire.Compare{{Field: wire.CompareCreateRevision, Operator: wire.OperatorEqual}},
		Mutation: wire.MutationPut, Value: object.Value, Lease: object.Lease, TTL: object.Deadline,
	}
	switch status := eventloop.Await(task, func(resolve func(*wire.WriteReply)) { s.Shards.FillKey(write, resolve) }).Status; status {
	case wire.StatusOK:
		return nil
	case wire.StatusNoSpace:
		return fmt.Errorf("the owner of key %q is nearly full; add disk space, and repeat the command", object.Key)
	default:
		return newUnavailableError("the owner of key %q answered %q", object.Key, status)
	}
}
