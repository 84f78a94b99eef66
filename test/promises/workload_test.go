package promises

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	rootPrefix   = "/registry/"
	podPrefix    = rootPrefix + "pods/"
	eventPrefix  = rootPrefix + "events/"  // Its keys have a TTL.
	quietPrefix  = podPrefix + "quiet/"    // Written only at the start.
	sparsePrefix = rootPrefix + "secrets/" // Written a few times a second.
	eventTTL     = 2 * time.Second
	writerCount  = 12
	watcherCount = 10
)

// In key order "a-b/" precedes "a/".
var namespaces = []string{"a-b", "a", "c", "m", "r", "z"}

// workload runs the clients of one cluster.
type workload struct {
	recorder
	seed, taskCount uint64
	lease           int64
	// logPosition is the revision through which the change log is complete. Compaction never passes it.
	logPosition  atomic.Int64
	watchCursors [watcherCount + bulkWatcherCount]atomic.Int64
	// changeLogWatch is set when watchTasks has ended.
	changeLogWatch            watch
	requestTasks, watchTasks  sync.WaitGroup
	stopRequests, stopWatches context.CancelFunc
}

func selectElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func selectNamespacePrefix(random *rand.Rand) string {
	return selectElement(random, []string{podPrefix, podPrefix, eventPrefix}) + selectElement(random, namespaces) + "/"
}

// selectKey sends half of the traffic to one key in each namespace.
func selectKey(random *rand.Rand) string {
	return fmt.Sprintf("%sobject-%d", selectNamespacePrefix(random), random.IntN(2)*random.IntN(30))
}

func selectRange(random *rand.Rand) keyRange {
	prefix := selectElement(random, []string{rootPrefix, podPrefix, podPrefix, eventPrefix, quietPrefix, sparsePrefix, selectNamespacePrefix(random), selectNamespacePrefix(random)})
	if prefix == rootPrefix { // Without bulkPrefix, whose size would lower the rate of these clients.
		return keyRange{eventPrefix, newPrefixRange(rootPrefix).end}
	}
	return newPrefixRange(prefix)
}

func startWorkload(t *testing.T, endpoints []string, settings runSettings) *workload {
	w := &workload{seed: settings.seed, recorder: recorder{startTime: time.Now()}}
	for _, endpoint := range endpoints {
		w.clients = append(w.clients, harness.NewClient(t, []string{endpoint}))
	}
	w.clients = append(w.clients, harness.NewClient(t, endpoints))
	lease, err := w.getSharedClient().Grant(harness.NewContext(t), int64(eventTTL.Seconds()))
	require.NoError(t, err)
	w.lease = int64(lease.ID)
	w.requirePut(t, quietPrefix+"object-0")

	requestContext, stopRequests := context.WithCancel(t.Context())
	watchContext, stopWatches := context.WithCancel(t.Context())
	w.stopRequests, w.stopWatches = stopRequests, stopWatches
	t.Cleanup(func() { w.requestTasks.Wait(); w.watchTasks.Wait() })
	w.watchTasks.Go(func() {
		w.changeLogWatch = w.receiveWatch(watchContext, w.getSharedClient(), watch{keyRange: newPrefixRange(rootPrefix), startRevision: 1}, &w.logPosition)
	})
	w.createColdKeys(settings.coldKeyCount)
	for index := range watcherCount {
		w.startTask(watchContext, &w.watchTasks, 20*time.Millisecond, func(random *rand.Rand) {
			watched := selectElement(random, []keyRange{selectRange(random), selectRange(random), newSingleKeyRange(selectKey(random))})
			w.runWatch(watchContext, random, watched, &w.watchCursors[index])
		})
	}
	for _, client := range w.clients {
		w.startTask(watchContext, &w.watchTasks, 20*time.Millisecond, func(*rand.Rand) {
			_ = client.RequestProgress(watchContext) // Fails only while the stream is closed.
		})
	}
	for range writerCount {
		knownRevisions := map[string]int64{}
		w.startTask(requestContext, &w.requestTasks, 8*time.Millisecond, func(random *rand.Rand) { w.runWrite(random, selectKey(random), knownRevisions) })
	}
	for range 4 {
		w.startTask(requestContext, &w.requestTasks, 8*time.Millisecond, func(random *rand.Rand) { w.readKey(random, selectKey(random)) })
		w.startTask(requestContext, &w.requestTasks, 40*time.Millisecond, w.runList)
	}
	w.startBulkClients(requestContext, watchContext)
	var previousPosition int64
	w.startTask(requestContext, &w.requestTasks, 4*time.Second, func(random *rand.Rand) {
		position := w.logPosition.Load()
		if revision := selectElement(random, []int64{previousPosition, previousPosition, position}); revision > 0 {
			w.sendCompaction(revision)
		}
		previousPosition = position
	})
	w.startFreshReaders(requestContext)
	w.startFreshListers(requestContext)
	w.startLargeValueReaders(requestContext)
	w.startColdClients(requestContext, settings.coldKeyCount, settings.coldClientCount)
	w.startTask(requestContext, &w.requestTasks, 4*time.Second, func(random *rand.Rand) { w.runLongList(random, settings.coldKeyCount) })
	w.startTask(requestContext, &w.requestTasks, 2*time.Second, func(random *rand.Rand) { w.runWatchGroup(requestContext, random) })
	return w
}

// startTask repeats step, after a random delay below maximumDelay, until ctx ends.
func (w *workload) startTask(ctx context.Context, group *sync.WaitGroup, maximumDelay time.Duration, step func(*rand.Rand)) {
	w.taskCount++
	random := rand.New(rand.NewPCG(w.seed, w.taskCount))
	group.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Duration(random.Int64N(int64(maximumDelay)))):
				step(random)
			}
		}
	})
}

func (w *workload) readKey(random *rand.Rand, key string) read {
	return w.sendRead(selectElement(random, w.clients), read{kind: readPoint, keyRange: newSingleKeyRange(key)})
}

// runWrite compares with the mod_revision that this writer last saw, which is often stale.
func (w *workload) runWrite(random *rand.Rand, key string, knownRevisions map[string]int64) {
	if random.IntN(2) == 0 {
		knownRevisions[key] = 0
		for _, current := range w.readKey(random, key).records {
			knownRevisions[key] = current.modRevision
		}
	}
	request := write{key: key, expectedRevision: knownRevisions[key]}
	if choice := random.IntN(10); choice == 0 {
		request.expectedRevision = unconditional
	} else if choice < 3 && request.expectedRevision != 0 {
		request.isDelete = true
	}
	if newPrefixRange(eventPrefix).containsKey(key) {
		request.lease, request.ttl = w.lease, eventTTL
	}
	result := w.sendWrite(selectElement(random, w.clients), request, generatePadding(random, key))
	knownRevisions[key] = result.conflictRecord.modRevision
	if result.outcome == outcomeSucceeded && !result.isDelete {
		knownRevisions[key] = result.headerRevision
	}
}

// selectOldRevision returns the revision of a write: mostly a recent one, sometimes a compacted one.
func (w *workload) selectOldRevision(random *rand.Rand) int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.writes[max(0, len(w.writes)-1-random.IntN(1<<random.IntN(15)))].headerRevision
}

// runList sends each page of one list to a random gateway.
func (w *workload) runList(random *rand.Rand) {
	request := read{keyRange: selectRange(random), kind: selectElement(random, []readKind{readPage, readPage, readStream, readCount})}
	if request.kind != readCount {
		request.limit = selectElement(random, []int64{0, 7, 20, 70})
	}
	if random.IntN(4) == 0 {
		request.pinnedRevision = w.selectOldRevision(random)
	}
	w.readPages(request, math.MaxInt, func() *clientv3.Client { return selectElement(random, w.clients) })
}

// readPages sends request, and continues it at the same revision until its range ends, a page fails
// or it has read maxPageCount pages.
func (w *workload) readPages(request read, maxPageCount int, selectClient func() *clientv3.Client) {
	for range maxPageCount {
		page := w.sendRead(selectClient(), request)
		if !page.hasMore || len(page.records) == 0 {
			return
		}
		if request.pinnedRevision == 0 {
			request.pinnedRevision = page.headerRevision
		}
		request.start = page.records[len(page.records)-1].key + "\x00"
	}
}

// runWatch watches one range from a past revision, and resumes it through several gateways.
func (w *workload) runWatch(ctx context.Context, random *rand.Rand, watched keyRange, cursor *atomic.Int64) {
	startRevision := w.selectOldRevision(random)
	if random.IntN(2) == 0 {
		startRevision = w.sendRead(w.getSharedClient(), read{kind: readPage, keyRange: watched}).headerRevision
	}
	cursor.Store(startRevision)
	for range 3 {
		watchContext, cancel := context.WithTimeout(ctx, 50*time.Millisecond<<random.IntN(8))
		result := w.receiveWatch(watchContext, selectElement(random, w.clients), watch{keyRange: watched, startRevision: cursor.Load() + 1}, cursor)
		cancel()
		appendLocked(&w.history, &w.watches, result)
		if result.isExpired || ctx.Err() != nil {
			return
		}
	}
}

// requirePut repeats an unconditional put, with new values, until one is acknowledged.
func (w *workload) requirePut(t *testing.T, key string) int64 {
	t.Helper()
	return w.requirePutThrough(t, w.getSharedClient(), key)
}

func (w *workload) requirePutThrough(t *testing.T, client *clientv3.Client, key string) (revision int64) {
	t.Helper()
	harness.WaitUntil(t, "a put of "+key+" succeeds", func() error {
		result := w.sendWrite(client, write{key: key, expectedRevision: unconditional}, "")
		revision = result.headerRevision
		return result.getError()
	})
	return revision
}

// requireRead repeats request until it succeeds.
func (w *workload) requireRead(t *testing.T, request read) (result read) {
	t.Helper()
	harness.WaitUntil(t, "a read of "+request.start+" succeeds", func() error {
		result = w.sendRead(w.getSharedClient(), request)
		return result.getError()
	})
	return result
}

func (c call) getError() error {
	if c.outcome != outcomeSucceeded {
		return fmt.Errorf("call failed: %+v", c)
	}
	return nil
}

func waitForPosition(t *testing.T, position *atomic.Int64, revision int64) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("a watch reaches revision %d", revision), func() error {
		if current := position.Load(); current < revision {
			return fmt.Errorf("the watch is at revision %d", current)
		}
		return nil
	})
}

// finishHistory stops the clients, once every TTL key has expired and every watch has caught up.
func (w *workload) finishHistory(t *testing.T) *history {
	w.stopRequests()
	w.requestTasks.Wait()
	harness.WaitUntil(t, "every TTL key has expired", func() error {
		if count := w.requireRead(t, read{kind: readCount, keyRange: newPrefixRange(eventPrefix)}).count; count > 0 {
			return fmt.Errorf("%d keys remain", count)
		}
		return nil
	})
	lastRevision := w.requireRead(t, read{kind: readPage, keyRange: newPrefixRange(rootPrefix)}).headerRevision
	for index := range w.watchCursors {
		waitForPosition(t, &w.watchCursors[index], lastRevision)
	}
	waitForPosition(t, &w.logPosition, lastRevision)
	w.stopWatches()
	w.watchTasks.Wait()
	require.False(t, w.changeLogWatch.isExpired, "P3: the watch of the change log expired above the compaction revision")
	w.watches = append(w.watches, w.changeLogWatch)
	w.changeLog = slices.DeleteFunc(slices.Clone(w.changeLogWatch.notifications), func(n notification) bool { return n.key == "" })
	// Watchers may have listed after the final list, beyond the end of the change log.
	w.finalRevision = w.logPosition.Load()
	w.reads = slices.DeleteFunc(w.reads, func(r read) bool { return r.headerRevision > w.finalRevision })
	return &w.history
}
