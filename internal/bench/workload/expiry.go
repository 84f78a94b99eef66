package workload

import (
	"context"
	"sync"

	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
)

// expireWatches suspends all streams, and returns when no watch can resume.
func (r *runner) expireWatches(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.config.Duration)
	defer cancel()
	r.watchSet.visitStreams((*watchStream).suspendLocked)
	changedRevisions, err := r.compactRanges(ctx, r.watchSet.streams)
	if err != nil {
		return err
	}
	r.waitForCompaction(ctx, r.watchSet.streams, changedRevisions)
	return ctx.Err()
}

// compactRanges writes to the range of each watch of the suspended streams, because kshard resumes a watch whose
// range has not changed. Then it requests a compaction above changedRevisions, which cover those writes.
func (r *runner) compactRanges(ctx context.Context, streams []*watchStream) (changedRevisions map[*cluster]int64, err error) {
	visitWatchesConcurrently(streams, func(store *store, w *watch) { r.changeRange(ctx, store, w.bounds) })
	changedRevisions = map[*cluster]int64{}
	for _, stream := range streams {
		if store, cluster := stream.store, stream.store.cluster; changedRevisions[cluster] == 0 {
			changedRevisions[cluster] = cluster.floor.Load()
			r.changeRange(ctx, store, stream.watches[0].bounds) // A compaction keeps its own revision.
			if err := r.invokeCompact(store, cluster.floor.Load()); err != nil {
				return nil, err
			}
		}
	}
	return changedRevisions, nil
}

// waitForCompaction returns when the range of each watch of streams is unreadable at changedRevisions, or ctx ends.
func (r *runner) waitForCompaction(ctx context.Context, streams []*watchStream, changedRevisions map[*cluster]int64) {
	r.logf("waiting for the compaction")
	waitForRange := func(store *store, w *watch) {
		request := etcdconn.RangeRequest{Key: w.bounds.key, End: w.bounds.end, Limit: 1, Revision: changedRevisions[store.cluster]}
		pollUntil(ctx, r.config.Duration, func() bool {
			if ctx.Err() != nil {
				return true
			}
			_, err := r.invokeRange(store, request)
			return isCompacted(err)
		})
	}
	// One stream polls through the retention period, so that the wait adds no load.
	visitWatchesConcurrently(streams[:min(1, len(streams))], waitForRange)
	visitWatchesConcurrently(streams, waitForRange)
}

// visitWatchesConcurrently calls visit for each watch, on one goroutine for each stream and without its mutex.
func visitWatchesConcurrently(streams []*watchStream, visit func(*store, *watch)) {
	var visitors sync.WaitGroup
	for _, stream := range streams {
		visitors.Go(func() {
			for _, w := range stream.watches {
				visit(stream.store, w)
			}
		})
	}
	visitors.Wait()
}

// changeRange writes this process's first key in bounds, until it has a revision above all received before the call.
func (r *runner) changeRange(ctx context.Context, store *store, bounds keyRange) {
	slot, floor := bounds.Start, store.cluster.floor.Load()
	for slot < bounds.End && !r.isOwned(slot) {
		slot++
	}
	for slot < bounds.End && r.getModRevision(slot) <= floor && ctx.Err() == nil {
		finished := make(chan struct{})
		r.startWrite(write{store: store, slot: slot, expected: r.getModRevision(slot), intended: r.getTime(), done: func() { close(finished) }})
		<-finished
	}
}
