package nodegraph

// A nodeWatch keeps the pods of one node in the graph. It has these states:
//
//	loading  Collects the node's current pods.    Next: current after the last one, or ended.
//	current  Applies their changes.               Next: ended, if the watch fails or is stale, or the node is idle.
//	ended    Holds no pods. From restartTime on, the node's next request starts a new nodeWatch.
//
// Invariants:
//   - Only in the state current does the graph have its pods. They are at least as new as revision.
//   - After expireIfStale, those reflect each write that is older than maxPodAge.
//
// Only a request replaces a watch, so a watch that is behind costs at most one snapshot in each maxPodAge.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/tools/cache"
	"k8s.io/klog/v2"

	"github.com/rovana-cloud/kshard/apiserver/internal/metrics"
)

type state int

const (
	stateLoading state = iota
	stateCurrent
	stateEnded
)

const (
	// maxPodAge leaves a second of the documented 10 s to the rest of a request.
	maxPodAge = 9 * time.Second
	// bookmarkInterval, the interval of the feed's progress and sampleInterval are together below maxPodAge.
	bookmarkInterval = 4 * time.Second
	// idleTimeout is several times the interval at which a kubelet renews its lease.
	idleTimeout = 2 * time.Minute
	// A failed watch is replaced after one to two retryDelay, since the watches of all nodes fail with their feed.
	retryDelay = 5 * time.Second
)

type nodeWatch struct {
	authorizer *Authorizer
	nodeName   string
	startTime  time.Time
	ctx        context.Context
	cancel     context.CancelFunc
	// loadingEnded is closed when the state is no longer loading.
	loadingEnded    chan struct{}
	lastRequestTime atomic.Pointer[time.Time]

	mutex       sync.Mutex
	state       state
	pods        *holder
	revision    uint64
	restartTime time.Time
	// knownNamespaces are those of the node's pods when its last current watch ended. The set is not modified.
	knownNamespaces sets.Set[string]
}

// newNodeWatch returns the successor of previous, which may be nil.
func newNodeWatch(a *Authorizer, nodeName string, previous *nodeWatch) *nodeWatch {
	w := &nodeWatch{authorizer: a, nodeName: nodeName, startTime: time.Now(), loadingEnded: make(chan struct{}), pods: a.graph.newHolder(nodeName)}
	w.ctx, w.cancel = context.WithCancel(a.ctx)
	w.lastRequestTime.Store(&w.startTime)
	if previous != nil {
		w.knownNamespaces = previous.listKnownNamespaces()
	}
	return w
}

func (w *nodeWatch) runStates() {
	a := w.authorizer
	a.revisions.startSampling(a.ctx, a.source)
	metrics.GraphNodes.WithLabelValues().Inc()
	defer metrics.GraphNodes.WithLabelValues().Dec()
	var initialPods []*corev1.Pod
	for event, err := range a.source.WatchNodePods(w.ctx, w.nodeName, bookmarkInterval) {
		if err != nil {
			klog.InfoS("The Node authorizer's watch of pods failed", "node", w.nodeName, "err", err)
			break
		}
		w.applyEvent(event.Type, event.Object.(*corev1.Pod), &initialPods)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.endWatch(wait.Jitter(retryDelay, 1))
	// The entry keeps restartTime and knownNamespaces for the node's next request.
	time.AfterFunc(idleTimeout, func() { a.watches.CompareAndDelete(w.nodeName, w) })
}

func (w *nodeWatch) applyEvent(eventType watch.EventType, pod *corev1.Pod, initialPods *[]*corev1.Pod) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.state == stateEnded:
	case w.state == stateLoading && eventType != watch.Bookmark:
		*initialPods = append(*initialPods, pod)
	case w.state == stateLoading:
		if w.revision = parseRevision(pod); w.isStale() {
			w.endWatch(0)
			return
		}
		for _, initialPod := range *initialPods {
			w.pods.holdPod(initialPod)
		}
		w.state, *initialPods = stateCurrent, nil
		close(w.loadingEnded)
	case eventType == watch.Bookmark && time.Since(*w.lastRequestTime.Load()) > idleTimeout:
		w.endWatch(0)
	case eventType == watch.Bookmark:
		w.revision = parseRevision(pod)
	case eventType == watch.Deleted:
		w.pods.releasePod(cache.MetaObjectToName(pod))
	default:
		w.pods.holdPod(pod)
	}
}

// isStale relies on the snapshot, which reflects each write that was acknowledged before startTime.
func (w *nodeWatch) isStale() bool {
	return time.Since(w.startTime) > maxPodAge && !w.authorizer.revisions.isRecent(w.revision)
}

func (w *nodeWatch) endWatch(restartDelay time.Duration) {
	switch w.state {
	case stateEnded:
		return
	case stateLoading:
		close(w.loadingEnded)
	case stateCurrent:
		w.knownNamespaces = sets.New[string]()
		for name := range w.pods.podNames {
			w.knownNamespaces.Insert(name.Namespace)
		}
	}
	w.state, w.restartTime = stateEnded, time.Now().Add(restartDelay)
	w.cancel()
	w.pods.releaseAllPods()
}

func (w *nodeWatch) expireIfStale() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.state == stateCurrent && w.isStale() {
		w.endWatch(0)
	}
}

func (w *nodeWatch) isReplaceable() bool {
	w.expireIfStale()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.state == stateEnded && !time.Now().Before(w.restartTime)
}

func (w *nodeWatch) listKnownNamespaces() sets.Set[string] {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.knownNamespaces.Clone()
}
