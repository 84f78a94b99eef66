package gateway

import (
	"fmt"
	"maps"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

// ErrShardDown refuses a request, which has then had no effect. It wraps ErrUnavailable.
var ErrShardDown = fmt.Errorf("%w: too many requests wait for a shard that has had no working leader for %v", ErrUnavailable, shardclient.OutageTimeout)

func newShardDownError(key string) error { return fmt.Errorf("%w: key %q", ErrShardDown, key) }

// exceedsOutageLimit reports whether shard is down, and would have too many scans with addedCount more.
func (a *admission) exceedsOutageLimit(shard domain.ShardID, addedCount int) bool {
	load := a.getShardLoad(shard)
	return load.permits.Len()+addedCount > shardclient.MaxOutageWaiters && load.getOutageDuration() >= shardclient.OutageTimeout
}

// restartExcessLists restarts the lists that began before their shard counted as down, which refuses the excess ones.
func (a *admission) restartExcessLists() {
	for _, shard := range slices.Sorted(maps.Keys(a.shards)) {
		if !a.exceedsOutageLimit(shard, 0) {
			continue
		}
		var waiting []*List
		for element := a.shards[shard].permits.Front(); element != nil; element = element.Next() {
			waiting = append(waiting, element.Value.(*permit).account.list)
		}
		for _, l := range waiting {
			if a.exceedsOutageLimit(shard, 0) {
				l.restart()
			}
		}
	}
}
