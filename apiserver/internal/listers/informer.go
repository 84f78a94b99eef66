// Package listers replaces the API server's largest internal informers by reads from the store.
//
// Upstream's admission plugins and authenticators keep their code. Their listers read the current object instead of a
// copy, and return an error if the store does not answer. All methods are safe for concurrent use.
package listers

import (
	"context"
	"fmt"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
	utilcache "k8s.io/apimachinery/pkg/util/cache"
	"k8s.io/apiserver/pkg/util/feature"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"
	serviceaccountcontroller "k8s.io/kubernetes/pkg/controller/serviceaccount"
	"k8s.io/kubernetes/pkg/features"
	"k8s.io/kubernetes/pkg/serviceaccount"
)

// Listers holds the replaced informers of one API server.
type Listers struct {
	findStore      StoreFinder
	loopbackClient kubernetes.Interface
	volumes        cache.Indexer
	// tokenFailures has the namespaces, or "" for a node, in which a read for a token has just failed.
	tokenFailures *utilcache.Expiring
	// ReplacedResources is set by RegisterInformers.
	ReplacedResources []string
	// PodHandler is the Node authorizer's handler of pod events. It is set while the server is configured, and stays
	// nil without that authorizer.
	PodHandler cache.ResourceEventHandler
}

// New returns listers that read from the stores of findStore.
func New(findStore StoreFinder) *Listers {
	return &Listers{findStore: findStore, tokenFailures: utilcache.NewExpiring()}
}

// RegisterInformers is the OptionalTokenGetter of the authentication options, which is upstream's first use of factory
// for the replaced types.
func (l *Listers) RegisterInformers(factory informers.SharedInformerFactory) serviceaccount.ServiceAccountTokenGetter {
	objectsByResource := map[string]runtime.Object{
		podResource: &corev1.Pod{}, "secrets": &corev1.Secret{}, "serviceaccounts": &corev1.ServiceAccount{},
		"persistentvolumeclaims": &corev1.PersistentVolumeClaim{},
	}
	// With this gate, admission lists all nodes, and a lister cannot report the failure of such a list.
	if !feature.DefaultFeatureGate.Enabled(features.DRANodeAllocatableResources) {
		objectsByResource["nodes"] = &corev1.Node{}
	}
	for resource, object := range objectsByResource {
		l.ReplacedResources = append(l.ReplacedResources, resource)
		factory.InformerFor(object, func(client kubernetes.Interface, _ time.Duration) cache.SharedIndexInformer {
			l.loopbackClient = client
			replaced := &informer{resource: resource, indexer: indexer{reader: reader{l.findStore, resource}}}
			if resource == podResource {
				replaced.handler = &l.PodHandler
			}
			return replaced
		})
	}
	core, admission := factory.Core().V1(), factory.Admissionregistration().V1()
	upstream := serviceaccountcontroller.NewGetterFromClient(l.loopbackClient,
		core.Secrets().Lister(), core.ServiceAccounts().Lister(), core.Pods().Lister(), core.Nodes().Lister(),
		admission.ValidatingWebhookConfigurations().Lister(), admission.MutatingWebhookConfigurations().Lister())
	return tokenGetter{upstream, l, core.ServiceAccounts().Lister(), core.Pods().Lister(), core.Secrets().Lister(), core.Nodes().Lister(), objectsByResource["nodes"] != nil}
}

// informer holds no objects, and is always synchronized. It implements the methods that kube-apiserver calls. The others
// panic through the nil interface, so that a new upstream version cannot rely on them unnoticed.
type informer struct {
	cache.SharedIndexInformer
	resource string
	indexer  cache.Indexer
	// handler, unless it is nil, receives the one handler that may be added.
	handler *cache.ResourceEventHandler
}

var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

func (i *informer) GetIndexer() cache.Indexer              { return i.indexer }
func (i *informer) SetTransform(cache.TransformFunc) error { return nil }
func (i *informer) RunWithContext(context.Context)         {}
func (i *informer) HasSynced() bool                        { return true }
func (i *informer) HasSyncedChecker() cache.DoneChecker    { return i }
func (i *informer) Name() string                           { return i.resource }
func (i *informer) Done() <-chan struct{}                  { return closedChannel }

func (i *informer) AddEventHandler(handler cache.ResourceEventHandler) (cache.ResourceEventHandlerRegistration, error) {
	if i.handler == nil || *i.handler != nil {
		// Upstream's callers ignore the error.
		panic(fmt.Sprintf("the informer of %s has no events for the handler %T", i.resource, handler))
	}
	*i.handler = handler
	return i, nil
}
