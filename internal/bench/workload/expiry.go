package workload

import (
	"context"
	"sync"

	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
)

// expireWatches suspends all streams, and returns when no watch can resume. It writes to the range of
// each watch, because kshard resumes a watch whose range has not changed.
func (r *runner) expireWatches(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.config.Duration)
	defer cancel()
	r.watchSet.visitStreams((*watchStream).suspendLocked)
	var writers sync.WaitGroup
	for _, stream := range r.watchSet.streams {
		writers.Go(func() {
			for _, w := range stream.watches {
				r.changeRange(ctx, stream.store, w.bounds)
			}
		})
	}
	writers.Wait()

	r.logf("waiting for the compaction")
	changedRevisions := map[*cluster]int64{}
	for _, stream := range r.watchSet.streams {
		store, cluster := stream.store, stream.store.cluster
		if changedRevisions[cluster] == 0 {
			changedRevisions[cluster] = cluster.floor.Load()
			r.changeRange(ctx, store, stream.watches[0].bounds) // A compaction keeps its own revision.
			if err := r.invokeCompact(store, cluster.floor.Load()); err != nil {
				return err
			}
		}
		for _, w := range stream.watches {
			pollUntil(ctx, r.config.Duration, func() bool {
				_, err := r.invokeRange(store, etcdconn.RangeRequest{Key: w.bounds.key, End: w.bounds.end, Limit: 1, Revision: changedRevisions[cluster]})
				return isCompacted(err)
			})
		}
	}
	return ctx.Err()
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
