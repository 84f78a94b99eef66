package shim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	"k8s.io/apiserver/pkg/storage/value"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/rovana-cloud/kshard/apiserver/internal/failover"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

var errPluginDown = errors.New("the KMS plugin is down")

// seedTransformer reads values of the form SEED:PLAINTEXT. Like KMS v2, it needs its plugin only for the first value of each seed.
type seedTransformer struct {
	value.Transformer
	cachedSeeds  sync.Map
	isPluginDown atomic.Bool
}

func (s *seedTransformer) TransformFromStorage(_ context.Context, data []byte, _ value.Context) ([]byte, bool, error) {
	seed, plaintext, _ := bytes.Cut(data, []byte(":"))
	if _, isCached := s.cachedSeeds.Load(string(seed)); !isCached && s.isPluginDown.Load() {
		return nil, false, errPluginDown
	}
	s.cachedSeeds.Store(string(seed), true)
	return plaintext, false, nil
}

// secretServer serves Range for the Secrets of putSecret. It has no Watch service, which a fix of N922 may need.
type secretServer struct {
	pb.UnimplementedKVServer
	mutex   sync.Mutex
	secrets []*mvccpb.KeyValue
}

// putSecret requires ascending names.
func (s *secretServer) putSecret(name, seed string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.secrets = append(s.secrets, &mvccpb.KeyValue{
		Key: []byte("/registry/secrets/default/" + name), ModRevision: int64(len(s.secrets) + 1),
		Value: fmt.Appendf(nil, `%s:{"apiVersion":"v1","kind":"Secret","metadata":{"name":%q}}`, seed, name),
	})
}

func (s *secretServer) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: int64(len(s.secrets))}}
	for _, secret := range s.secrets {
		if order := bytes.Compare(secret.Key, request.Key); order == 0 || order > 0 && bytes.Compare(secret.Key, request.RangeEnd) < 0 {
			response.Kvs = append(response.Kvs, secret)
		}
	}
	return response, nil
}

// startSecretStore connects a store to secrets in memory.
func startSecretStore(t *testing.T, secrets *secretServer, transformer value.Transformer) *Store {
	listener, server := bufconn.Listen(1<<20), grpc.NewServer()
	pb.RegisterKVServer(server, secrets)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	client, err := kubernetes.New(clientv3.Config{Endpoints: []string{"http://127.0.0.1:1"}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }),
	}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	codec := scheme.Codecs.LegacyCodec(corev1.SchemeGroupVersion)
	objectType := &ObjectType{
		Resource: corev1.Resource("secrets"), Transformer: transformer, Codec: codec,
		NewObject: func() runtime.Object { return &corev1.Secret{} }, GetAttributes: storage.DefaultNamespaceScopedAttr,
	}
	config := Config{
		Clients: WrapClient(client.Client), KeyPrefix: "/registry", ResourcePrefix: "/secrets", ObjectType: objectType,
		NewList: func() runtime.Object { return &corev1.SecretList{} },
	}
	upstream, err := etcd3.New(client, nil, codec, objectType.NewObject, config.NewList, config.KeyPrefix, config.ResourcePrefix, objectType.Resource,
		transformer, etcd3.NewDefaultLeaseManagerConfig(), etcd3.NewDefaultDecoder(codec, storage.APIObjectVersioner{}), storage.APIObjectVersioner{})
	require.NoError(t, err)
	t.Cleanup(upstream.Close)
	return NewStore(t.Context(), upstream, config)
}

func TestKnownIssueKMSOutageFailsSecretsOfANewSeed(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		secrets, transformer, stores := &secretServer{}, &seedTransformer{}, NewFactory(failover.Lookups{})
		secrets.putSecret("first", "old-seed")
		store := startSecretStore(t, secrets, transformer)
		stores.coreStores.Store(corev1.Resource("secrets"), store)
		check := stores.StartDecryptionCheck(t.Context(), []string{"secrets"})
		time.Sleep(time.Minute)
		require.NoError(t, check.Check(nil))
		// Other API servers write these.
		secrets.putSecret("second", "old-seed")
		secrets.putSecret("third", "new-seed")
		time.Sleep(time.Minute)
		transformer.isPluginDown.Store(true)
		require.NoError(t, store.Get(t.Context(), "/secrets/default/second", storage.GetOptions{}, &corev1.Secret{}))
		violation = store.Get(t.Context(), "/secrets/default/third", storage.GetOptions{}, &corev1.Secret{})
	})
	knownissue.ExpectFailure(t, violation, errPluginDown.Error())
}
