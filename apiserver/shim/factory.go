package shim

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/v3/kubernetes"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/registry/generic"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	"k8s.io/apiserver/pkg/storage/storagebackend"
	"k8s.io/apiserver/pkg/storage/storagebackend/factory"
	"k8s.io/apiserver/pkg/storage/value/encrypt/identity"
	"k8s.io/apiserver/pkg/util/feature"
	"k8s.io/client-go/tools/cache"

	"github.com/rovana-cloud/kshard/apiserver/internal/failover"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
)

const (
	drainDelay   = time.Second
	bytesPerSeat = 100_000
)

// Factory creates the stores of an API server. The watches of all types share four connections to each gateway, which
// stay open until the process exits. It is safe for concurrent use.
type Factory struct {
	lookups  failover.Lookups
	draining chan struct{}

	mutex            sync.Mutex
	clientsByServers map[string]*storeclient.Clients
	// coreStores maps each schema.GroupResource of the core group to its *Store.
	coreStores sync.Map
}

// NewFactory returns a factory whose stores open their connections through lookups.
func NewFactory(lookups failover.Lookups) *Factory {
	return &Factory{lookups: lookups, draining: make(chan struct{}), clientsByServers: map[string]*storeclient.Clients{}}
}

// StartDrain is a pre-shutdown hook. It gives the watches drainDelay to send a bookmark.
func (f *Factory) StartDrain() error {
	close(f.draining)
	time.Sleep(drainDelay)
	return nil
}

// WrapGetter returns a getter whose registries use the factory.
func (f *Factory) WrapGetter(upstream generic.RESTOptionsGetter) generic.RESTOptionsGetter {
	return optionsGetter{upstream, f}
}

type optionsGetter struct {
	upstream generic.RESTOptionsGetter
	factory  *Factory
}

func (g optionsGetter) GetRESTOptions(resource schema.GroupResource, example runtime.Object) (generic.RESTOptions, error) {
	options, err := g.upstream.GetRESTOptions(resource, example)
	options.Decorator = g.factory.createStore
	return options, err
}

// createStore is a generic.StorageDecorator.
func (f *Factory) createStore(sharedConfig *storagebackend.ConfigForResource, resourcePrefix string, _ func(runtime.Object) (string, error),
	newObject, newList func() runtime.Object, getAttributes storage.AttrFunc, _ storage.IndexerFuncs, _ *cache.Indexers,
) (storage.Interface, factory.DestroyFunc, error) {
	config := *sharedConfig
	config.Transport.EgressLookup = f.lookups.General
	clients, err := f.getClients(config.Transport)
	if err != nil {
		return nil, nil, err
	}
	transformer := config.Transformer
	if transformer == nil {
		transformer = identity.NewEncryptCheckTransformer()
	}
	decoder := etcd3.NewDefaultDecoder(config.Codec, storage.APIObjectVersioner{})
	reportsCorruptObjects := feature.DefaultFeatureGate.Enabled(features.AllowUnsafeMalformedObjectDeletion)
	if reportsCorruptObjects {
		transformer, decoder = etcd3.WithCorruptObjErrorHandlingTransformer(transformer), etcd3.WithCorruptObjErrorHandlingDecoder(decoder)
	}
	listClient := &kubernetes.Client{Client: clients.Bulk}
	listClient.Kubernetes = listClient
	var upstream splitStore
	// This store starts no goroutine, and does not own its client.
	if upstream.hinted, err = etcd3.New(listClient, nil, config.Codec, newObject, newList, config.Prefix, resourcePrefix, config.GroupResource,
		transformer, config.LeaseManagerConfig, convertedDecoder{decoder}, storage.APIObjectVersioner{}); err != nil {
		return nil, nil, err
	}
	if reportsCorruptObjects {
		upstream.hinted = etcd3.NewStoreWithUnsafeCorruptObjectDeletion(upstream.hinted, config.GroupResource)
	}
	var destroyUpstream factory.DestroyFunc
	if upstream.Interface, destroyUpstream, err = generic.NewRawStorage(&config, newObject, newList, resourcePrefix); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	decorated := NewStore(ctx, upstream, Config{
		Clients: clients, KeyPrefix: config.Prefix, ResourcePrefix: resourcePrefix, NewList: newList, Draining: f.draining,
		ObjectType: &ObjectType{Resource: config.GroupResource, Transformer: transformer, Codec: config.Codec, NewObject: newObject, GetAttributes: getAttributes},
	})
	if config.GroupResource.Group == "" {
		f.coreStores.Store(config.GroupResource, decorated)
	}
	return decorated, func() { cancel(); destroyUpstream() }, nil
}

// splitStore serves the lists that have a hint or a listConverter from a second etcd3 store, because upstream's own client takes no interceptor.
type splitStore struct {
	storage.Interface
	hinted storage.Interface
}

func (s splitStore) GetList(ctx context.Context, key string, options storage.ListOptions, list runtime.Object) error {
	if storeclient.NeedsInterceptors(ctx) {
		return s.hinted.GetList(ctx, key, options, list)
	}
	return s.Interface.GetList(ctx, key, options, list)
}

// Stats prices each listed object at one seat of priority and fairness. Only the watch cache measures sizes, and without
// one, a kubelet's list of a single Secret would cost as much as the largest possible object.
func (s splitStore) Stats(ctx context.Context) (storage.Stats, error) {
	stats, err := s.Interface.Stats(ctx)
	stats.EstimatedAverageObjectSizeBytes = bytesPerSeat
	return stats, err
}

// FindStore returns the store of a resource of the core group.
func (f *Factory) FindStore(resource schema.GroupResource) (*Store, error) {
	store, exists := f.coreStores.Load(resource)
	if !exists {
		return nil, fmt.Errorf("this server does not serve %s", resource)
	}
	return store.(*Store), nil
}

func (f *Factory) getClients(transport storagebackend.TransportConfig) (*storeclient.Clients, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	servers := strings.Join(transport.ServerList, ",")
	if f.clientsByServers[servers] == nil {
		transport.EgressLookup = f.lookups.ReadOnly
		clients, err := storeclient.ConnectClients(transport)
		if err != nil {
			return nil, err
		}
		f.clientsByServers[servers] = clients
	}
	return f.clientsByServers[servers], nil
}
