package harness

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

// StartEtcd starts a single-member etcd with the extra flags and returns its HOST:PORT.
func StartEtcd(t testing.TB, flags ...string) string {
	t.Helper()
	directory := t.TempDir()
	port := ReservePorts(t, 2)
	endpoint := FormatLoopbackAddress(port)
	peerURL := "http://" + FormatLoopbackAddress(port+1)
	process := StartProcess(t, filepath.Join(directory, "etcd.log"), slices.Concat([]string{
		buildTool(t, etcdPackage),
		"--data-dir=" + filepath.Join(directory, "data"),
		"--listen-client-urls=http://" + endpoint,
		"--advertise-client-urls=http://" + endpoint,
		"--listen-peer-urls=" + peerURL,
		"--initial-advertise-peer-urls=" + peerURL,
		"--initial-cluster=default=" + peerURL,
	}, flags)...)
	client := NewClient(t, []string{endpoint})
	process.WaitUntil(t, "etcd serves reads", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Get(ctx, "health")
		return err
	})
	return endpoint
}

// NewClientConfig returns the configuration of an etcd client that reconnects promptly.
func NewClientConfig(endpoints []string, dialOptions ...grpc.DialOption) clientv3.Config {
	reconnection := grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, MaxDelay: time.Second},
		MinConnectTimeout: 5 * time.Second,
	})
	return clientv3.Config{
		Endpoints:   endpoints,
		Logger:      zap.NewNop(),
		DialOptions: append([]grpc.DialOption{reconnection}, dialOptions...),
	}
}

// NewClient returns an etcd client that is closed when the test ends.
func NewClient(t testing.TB, endpoints []string) *clientv3.Client {
	t.Helper()
	return NewConfiguredClient(t, NewClientConfig(endpoints))
}

// NewConfiguredClient returns a client that logs nothing and is closed when the test ends.
func NewConfiguredClient(t testing.TB, config clientv3.Config) *clientv3.Client {
	t.Helper()
	config.Logger = zap.NewNop()
	client, err := clientv3.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}
