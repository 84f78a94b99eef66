package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
)

// runRollingRestart drops the watch streams of one API server after another, and requests one compaction after
// half of them. Once that has taken effect, the servers return in the same order and at the same interval, so
// each is absent for half of the rollout plus the store's retention. Every watch then asks for its own next
// revision, and relists only if the store answers "compacted". The other requests continue on all servers.
func (r *runner) runRollingRestart(ctx context.Context) {
	servers := make([][]*watchStream, r.config.getShare(r.config.APIServerCount))
	for _, stream := range r.watchSet.streams {
		index := slices.Index(r.stores[stream.store.resource.Index], stream.store)
		servers[index] = append(servers[index], stream)
	}
	// The end of ctx only removes the intervals, because the final drain needs every stream.
	visitServers := func(servers [][]*watchStream, visit func(*watchSet)) {
		for _, streams := range servers {
			visit(&watchSet{r.session, streams})
			etcdconn.WaitForDelay(ctx, r.config.RollingRestartInterval)
		}
	}
	var stops, recoveries sync.WaitGroup
	stopServer := func(set *watchSet) { set.visitStreams((*watchStream).suspendLocked) }
	startServer := func(set *watchSet) {
		recoveries.Go(func() { set.disruptWatches(ctx, 0, &r.statistics.stormRecovery, false) })
	}
	firstHalf, secondHalf := servers[:len(servers)/2], servers[len(servers)/2:]
	expiringStreams := slices.Concat(firstHalf...)

	visitServers(firstHalf, stopServer)
	changedRevisions, err := r.compactRanges(ctx, expiringStreams)
	stops.Go(func() { visitServers(secondHalf, stopServer) })
	if err == nil {
		r.waitForCompaction(ctx, expiringStreams, changedRevisions)
	} else {
		r.statistics.recordError(Compact, err)
	}
	visitServers(firstHalf, startServer)
	stops.Wait()
	visitServers(secondHalf, startServer)
	recoveries.Wait()
}

// verifyRollingRestart returns an error if a rolling restart lacked resumed or expired watches.
func (r *runner) verifyRollingRestart() error {
	resumedCount, expiredCount := r.statistics.resumedRecovery.Summarize().Count, r.statistics.expiredRecovery.Summarize().Count
	if r.config.RollingRestartInterval == 0 || min(resumedCount, expiredCount) > 0 {
		return nil
	}
	return fmt.Errorf("the rolling restart had %d resumed and %d expired watches, expected both; an expiry needs a min_retention below the duration",
		resumedCount, expiredCount)
}
