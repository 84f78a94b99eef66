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

// exceedsOutageLimit reports whether shard is down, and too many lists would wait for it with added, which may be nil.
// kube-apiserver gives a list of a span more concurrency seats than MaxOutageWaiters point requests, so it must be alone.
func (a *admission) exceedsOutageLimit(shard domain.ShardID, added *List) bool {
	load := a.getShardLoad(shard)
	if load.getOutageDuration() < shardclient.OutageTimeout {
		return false
	}
	lists, hasSpan := map[*List]bool{}, false
	addList := func(l *List) (exceedsLimit bool) {
		lists[l], hasSpan = true, hasSpan || !l.request.Span.IsSingleKey()
		return len(lists) > shardclient.MaxOutageWaiters || hasSpan && len(lists) > 1
	}
	for element := load.permits.Front(); element != nil; element = element.Next() {
		if addList(element.Value.(*permit).account.list) {
			return true
		}
	}
	return added != nil && addList(added)
}

// restartExcessLists restarts the lists that began before their shard counted as down, which refuses the excess ones.
func (a *admission) restartExcessLists() {
	for _, shard := range slices.Sorted(maps.Keys(a.shards)) {
		if !a.exceedsOutageLimit(shard, nil) {
			continue
		}
		var waiting []*List
		for element := a.shards[shard].permits.Front(); element != nil; element = element.Next() {
			waiting = append(waiting, element.Value.(*permit).account.list)
		}
		for _, l := range waiting {
			if a.exceedsOutageLimit(shard, nil) {
				l.restart()
			}
		}
	}
}
