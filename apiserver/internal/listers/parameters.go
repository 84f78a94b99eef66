package listers

import (
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"k8s.io/apimachinery/pkg/api/meta"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes"
)

// startupDuration outlasts the time from the configuration until admission has read the existing policies.
const startupDuration = time.Minute

// WrapFactory returns a factory that gives admission policies an ordinary informer for each paramKind. It must follow
// RegisterInformers. With failurePolicy Ignore, a failed read from the store would admit what the policy rejects.
func (l *Listers) WrapFactory(factory informers.SharedInformerFactory) informers.SharedInformerFactory {
	parameters := informers.NewSharedInformerFactoryWithOptions(l.loopbackClient, 0, informers.WithTransform(dropManagedFields))
	return &parameterFactory{SharedInformerFactory: factory, parameters: parameters, client: l.loopbackClient, startTime: time.Now()}
}

// dropManagedFields equals the transform of upstream's factory.
func dropManagedFields(object any) (any, error) {
	if metadata, err := meta.Accessor(object); err == nil {
		metadata.SetManagedFields(nil)
	}
	return object, nil
}

type parameterFactory struct {
	informers.SharedInformerFactory
	// parameters has an informer for each replaced type that a policy has named since the server started.
	parameters informers.SharedInformerFactory
	client     kubernetes.Interface
	startTime  time.Time
	// hasStarted is set once parameters has been synchronized after startupDuration.
	hasStarted atomic.Bool
}

// ForResource has no caller in kube-apiserver but the admission policies.
func (f *parameterFactory) ForResource(resource schema.GroupVersionResource) (informers.GenericInformer, error) {
	generic, err := f.SharedInformerFactory.ForResource(resource)
	if err != nil {
		return generic, err
	}
	switch generic.Informer().GetIndexer().(type) {
	case indexer, *serviceIndexer:
		// A factory never restarts an informer, so it must outlive the policy.
		defer f.parameters.Start(wait.NeverStop)
		reader := parameterReader{client: f.client.CoreV1().RESTClient(), resource: resource.Resource}
		if resource.Group != "" {
			reader.client = f.client.DiscoveryV1().RESTClient()
		}
		generic, err = f.parameters.ForResource(resource)
		return parameterInformer{generic, reader}, err
	default:
		return generic, nil
	}
}

// WaitForCacheSync makes /readyz of a starting server wait for the parameters too. A later policy must not make all
// servers unready at once.
func (f *parameterFactory) WaitForCacheSync(stop <-chan struct{}) map[reflect.Type]bool {
	isSyncedByType := f.SharedInformerFactory.WaitForCacheSync(stop)
	if !f.hasStarted.Load() {
		maps.Copy(isSyncedByType, f.parameters.WaitForCacheSync(stop))
		if time.Since(f.startTime) > startupDuration && !slices.Contains(slices.Collect(maps.Values(isSyncedByType)), false) {
			f.hasStarted.Store(true)
		}
	}
	return isSyncedByType
}
