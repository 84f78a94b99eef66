// Package storeclient reads pages and changes of key ranges through the etcd API.
//
// It reads further responses only while the caller keeps up, so HTTP/2 flow control bounds its memory. clientv3's
// watcher would instead queue events without bound. All functions are safe for concurrent use.
package storeclient

import (
	"context"
	"fmt"
	"net"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	utilnet "k8s.io/apimachinery/pkg/util/net"
	"k8s.io/apiserver/pkg/server/egressselector"
	"k8s.io/apiserver/pkg/storage/storagebackend"
)

const (
	connectionWindowBytes = 64 << 20
	keepaliveInterval     = 30 * time.Second
	keepaliveTimeout      = 10 * time.Second
)

var connectParameters = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
	MinConnectTimeout: 5 * time.Second,
}

// FindDialer returns the function that opens the connections of config, or nil for the default of gRPC.
func FindDialer(config storagebackend.TransportConfig) (utilnet.DialFunc, error) {
	if config.EgressLookup == nil {
		return nil, nil
	}
	return config.EgressLookup(egressselector.Etcd.AsNetworkContext())
}

// Connect returns a client that balances its calls over config.ServerList. It does not wait for a connection.
// A call buffers at most streamWindowBytes, and receives at most that much in a round trip.
func Connect(config storagebackend.TransportConfig, streamWindowBytes int32) (*clientv3.Client, error) {
	clientConfig := clientv3.Config{
		Endpoints:            config.ServerList,
		DialKeepAliveTime:    keepaliveInterval,
		DialKeepAliveTimeout: keepaliveTimeout,
		Logger:               zap.NewNop(),
		DialOptions: []grpc.DialOption{
			grpc.WithStaticStreamWindowSize(streamWindowBytes),
			grpc.WithStaticConnWindowSize(connectionWindowBytes),
			grpc.WithConnectParams(connectParameters),
			grpc.WithChainUnaryInterceptor(interceptCall),
			grpc.WithChainStreamInterceptor(interceptStream),
		},
	}
	dial, err := FindDialer(config)
	if err != nil {
		return nil, err
	}
	if dial != nil {
		clientConfig.DialOptions = append(clientConfig.DialOptions, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dial(ctx, "tcp", address)
		}))
	}
	if config.CertFile != "" || config.KeyFile != "" || config.TrustedCAFile != "" {
		files := transport.TLSInfo{CertFile: config.CertFile, KeyFile: config.KeyFile, TrustedCAFile: config.TrustedCAFile}
		if clientConfig.TLS, err = files.ClientConfig(); err != nil {
			return nil, fmt.Errorf("load --etcd-cafile, --etcd-certfile and --etcd-keyfile: %w", err)
		}
	}
	return clientv3.New(clientConfig)
}
