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
	return s.amendOwners(task, wire.AmendIngestRequest{ID: request.ID, CompleteRevision: request.Revision})
}

func (s Server) fenceVersions(task *eventloop.Task, request *Request) (domain.Revision, error) {
	if err := s.checkCurrentIngest(task, request.ID); err != nil {
		return 0, err
	}
	if err := s.amendOwners(task, wire.AmendIngestRequest{ID: request.ID, FencedRevision: request.Revision}); err != nil {
		return 0, err
	}
	return s.advanceSequencer(task, request.Revision)
}

// amendOwners sends amendment to each shard that owns a span.
func (s Server) amendOwners(task *eventloop.Task, amendment wire.AmendIngestRequest) error {
	// A shard that was added during the ingest does not know it, and owns no span.
	var shards []domain.ShardID
	for _, route := range s.View.GetState().Routing {
		shards = append(shards, route.Shard)
	}
	slices.Sort(shards)
	return s.callShards(task, slices.Compact(shards), func(target wire.Target) wire.ShardRequest {
		request := amendment
		request.Target = target
		return &request
	})
}
