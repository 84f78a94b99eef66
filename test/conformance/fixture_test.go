package conformance

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"google.golang.org/grpc"
	"k8s.io/apimachinery/pkg/api/apitesting"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apiserver/pkg/apis/example"
	examplev1 "k8s.io/apiserver/pkg/apis/example/v1"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	etcdfeature "k8s.io/apiserver/pkg/storage/feature"
	storagetesting "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/utils/clock"

	"github.com/rovana-cloud/kshard/apiserver/shim"
	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	// valuePrefix is what the transformer prepends to stored values. Upstream functions expect it.
	valuePrefix   = "test!"
	compactionKey = "compact_rev_key"
	// maxPageSize is the limit at which the storage layer stops doubling its page size.
	maxPageSize = 10000
)

var podResource = schema.GroupResource{Resource: "pods"}

// fixture is kube-apiserver's storage layer for example pods, with the hooks that the upstream
// functions take.
type fixture struct {
	storage.Interface
	hasShim           bool
	keyPrefix         string
	client            *kubernetes.Client
	readRecorder      *storagetesting.KVRecorder
	listRecorder      *storagetesting.KubernetesRecorder
	codec             *faultyCodec
	prefixTransformer *storagetesting.PrefixTransformer
	transformer       *replaceableTransformer
}

func newFixture(t *testing.T, endpoints []string, keyPrefix string, dialOptions []grpc.DialOption) *fixture {
	client, err := kubernetes.New(harness.NewClientConfig(endpoints, dialOptions...))
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })

	scheme := runtime.NewScheme()
	metav1.AddToGroupVersion(scheme, metav1.SchemeGroupVersion)
	require.NoError(t, example.AddToScheme(scheme))
	require.NoError(t, examplev1.AddToScheme(scheme))

	f := &fixture{
		keyPrefix:         keyPrefix,
		client:            client,
		listRecorder:      storagetesting.NewKubernetesRecorder(client.Kubernetes),
		codec:             &faultyCodec{Codec: apitesting.TestCodec(serializer.NewCodecFactory(scheme), examplev1.SchemeGroupVersion)},
		prefixTransformer: storagetesting.NewPrefixTransformer([]byte(valuePrefix), false),
		transformer:       &replaceableTransformer{},
	}
	f.readRecorder = storagetesting.NewKVRecorder(client.KV, f.listRecorder)
	client.KV, client.Kubernetes = f.readRecorder, f.listRecorder
	f.transformer.replaceDelegate(f.prefixTransformer)

	// The compactor has its own client, so that its reads are neither counted nor translated.
	compactor := etcd3.NewCompactor(harness.NewClient(t, endpoints), 0, clock.RealClock{}, nil)
	t.Cleanup(compactor.Stop)
	leaseConfig := etcd3.NewDefaultLeaseManagerConfig()
	leaseConfig.ReuseDurationSeconds = 1
	versioner := storage.APIObjectVersioner{}
	store, err := etcd3.New(client, compactor, f.codec,
		func() runtime.Object { return &example.Pod{} }, func() runtime.Object { return &example.PodList{} },
		keyPrefix, "/pods/", podResource, f.transformer, leaseConfig, etcd3.NewDefaultDecoder(f.codec, versioner), versioner)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	f.Interface = store

	t.Cleanup(func() {
		assert.True(t, etcdfeature.DefaultFeatureSupportChecker.Supports(storage.RangeStream), "the storage layer fell back from RangeStream to Range")
	})
	return f
}

// installShim decorates the storage layer as kshard-apiserver does.
func (f *fixture) installShim(t *testing.T) {
	f.hasShim = true
	f.Interface = shim.NewStore(t.Context(), f.Interface, shim.Config{
		Clients: shim.WrapClient(f.client.Client), KeyPrefix: f.keyPrefix, ResourcePrefix: "/pods/",
		ObjectType: &shim.ObjectType{
			Resource: podResource, Transformer: f.transformer, Codec: f.codec,
			NewObject: func() runtime.Object { return &example.Pod{} }, GetAttributes: getPodAttributes,
		},
	})
}

func getPodAttributes(object runtime.Object) (labels.Set, fields.Set, error) {
	pod := object.(*example.Pod)
	return pod.Labels, fields.Set{"metadata.name": pod.Name, "metadata.namespace": pod.Namespace, "spec.nodeName": pod.Spec.NodeName}, nil
}

// UpdatePrefixTransformer implements storagetesting.InterfaceWithPrefixTransformer.
func (f *fixture) UpdatePrefixTransformer(modify storagetesting.PrefixTransformerModifier) func() {
	return f.transformer.replaceDelegate(modify(storagetesting.NewPrefixTransformer([]byte(valuePrefix), false)))
}

// UpdateTransformer implements storagetesting.InterfaceWithTransformerOverride.
func (f *fixture) UpdateTransformer(modify storagetesting.TransformerModifier) func() {
	return f.transformer.replaceDelegate(modify(f.transformer.getDelegate()))
}

func (f *fixture) setTransformerFailing(isFailing bool) {
	if isFailing {
		f.transformer.replaceDelegate(unreadableTransformer{f.prefixTransformer})
	} else {
		f.transformer.replaceDelegate(f.prefixTransformer)
	}
}

// increaseRevision writes a key outside the pod range and returns the write's revision.
func (f *fixture) increaseRevision(ctx context.Context, t *testing.T) int64 {
	response, err := f.client.Put(ctx, "increaseRV", "value")
	require.NoError(t, err)
	return response.Header.Revision
}

// compactHistory compacts as kube-apiserver does, and waits until the storage layer knows it.
// A case calls it at most once.
func (f *fixture) compactHistory(ctx context.Context, t *testing.T, resourceVersion string) {
	revision, err := strconv.ParseInt(resourceVersion, 10, 64)
	require.NoError(t, err)
	_, _, compactedRevision, err := etcd3.Compact(ctx, f.client.Client, 0, revision)
	require.NoError(t, err)
	require.Equal(t, revision, compactedRevision)
	harness.WaitUntil(t, "the storage layer observes the compaction", func() error {
		if observed := f.CompactRevision(); observed != revision {
			return fmt.Errorf("compaction revision is %d, expected %d", observed, revision)
		}
		return nil
	})
}

// checkStoredPod asserts that key holds an encoded pod without the fields set on reading.
func (f *fixture) checkStoredPod(ctx context.Context, t *testing.T, key string) {
	response, err := f.readRecorder.Get(ctx, f.keyPrefix+key)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	encoded, hasPrefix := bytes.CutPrefix(response.Kvs[0].Value, []byte(valuePrefix))
	require.True(t, hasPrefix, "value %q lacks prefix %q", encoded, valuePrefix)
	var pod example.Pod
	require.NoError(t, runtime.DecodeInto(f.codec, encoded, &pod))
	assert.Empty(t, pod.ResourceVersion)
	assert.Empty(t, pod.SelfLink) //nolint:staticcheck // The storage layer must still clear the deprecated field.
}

// checkReadCounts asserts how many objects and requests the last list needed. The storage layer
// doubles its page size with each request until the filtered page is full.
func (f *fixture) checkReadCounts(t *testing.T, pageSize, objectCount uint64) {
	expectedRequestCount := uint64(1)
	for fetchedCount := uint64(1); pageSize > 0 && fetchedCount < objectCount; expectedRequestCount++ {
		pageSize = min(2*pageSize, maxPageSize)
		fetchedCount += pageSize
	}
	assert.Equal(t, objectCount, f.prefixTransformer.GetReadsAndReset(), "decoded objects")
	assert.Equal(t, expectedRequestCount, f.readRecorder.GetReadsAndReset()+f.readRecorder.GetStreamReadsAndReset(), "requests")
}

func (f *fixture) listPodKeys(ctx context.Context) ([]string, error) {
	response, err := f.readRecorder.Get(ctx, f.keyPrefix+"/pods/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	var keys []string
	for _, keyValue := range response.Kvs {
		keys = append(keys, string(keyValue.Key))
	}
	return keys, nil
}
