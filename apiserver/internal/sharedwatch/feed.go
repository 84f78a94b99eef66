package sharedwatch

import (
	"context"
	"slices"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/util/sets"
	etcdmetrics "k8s.io/apiserver/pkg/storage/etcd3/metrics"

	"github.com/rovana-cloud/kshard/apiserver/internal/metrics"
	"github.com/rovana-cloud/kshard/apiserver/internal/selector"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
)

// maxRetainedQueueBytes bounds the stored bytes of a queue that has changes which the history has dropped.
const maxRetainedQueueBytes = 64 << 10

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
	// longQueues has the subscriptions with more than maxRetainedQueueBytes. The history has all their changes.
	longQueues sets.Set[*subscription]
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
	f := &feed{hub: hub, keys: keys, revision: revision, history: history{budget: hub.budget, startRevision: revision}}
	f.subscriptions, f.longQueues = selector.NewIndex[*subscription](), sets.New[*subscription]()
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
	expireHistory := func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.trimHistory(time.Now())
	}
	// The timer also returns the history of an ended feed to the budget.
	var trimTimer *time.Timer
	for batch, err := range f.hub.source.FollowChanges(f.ctx, f.keys, revision) {
		if err != nil {
			return err
		}
		// Watchers still decode queued changes after the feed has failed.
		changes := newChanges(f.hub.ctx, f.hub.objectType, batch.Events)
		attributes := f.readAttributes(changes)
		if f.ctx.Err() != nil {
			return f.ctx.Err()
		}
		f.dispatchChanges(changes, attributes, batch.Revision)
		if len(changes) > 0 && trimTimer == nil {
			trimTimer = time.AfterFunc(historyRetention, expireHistory)
		} else if len(changes) > 0 {
			trimTimer.Reset(historyRetention)
		}
	}
	return nil
}

// changeAttributes is what the index of subscriptions needs from the values of a change.
type changeAttributes struct{ current, previous *selector.Attributes }

// readAttributes does all parsing and decoding for dispatchChanges, which holds the mutex.
func (f *feed) readAttributes(changes []*change) []changeAttributes {
	if len(changes) == 0 {
		return nil
	}
	f.mutex.Lock()
	query := f.subscriptions.GetQuery()
	f.mutex.Unlock()
	attributes := make([]changeAttributes, len(changes))
	decodeConcurrently(f.ctx, len(changes), func(index int) {
		c := changes[index]
		if c.current != nil && query.HasUnindexedMembers {
			_, _ = c.current.Decode() // The watchers repeat a failed attempt.
		}
		attributes[index] = changeAttributes{query.ReadAttributes(c.current), query.ReadAttributes(c.previous)}
	})
	return attributes
}

func (f *feed) dispatchChanges(changes []*change, attributes []changeAttributes, revision int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	for index, c := range changes {
		etcdmetrics.RecordEtcdEvent(f.hub.objectType.Resource)
		memoryBytes := c.byteCount
		f.subscriptions.VisitCandidates(func(s *subscription) {
			memoryBytes = estimateMemory(c)
			f.enqueueChange(s, c)
		}, attributes[index].current, attributes[index].previous)
		f.history.appendChange(c, memoryBytes, now)
	}
	f.trimHistory(now)
	f.revision = revision
}

func (f *feed) enqueueChange(s *subscription, c *change) {
	if s.overflowRevision != 0 || len(s.queue) > 0 && s.queue[len(s.queue)-1] == c {
		return
	}
	if s.queue, s.byteCount = append(s.queue, c), s.byteCount+c.byteCount; s.byteCount > maxRetainedQueueBytes {
		f.longQueues.Insert(s)
	}
	s.wakeWatcher()
}

func (s *subscription) wakeWatcher() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// trimHistory also drops the queues that would keep the trimmed changes in memory.
func (f *feed) trimHistory(now time.Time) {
	f.history.trimEntries(now)
	for s := range f.longQueues {
		if firstRevision := s.queue[0].revision; firstRevision <= f.history.startRevision {
			s.queue, s.byteCount, s.overflowRevision = nil, 0, firstRevision
			f.longQueues.Delete(s)
			s.wakeWatcher()
		}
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

// takeQueue returns the first queued changes together with the revision through which they are complete.
func (f *feed) takeQueue(s *subscription) (changes []*change, revision int64, hasOverflowed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if s.overflowRevision != 0 {
		return nil, s.overflowRevision - 1, true
	}
	changes = slices.Clone(s.queue[:countRevisions(s.queue)])
	for _, c := range changes {
		s.byteCount -= c.byteCount
	}
	if s.byteCount <= maxRetainedQueueBytes {
		f.longQueues.Delete(s)
	}
	clear(s.queue[:len(changes)])
	if s.queue = s.queue[len(changes):]; len(s.queue) == 0 {
		s.queue = nil
		return changes, f.revision, false
	}
	s.wakeWatcher()
	return changes, changes[len(changes)-1].revision, false
}

func (f *feed) endSubscription(s *subscription) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s.removeFromIndex()
	f.longQueues.Delete(s)
}
