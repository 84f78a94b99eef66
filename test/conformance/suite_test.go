package conformance

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	utilfeature "k8s.io/apiserver/pkg/util/feature"
	"k8s.io/component-base/featuregate"
	featuregatetesting "k8s.io/component-base/featuregate/testing"

	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	// defaultKeyPrefix is the default of both kube-apiserver and kshard.
	defaultKeyPrefix = "/registry"
	// emptyKeyPrefix is what upstream uses. It puts the keys outside kshard's --key-prefix.
	emptyKeyPrefix = ""
	// minShardCount is the least number of shards that the keys of a suite must be stored on.
	minShardCount = 3
)

// splitNamespaces separate the namespaces that the upstream functions use together.
var splitNamespaces = []string{"3", "ns-2", "ns-5", "ns2", "second", "test-ns", "third"}

type featureGates map[featuregate.Feature]bool

// storageCase is one call of an upstream function.
type storageCase struct {
	name  string
	gates featureGates
	// usesOrdinals puts an ordinalAdaptor between the storage layer and the store.
	usesOrdinals bool
	run          func(context.Context, *testing.T, *fixture)
}

// suite runs cases on one store. They run serially, because feature gates are global and many
// cases expect no other writer.
type suite struct {
	store     harness.Store
	client    *clientv3.Client
	keyPrefix string

	mutex       sync.Mutex
	writtenKeys map[string]bool
}

// runSuites runs cases on upstream's storage layer and on that of kshard-apiserver, each with a new store.
func runSuites(t *testing.T, keyPrefix string, cases []storageCase, flags ...string) {
	for _, hasShim := range []bool{false, true} {
		t.Run(fmt.Sprintf("Shim=%t", hasShim), func(t *testing.T) { startSuite(t, keyPrefix, flags...).runCases(t, hasShim, cases) })
	}
}

func startSuite(t *testing.T, keyPrefix string, flags ...string) *suite {
	store := harness.StartStore(t, harness.ClusterOptions{
		ShardCount:   len(splitNamespaces) + 1,
		GatewayCount: 2,
		Flags:        append([]string{"--balancer=false", "--progress-notify-interval=1s"}, flags...),
	}, "--watch-progress-notify-interval=1s")
	if store.Cluster != nil {
		store.Cluster.SplitPrefix(t, keyPrefix+"/pods", splitNamespaces...)
	}
	return &suite{store: store, client: harness.NewClient(t, store.Endpoints), keyPrefix: keyPrefix, writtenKeys: map[string]bool{}}
}

// runCases runs each case on a store without pods, and then asserts that their keys spanned shards.
func (s *suite) runCases(t *testing.T, hasShim bool, cases []storageCase) {
	runCount := 0
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			runCount++
			for feature, isEnabled := range testCase.gates {
				featuregatetesting.SetFeatureGateDuringTest(t, utilfeature.DefaultFeatureGate, feature, isEnabled)
			}
			s.deletePodKeys(t)
			dialOptions := []grpc.DialOption{grpc.WithChainUnaryInterceptor(s.recordWrittenKey)}
			if testCase.usesOrdinals {
				dialOptions = append(dialOptions, newOrdinalAdaptor(t, s.getCurrentRevision(t)).getDialOptions()...)
			}
			f := newFixture(t, s.store.Endpoints, s.keyPrefix, dialOptions)
			if hasShim {
				f.installShim(t)
			}
			testCase.run(harness.NewContext(t), t, f)
		})
	}
	if s.store.Cluster != nil && runCount == len(cases) { // -run may select cases with one key.
		shardIDs := s.store.Cluster.GetStatus(t).GetShardIDsOfKeys(slices.Collect(maps.Keys(s.writtenKeys))...)
		assert.GreaterOrEqual(t, len(shardIDs), minShardCount, "the pods of the suite were stored on shards %v", shardIDs)
	}
}

func (s *suite) recordWrittenKey(ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if transaction, isTransaction := request.(*pb.TxnRequest); isTransaction {
		if key := string(transaction.Compare[0].Key); key != compactionKey {
			s.mutex.Lock()
			s.writtenKeys[key] = true
			s.mutex.Unlock()
		}
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func (s *suite) getCurrentRevision(t *testing.T) int64 {
	response, err := s.client.Get(harness.NewContext(t), s.keyPrefix+"/pods")
	require.NoError(t, err)
	return response.Header.Revision
}

func (s *suite) deletePodKeys(t *testing.T) {
	ctx := harness.NewContext(t)
	response, err := s.client.Get(ctx, s.keyPrefix+"/pods/", clientv3.WithPrefix())
	require.NoError(t, err)
	keys := []string{compactionKey}
	for _, keyValue := range response.Kvs {
		keys = append(keys, string(keyValue.Key))
	}
	var group errgroup.Group
	group.SetLimit(64)
	for _, key := range keys {
		group.Go(func() error {
			_, err := s.client.Delete(ctx, key)
			return err
		})
	}
	require.NoError(t, group.Wait())
}
