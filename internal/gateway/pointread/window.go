package pointread

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

// Each read that ends within minFallbackDelay widens a full window by one, up to tuning.PointReads.MaxOpenCount, and each
// slower one narrows it. A saturated link thus delays no read until its batch passes it to the leader, which would send it again.
// Each read that returns to the window narrows it as far as minBusyWindowSize, so an overload repeats about one read for each that ends.
const minBusyWindowSize, minWindowSize, initialWindowSize = 16, 256, 1024

// readWindow bounds the reads of one shard that are in batches. The others wait for a later batch, so
// that an overload does not raise the cost of a read.
type readWindow struct {
	reader    *Reader
	shard     domain.ShardID
	size      int
	openCount int
	// lastBusyTime is that of the last call of returnRead.
	lastBusyTime time.Duration
	// waiting has a group for each type. Unless it is empty, the window is full or triggerAdmission has been called.
	waiting          flowcontrol.RequestQueue[string, waitingRead]
	triggerAdmission func()
}

type waitingRead struct {
	key  string
	done func(*wire.ReadReply)
}

func (r *Reader) getWindow(shard domain.ShardID) *readWindow {
	window := r.windows[shard]
	if window == nil {
		window = &readWindow{reader: r, shard: shard, size: initialWindowSize}
		r.windows[shard], window.triggerAdmission = window, r.loop.NewTrigger(window.admitReads)
		window.waiting.IsServerLoading = func() bool { return r.sources.isFirstSourceLoading(shard) }
	}
	return window
}

func (w *readWindow) isFull() bool {
	return w.openCount >= min(w.size, w.reader.loop.Tuning.PointReads.MaxOpenCount)
}

func (w *readWindow) addRead(key string, done func(*wire.ReadReply)) {
	if w.waiting.IsEmpty() && !w.isFull() {
		w.reader.openRead(w, key, 0, done)
		return
	}
	scope, now := w.reader.view.GetState().GetLayout().ParseScope(key), w.reader.loop.GetTime()
	if w.waiting.AdmitRequest(now, scope.Type, scope.Namespace) {
		w.waiting.Push(scope.Type, scope.Namespace, waitingRead{key, done}, now)
	} else {
		done(&wire.ReadReply{Header: wire.Header{Status: wire.StatusOverloaded}})
	}
}

// returnRead replaces releaseRead for a read that a later batch must repeat.
func (w *readWindow) returnRead(key string, startTime time.Duration, done func(*wire.ReadReply)) {
	w.size, w.openCount, w.lastBusyTime = max(w.size-1, minBusyWindowSize), w.openCount-1, w.reader.loop.GetTime()
	scope := w.reader.view.GetState().GetLayout().ParseScope(key)
	w.waiting.RecordRepetition()
	w.waiting.Push(scope.Type, scope.Namespace, waitingRead{key, done}, startTime)
	w.triggerAdmission()
}

func (w *readWindow) releaseRead(latency time.Duration) {
	if w.size < minWindowSize {
		w.size++
	} else if latency >= minFallbackDelay {
		w.size = max(w.size-1, minWindowSize)
	} else if !w.waiting.IsEmpty() && w.size < w.reader.loop.Tuning.PointReads.MaxOpenCount {
		w.size++
	}
	if w.openCount--; !w.waiting.IsEmpty() {
		w.triggerAdmission()
	}
}

func (w *readWindow) admitReads() {
	now := w.reader.loop.GetTime()
	for _, refused := range w.waiting.RemoveRefused(now, func(waitingRead) bool { return true }) {
		refused.done(&wire.ReadReply{Header: wire.Header{Status: wire.StatusOverloaded}})
	}
	for _, expired := range w.waiting.RemoveExpired(now, shardclient.RequestTimeout) {
		expired.done(&wire.ReadReply{Header: wire.Header{Status: wire.StatusUnavailable}})
	}
	for !w.waiting.IsEmpty() && !w.isFull() {
		next, _ := w.waiting.Pop(now, func(string) bool { return true })
		w.reader.openRead(w, next.Value.key, now-next.StartTime, next.Value.done)
	}
}
