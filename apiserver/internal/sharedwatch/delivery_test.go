package sharedwatch

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/apiserver/pkg/util/flowcontrol"

	"github.com/rovana-cloud/kshard/apiserver/internal/memorybudget"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// fakeClient is an HTTP handler whose client needs writeTime for each event.
type fakeClient struct {
	writeTime           time.Duration
	handleFlush         func()
	writeStartTime      atomic.Pointer[time.Time]
	aborted, finished   chan struct{}
	eventCount          atomic.Int32
	isSynced, hasFailed atomic.Bool
	isSeatReleased      atomic.Bool
}

const stalledWriteTime = 1000 * time.Hour

func (c *fakeClient) SetFlushHandler(handle func()) { c.handleFlush = handle }
func (c *fakeClient) HasResumed() bool              { return c.eventCount.Load() > 0 }
func (c *fakeClient) GetWriteTime() time.Duration {
	return time.Duration(c.eventCount.Load()) * c.writeTime
}
func (c *fakeClient) Abort()                       { close(c.aborted) }
func (c *fakeClient) GetFinished() <-chan struct{} { return c.finished }
func (c *fakeClient) Signal()                      { c.isSeatReleased.Store(true) }
func (c *fakeClient) Wait()                        {}

func (c *fakeClient) GetBlockedTime() time.Duration {
	if startTime := c.writeStartTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
}

func (c *fakeClient) isFinished() bool {
	select {
	case <-c.finished:
		return true
	default:
		return false
	}
}

func startClient(t *testing.T, hub *Hub, request Request, writeTime time.Duration) *fakeClient {
	c := &fakeClient{writeTime: writeTime, aborted: make(chan struct{}), finished: make(chan struct{})}
	request.Client = c
	results := hub.Watch(flowcontrol.WithInitializationSignal(context.WithoutCancel(t.Context()), c), request).ResultChan()
	go func() {
		defer close(c.finished)
		for event := range results {
			c.writeStartTime.Store(new(time.Now()))
			select {
			case <-time.After(writeTime):
			case <-c.aborted:
				return
			case <-t.Context().Done():
				return
			}
			switch c.writeStartTime.Store(nil); event.Type {
			case watch.Bookmark:
				c.isSynced.Store(true)
			case watch.Error:
				c.hasFailed.Store(true)
			default:
				c.eventCount.Add(1)
			}
			if len(results) == 0 {
				c.handleFlush()
			}
		}
	}()
	return c
}

func startClients(t *testing.T, hub *Hub, request Request, clientCount int, writeTime time.Duration) (clients []*fakeClient) {
	for range clientCount {
		clients = append(clients, startClient(t, hub, request, writeTime))
	}
	synctest.Wait()
	return clients
}

func countClients(clients []*fakeClient, isCounted func(*fakeClient) bool) (clientCount int) {
	for _, c := range clients {
		if isCounted(c) {
			clientCount++
		}
	}
	return clientCount
}

// countingDecoder counts the stored bytes that it decodes.
type countingDecoder struct{ byteCount atomic.Int64 }

func (d *countingDecoder) Decode(data []byte, defaults *schema.GroupVersionKind, into runtime.Object) (runtime.Object, *schema.GroupVersionKind, error) {
	d.byteCount.Add(int64(len(data)))
	return podCodec.Decode(data, defaults, into)
}

func newSnapshotRequest(t *testing.T, labelSelector string) Request {
	request := newRequest(t, labelSelector, 0)
	request.SendsSnapshot, request.MarksSnapshotEnd = true, true
	return request
}

func TestPrivateReadsStayWithinTheBudget(t *testing.T) {
	const clientCount, totalBytes = 40, 1 << 20
	for _, objectBytes := range []int{20 << 10, 1 << 20} {
		for _, request := range []Request{newSnapshotRequest(t, ""), newRequest(t, "", 1)} {
			synctest.Test(t, func(t *testing.T) {
				hub, source := newTestHub(t, nil)
				decoder := &countingDecoder{}
				hub.objectType.Codec = decoder
				for index := range totalBytes / objectBytes {
					source.writePod(t, strconv.Itoa(index), "a", objectBytes)
				}
				stalled := startClients(t, hub, request, clientCount, stalledWriteTime)
				require.LessOrEqual(t, expansionFactor*decoder.byteCount.Load(), int64(testBudgetBytes))
				if request.SendsSnapshot {
					require.Zero(t, countClients(stalled, func(c *fakeClient) bool { return c.isSeatReleased.Load() }))
				}

				readers := startClients(t, hub, request, 10, time.Millisecond)
				time.Sleep(2 * clientCount * stallTimeout)
				for _, c := range readers {
					require.EqualValues(t, totalBytes/objectBytes, c.eventCount.Load())
					require.True(t, c.isSynced.Load())
					require.False(t, c.hasFailed.Load())
				}
				// The encoders of large objects do not all fit.
				require.Equal(t, objectBytes > maxUnreservedObjectBytes, countClients(readers, (*fakeClient).isFinished) > 0)
				require.Greater(t, countClients(stalled, (*fakeClient).isFinished), clientCount/2)
			})
		}
	}
}

func TestInformersOfATypeDoNotDelayItsSelectiveWatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		for index := range 20 {
			source.writePod(t, strconv.Itoa(index), "a", 10<<10)
		}
		startClients(t, hub, newSnapshotRequest(t, ""), 100, stalledWriteTime)
		require.True(t, startClients(t, hub, newSnapshotRequest(t, "tier=a"), 1, 0)[0].isSynced.Load())
	})
}

func TestSnapshotsByOneAttributeDoNotDelayThoseByAnother(t *testing.T) {
	byField := newSnapshotRequest(t, "")
	byField.Predicate.Field = fields.OneTermEqualSelector("metadata.namespace", "")
	for name, test := range map[string]struct {
		labelKeyCount int
		request       Request
	}{"label": {1, newSnapshotRequest(t, "tier=a")}, "field": {50, byField}} {
		synctest.Test(t, func(t *testing.T) {
			hub, source := newTestHub(t, nil)
			hub.budget = memorybudget.New(3*testBudgetBytes, testBudgetBytes)
			for index := range 20 {
				source.writePod(t, strconv.Itoa(index), "a", 0)
			}
			source.pageDelay = time.Minute
			for index := range 100 {
				startClients(t, hub, newSnapshotRequest(t, "unindexed-"+strconv.Itoa(index%test.labelKeyCount)+"=a"), 1, 0)
			}
			require.Positive(t, hub.budget.GetWaiterCount(), name)
			source.withLock(func() { source.pageDelay = 0 })
			client := startClients(t, hub, test.request, 1, 0)[0]
			require.True(t, client.isSynced.Load(), name)
			require.EqualValues(t, 20, client.eventCount.Load(), name)
		})
	}
}

func TestSnapshotsOfATypeDoNotDelayThoseOfANamespace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		for index := range 20 {
			source.writePod(t, "namespace/"+strconv.Itoa(index), "a", 10<<10)
		}
		request := newSnapshotRequest(t, "tier=a")
		startClients(t, hub, request, 100, stalledWriteTime)
		request.Keys.Start = "namespace/"
		require.True(t, startClients(t, hub, request, 1, 0)[0].isSynced.Load())
	})
}

func TestSnapshotsOfABusyStoreKeepTheirTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		for index := range 2 * probeKeyLimit {
			source.writePod(t, strconv.Itoa(index), "a", 0)
		}
		source.pageDelay = 35 * time.Second
		clients := startClients(t, hub, newSnapshotRequest(t, "tier=a"), 100, 0)
		holderCount := len(clients) - hub.budget.GetWaiterCount()
		require.Less(t, 3*holderCount, len(clients))
		time.Sleep(2*source.pageDelay + time.Second)
		require.Equal(t, 2*holderCount, countClients(clients, func(c *fakeClient) bool { return c.isSynced.Load() }))
	})
}

func TestSnapshotOfAnUnreachableShardHoldsNoSeatOrMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		for index := range 2 * probeKeyLimit {
			source.writePod(t, strconv.Itoa(index), "a", 0)
		}
		source.unreachableKey = "z"
		clients := startClients(t, hub, newSnapshotRequest(t, ""), 100, 0)
		time.Sleep(2 * maxSeatWait)
		require.Equal(t, len(clients), countClients(clients, func(c *fakeClient) bool { return c.isSeatReleased.Load() }))
		require.True(t, hub.budget.NewReservation("").TryAcquire("test", testBudgetBytes))
	})
}

func TestStalledFollowersAreEndedOnlyBeyondTheBudget(t *testing.T) {
	for objectBytes, shouldEnd := range map[int]bool{1 << 10: false, 1 << 20: true} {
		synctest.Test(t, func(t *testing.T) {
			hub, source := newTestHub(t, nil)
			stalled := startClients(t, hub, newRequest(t, "", 1), 100, stalledWriteTime)
			reader := startClients(t, hub, newRequest(t, "", 1), 1, 0)[0]
			for range 80 {
				source.writePod(t, "x", "a", objectBytes)
				time.Sleep(100 * time.Millisecond)
				f := hub.feeds[newRequest(t, "", 1).Keys]
				f.mutex.Lock()
				require.LessOrEqual(t, f.history.memoryBytes, testBudgetBytes)
				f.mutex.Unlock()
			}
			require.EqualValues(t, 80, reader.eventCount.Load())
			require.Equal(t, map[bool]int{true: 99}[shouldEnd], countClients(stalled, (*fakeClient).isFinished))
		})
	}
}

func TestReplayWithASlowFirstResponseFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		source.replayDelay = 3 * storeIdleTimeout
		source.writePod(t, "x", "a", 100<<10)
		clients := startClients(t, hub, newRequest(t, "", 1), 10, 0)
		time.Sleep(5 * time.Minute)
		require.Equal(t, len(clients), countClients(clients, func(c *fakeClient) bool { return c.eventCount.Load() == 1 }))
	})
}

func TestSlowReadersYieldTheirTurns(t *testing.T) {
	for _, testCase := range []struct {
		request     Request
		objectCount int32
		objectBytes int
		writeTime   time.Duration
	}{
		{newSnapshotRequest(t, ""), 100, 25 << 10, 900 * time.Millisecond}, {newRequest(t, "", 1), 100, 25 << 10, 900 * time.Millisecond},
		{newSnapshotRequest(t, ""), 2000, 0, 10 * time.Millisecond},
	} {
		request, objectCount := testCase.request, testCase.objectCount
		synctest.Test(t, func(t *testing.T) {
			hub, source := newTestHub(t, nil)
			for index := range objectCount {
				source.writePod(t, strconv.Itoa(int(index)), "a", testCase.objectBytes)
			}
			slow := startClients(t, hub, request, 5, testCase.writeTime)
			request.UserName = "other"
			fast := startClients(t, hub, request, 1, 0)[0]
			time.Sleep(10 * time.Second)
			require.Equal(t, objectCount, fast.eventCount.Load())
			time.Sleep(5 * time.Minute)
			require.Equal(t, len(slow), countClients(slow, func(c *fakeClient) bool { return c.eventCount.Load() == objectCount }))
		})
	}
}

func TestErrorWaitsForAStalledClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		transformer := &failingTransformer{}
		hub.objectType.Transformer = transformer
		watcher := hub.Watch(t.Context(), newRequest(t, "", 1))
		synctest.Wait()
		for index := range resultCapacity + 1 {
			if synctest.Wait(); index == resultCapacity {
				transformer.failureCount.Store(100)
			}
			source.writePod(t, strconv.Itoa(index), "a", 0)
		}
		time.Sleep(time.Minute)
		require.Len(t, takeEvents(t, watcher, resultCapacity), resultCapacity)
		require.Error(t, receiveError(t, watcher))
	})
}

func TestSnapshotsWhoseShardFailsYieldTheirTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		for index := range 100 {
			source.writePod(t, strconv.Itoa(index), "a", 25<<10)
		}
		request := newSnapshotRequest(t, "")
		startClients(t, hub, request, 10, time.Millisecond)
		source.withLock(func() { source.unreachableKey = "z" })
		request.Keys.End, request.UserName = "y", "other"
		healthy := startClients(t, hub, request, 1, 0)[0]
		time.Sleep(3 * storeIdleTimeout)
		require.True(t, healthy.isSynced.Load())
	})
}

func TestClientThatReadsIsNotAbortedInAnOverload(t *testing.T) {
	const objectCount = 10
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		for index := range objectCount {
			source.writePod(t, strconv.Itoa(index), "a", 10<<10)
		}
		early := startClients(t, hub, newSnapshotRequest(t, ""), 1, 2*overloadStallTimeout)
		time.Sleep(3 * overloadStallTimeout)
		clients := append(startClients(t, hub, newSnapshotRequest(t, ""), 2*overloadWaiterCount, 2*time.Second), early...)
		time.Sleep(30 * time.Minute)
		require.Equal(t, len(clients), countClients(clients, func(c *fakeClient) bool { return c.eventCount.Load() == objectCount }))
	})
}

func TestSlowReadersOfSmallObjectsReadAtOnce(t *testing.T) {
	const objectCount, writeTime = 300, 200 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		for index := range objectCount {
			source.writePod(t, strconv.Itoa(index), "a", 5<<10)
		}
		clients := startClients(t, hub, newSnapshotRequest(t, ""), 15, writeTime)
		time.Sleep(2 * objectCount * writeTime)
		require.Equal(t, len(clients), countClients(clients, func(c *fakeClient) bool { return c.eventCount.Load() == objectCount && c.isSynced.Load() }))
	})
}

func TestKnownIssueSlowReadersOfLargeObjectsWaitForEachOther(t *testing.T) {
	const objectCount, writeTime = 50, 200 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		for index := range objectCount {
			source.writePod(t, strconv.Itoa(index), "a", 100<<10)
		}
		clients := startClients(t, hub, newSnapshotRequest(t, ""), 15, writeTime)
		isSynced := func(c *fakeClient) bool { return c.isSynced.Load() }
		time.Sleep(2 * objectCount * writeTime)
		var violation error
		if count := countClients(clients, isSynced); count < len(clients) {
			violation = fmt.Errorf("only %d of %d clients have finished in twice the time that each needs", count, len(clients))
		}
		time.Sleep(time.Hour)
		require.Equal(t, len(clients), countClients(clients, isSynced))
		knownissue.ExpectFailure(t, violation, "twice the time")
	})
}

// hungWebhook converts custom resources in callDuration each, and hangs from call number firstHungCall.
type hungWebhook struct {
	callDuration  time.Duration
	callCount     atomic.Int64
	firstHungCall int64
	ended         <-chan struct{}
}

func (d *hungWebhook) Decode(data []byte, defaults *schema.GroupVersionKind, into runtime.Object) (runtime.Object, *schema.GroupVersionKind, error) {
	if d.callCount.Add(1) >= d.firstHungCall {
		<-d.ended
	}
	select {
	case <-time.After(d.callDuration):
	case <-d.ended:
	}
	return unstructured.UnstructuredJSONScheme.Decode(data, defaults, into)
}

// startWatchesOfHungType returns clientCount clients of a type of its own, which shares budget.
func startWatchesOfHungType(t *testing.T, budget *memorybudget.Budget, name string, clientCount int, firstHungCall int64) []*fakeClient {
	hub := newConvertingHub(t, budget, name, 2*probeKeyLimit, &hungWebhook{firstHungCall: firstHungCall, ended: t.Context().Done()})
	return startClients(t, hub, newSnapshotRequest(t, ""), clientCount, 0)
}

func newConvertingHub(t *testing.T, budget *memorybudget.Budget, name string, objectCount int, webhook *hungWebhook) *Hub {
	hub, source := newTestHub(t, nil)
	for index := range objectCount {
		source.writePod(t, strconv.Itoa(index), "a", 0)
		source.events[index].Kv.Value = []byte(`{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"x"}}`)
	}
	hub.budget, hub.objectType.Resource.Resource = budget, name
	hub.objectType.Codec = webhook
	hub.objectType.NewObject = func() runtime.Object {
		return &unstructured.Unstructured{Object: map[string]any{"apiVersion": "example.com/v2", "kind": "Widget"}}
	}
	return hub
}

func TestHungWebhookBlocksNoOtherType(t *testing.T) {
	for _, example := range []struct {
		clientCount   int
		firstHungCall int64
		timeout       time.Duration
	}{{10, 1, 2 * maxSeatWait}, {1, 2, 2 * stallTimeout}} {
		synctest.Test(t, func(t *testing.T) {
			hub, source := newTestHub(t, nil)
			for index := range 2 * probeKeyLimit {
				source.writePod(t, strconv.Itoa(index), "a", 0)
			}
			var hung []*fakeClient
			for index := range testBudgetBytes / (bulkBufferBytes + maxSmallGroupBytes) {
				hung = append(hung, startWatchesOfHungType(t, hub.budget, fmt.Sprint("type", index), example.clientCount, example.firstHungCall)...)
			}
			time.Sleep(2 * maxSeatWait)
			require.Equal(t, len(hung), countClients(hung, func(c *fakeClient) bool { return c.isSeatReleased.Load() }))

			healthy := startClients(t, hub, newSnapshotRequest(t, ""), 1, 0)[0]
			time.Sleep(example.timeout)
			require.True(t, healthy.isSynced.Load())
		})
	}
}

func TestKnownIssueWatchersBehindAHungConversionKeepTheirSeats(t *testing.T) {
	const clientCount = 10
	synctest.Test(t, func(t *testing.T) {
		budget := memorybudget.New(testBudgetBytes, testBudgetBytes)
		others := budget.NewReservation("")
		require.True(t, others.TryAcquire("others", testBudgetBytes))
		// Each probe succeeds, and the webhook hangs afterward.
		clients := startWatchesOfHungType(t, budget, "widgets", clientCount, clientCount+1)
		others.Release()
		time.Sleep(stallTimeout / 2)
		var violation error
		if count := countClients(clients, func(c *fakeClient) bool { return !c.isSeatReleased.Load() }); count > 0 {
			violation = fmt.Errorf("%d watchers keep their seats", count)
		}
		knownissue.ExpectFailure(t, violation, "keep their seats")
	})
}

func TestKnownIssueSlowWebhookBlocksOtherTypes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		for index := range 2 * probeKeyLimit {
			source.writePod(t, strconv.Itoa(index), "a", 0)
		}
		webhook := &hungWebhook{callDuration: 2 * time.Second, firstHungCall: math.MaxInt64, ended: t.Context().Done()}
		for index := range testBudgetBytes / (bulkBufferBytes + maxSmallGroupBytes) {
			startClients(t, newConvertingHub(t, hub.budget, fmt.Sprint("type", index), 2000, webhook), newSnapshotRequest(t, ""), 1, 0)
		}
		time.Sleep(2 * webhook.callDuration)

		healthy := startClients(t, hub, newSnapshotRequest(t, ""), 1, 0)[0]
		time.Sleep(time.Minute)
		var violation error
		if !healthy.isSynced.Load() {
			violation = fmt.Errorf("the watch-list of another type has %d events after one minute", healthy.eventCount.Load())
		}
		time.Sleep(2 * time.Hour)
		require.True(t, healthy.isSynced.Load())
		knownissue.ExpectFailure(t, violation, "another type has 0 events")
	})
}
