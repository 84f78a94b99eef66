package ingest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// fillConcurrency is the number of open writes of one Fill call.
const fillConcurrency = 64

func (s Server) fillKeys(task *eventloop.Task, request *Request) error {
	state, err := s.fetchState(task)
	if err != nil {
		return err
	}
	recovery := state.FindReplacement(request.Shard)
	if recovery == nil || !recovery.IsRestoring {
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
	refused := map[string]*domain.KeyValue{}
	task.RunParallel(fillConcurrency, func(task *eventloop.Task, index int) {
		for ; index < len(request.KeyValues) && err == nil; index += fillConcurrency {
			object := &request.KeyValues[index]
			if writeErr := s.fillKey(task, object); errors.Is(writeErr, errFillSealed) && object.Deadline != 0 {
				refused[object.Key] = object
			} else {
				err = cmp.Or(err, writeErr)
			}
		}
	})
	if err != nil || len(refused) == 0 {
		return err
	}
	return s.checkEarlierFill(task, refused, recovery.Revision-1)
}

var errFillSealed = errors.New("an earlier command has ended the fill")

func newSealedError(key string) error {
	return fmt.Errorf("%w of key %q; pass --empty to serve what it has written", errFillSealed, key)
}

// checkEarlierFill returns nil if the changes above the revision after include a put of each of objects, which may
// have expired since. It deletes from objects.
func (s Server) checkEarlierFill(task *eventloop.Task, objects map[string]*domain.KeyValue, after domain.Revision) error {
	keys, revision := slices.Sorted(maps.Keys(objects)), s.allocateRevision(task, 0)
	for _, route := range s.View.GetState().Routing.Partition(keyspace.Span{Start: keys[0], End: keys[len(keys)-1] + "\x00"}) {
		for after, hasMore := after, slices.ContainsFunc(keys, route.ContainsKey); hasMore; {
			reply, _ := s.Shards.ReadChanges(task, wire.ChangesRequest{Span: route.Span, After: after, Closed: revision})
			if reply.Status == wire.StatusCompacted {
				break
			} else if reply.Status != wire.StatusOK {
				return newUnavailableError("the owner of %v answered %q", route.Span, reply.Status)
			}
			for _, event := range reply.Events {
				if object := objects[event.Current.Key]; object != nil && event.Current.IsLive() && bytes.Equal(event.Current.Value, object.Value) {
					delete(objects, object.Key)
				}
			}
			after, hasMore = reply.Through, reply.HasMore
		}
	}
	if len(objects) > 0 {
		return newSealedError(slices.Min(slices.Collect(maps.Keys(objects))))
	}
	return nil
}

func (s Server) fillKey(task *eventloop.Task, object *domain.KeyValue) error {
	write := wire.Write{Key: object.Key, Mutation: wire.MutationDelete}
	if object.IsLive() {
		write.Mutation, write.Value, write.Lease, write.TTL = wire.MutationPut, object.Value, object.Lease, object.Deadline
	}
	switch status := eventloop.Await(task, func(resolve func(*wire.WriteReply)) { s.Shards.FillKey(write, resolve) }).Status; status {
	case wire.StatusOK:
		return nil
	case wire.StatusNotOwner:
		return newSealedError(object.Key)
	case wire.StatusNoSpace:
		return newUnavailableError("the owner of key %q is nearly full; add disk space, and repeat the command", object.Key)
	default:
		return newUnavailableError("the owner of key %q answered %q", object.Key, status)
	}
}

// sealFill returns nil once no write of a Fill call for the replaced shard can apply.
func (s Server) sealFill(task *eventloop.Task, shard domain.ShardID) error {
	state, err := s.fetchState(task)
	if err != nil {
		return err
	}
	recovery := state.FindReplacement(shard)
	if recovery == nil {
		return fmt.Errorf("shard %d has not been replaced", shard)
	}
	for _, owner := range state.Shards {
		// A late call must not seal the fill of a later recovery of the same keys.
		if !recovery.IsRestoring || len(keyspace.IntersectSpans(state.ListShardSpans(owner.ID), recovery.Spans)) == 0 {
			continue
		}
		request := &wire.SealFillRequest{Target: wire.Target{Shard: owner.ID}}
		if status := s.Shards.CallLeader(task, request, shardTimeout).GetHeader().Status; status != wire.StatusOK {
			return newUnavailableError("shard %d answered %q", owner.ID, status)
		}
	}
	return nil
}

func (s Server) finishFill(task *eventloop.Task, shard domain.ShardID) error {
	if err := s.sealFill(task, shard); err != nil {
		return err
	}
	_, err := s.Catalog.Execute(task, catalogstate.FinishFill{Shard: shard, Revision: s.allocateRevision(task, 1)})
	return err
}
