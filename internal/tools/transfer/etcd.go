package transfer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// firstKey starts the key space, since etcd refuses an empty key.
	firstKey = "\x00"
	// unboundedEnd is the range end that selects all following keys.
	unboundedEnd   = "\x00"
	etcdRetryDelay = 200 * time.Millisecond
)

// Etcd is a connection to an etcd cluster. Only addDeadlines is not safe for concurrent use.
type Etcd struct {
	client *clientv3.Client
	// clusterID and revision are as of ConnectEtcd.
	clusterID uint64
	revision  domain.Revision
	tlsConfig *tls.Config
	// watchGeneration rises before and after each attempt to open a watch stream. The client resumes a watch
	// by itself, possibly on an etcd with another history.
	watchGeneration atomic.Int64
	// leaseExpiries caches when each lease ends, by the local monotonic clock.
	leaseExpiries map[int64]time.Time
}

// newEtcd sends no request.
func newEtcd(endpoints []string, tlsConfig *tls.Config) (*Etcd, error) {
	const maxRequestBytes = 128 << 20
	e, backoffConfig := &Etcd{tlsConfig: tlsConfig, leaseExpiries: map[int64]time.Time{}}, backoff.DefaultConfig
	backoffConfig.MaxDelay = time.Second
	client, err := clientv3.New(clientv3.Config{
		Endpoints: endpoints, TLS: tlsConfig, Logger: zap.NewNop(), MaxCallSendMsgSize: maxRequestBytes,
		DialKeepAliveTime: 30 * time.Second, DialKeepAliveTimeout: 10 * time.Second,
		DialOptions: []grpc.DialOption{
			grpc.WithChainStreamInterceptor(e.countWatchStreams),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoffConfig, MinConnectTimeout: 20 * time.Second}),
		},
	})
	if err != nil {
		return nil, fmt.Errorf("connect to etcd at %q: %w", endpoints, err)
	}
	e.client = client
	return e, nil
}

func (e *Etcd) countWatchStreams(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if method == pb.Watch_Watch_FullMethodName {
		e.watchGeneration.Add(1)
		defer e.watchGeneration.Add(1)
	}
	return openStream(ctx, description, connection, method, options...)
}

// ConnectEtcd reads etcd's revision, retrying for timeout. A nil tlsConfig means plaintext.
func ConnectEtcd(ctx context.Context, endpoints []string, tlsConfig *tls.Config, timeout time.Duration) (*Etcd, error) {
	e, err := newEtcd(endpoints, tlsConfig)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := e.client.Get(ctx, firstKey)
	if err != nil {
		e.Close()
		return nil, fmt.Errorf("read from etcd at %q (check its endpoints and TLS flags): %w", endpoints, err)
	}
	e.clusterID, e.revision = response.Header.ClusterId, domain.Revision(response.Header.Revision)
	return e, nil
}

// Close releases the connection.
func (e *Etcd) Close() { _ = e.client.Close() }

// callEtcd repeats an idempotent call while etcd is unavailable, for up to outageTimeout.
func callEtcd[Response any](ctx context.Context, call func(context.Context) (Response, error)) (Response, error) {
	// A member without a leader then refuses the call at once, instead of at its request timeout.
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), outageTimeout)
	defer cancel()
	for {
		response, err := call(ctx)
		code := status.Code(err)
		if etcdError, ok := errors.AsType[rpctypes.EtcdError](err); ok {
			code = etcdError.Code()
		}
		if errors.Is(err, rpctypes.ErrCompacted) {
			return response, errSourceCompacted
		} else if err == nil {
			return response, nil
		} else if (code != codes.Unavailable && !isRefusedForLoad(err)) || ctx.Err() != nil {
			return response, fmt.Errorf("etcd: %w", err)
		}
		time.Sleep(etcdRetryDelay)
	}
}

// isRefusedForLoad reports whether too many requests were waiting, in all or for one shard. The request has had no effect.
func isRefusedForLoad(err error) bool {
	return errors.Is(err, rpctypes.ErrTooManyRequests) || status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "too many requests")
}

var errSourceCompacted = errors.New("etcd compacted a revision that the import still needed, because its changes were not copied for that long; repeat the import, and if this recurs raise kube-apiserver's --etcd-compaction-interval and etcd's --auto-compaction-retention")

func (e *Etcd) getRange(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return callEtcd(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) { return e.client.Get(ctx, key, options...) })
}

// getObject returns the current version of key, or the zero value if key is absent.
func (e *Etcd) getObject(ctx context.Context, key string) (domain.KeyValue, error) {
	object, _, err := e.getObjectAndRevision(ctx, key)
	return object, err
}

// getObjectAndRevision is getObject, and also returns the revision of the read.
func (e *Etcd) getObjectAndRevision(ctx context.Context, key string) (object domain.KeyValue, readRevision domain.Revision, err error) {
	response, err := e.getRange(ctx, key)
	if err != nil {
		return object, 0, err
	}
	if len(response.Kvs) > 0 {
		object = convertKeyValue(response.Kvs[0])
	}
	return object, domain.Revision(response.Header.Revision), nil
}

// convertKeyValue also converts the KeyValue of a delete event, which has version zero.
func convertKeyValue(source *mvccpb.KeyValue) domain.KeyValue {
	return domain.KeyValue{
		Key: string(source.Key), Value: source.Value, CreateRevision: domain.Revision(source.CreateRevision),
		ModRevision: domain.Revision(source.ModRevision), Version: source.Version, Lease: source.Lease,
	}
}
