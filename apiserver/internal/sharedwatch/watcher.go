package sharedwatch

// A watcher is one client's watch. Its goroutine runs this state machine, and any state can lead to ended.
//
//	listing    Sends a private snapshot as ADDED events.        Next: joining.
//	joining    Sends the feed's history.                        Next: following at its end, replaying if it starts too late.
//	replaying  Sends changes from a private store watch.        Next: joining, once it has reached the history.
//	following  Sends the changes that the feed queues for it.   Next: joining, if the queue overflows.
//	ended      Has sent an ERROR event if it failed, and closes the channel.
//
// Invariants, after listing:
//   - Each selected change through watcher.revision has been sent, once and in order. No later one has been sent,
//     except inside sendChanges. Every state continues from that revision, so no transition loses or repeats an event.
//   - watcher.revision never decreases, and every bookmark carries it.

import (
	"context"
	"time"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/klog/v2"

	"github.com/rovana-cloud/kshard/apiserver/internal/metrics"
	"github.com/rovana-cloud/kshard/apiserver/internal/selector"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
)

type state string

const (
	stateListing   state = "listing"
	stateJoining   state = "joining"
	stateReplaying state = "replaying"
	stateFollowing state = "following"
	stateEnded     state = "ended"
)

const (
	bookmarkInterval = time.Minute
	// drainBookmarkInterval is well below historyRetention.
	drainBookmarkInterval = 2 * time.Second
	// finalBookmarkLeadTime is the time between the last bookmark and the deadline of the watch.
	finalBookmarkLeadTime  = 2 * time.Second
	replayProgressInterval = time.Second
	// resultCapacity lets the HTTP handler write several events with one flush.
	resultCapacity = 16
)

// decoratedResources have registries that modify the objects of watch events.
var decoratedResources = sets.New(schema.GroupResource{Resource: "services"}, schema.GroupResource{Resource: "persistentvolumeclaims"})

// Request describes a watch.
type Request struct {
	Keys      storeclient.Range
	Predicate storage.SelectionPredicate
	// Revision precedes the first change. With SendsSnapshot, it is the minimum revision of the snapshot.
	Revision      int64
	SendsSnapshot bool
	// MarksSnapshotEnd adds the bookmark that ends the initial events.
	MarksSnapshotEnd bool
}

type watcher struct {
	hub      *Hub
	request  Request
	selector *selector.Selector
	ctx      context.Context
	cancel   context.CancelFunc
	results  chan watch.Event

	state    state
	revision int64
	// feed is set from the first joining, and subscription from the end of joining until the end of following.
	feed         *feed
	subscription *subscription
	// bookmarkTimer is nil if no further bookmark is due.
	bookmarkTimer <-chan time.Time
	// draining is that of the hub until the watcher has seen it closed, and nil without bookmarks.
	draining <-chan struct{}
}

// Watch starts a watch that ends with ctx. The object of an event may be a runtime.CacheableObject.
func (h *Hub) Watch(ctx context.Context, request Request) watch.Interface {
	w := &watcher{
		hub: h, request: request, selector: selector.New(request.Predicate), results: make(chan watch.Event, resultCapacity),
		state: stateJoining, revision: request.Revision,
	}
	if request.SendsSnapshot {
		w.state = stateListing
	}
	w.ctx, w.cancel = context.WithCancel(ctx)
	if request.Predicate.AllowWatchBookmarks {
		w.draining = h.draining
		w.scheduleBookmark()
	}
	go w.runStates()
	return w
}

func (w *watcher) Stop()                          { w.cancel() }
func (w *watcher) ResultChan() <-chan watch.Event { return w.results }

func (w *watcher) runStates() {
	defer close(w.results)
	defer w.cancel()
	defer context.AfterFunc(w.hub.ctx, w.cancel)()
	var err error
	for w.state != stateEnded {
		gauge := metrics.Watchers.WithLabelValues(w.hub.objectType.Resource.String(), string(w.state))
		gauge.Inc()
		switch w.state {
		case stateListing:
			w.state, err = w.sendSnapshot()
		case stateJoining:
			w.state, err = w.joinFeed()
		case stateReplaying:
			w.state, err = w.replayChanges()
		case stateFollowing:
			w.state, err = w.followFeed()
		}
		gauge.Dec()
		if w.subscription != nil && w.state != stateFollowing {
			w.feed.endSubscription(w.subscription)
			w.subscription = nil
		}
	}
	if w.feed != nil {
		w.hub.releaseFeed(w.feed)
		w.feed = nil
	}
	if err != nil && w.ctx.Err() == nil && w.hub.ctx.Err() == nil {
		klog.InfoS("A watch failed", "key", w.request.Keys.Start, "revision", w.revision, "err", err)
		_ = w.sendEvent(watch.Error, convertError(err))
	}
}

func (w *watcher) sendSnapshot() (state, error) {
	for batch, err := range w.hub.source.ReadSnapshot(w.newHintedContext(), w.request.Keys) {
		if err != nil {
			return stateEnded, err
		}
		if batch.Revision < w.revision {
			return stateEnded, storage.NewTooLargeResourceVersionError(uint64(w.revision), uint64(batch.Revision), 1)
		}
		w.revision = batch.Revision
		for _, c := range w.decodeBatch(batch) {
			if err := w.sendChange(c); err != nil {
				return stateEnded, err
			}
		}
	}
	if w.request.MarksSnapshotEnd {
		if err := w.sendBookmark(); err != nil {
			return stateEnded, err
		}
	}
	return stateJoining, nil
}

func (w *watcher) joinFeed() (_ state, err error) {
	if w.feed == nil {
		if w.feed, err = w.hub.acquireFeed(w.ctx, w.request.Keys); err != nil {
			return stateEnded, err
		}
	}
	for w.subscription == nil {
		var changes []*change
		if changes, w.subscription = w.feed.readHistory(w.revision, w.selector); len(changes) > 0 {
			if err := w.sendChanges(changes, changes[len(changes)-1].revision, w.pollBookmarkTimer()); err != nil {
				return stateEnded, err
			}
		} else if w.subscription == nil {
			return stateReplaying, nil
		}
	}
	return stateFollowing, nil
}

func (w *watcher) replayChanges() (state, error) {
	for batch, err := range w.hub.source.ReadChanges(w.newHintedContext(), w.request.Keys, w.revision, replayProgressInterval) {
		if err == nil {
			err = w.sendChanges(w.decodeBatch(batch), batch.Revision, w.pollBookmarkTimer())
		}
		if err != nil {
			return stateEnded, err
		}
		if w.feed.hasHistory(w.revision) {
			break
		}
	}
	return stateJoining, nil
}

func (w *watcher) followFeed() (state, error) {
	for {
		var feedError error
		isBookmarkDue := false
		select {
		case <-w.subscription.wakeup:
		case <-w.bookmarkTimer:
			isBookmarkDue = true
		case <-w.draining:
			w.draining, isBookmarkDue = nil, true
		case <-w.feed.ctx.Done():
			feedError = context.Cause(w.feed.ctx)
		case <-w.ctx.Done():
			return stateEnded, nil
		}
		changes, revision, hasOverflowed := w.feed.takeQueue(w.subscription)
		if err := w.sendChanges(changes, revision, isBookmarkDue); err != nil {
			return stateEnded, err
		}
		if hasOverflowed {
			metrics.QueueOverflows.WithLabelValues(w.hub.objectType.Resource.String()).Inc()
			return stateJoining, nil
		}
		if feedError != nil {
			return stateEnded, feedError
		}
	}
}

// newHintedContext returns the context of a private read, which needs only the selected objects.
func (w *watcher) newHintedContext() context.Context {
	return storeclient.WithHint(w.ctx, selector.NewHint(w.hub.objectType, w.request.Predicate))
}

// decodeBatch returns the changes of a private read.
func (w *watcher) decodeBatch(batch storeclient.Batch) []*change {
	changes := newChanges(w.ctx, w.hub.objectType, batch.Events)
	decodeConcurrently(w.ctx, changes, func(c *change) { _, _, _ = c.selectEvent(w.selector) })
	return changes
}

// sendChanges advances the watcher to revision. changes must have all selected changes up to it.
func (w *watcher) sendChanges(changes []*change, revision int64, isBookmarkDue bool) error {
	for _, c := range changes {
		// A watcher can start ahead of its feed.
		if c.revision > w.revision {
			if err := w.sendChange(c); err != nil {
				return err
			}
		}
	}
	w.revision = max(w.revision, revision)
	if !isBookmarkDue {
		return w.ctx.Err()
	}
	w.scheduleBookmark()
	return w.sendBookmark()
}

func (w *watcher) sendChange(c *change) error {
	eventType, decoded, err := c.selectEvent(w.selector)
	if err != nil || decoded == nil {
		return err
	}
	return w.sendEvent(eventType, w.getEventObject(decoded))
}

func (w *watcher) getEventObject(decoded *storedobject.Decoded) runtime.Object {
	switch {
	case w.state == stateListing || w.state == stateReplaying:
		return decoded.Object
	case decoratedResources.Has(w.hub.objectType.Resource):
		return decoded.GetObject()
	default:
		return decoded
	}
}

func (w *watcher) scheduleBookmark() {
	delay := bookmarkInterval
	if w.draining != w.hub.draining {
		delay = drainBookmarkInterval
	}
	if deadline, hasDeadline := w.ctx.Deadline(); hasDeadline {
		delay = min(delay, time.Until(deadline)-finalBookmarkLeadTime)
	}
	if w.bookmarkTimer = nil; delay > 0 {
		w.bookmarkTimer = time.After(delay)
	}
}

func (w *watcher) pollBookmarkTimer() (isDue bool) {
	select {
	case <-w.bookmarkTimer:
		return true
	default:
		return false
	}
}

func (w *watcher) sendBookmark() error {
	object := w.hub.objectType.NewObject()
	err := storage.APIObjectVersioner{}.UpdateObject(object, uint64(w.revision))
	if err == nil && w.state == stateListing {
		err = storage.AnnotateInitialEventsEndBookmark(object)
	}
	if err != nil {
		return err
	}
	return w.sendEvent(watch.Bookmark, object)
}

func (w *watcher) sendEvent(eventType watch.EventType, object runtime.Object) error {
	select {
	case w.results <- watch.Event{Type: eventType, Object: object}:
		return nil
	case <-w.ctx.Done():
		return w.ctx.Err()
	}
}
