// Package migration moves all objects from a running etcd to an empty cluster, or from a backup to an empty etcd.
package migration

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
)

// Etcd is a connection to an etcd cluster. Only addDeadlines is not safe for concurrent use.
type Etcd struct {
	client etcdclient.Client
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
	e.client = etcdclient.Client{Client: client}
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
	response, err := e.client.Get(ctx, etcdclient.FirstKey)
	if err != nil {
		e.Close()
		return nil, fmt.Errorf("read from etcd at %q (check its endpoints and TLS flags): %w", endpoints, err)
	}
	e.clusterID, e.revision = response.Header.ClusterId, domain.Revision(response.Header.Revision)
	return e, nil
}

// Close releases the connection.
func (e *Etcd) Close() { _ = e.client.Close() }
