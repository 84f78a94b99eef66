package workload

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
)

func (r *runner) startScenarios(ctx context.Context) {
	config := &r.config
	startAt := func(delay time.Duration, scenario func()) {
		r.drivers.Go(func() {
			if etcdconn.WaitForDelay(ctx, delay) {
				scenario()
			}
		})
	}
	if config.RestartAt > 0 {
		startAt(config.RestartAt, func() { r.watchSet.disruptWatches(ctx, config.RestartDowntime, &r.statistics.restartRecovery, false) })
	}
	if config.StormAt > 0 {
		startAt(config.StormAt, func() {
			if config.RollingRestartInterval > 0 {
				r.runRollingRestart(ctx)
			} else {
				r.watchSet.disruptWatches(ctx, 0, &r.statistics.stormRecovery, !config.StormAwaitsExpiry)
			}
			if config.OnStormEnd != nil {
				config.OnStormEnd()
			}
			if config.EndsAfterStorm {
				r.stopLoad()
			}
		})
	}
	if config.FullListType != "" {
		startAt(max(config.Warmup, config.FullListAt), func() { r.runFullLists(ctx) })
	}
	namespaces := map[string][]dataset.Span{}
	for _, group := range r.listableGroups {
		namespaces[group.Namespace] = append(namespaces[group.Namespace], group)
	}
	for index := 0; index < config.ChurnWorkers && len(namespaces) > 0; index++ {
		startAt(0, func() {
			random, names := r.newRandom('c', index), slices.Sorted(maps.Keys(namespaces))
			for ctx.Err() == nil {
				r.churnNamespace(ctx, random, namespaces[names[random.IntN(len(names))]])
			}
		})
	}
}

func (r *runner) findFullListScope() int {
	return slices.IndexFunc(r.scopes, func(scope dataset.Span) bool { return scope.Type.Name == r.config.FullListType })
}

func (r *runner) runFullLists(ctx context.Context) {
	bounds := newPrefixRange(r.scopes[r.findFullListScope()])
	for server := uint32(0); ctx.Err() == nil; server++ {
		if result, err := r.listRange(ctx, operationFullList, r.getStore(bounds.Type, server), bounds, r.getTime()); err == nil {
			r.fullLists = append(r.fullLists, result)
			if len(r.fullLists) == r.config.FullListCount {
				return
			}
		} else {
			etcdconn.WaitForDelay(ctx, retryDelay)
		}
	}
}

// churnNamespace deletes a namespace as the namespace controller does, with a list of each
// type and a read and a delete of each object. Then it creates the objects again.
func (r *runner) churnNamespace(ctx context.Context, random *rand.Rand, groups []dataset.Span) {
	start, server := r.getTime(), random.Uint32()
	finished := make(chan struct{}, 1)
	done := func() { finished <- struct{}{} }
	visitSlots := func(group dataset.Span, visit func(*store, uint32)) {
		for slot := group.Start; slot < group.End && ctx.Err() == nil; slot++ {
			if r.isOwned(slot) {
				visit(r.getStore(group.Type, server), slot)
			}
		}
	}
	for _, group := range groups {
		if _, err := r.listRange(ctx, operationList, r.getStore(group.Type, server), newPrefixRange(group), r.getTime()); err != nil {
			etcdconn.WaitForDelay(ctx, retryDelay)
			return
		}
		visitSlots(group, func(store *store, slot uint32) {
			if r.getModRevision(slot) != 0 {
				r.startRead(store, slot, r.getTime(), done)
				<-finished
			}
			if expected := r.getModRevision(slot); expected != 0 {
				r.startWrite(write{store: store, slot: slot, expected: expected, isDelete: true, intended: r.getTime(), done: done})
				<-finished
			}
		})
	}
	for _, group := range groups {
		visitSlots(group, func(store *store, slot uint32) {
			if group.Type.IsPreloaded(slot) {
				r.startWrite(write{store: store, slot: slot, intended: r.getTime(), done: done})
				<-finished
			}
		})
	}
	if ctx.Err() == nil {
		r.statistics.recordOperation(operationChurn, groups[0].Type, start, r.getTime(), nil)
	}
}
