package listers

import (
	"testing"

	"github.com/stretchr/testify/require"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apiserver/pkg/util/proxy"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes/fake"
	"k8s.io/client-go/tools/cache"
)

func newEndpointSlice(namespace, serviceName string) *discoveryv1.EndpointSlice {
	return &discoveryv1.EndpointSlice{ObjectMeta: metav1.ObjectMeta{
		Namespace: namespace, Name: serviceName + "-0", Labels: map[string]string{discoveryv1.LabelServiceName: serviceName},
	}}
}

func TestOnlyTheEndpointSlicesOfARequestedServiceAreRead(t *testing.T) {
	expected := newEndpointSlice("a", "web")
	client := fake.NewSimpleClientset(expected, newEndpointSlice("a", "db"), newEndpointSlice("b", "web"))
	listers, factory := &Listers{loopbackClient: client}, informers.NewSharedInformerFactory(client, 0)
	listers.RegisterEndpointSliceInformer(factory)
	replaced, added := factory.Discovery().V1().EndpointSlices(), make(chan any, 3)
	getter, err := proxy.NewEndpointSliceIndexerGetter(replaced)
	require.NoError(t, err)
	_, err = replaced.Informer().AddEventHandler(cache.ResourceEventHandlerFuncs{AddFunc: func(object any) { added <- object }})
	require.NoError(t, err)
	factory.Start(t.Context().Done())
	factory.WaitForCacheSync(t.Context().Done())
	require.Empty(t, client.Actions())

	for _, getter := range []proxy.EndpointSliceGetter{getter, listers} {
		slices, err := getter.GetEndpointSlices("a", "web")
		require.NoError(t, err)
		require.Equal(t, []*discoveryv1.EndpointSlice{expected}, slices)
	}
	require.Equal(t, expected, <-added)

	slices, err := listers.GetEndpointSlices("a", "web,other!=x")
	require.NoError(t, err)
	require.Empty(t, slices)
}
