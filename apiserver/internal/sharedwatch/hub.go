// Package sharedwatch serves the client watches of a key range from one store watch.
//
//	store --> feed (one per key range) --> index of selectors --> queue --> watcher --> client
//	  |         '--> history (the last seconds) --------------------------^   ^
//	  '--> private snapshot and replay ---------------------------------------'
//
// A feed covers exactly the range that its watchers asked for: a type, a namespace or an object. So a watch depends
// on no shard outside its range. A feed of several keys starts at the current revision, and no feed waits for a
// watcher, so neither an old nor a slow watcher delays another. It ends with its last watcher.
//
// The memory budget of the process covers the histories, the private reads, and the events that slow clients have not read.
//
// All exported methods are safe for concurrent use. Hub.mutex and feed.mutex are never held together, or while sending
// to a client.
package sharedwatch

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/apiserver/internal/memorybudget"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
)

// Source is the store. storeclient.Reader documents its sequences.
type Source interface {
	ReadPage(ctx context.Context, keys storeclient.Range, revision int64, keyLimit, maxBytes int) (storeclient.Batch, error)
	WaitForRange(ctx context.Context, keys storeclient.Range) error
	FollowChanges(ctx context.Context, keys storeclient.Range, revision int64) iter.Seq2[storeclient.Batch, error]
	ReplayChanges(ctx context.Context, keys storeclient.Range, revision int64, progressInterval time.Duration, isBulk bool) iter.Seq2[storeclient.Batch, error]
	GetCurrentResourceVersion(ctx context.Context) (uint64, error)
}

// Hub holds the feeds of one type.
type Hub struct {
	ctx        context.Context
	source     Source
	objectType *storedobject.Type
	budget     *memorybudget.Budget
	draining   <-chan struct{}

	mutex sync.Mutex
	feeds map[storeclient.Range]*feed
}

// NewHub returns a hub whose watches end with ctx. Once draining is closed, they send frequent bookmarks, so that
// their clients can resume from the history of another server.
func NewHub(ctx context.Context, source Source, objectType *storedobject.Type, budget *memorybudget.Budget, draining <-chan struct{}) *Hub {
	return &Hub{ctx: ctx, source: source, objectType: objectType, budget: budget, draining: draining, feeds: map[storeclient.Range]*feed{}}
}

// acquireFeed returns the feed of keys, which the caller must pass to releaseFeed. A new feed of a single key starts
// at watcherRevision, which saves its usually only watcher a replay.
func (h *Hub) acquireFeed(ctx context.Context, keys storeclient.Range, watcherRevision int64) (*feed, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feeds[keys] == nil {
		h.mutex.Unlock()
		revision, err := h.source.GetCurrentResourceVersion(ctx)
		h.mutex.Lock()
		if err != nil {
			return nil, err
		}
		if keys.End == "" {
			revision = min(revision, uint64(watcherRevision))
		}
		if h.feeds[keys] == nil {
			h.feeds[keys] = startFeed(h, keys, int64(revision))
		}
	}
	h.feeds[keys].referenceCount++
	return h.feeds[keys], nil
}

func (h *Hub) releaseFeed(f *feed) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if f.referenceCount--; f.referenceCount == 0 {
		h.endFeedLocked(f, context.Canceled)
	}
}

// endFeedLocked ends the watchers of f with cause. Later watchers get a new feed.
func (h *Hub) endFeedLocked(f *feed, cause error) {
	if h.feeds[f.keys] == f {
		delete(h.feeds, f.keys)
	}
	f.cancel(cause)
}
