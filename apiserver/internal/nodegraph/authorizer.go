// Package nodegraph fills the graph of upstream's Node authorizer with the pods of the nodes that call this server.
//
// The decisions stay upstream's. The first request of a node that depends on its pods starts a watch of them, and waits
// for it. That watch needs every shard of pods. While it is not current, a request reads the node's pods in its own
// namespace, so an unreachable shard affects only its namespaces. A missing pod can only remove permissions: whatever
// is allowed without a current watch is correct, and any other decision carries an error.
//
// All exported methods are safe for concurrent use.
package nodegraph

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/apiserver/pkg/authorization/authorizer"
	"k8s.io/client-go/tools/cache"
	"k8s.io/kubernetes/pkg/auth/nodeidentifier"
)

const (
	// fallbackDelay is the age of a loading watch from which a request first tries the pods of its namespace.
	fallbackDelay = time.Second
	// decisionTimeout bounds the time for which a request waits for the store.
	decisionTimeout = 10 * time.Second
)

// Source reads the pods of a node. listers.Listers documents its methods.
type Source interface {
	ListNodePods(ctx context.Context, nodeName, namespace string) ([]*corev1.Pod, error)
	WatchNodePods(ctx context.Context, nodeName string) iter.Seq2[watch.Event, error]
}

// Authorizer wraps the chain of authorizers that contains the Node authorizer.
type Authorizer struct {
	authorizer.Authorizer
	ctx    context.Context
	source Source
	graph  *graph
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

// decideWithPods calls decide once or twice. It fails if the last call did not allow request and may have lacked a pod.
func (a *Authorizer) decideWithPods(ctx context.Context, request authorizer.Attributes, decide func() (isAllowed bool)) error {
	w := a.findWatch(request)
	if w == nil {
		decide()
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, decisionTimeout)
	defer cancel()
	if !w.isCurrent() && request.GetNamespace() != "" {
		select {
		case <-w.loadingEnded:
		case <-time.After(time.Until(w.startTime.Add(fallbackDelay))):
		}
		if !w.isCurrent() && a.decideInNamespace(ctx, w.nodeName, request.GetNamespace(), decide) {
			return nil
		}
	}
	select {
	case <-w.loadingEnded:
	case <-ctx.Done():
	}
	if wasCurrent := w.isCurrent(); decide() || wasCurrent && w.isCurrent() {
		return nil
	}
	return fmt.Errorf("the store has not returned the pods of node %q", w.nodeName)
}

// decideInNamespace cannot prove a denial, because a PersistentVolume can relate a Secret to a pod of another namespace.
func (a *Authorizer) decideInNamespace(ctx context.Context, nodeName, namespace string, decide func() bool) (isAllowed bool) {
	pods, err := a.source.ListNodePods(ctx, nodeName, namespace)
	if err != nil {
		return false
	}
	requestPods := a.graph.newHolder(nodeName)
	defer requestPods.releaseAllPods()
	for _, pod := range pods {
		requestPods.holdPod(pod)
	}
	return decide()
}

// findWatch records a request of a node, and returns the node's watch if the decision depends on it.
func (a *Authorizer) findWatch(request authorizer.Attributes) *nodeWatch {
	nodeName, _ := nodeidentifier.NewDefaultNodeIdentifier().NodeIdentity(request.GetUser())
	if nodeName == "" {
		return nil
	}
	now, isNeeded := time.Now(), dependsOnPods(request)
	found, exists := a.watches.Load(nodeName)
	if !exists && isNeeded {
		w := &nodeWatch{nodeName: nodeName, startTime: now, loadingEnded: make(chan struct{})}
		w.lastRequestTime.Store(&now)
		if found, exists = a.watches.LoadOrStore(nodeName, w); !exists {
			go w.runStates(a)
		}
	}
	if exists {
		found.(*nodeWatch).lastRequestTime.Store(&now)
	}
	if !isNeeded {
		return nil
	}
	return found.(*nodeWatch)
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
