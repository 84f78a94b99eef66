package sharedwatch

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/util/flowcontrol"

	"github.com/rovana-cloud/kshard/apiserver/internal/selector"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
)

const (
	replayProgressInterval = time.Second

	// probeKeyLimit is the length of the first page of a snapshot, which needs no reservation.
	probeKeyLimit = 4
	maxKeyLimit   = 500
	// A slow client gets pages of slowPageBytes with a reservation of slowTurnBytes, so that many can read at once.
	// It returns to bulk pages once its writes have taken less than half of a slowCheckInterval.
	slowPageBytes, slowTurnBytes = 32 << 10, 512 << 10
	slowCheckInterval            = 5 * time.Second
	// maxSeatWait is the time for which a watcher keeps its seat of priority and fairness while it waits for the store.
	maxSeatWait = 500 * time.Millisecond
	// storeIdleTimeout bounds the time for which a reservation waits for an unreachable shard while others wait for memory.
	// If all shards answer, the bound is busyTimeoutFactor times that, which exceeds a gateway's time for a page. Both
	// double until the read advances.
	storeIdleTimeout, busyTimeoutFactor = 5 * time.Second, 12
	rangeCheckInterval                  = time.Second
	// replayTurnTime is the time after which a replay passes its reservation to a waiting watcher.
	replayTurnTime = 30 * time.Second
)

// sendPages takes a new snapshot once it has a reservation, so that the wait does not age its revision.
func (w *watcher) sendPages(ctx context.Context, keyLimit int) error {
	for keys, revision, idleTimeout := w.request.Keys, int64(0), storeIdleTimeout; ; {
		if err := w.reservePageMemory(keys); err != nil {
			return err
		}
		maxBytes := 2 * storeclient.BulkReadBytes
		if keyLimit == 1 {
			maxBytes = math.MaxInt32
		}
		pageContext, cancel := context.WithCancel(ctx)
		stopTimer := w.cancelWhenIdle(cancel, keys, idleTimeout)
		page, err := w.readPage(pageContext, keys, revision, keyLimit, maxBytes)
		wasIdle := pageContext.Err() != nil && ctx.Err() == nil
		stopTimer()
		cancel()
		if err != nil && wasIdle {
			w.reservation.Release()
			idleTimeout *= 2
			continue
		} else if errors.Is(err, storeclient.ErrTooLarge) && keyLimit > 1 {
			keyLimit = max(keyLimit/4, 1)
			continue
		} else if err != nil {
			return err
		}
		if page.HasMore && len(page.Events) == 0 {
			return fmt.Errorf("the store returned an incomplete page without keys at %q", keys.Start)
		}
		sentCount, err := w.sendPage(page, w.shouldYieldTurn)
		if err != nil || !page.HasMore && sentCount == len(page.Events) {
			return err
		}
		keys.Start, revision, keyLimit = string(page.Events[sentCount-1].Kv.Key)+"\x00", page.Revision, adaptKeyLimit(keyLimit, page)
		if idleTimeout = storeIdleTimeout; !w.shouldYieldTurn() {
			continue
		}
		w.reservation.Release()
		slowKeyLimit := slowPageBytes / (changeOverheadBytes + page.GetByteCount()/len(page.Events))
		if isComplete, err := w.sendSlowPages(ctx, &keys, slowKeyLimit); err != nil || isComplete {
			return err
		}
	}
}

// sendSlowPages advances keys while the client is slow, the store answers, and keyLimit objects fit in a small page.
func (w *watcher) sendSlowPages(ctx context.Context, keys *storeclient.Range, keyLimit int) (isComplete bool, _ error) {
	defer w.reservation.Release()
	for startTime, earlierWriteTime := time.Now(), w.getWriteTime(); keyLimit > 0; w.reservation.Release() {
		waitStartTime := time.Now()
		if err := w.reservation.Acquire(w.ctx, w.hub.objectType.Resource.String()+" slow", slowTurnBytes); err != nil {
			return false, err
		}
		startTime = startTime.Add(time.Since(waitStartTime))
		pageContext, cancel := context.WithTimeout(ctx, storeIdleTimeout)
		page, err := w.readPage(pageContext, *keys, w.revision, keyLimit, storeclient.SmallReadBytes)
		if cancel(); err != nil || len(page.Events) == 0 {
			break // A bulk page repeats the read, and reports its error.
		}
		if _, err := w.sendPage(page, func() bool { return false }); err != nil || !page.HasMore {
			return true, err
		}
		keys.Start = string(page.Events[len(page.Events)-1].Kv.Key) + "\x00"
		if elapsedTime := time.Since(startTime); elapsedTime >= slowCheckInterval {
			if w.getWriteTime()-earlierWriteTime < elapsedTime/2 {
				break
			}
			startTime, earlierWriteTime = time.Now(), w.getWriteTime()
		}
	}
	return false, nil
}

// reservePageMemory joins the queue for memory only while all shards of keys answer.
func (w *watcher) reservePageMemory(keys storeclient.Range) error {
	if w.reservation.IsHeld() {
		return nil
	}
	stopTimer := w.startSeatTimer()
	err := w.hub.source.WaitForRange(w.ctx, keys)
	if stopTimer(); err != nil {
		return err
	}
	return w.reserveMemory(bulkBufferBytes + maxSmallGroupBytes)
}

// cancelWhenIdle calls cancel if another watcher waits for memory, and a shard of keys does not answer within idleTimeout.
// A read that the store is only slow to answer continues, because a repetition would discard its scan and its turn.
func (w *watcher) cancelWhenIdle(cancel context.CancelFunc, keys storeclient.Range, idleTimeout time.Duration) (stopTimer func()) {
	ctx, stopTimer := context.WithCancel(w.ctx)
	go func() {
		for busyDeadline := time.Now().Add(busyTimeoutFactor * idleTimeout); ; {
			select {
			case <-time.After(rangeCheckInterval):
			case <-ctx.Done():
				return
			}
			if w.hub.budget.GetWaiterCount() == 0 {
				continue
			}
			checkContext, cancelCheck := context.WithTimeout(ctx, idleTimeout-rangeCheckInterval)
			err := w.hub.source.WaitForRange(checkContext, keys)
			if cancelCheck(); ctx.Err() == nil && (err != nil || time.Now().After(busyDeadline)) {
				cancel()
			}
		}
	}()
	return stopTimer
}

func (w *watcher) startSeatTimer() (stopTimer func() bool) {
	return time.AfterFunc(maxSeatWait, func() { flowcontrol.WatchInitialized(w.ctx) }).Stop
}

// adaptKeyLimit returns the length of a page of about storeclient.BulkReadBytes. It prefers keyLimit, because a gateway
// reads the next page ahead.
func adaptKeyLimit(keyLimit int, page storeclient.Batch) int {
	if len(page.Events) == 0 {
		return keyLimit
	}
	fittingLimit := min(max(storeclient.BulkReadBytes*len(page.Events)/page.GetByteCount(), 1), maxKeyLimit)
	if 2*keyLimit > fittingLimit && 2*keyLimit < 3*fittingLimit {
		return keyLimit
	}
	return fittingLimit
}

func (w *watcher) readPage(ctx context.Context, keys storeclient.Range, revision int64, keyLimit, maxBytes int) (storeclient.Batch, error) {
	defer w.startSeatTimer()()
	return w.hub.source.ReadPage(ctx, keys, revision, keyLimit, maxBytes)
}

// sendPage calls shouldStop after each group. It returns the number of keys that it has handled.
func (w *watcher) sendPage(page storeclient.Batch, shouldStop func() bool) (sentCount int, _ error) {
	if page.Revision < w.revision {
		return 0, storage.NewTooLargeResourceVersionError(uint64(w.revision), uint64(page.Revision), 1)
	}
	w.revision, w.earlierWriteTime = page.Revision, w.getWriteTime()
	for changes := newChanges(w.ctx, w.hub.objectType, page.Events); sentCount < len(changes) && (sentCount == 0 || !shouldStop()); {
		group := changes[sentCount:][:countGroup(changes[sentCount:])]
		if err := w.sendGroups(group); err != nil {
			return 0, err
		}
		sentCount += len(group)
	}
	return sentCount, nil
}

// sendReplay returns at the start of the history, or if others wait for a bulk replay that is idle or has had its turn.
func (w *watcher) sendReplay(isBulk bool, idleTimeout time.Duration) error {
	w.reservation.Release()
	ctx, cancel := context.WithCancel(w.newHintedContext())
	defer cancel()
	stopTimer := func() {}
	defer func() { stopTimer() }()
	if isBulk {
		if err := w.reserveMemory(bulkBufferBytes + maxSmallGroupBytes); err != nil {
			return err
		}
		stopTimer = w.cancelWhenIdle(cancel, w.request.Keys, idleTimeout)
	}
	startTime := time.Now()
	for batch, err := range w.hub.source.ReplayChanges(ctx, w.request.Keys, w.revision, replayProgressInterval, isBulk) {
		if err != nil && ctx.Err() != nil {
			return w.ctx.Err()
		} else if err != nil {
			return err
		}
		stopTimer()
		w.earlierWriteTime = w.getWriteTime()
		if err := w.sendChanges(newChanges(w.ctx, w.hub.objectType, batch.Events), batch.Revision, w.pollBookmarkTimer()); err != nil {
			return err
		}
		if w.feed.hasHistory(w.revision) || isBulk && (w.shouldYieldTurn() || time.Since(startTime) > replayTurnTime && w.hub.budget.GetWaiterCount() > 0) {
			break
		}
		if isBulk {
			stopTimer = w.cancelWhenIdle(cancel, w.request.Keys, idleTimeout)
		} else {
			w.reservation.Release()
		}
	}
	return nil
}

// newHintedContext returns the context of a private read, which needs only the selected objects.
func (w *watcher) newHintedContext() context.Context {
	return storeclient.WithHint(w.ctx, selector.NewHint(w.hub.objectType, w.request.Predicate))
}

// decodeGroup stops at the first error, and leaves it to sendGroup. A conversion webhook that hangs takes no context, so
// decodeGroup abandons group to it if no object has been decoded for stallTimeout, and another watcher waits for memory.
func (w *watcher) decodeGroup(group []*change) error {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	var hasAdvanced atomic.Bool
	finished, filter := make(chan struct{}), w.selector
	go func() {
		defer close(finished)
		decodeConcurrently(ctx, len(group), func(index int) {
			if _, _, err := group[index].selectEvent(filter); err != nil {
				cancel()
			}
			hasAdvanced.Store(true)
		})
	}()
	ticker := time.NewTicker(maxSeatWait)
	defer ticker.Stop()
	for idleTime := time.Duration(0); idleTime < stallTimeout || w.hub.budget.GetWaiterCount() == 0; {
		select {
		case <-finished:
			return w.ctx.Err()
		case <-ticker.C:
		}
		if idleTime += maxSeatWait; hasAdvanced.Swap(false) {
			idleTime = 0
		} else {
			flowcontrol.WatchInitialized(w.ctx)
		}
	}
	return apierrors.NewTooManyRequests(fmt.Sprintf("a conversion webhook or KMS plugin of %v has not answered for %v", w.hub.objectType.Resource, stallTimeout), 1)
}

// probeConversion converts one object of page, if any needs that. While the webhook hangs, a new watcher thus waits for it
// with neither a seat nor a reservation.
func (w *watcher) probeConversion(page storeclient.Batch) error {
	defer w.startSeatTimer()()
	for _, c := range newChanges(w.ctx, w.hub.objectType, page.Events) {
		if c.current.GetUnconvertedValue() != nil {
			_, _, err := c.selectEvent(w.selector)
			return err
		}
	}
	return nil
}
