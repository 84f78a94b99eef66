package nodegraph

// A nodeWatch keeps the pods of one node in the graph. Its goroutine runs this state machine:
//
//	loading  Adds the node's current pods.    Next: current after the last one, or ended.
//	current  Applies their changes.           Next: ended, if the watch fails or stalls, or the node is idle.
//	ended    Releases the pods. After retryDelay, the node's next request starts a new nodeWatch.
//
// Invariant: in the state current, the graph has all pods that the node had at one revision, and the watch has advanced
// within stallTimeout.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/tools/cache"
	"k8s.io/klog/v2"

	"github.com/rovana-cloud/kshard/apiserver/internal/metrics"
)

type state int32

const (
	stateLoading state = iota
	stateCurrent
	stateEnded
)

const (
	// stallTimeout exceeds the interval of bookmarks. Their revisions rise, because each API server renews a lease.
	stallTimeout = 90 * time.Second
	// idleTimeout is several times the interval at which a kubelet renews its lease.
	idleTimeout = 2 * time.Minute
	retryDelay  = 5 * time.Second
)

var (
	errStalled = errors.New("the watch did not advance for " + stallTimeout.String())
	errIdle    = errors.New("the node sent no request for " + idleTimeout.String())
)

type nodeWatch struct {
	nodeName  string
	startTime time.Time
	state     atomic.Int32
	// loadingEnded is closed when the state is no longer loading.
	loadingEnded    chan struct{}
	lastRequestTime atomic.Pointer[time.Time]
}

func (w *nodeWatch) isCurrent() bool { return state(w.state.Load()) == stateCurrent }

func (w *nodeWatch) setState(next state) {
	if state(w.state.Swap(int32(next))) == stateLoading {
		close(w.loadingEnded)
	}
}

func (w *nodeWatch) runStates(a *Authorizer) {
	metrics.GraphNodes.WithLabelValues().Inc()
	pods := a.graph.newHolder(w.nodeName)
	err := w.applyEvents(a.ctx, a.source, pods)
	if errors.Is(err, errIdle) {
		a.watches.CompareAndDelete(w.nodeName, w)
	} else if a.ctx.Err() == nil {
		klog.InfoS("The Node authorizer's watch of pods failed", "node", w.nodeName, "err", err)
		time.AfterFunc(retryDelay, func() { a.watches.CompareAndDelete(w.nodeName, w) })
	}
	w.setState(stateEnded)
	pods.releaseAllPods()
	metrics.GraphNodes.WithLabelValues().Dec()
}

func (w *nodeWatch) applyEvents(ctx context.Context, source Source, pods *holder) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer stallTimer.Stop()
	var bookmarkRevision uint64
	for event, err := range source.WatchNodePods(ctx, w.nodeName) {
		if err != nil {
			return err
		}
		switch pod := event.Object.(*corev1.Pod); event.Type {
		case watch.Deleted:
			pods.releasePod(cache.MetaObjectToName(pod))
		case watch.Bookmark:
			w.setState(stateCurrent)
			if time.Since(*w.lastRequestTime.Load()) > idleTimeout {
				return errIdle
			}
			if revision := parseRevision(pod); revision > bookmarkRevision {
				bookmarkRevision = revision
				stallTimer.Reset(stallTimeout)
			}
		default:
			pods.holdPod(pod)
		}
	}
	return context.Cause(ctx)
}
