package ingest

import (
	"maps"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func (s Server) setDeadlines(task *eventloop.Task, request *Request) error {
	if err := s.checkCurrentIngest(task, request.ID); err != nil {
		return err
	}
	batches := map[domain.ShardID][]domain.StoredVersion{}
	for _, update := range request.KeyValues {
		shard := s.View.GetState().Routing.FindRoute(update.Key).Shard
		batches[shard] = append(batches[shard], domain.StoredVersion{KeyValue: update, Request: domain.RequestID{Number: uint64(update.Version)}})
	}
	return s.callShards(task, slices.Sorted(maps.Keys(batches)), func(target wire.Target) wire.ShardRequest {
		return &wire.AmendIngestRequest{Target: target, ID: request.ID, Deadlines: batches[target.Shard]}
	})
}

func (s Server) discardHistory(task *eventloop.Task, request *Request) error {
	if err := s.checkCurrentIngest(task, request.ID); err != nil {
		return err
	}
	// A shard discards only below its closed revision.
	if _, err := s.advanceSequencer(task, request.Revision); err != nil {
		return err
	}
	// A shard's compaction revision outlasts an abort, so the catalog must record it first.
	if _, err := s.Catalog.Execute(task, catalogstate.BeginIngest{ID: request.ID, HistoryFloor: request.Revision}); err != nil {
		return err
	}
	// A shard that was added during the ingest does not know it, and owns no span.
	var shards []domain.ShardID
	for _, route := range s.View.GetState().Routing {
		shards = append(shards, route.Shard)
	}
	slices.Sort(shards)
	return s.callShards(task, slices.Compact(shards), func(target wire.Target) wire.ShardRequest {
		return &wire.AmendIngestRequest{Target: target, ID: request.ID, CompleteRevision: request.Revision}
	})
}
