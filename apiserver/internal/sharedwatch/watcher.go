package sharedwatch

// A watcher is one client's watch. Its goroutine runs this state machine, and any state can lead to ended.
//
//	listing    Sends a private snapshot as ADDED events.        Next: joining.
//	joining    Sends the feed's history.                        Next: following at its end, replaying if it starts too late.
//	replaying  Sends changes from a private store watch.        Next: joining, once it has reached the history.
//	following  Sends the changes that the feed queues for it.   Next: joining, if the queue overflows or the feed expires behind it.
//	ended      Has sent an ERROR event if it failed, and closes the channel.
//
// Invariants, after listing:
//   - Each selected change through watcher.revision has been sent, once and in order. No later one has been sent,
//     except inside sendChanges. Every state continues from that revision, so no transition loses or repeats an event.
//   - watcher.revision never decreases, and every bookmark carries it.
//
// In all states, the watcher sends one group of changes and waits until the client has read it (delivery.go). It holds
// a private read above storeclient.SmallReadBytes only with a reservation (private_read.go), and needs none to wait for an unreachable shard.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/util/flowcontrol"
	"k8s.io/klog/v2"

	"github.com/rovana-cloud/kshard/apiserver/internal/metrics"
	"github.com/rovana-cloud/kshard/apiserver/internal/selector"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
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
	finalBookmarkLeadTime = 2 * time.Second
)

// Request describes a watch.
type Request struct {
	Keys      storeclient.Range
	Predicate storage.SelectionPredicate
	// Revision precedes the first change. With SendsSnapshot, it is the minimum revision of the snapshot.
	Revision      int64
	SendsSnapshot bool
	// MarksSnapshotEnd adds the bookmark that ends the initial events.
	MarksSnapshotEnd bool
	// BookmarkInterval replaces the default, unless it is 0.
	BookmarkInterval time.Duration
	// UserName groups the watches that share their turns while they wait for memory.
	UserName string
	// Client is nil unless an HTTP handler reports on the delivery of the events.
	Client Client
}

type watcher struct {
	hub      *Hub
	request  Request
	selector *selector.Selector
	ctx      context.Context
	cancel   context.CancelFunc
	delivery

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
		hub: h, request: request, selector: selector.New(request.Predicate), delivery: newDelivery(h.budget, request.UserName, request.Client),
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
	defer w.finishDelivery()
	defer flowcontrol.WatchInitialized(w.ctx)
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
		if w.state != stateEnded {
			w.reservation.Release()
		}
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
	ctx, keys := w.newHintedContext(), w.request.Keys
	page, err := w.readPage(ctx, keys, 0, probeKeyLimit, storeclient.SmallReadBytes)
	if err == nil && !page.HasMore {
		_, err = w.sendPage(page, func() bool { return false })
	} else if err == nil || errors.Is(err, storeclient.ErrTooLarge) {
		if err = w.probeConversion(page); err == nil {
			err = w.sendPages(ctx, adaptKeyLimit(1, page))
		}
	}
	if err == nil && w.request.MarksSnapshotEnd {
		err = w.sendBookmark(true)
	}
	if err != nil {
		return stateEnded, err
	}
	flowcontrol.WatchInitialized(w.ctx)
	return w.finishPrivateRead()
}

// finishPrivateRead ends the watch if its encoder's buffers do not fit, and its client is known to resume. The last
// bookmark makes client-go do that at once: after an error it would back off, and after no event it would list again.
func (w *watcher) finishPrivateRead() (state, error) {
	w.reservation.Release()
	isResumable := w.request.Predicate.AllowWatchBookmarks && w.request.SendsSnapshot == w.request.MarksSnapshotEnd
	if !isResumable || w.reserveEncoderMemory(encoderFlow) {
		return stateJoining, nil
	}
	return stateEnded, w.sendBookmark(false)
}

func (w *watcher) joinFeed() (_ state, err error) {
	if w.feed == nil {
		if w.feed, err = w.hub.acquireFeed(w.ctx, w.request.Keys, w.revision); err != nil {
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

// replayChanges alternates between the two kinds of replay until it has reached the history.
func (w *watcher) replayChanges() (state, error) {
	for isBulk, idleTimeout := false, storeIdleTimeout; !w.feed.hasHistory(w.revision); {
		startRevision := w.revision
		err := w.sendReplay(isBulk, idleTimeout)
		if w.revision > startRevision {
			idleTimeout = storeIdleTimeout
		} else if isBulk {
			idleTimeout *= 2
		}
		if isBulk = errors.Is(err, storeclient.ErrTooLarge); err != nil && !isBulk {
			return stateEnded, err
		}
	}
	return w.finishPrivateRead()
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
		if feedError == nil || len(changes) > 0 {
			continue
		}
		if !errors.Is(feedError, storeclient.ErrCompacted) || w.revision == revision {
			return stateEnded, feedError
		}
		w.feed.endSubscription(w.subscription)
		w.hub.releaseFeed(w.feed)
		w.feed, w.subscription = nil, nil
		return stateJoining, nil
	}
}

// sendChanges advances the watcher to revision. changes must have all selected changes up to it.
func (w *watcher) sendChanges(changes []*change, revision int64, isBookmarkDue bool) error {
	// A watcher can start ahead of its feed.
	if err := w.sendGroups(slices.DeleteFunc(changes, func(c *change) bool { return c.revision <= w.revision })); err != nil {
		return err
	}
	w.revision = max(w.revision, revision)
	if !isBookmarkDue {
		return w.ctx.Err()
	}
	w.scheduleBookmark()
	return w.sendBookmark(false)
}

func (w *watcher) isReadingPrivately() bool {
	return w.state == stateListing || w.state == stateReplaying
}

func (w *watcher) scheduleBookmark() {
	delay := cmp.Or(w.request.BookmarkInterval, bookmarkInterval)
	if w.draining != w.hub.draining {
		delay = min(delay, drainBookmarkInterval)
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

func (w *watcher) sendBookmark(endsSnapshot bool) error {
	object := w.hub.objectType.NewObject()
	err := storage.APIObjectVersioner{}.UpdateObject(object, uint64(w.revision))
	if err == nil && endsSnapshot {
		err = storage.AnnotateInitialEventsEndBookmark(object)
	}
	if err != nil {
		return err
	}
	return w.sendEvent(watch.Bookmark, object)
}
