package sharedwatch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/value"

	"github.com/rovana-cloud/kshard/apiserver/internal/memorybudget"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
)

func newRequest(t *testing.T, labelSelector string, revision int64) Request {
	parsed, err := labels.Parse(labelSelector)
	require.NoError(t, err)
	return Request{Keys: storeclient.Range{End: "\xff"}, Revision: revision, Predicate: storage.SelectionPredicate{Label: parsed, Field: fields.Everything(), AllowWatchBookmarks: true}}
}

// takeEvents returns at most maxCount events that are ready, as "TYPE NAME REVISION".
func takeEvents(t *testing.T, watcher watch.Interface, maxCount int) (events []string) {
	for len(events) < maxCount {
		synctest.Wait()
		if len(watcher.ResultChan()) == 0 {
			break
		}
		event := <-watcher.ResultChan()
		object, err := meta.Accessor(event.Object)
		require.NoError(t, err, "%v", event.Object)
		events = append(events, fmt.Sprintf("%s %s %s", event.Type, object.GetName(), object.GetResourceVersion()))
	}
	return events
}

// modelWrite has the tiers before and after a write, which are empty for an absent pod.
type modelWrite struct {
	name, previousTier, tier string
	revision                 int64
}

type modelWatcher struct {
	watch.Interface
	request            Request
	expected, received []string
	lastBookmark       int64
}

func (w *modelWatcher) expectWrite(write modelWrite) {
	isSelected := func(tier string) bool {
		return tier != "" && w.request.Predicate.Label.Matches(labels.Set{"tier": tier})
	}
	eventType, isSent := map[[2]bool]watch.EventType{
		{false, true}: watch.Added, {true, true}: watch.Modified, {true, false}: watch.Deleted,
	}[[2]bool{isSelected(write.previousTier), isSelected(write.tier)}]
	if isSent {
		w.expected = append(w.expected, fmt.Sprintf("%s %s %d", eventType, write.name, write.revision))
	}
}

// receiveEvents requires that no event follows a bookmark that covers it.
func (w *modelWatcher) receiveEvents(t *testing.T, maxCount int) {
	for _, event := range takeEvents(t, w, maxCount) {
		words := strings.Split(event, " ")
		revision, err := strconv.ParseInt(words[2], 10, 64)
		require.NoError(t, err)
		if words[0] == string(watch.Bookmark) {
			require.GreaterOrEqual(t, revision, w.lastBookmark)
			w.lastBookmark = revision
		} else {
			require.Greater(t, revision, w.lastBookmark)
			w.received = append(w.received, event)
		}
	}
}

// TestWatchersGetEachSelectedChangeOnce mixes snapshots, old revisions, slow clients and pauses beyond the history.
func TestWatchersGetEachSelectedChangeOnce(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			hub, source := newTestHub(t, nil)
			// No watcher waits for another's reservation, since one goroutine reads them all. The history is short.
			hub.budget = memorybudget.New(1<<40, int(seed+1)<<22)
			random, lastWrites := rand.New(rand.NewPCG(seed, 0)), map[string]modelWrite{}
			var writes []modelWrite
			var watchers []*modelWatcher
			for range 500 {
				switch choice := random.IntN(100); {
				case choice < 4:
					selector := []string{"", "tier=a", "tier in (a,b)", "tier!=b"}[random.IntN(4)]
					w := &modelWatcher{request: newRequest(t, selector, 1+random.Int64N(int64(len(writes))+1))}
					earlierWrites := writes[w.request.Revision-1:]
					if w.request.SendsSnapshot = choice == 0; w.request.SendsSnapshot {
						earlierWrites = nil
						for _, name := range slices.Sorted(maps.Keys(lastWrites)) {
							earlierWrites = append(earlierWrites, modelWrite{name, "", lastWrites[name].tier, lastWrites[name].revision})
						}
					}
					for _, write := range earlierWrites {
						w.expectWrite(write)
					}
					w.Interface, watchers = hub.Watch(t.Context(), w.request), append(watchers, w)
					synctest.Wait()
				case choice < 8:
					time.Sleep(time.Duration(random.IntN(20)) * time.Second)
				case choice < 20 && len(watchers) > 0:
					watchers[random.IntN(len(watchers))].receiveEvents(t, random.IntN(100))
				default:
					name := strconv.Itoa(random.IntN(10))
					write := modelWrite{name: name, previousTier: lastWrites[name].tier, tier: []string{"a", "b", "c", ""}[random.IntN(4)]}
					if write.previousTier == "" && write.tier == "" {
						continue
					}
					write.revision = source.writePod(t, name, write.tier, 32<<10)
					writes, lastWrites[name] = append(writes, write), write
					for _, w := range watchers {
						w.expectWrite(write)
					}
				}
			}
			for _, w := range watchers {
				w.receiveEvents(t, 1000)
				require.Equal(t, w.expected, w.received, "seed %d", seed)
			}
			source.withLock(func() { require.Equal(t, []bool{true, true}, []bool{source.replayCount > 0, source.openCount == 1}) })
			for _, w := range watchers {
				w.Stop()
			}
			synctest.Wait()
			source.withLock(func() { require.Zero(t, source.openCount) })
		})
	}
}

func TestCompactionExpiresOnlyTheWatcherThatIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		source.compactedRevision = source.writePod(t, "x", "a", 0)
		current, old := hub.Watch(t.Context(), newRequest(t, "", 2)), hub.Watch(t.Context(), newRequest(t, "", 1))
		synctest.Wait()
		require.True(t, apierrors.IsResourceExpired(apierrors.FromObject((<-old.ResultChan()).Object)))
		source.writePod(t, "x", "b", 0)
		require.Equal(t, []string{"MODIFIED x 3"}, takeEvents(t, current, 2))
	})
}

func TestDrainSendsBookmarksOnlyToWatchesThatAllowThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		draining := make(chan struct{})
		hub, source := newTestHub(t, draining)
		request := newRequest(t, "tier=b", 1)
		allowing := hub.Watch(t.Context(), request)
		request.Predicate.AllowWatchBookmarks = false
		other := hub.Watch(t.Context(), request)
		source.writePod(t, "x", "a", 0)
		require.Empty(t, takeEvents(t, allowing, 1))
		close(draining)
		require.Equal(t, []string{"BOOKMARK  2"}, takeEvents(t, allowing, 2))
		source.writePod(t, "y", "a", 0)
		time.Sleep(drainBookmarkInterval)
		require.Equal(t, []string{"BOOKMARK  3"}, takeEvents(t, allowing, 2))
		require.Empty(t, takeEvents(t, other, 1))
	})
}

func receiveError(t *testing.T, watcher watch.Interface) error {
	event := <-watcher.ResultChan()
	require.Equal(t, watch.Error, event.Type)
	return apierrors.FromObject(event.Object)
}

func TestRefusedReadLetsTheClientResume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		source.revisionError = rpctypes.ErrTooManyRequests
		require.True(t, apierrors.IsTooManyRequests(receiveError(t, hub.Watch(t.Context(), newRequest(t, "", 1)))))
	})
}

func TestFeedOfOneKeyExpiresOnlyItsOldWatcher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		source.writePod(t, "x", "a", 0)
		oldRequest, request := newRequest(t, "tier=b", 1), newRequest(t, "", 3)
		oldRequest.Keys.End, request.Keys.End = "", ""
		old := hub.Watch(t.Context(), oldRequest)
		synctest.Wait()
		current := hub.Watch(t.Context(), request)
		synctest.Wait()
		source.withLock(func() { source.compactedRevision = 3 })
		source.writePod(t, "x", "b", 0)
		require.True(t, apierrors.IsResourceExpired(receiveError(t, old)))
		source.writePod(t, "x", "c", 0)
		require.Equal(t, []string{"MODIFIED x 4"}, takeEvents(t, current, 2))
		require.Zero(t, source.replayCount)
	})
}

// failingTransformer fails its first failureCount decryptions.
type failingTransformer struct {
	value.Transformer
	failureCount atomic.Int32
}

func (f *failingTransformer) TransformFromStorage(_ context.Context, data []byte, _ value.Context) ([]byte, bool, error) {
	if f.failureCount.Add(-1) >= 0 {
		return nil, false, errors.New("the KMS plugin is restarting")
	}
	return data, false, nil
}

func TestTransientDecryptionErrorIsNotShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, source := newTestHub(t, nil)
		transformer := &failingTransformer{}
		transformer.failureCount.Store(1)
		hub.objectType.Transformer = transformer
		watchers := []watch.Interface{hub.Watch(t.Context(), newRequest(t, "", 1)), hub.Watch(t.Context(), newRequest(t, "", 1))}
		synctest.Wait()
		source.writePod(t, "x", "a", 0)
		for _, watcher := range watchers {
			require.Equal(t, []string{"ADDED x 2"}, takeEvents(t, watcher, 2))
		}
	})
}
