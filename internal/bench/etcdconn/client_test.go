package etcdconn

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

const testTimeout = 20 * time.Second

// echoServer returns the requested key, except for the keys "fail" and "hang".
type echoServer struct {
	pb.UnimplementedKVServer
	*grpc.Server
	address   string
	callCount atomic.Int64
}

func (s *echoServer) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	s.callCount.Add(1)
	switch string(request.Key) {
	case "fail":
		return nil, status.Error(codes.OutOfRange, "100% compacted")
	case "hang":
		<-ctx.Done()
	}
	return &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: request.Key}}}, nil
}

func startEchoServer(t *testing.T, address string, options ...grpc.ServerOption) *echoServer {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	server := &echoServer{Server: grpc.NewServer(options...), address: listener.Addr().String()}
	pb.RegisterKVServer(server.Server, server)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return server
}

func connectClient(t *testing.T, options Options, endpoints ...string) *Client {
	pool, err := NewPool(options)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	client := pool.NewClient(endpoints)
	require.Eventually(t, func() bool {
		usable, total := pool.CountConnections()
		return usable == total
	}, testTimeout, time.Millisecond)
	return client
}

func invokeEcho(client *Client, key string, timeout time.Duration) error {
	message, err := client.Invoke(MethodRange, RangeRequest{Key: []byte(key)}.Append(nil), timeout)
	if err != nil {
		return err
	}
	if response, err := DecodeGet(message); err != nil || string(response.KeyValue.Key) != key {
		return ErrMalformed
	}
	return nil
}

func TestFlowControlAndStreamLimit(t *testing.T) {
	server := startEchoServer(t, "127.0.0.1:0", grpc.MaxConcurrentStreams(3), grpc.InitialWindowSize(1<<16))
	client := connectClient(t, Options{}, server.address)
	var group errgroup.Group
	for index := range 48 { // 23 MiB in all, above the receive window
		group.Go(func() error {
			return invokeEcho(client, string(bytes.Repeat([]byte{byte(index)}, 1+index*21000)), testTimeout)
		})
	}
	require.NoError(t, group.Wait())
}

func TestStatusAndTimeout(t *testing.T) {
	client := connectClient(t, Options{}, startEchoServer(t, "127.0.0.1:0", grpc.MaxConcurrentStreams(1)).address)
	assert.Equal(t, &Error{Code: codes.OutOfRange, Message: "100% compacted"}, invokeEcho(client, "fail", testTimeout))
	assert.Equal(t, codes.DeadlineExceeded, GetCode(invokeEcho(client, "hang", time.Millisecond)))
	assert.NoError(t, invokeEcho(client, "next", testTimeout))
}

func TestRoundRobinAndGracefulStop(t *testing.T) {
	first, second := startEchoServer(t, "127.0.0.1:0"), startEchoServer(t, "127.0.0.1:0")
	client := connectClient(t, Options{}, first.address, "http://"+second.address)
	for range 10 {
		require.NoError(t, invokeEcho(client, "key", testTimeout))
	}
	assert.EqualValues(t, 5, first.callCount.Load())
	var stopped atomic.Bool
	var group errgroup.Group
	for range 8 {
		group.Go(func() (err error) {
			for err == nil && !stopped.Load() {
				err = invokeEcho(client, "key", testTimeout)
			}
			return err
		})
	}
	first.GracefulStop()
	stopped.Store(true)
	require.NoError(t, group.Wait())
}

func TestReconnect(t *testing.T) {
	server := startEchoServer(t, "127.0.0.1:0")
	client := connectClient(t, Options{}, server.address)
	result := make(chan error)
	go func() { result <- invokeEcho(client, "hang", testTimeout) }()
	require.Eventually(t, func() bool { return server.callCount.Load() == 1 }, testTimeout, time.Millisecond)
	server.Stop()
	var failure *Error
	require.ErrorAs(t, <-result, &failure)
	assert.False(t, failure.NotSent)
	require.ErrorAs(t, invokeEcho(client, "key", time.Millisecond), &failure)
	assert.True(t, failure.NotSent)
	startEchoServer(t, server.address)
	assert.NoError(t, invokeEcho(client, "key", testTimeout))
}

func TestKeepaliveClosesASilentConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		if socket, err := listener.Accept(); err == nil {
			emptySettingsFrame := []byte{0, 0, 0, 4, 0, 0, 0, 0, 0}
			_, _ = socket.Write(emptySettingsFrame)
			<-t.Context().Done()
			_ = socket.Close()
		}
	}()
	client := connectClient(t, Options{KeepaliveInterval: 300 * time.Millisecond, KeepaliveTimeout: time.Millisecond}, listener.Addr().String())
	assert.ErrorContains(t, invokeEcho(client, "key", testTimeout), "keepalive timeout")
}

func TestMutualTLS(t *testing.T) {
	source := httptest.NewTLSServer(nil) // supplies a certificate for 127.0.0.1
	source.Close()
	roots := x509.NewCertPool()
	roots.AddCert(source.Certificate())
	serverConfig := &tls.Config{Certificates: source.TLS.Certificates, ClientAuth: tls.RequireAnyClientCert}
	server := startEchoServer(t, "127.0.0.1:0", grpc.Creds(credentials.NewTLS(serverConfig)))
	client := connectClient(t, Options{TLS: &tls.Config{RootCAs: roots, Certificates: source.TLS.Certificates}}, server.address)
	assert.NoError(t, invokeEcho(client, "key", testTimeout))
}
