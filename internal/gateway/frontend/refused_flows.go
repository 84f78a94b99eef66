package frontend

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// refusalEpoch is at most a fifth of the work that an overloaded queue keeps, so that the queue does not run empty.
const refusalEpoch = 50 * time.Millisecond

// refusedFlows lets the workers repeat the refusals of a shard's queue until the end of the next epoch, which costs
// a fraction of a refusal on the loop. A flow may displace the record of another. It is safe for concurrent use.
type refusedFlows struct {
	// expiry is when all records have expired.
	expiry atomic.Int64
	// records holds sums of a flow's hash and an epoch.
	records [4096]atomic.Uint64
}

func hashShardFlow(flow flowID, scope keyspace.Scope) uint64 {
	return maphash.Comparable(flowSeed, [...]uint64{flow.pool, maphash.String(flowSeed, scope.Type), maphash.String(flowSeed, scope.Namespace)})
}

func (r *refusedFlows) recordRefusal(hash uint64, now time.Duration) {
	r.records[hash%uint64(len(r.records))].Store(hash + uint64(now/refusalEpoch))
	r.expiry.Store(int64(now + 2*refusalEpoch))
}

func (r *refusedFlows) isEmpty(now time.Duration) bool { return int64(now) >= r.expiry.Load() }

func (r *refusedFlows) isRefused(hash uint64, now time.Duration) bool {
	return hash+uint64(now/refusalEpoch)-r.records[hash%uint64(len(r.records))].Load() <= 1
}
