package listers

import (
	"context"
	"sync"
	"time"

	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/informers"
	discoveryinformers "k8s.io/client-go/informers/discovery/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"
)

// RegisterEndpointSliceInformer makes factory hold only the EndpointSlices of the services of aggregated APIs, for the
// controller of their availability. The proxy of services must then use GetEndpointSlices.
//
// It must not be called with --enable-aggregator-routing. The first call of a webhook would depend on the store, and
// with failurePolicy Ignore, an unreachable shard would admit what the webhook rejects.
func (l *Listers) RegisterEndpointSliceInformer(factory informers.SharedInformerFactory) {
	factory.InformerFor(&discoveryv1.EndpointSlice{}, func(client kubernetes.Interface, _ time.Duration) cache.SharedIndexInformer {
		slices := &serviceIndexer{client: client, informers: map[string]cache.SharedIndexInformer{}}
		return &informer{resource: "endpointslices", indexer: slices, handler: &slices.handler}
	})
}

// GetEndpointSlices implements proxy.EndpointSliceGetter with a list for each call.
func (l *Listers) GetEndpointSlices(namespace, serviceName string) (slices []*discoveryv1.EndpointSlice, err error) {
	selector, err := labels.ValidatedSelectorFromSet(labels.Set{discoveryv1.LabelServiceName: serviceName})
	if err != nil {
		return nil, nil //nolint:nilerr // Names come from requests, and no object has an invalid label.
	}
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	list, err := l.loopbackClient.DiscoveryV1().EndpointSlices(namespace).List(ctx, metav1.ListOptions{LabelSelector: selector.String()})
	if err != nil {
		return nil, err
	}
	for index := range list.Items {
		slices = append(slices, &list.Items[index])
	}
	return slices, nil
}

// serviceIndexer implements the methods that proxy.NewEndpointSliceIndexerGetter calls. The others panic through the nil interface.
type serviceIndexer struct {
	cache.Indexer
	client  kubernetes.Interface
	handler cache.ResourceEventHandler

	mutex sync.Mutex
	// informers has one for each NAMESPACE/SERVICE that has been requested since the server started.
	informers map[string]cache.SharedIndexInformer
}

func (*serviceIndexer) GetIndexers() cache.Indexers      { return nil }
func (*serviceIndexer) AddIndexers(cache.Indexers) error { return nil }

// ByIndex has no timeout. After an error, the controller would mark the API as unavailable for all servers.
func (s *serviceIndexer) ByIndex(_, serviceKey string) ([]any, error) {
	slices, err := s.startInformer(serviceKey)
	if err != nil {
		return nil, err
	}
	<-slices.HasSyncedChecker().Done()
	return slices.GetStore().List(), nil
}

func (s *serviceIndexer) startInformer(serviceKey string) (cache.SharedIndexInformer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.informers[serviceKey] == nil {
		service, err := cache.ParseObjectName(serviceKey)
		if err != nil {
			return nil, err
		}
		slices := discoveryinformers.NewFilteredEndpointSliceInformer(s.client, service.Namespace, 0, nil, func(options *metav1.ListOptions) {
			options.LabelSelector = discoveryv1.LabelServiceName + "=" + service.Name
		})
		if _, err := slices.AddEventHandler(s.handler); err != nil {
			return nil, err
		}
		s.informers[serviceKey] = slices
		go slices.Run(wait.NeverStop)
	}
	return s.informers[serviceKey], nil
}
