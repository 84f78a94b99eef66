// Package nodegraph fills the graph of upstream's Node authorizer with the pods of the nodes that call this server.
//
// The decisions stay upstream's. The first request of a node that depends on its pods starts a watch of them. A missing
// pod can only remove permissions, so whatever the graph allows is correct if its pods are recent. A request therefore
// first removes the pods of a watch that is more than maxPodAge behind the store. If the graph then does not allow it, it
// reads the node's pods in the namespaces that could. So an unreachable shard affects only its namespaces, and a
// denial is never stale.
//
// All exported methods are safe for concurrent use.
package nodegraph

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/apiserver/pkg/authorization/authorizer"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/util/workqueue"
	"k8s.io/kubernetes/pkg/auth/nodeidentifier"
)

const (
	// fallbackDelay is the age of a loading watch from which a request no longer waits for it.
	fallbackDelay = time.Second
	// decisionTimeout bounds the time for which a request waits for the store.
	decisionTimeout = 10 * time.Second
	// namespaceReaderCount is the concurrency of a request that needs the pods of several namespaces.
	namespaceReaderCount = 16
)

// Source reads the pods of a node. listers.Listers documents its methods.
type Source interface {
	ListNodePods(ctx context.Context, nodeName, namespace string) ([]*corev1.Pod, error)
	WatchNodePods(ctx context.Context, nodeName string, bookmarkInterval time.Duration) iter.Seq2[watch.Event, error]
	ReadPodRevision(ctx context.Context) (uint64, error)
	ListVolumeClaimNamespaces(volumeName string) []string
	ListSecretClaimNamespaces(secretName cache.ObjectName) []string
}

// Authorizer wraps the chain of authorizers that contains the Node authorizer.
type Authorizer struct {
	authorizer.Authorizer
	ctx       context.Context
	source    Source
	graph     *graph
	revisions revisionSampler
	// watches maps the name of a node to its *nodeWatch.
	watches sync.Map
}

// NewAuthorizer returns an authorizer whose watches end with ctx. podHandler writes to the graph of chain.
func NewAuthorizer(ctx context.Context, chain authorizer.Authorizer, podHandler cache.ResourceEventHandler, source Source) *Authorizer {
	return &Authorizer{Authorizer: chain, ctx: ctx, source: source, graph: &graph{handler: podHandler, vertices: map[cache.ObjectName]vertex{}}}
}

// Authorize implements authorizer.Authorizer.
func (a *Authorizer) Authorize(ctx context.Context, request authorizer.Attributes) (decision authorizer.Decision, reason string, err error) {
	storeError := a.decideWithPods(ctx, request, func() bool {
		decision, reason, err = a.Authorizer.Authorize(ctx, request)
		return decision == authorizer.DecisionAllow
	})
	if storeError != nil {
		err = errors.Join(err, storeError)
	}
	return decision, reason, err
}

// ConditionsAwareAuthorize implements authorizer.Authorizer.
func (a *Authorizer) ConditionsAwareAuthorize(ctx context.Context, request authorizer.Attributes) (decision authorizer.ConditionsAwareDecision) {
	storeError := a.decideWithPods(ctx, request, func() bool {
		decision = a.Authorizer.ConditionsAwareAuthorize(ctx, request)
		return decision.IsAllow()
	})
	if storeError != nil {
		return authorizer.ConditionsAwareDecisionFromParts(decision.FailureDecision(), "", errors.Join(decision.Error(), storeError))
	}
	return decision
}

// decideWithPods calls decide until it allows request, but not concurrently. It fails if the last call may have lacked a pod.
func (a *Authorizer) decideWithPods(ctx context.Context, request authorizer.Attributes, decide func() (isAllowed bool)) error {
	w := a.findWatch(request)
	if w == nil {
		decide()
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, decisionTimeout)
	defer cancel()
	select {
	case <-w.loadingEnded:
	case <-time.After(time.Until(w.startTime.Add(fallbackDelay))):
	}
	w.expireIfStale()
	if decide() {
		return nil
	}
	return a.decideInNamespaces(ctx, w, a.listNamespaces(request, w), decide)
}

// listNamespaces returns the namespaces whose pods can give the node access to the object of request, likeliest first.
func (a *Authorizer) listNamespaces(request authorizer.Attributes, w *nodeWatch) []string {
	namespaces := sets.New[string]()
	switch request.GetResource() {
	case "persistentvolumes":
		namespaces.Insert(a.source.ListVolumeClaimNamespaces(request.GetName())...)
	case "secrets":
		namespaces.Insert(a.source.ListSecretClaimNamespaces(cache.NewObjectName(request.GetNamespace(), request.GetName()))...)
	}
	namespaces.Insert(request.GetNamespace()).Delete("")
	known := namespaces.Intersection(w.listKnownNamespaces().Insert(request.GetNamespace()))
	return append(known.UnsortedList(), namespaces.Difference(known).UnsortedList()...)
}

func (a *Authorizer) decideInNamespaces(ctx context.Context, w *nodeWatch, namespaces []string, decide func() bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		mutex       sync.Mutex
		readCount   int
		isAllowed   bool
		readError   error
		requestPods = a.graph.newHolder(w.nodeName)
	)
	workqueue.ParallelizeUntil(ctx, namespaceReaderCount, len(namespaces), func(index int) {
		pods, err := a.source.ListNodePods(ctx, w.nodeName, namespaces[index])
		mutex.Lock()
		defer mutex.Unlock()
		if readError = cmp.Or(readError, err); err != nil || isAllowed {
			return
		}
		readCount++
		defer requestPods.releaseAllPods()
		for _, pod := range pods {
			requestPods.holdPod(pod)
		}
		w.expireIfStale()
		if isAllowed = len(pods) > 0 && decide(); isAllowed {
			cancel()
		}
	})
	if isAllowed || readCount == len(namespaces) {
		return nil
	}
	return fmt.Errorf("the store has not returned the pods of node %q: %w", w.nodeName, cmp.Or(readError, ctx.Err()))
}

// findWatch records a request of a node. If the decision depends on its pods, it returns their watch, which it may start.
func (a *Authorizer) findWatch(request authorizer.Attributes) *nodeWatch {
	nodeName, _ := nodeidentifier.NewDefaultNodeIdentifier().NodeIdentity(request.GetUser())
	if nodeName == "" {
		return nil
	}
	now, isNeeded := time.Now(), dependsOnPods(request)
	for {
		found, exists := a.watches.Load(nodeName)
		previous, _ := found.(*nodeWatch)
		if exists {
			previous.lastRequestTime.Store(&now)
		}
		if !isNeeded {
			return nil
		}
		if exists && !previous.isReplaceable() {
			return previous
		}
		w, isStored := newNodeWatch(a, nodeName, previous), false
		if exists {
			isStored = a.watches.CompareAndSwap(nodeName, previous, w)
		} else {
			_, exists = a.watches.LoadOrStore(nodeName, w)
			isStored = !exists
		}
		if isStored {
			go w.runStates()
			return w
		}
		w.cancel()
	}
}

// dependsOnPods reports whether the Node authorizer may look for a path through a pod.
func dependsOnPods(request authorizer.Attributes) bool {
	if !request.IsResourceRequest() || request.GetName() == "" {
		return false
	}
	switch (schema.GroupResource{Group: request.GetAPIGroup(), Resource: request.GetResource()}) {
	case corev1.Resource("pods"):
		return request.IsReadOnly() && request.GetSubresource() == ""
	case corev1.Resource("secrets"), corev1.Resource("configmaps"), corev1.Resource("serviceaccounts"),
		corev1.Resource("persistentvolumeclaims"), corev1.Resource("persistentvolumes"), resourcev1.Resource("resourceclaims"):
		return true
	default:
		return false
	}
}
