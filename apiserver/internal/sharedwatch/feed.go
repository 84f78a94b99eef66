package sharedwatch

import (
	"context"
	"sync"
	"time"

	etcdmetrics "k8s.io/apiserver/pkg/storage/etcd3/metrics"

	"github.com/rovana-cloud/kshard/apiserver/internal/metrics"
	"github.com/rovana-cloud/kshard/apiserver/internal/selector"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
)

const (
	// maxQueueBytes bounds the stored bytes that wait for one watcher.
	maxQueueBytes = 2 << 20
	// feedProgressInterval bounds the age of a bookmark's revision in a range without changes.
	feedProgressInterval = 20 * time.Second
)

// feed is the shared store watch of a key range.
type feed struct {
	hub    *Hub
	keys   storeclient.Range
	ctx    context.Context
	cancel context.CancelCauseFunc
	// referenceCount is guarded by hub.mutex.
	referenceCount int

	mutex sync.Mutex
	// All changes through revision have been dispatched.
	revision      int64
	history       history
	subscriptions *selector.Index[*subscription]
}

// subscription is the queue of one watcher. Its feed's mutex guards it.
type subscription struct {
	wakeup          chan struct{}
	removeFromIndex func()
	// queue has each change that the watcher may select and has not taken, unless overflowRevision is set.
	queue     []*change
	byteCount int
	// overflowRevision is that of the first dropped change, or 0.
	overflowRevision int64
}

func startFeed(hub *Hub, keys storeclient.Range, revision int64) *feed {
	f := &feed{hub: hub, keys: keys, revision: revision, history: history{startRevision: revision}, subscriptions: selector.NewIndex[*subscription]()}
	f.ctx, f.cancel = context.WithCancelCause(hub.ctx)
	go func() {
		gauge := metrics.Feeds.WithLabelValues(hub.objectType.Resource.String())
		gauge.Inc()
		defer gauge.Dec()
		err := f.readStore(revision)
		hub.mutex.Lock()
		defer hub.mutex.Unlock()
		hub.endFeedLocked(f, err)
	}()
	return f
}

func (f *feed) readStore(revision int64) error {
	trimTimer := time.AfterFunc(historyRetention, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.history.trimEntries(time.Now())
	})
	defer trimTimer.Stop()
	for batch, err := range f.hub.source.ReadChanges(f.ctx, f.keys, revision, feedProgressInterval) {
		if err != nil {
			return err
		}
		// Watchers still decode queued changes after the feed has failed.
		changes := newChanges(f.hub.ctx, f.hub.objectType, batch.Events)
		f.decodeChanges(changes)
		f.dispatchChanges(changes, batch.Revision)
		trimTimer.Reset(historyRetention)
	}
	return nil
}

// decodeChanges decodes what the current subscriptions need, so that dispatchChanges holds the mutex briefly.
func (f *feed) decodeChanges(changes []*change) {
	f.mutex.Lock()
	attributes, needsAllObjects := f.subscriptions.ListAttributes(), f.subscriptions.HasUnindexedMembers()
	f.mutex.Unlock()
	decodeConcurrently(f.ctx, changes, func(c *change) {
		if c.current != nil && needsAllObjects {
			_, _ = c.current.Decode()
		}
		for _, attribute := range attributes {
			if c.current != nil {
				_, _ = attribute.GetValue(c.current)
			}
			if c.previous != nil {
				_, _ = attribute.GetValue(c.previous)
			}
		}
	})
}

func (f *feed) dispatchChanges(changes []*change, revision int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, c := range changes {
		etcdmetrics.RecordEtcdEvent(f.hub.objectType.Resource)
		f.subscriptions.VisitCandidates(func(s *subscription) { s.enqueueChange(c) }, c.current, c.previous)
	}
	f.history.appendChanges(changes, time.Now())
	f.revision = revision
}

func (s *subscription) enqueueChange(c *change) {
	switch {
	case s.overflowRevision != 0, len(s.queue) > 0 && s.queue[len(s.queue)-1] == c:
		return
	case s.byteCount >= maxQueueBytes:
		s.queue, s.overflowRevision = nil, s.queue[0].revision
	default:
		s.queue, s.byteCount = append(s.queue, c), s.byteCount+c.byteCount
	}
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// hasHistory reports whether the feed has, or will get, every change above revision.
func (f *feed) hasHistory(revision int64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return revision >= f.history.startRevision
}

// readHistory returns the next changes above revision. If they end the history, it also returns a subscription to all
// later ones, which the caller must pass to endSubscription. It returns neither if the history starts after revision.
func (f *feed) readHistory(revision int64, filter *selector.Selector) ([]*change, *subscription) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if revision < f.history.startRevision {
		return nil, nil
	}
	changes, hasMore := f.history.readChanges(revision)
	if hasMore {
		return changes, nil
	}
	s := &subscription{wakeup: make(chan struct{}, 1)}
	s.removeFromIndex = f.subscriptions.AddMember(s, filter)
	return changes, s
}

// takeQueue returns the queued changes together with the revision through which they are complete.
func (f *feed) takeQueue(s *subscription) (changes []*change, revision int64, hasOverflowed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if s.overflowRevision != 0 {
		return nil, s.overflowRevision - 1, true
	}
	changes, s.queue, s.byteCount = s.queue, nil, 0
	return changes, f.revision, false
}

func (f *feed) endSubscription(s *subscription) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s.removeFromIndex()
}
