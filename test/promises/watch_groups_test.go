package promises

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// runWatchGroup opens 2 to 24 watches of one range, with and without prev_kv. They share the encoding of each
// event, which a gateway recycles for up to 16 watchers. Their stream is new, so it receives progress for
// the whole stream until its first cancel, and for each watch afterwards.
func (w *workload) runWatchGroup(ctx context.Context, random *rand.Rand) {
	const minDuration, maxDuration = 200 * time.Millisecond, 600 * time.Millisecond
	stream := clientv3.NewWatcher(selectElement(random, w.clients))
	defer func() { _ = stream.Close() }() // Each watch records its own error.
	request := watch{keyRange: newPrefixRange(selectNamespacePrefix(random)), startRevision: w.logPosition.Load() + 1}
	var tasks sync.WaitGroup
	for range 2 + random.IntN(23) {
		watchContext, cancel := context.WithTimeout(ctx, minDuration+time.Duration(random.Int64N(int64(maxDuration-minDuration))))
		member := request
		member.omitsPrevious = random.IntN(2) == 0
		tasks.Go(func() {
			defer cancel()
			appendLocked(&w.history, &w.watches, w.receiveWatch(watchContext, stream, member, new(atomic.Int64)))
		})
	}
	progressContext, cancel := context.WithTimeout(ctx, maxDuration)
	defer cancel()
	for progressContext.Err() == nil {
		_ = stream.RequestProgress(progressContext) // Fails only while the stream is closed.
		time.Sleep(20 * time.Millisecond)
	}
	tasks.Wait()
}
