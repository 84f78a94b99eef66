package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

func TestCallUsesAnAuthorityThatAppearsWhileItRetries(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	listener, err := net.Listen("tcp", anyAddress)
	require.NoError(t, err)
	gateway := &fakeGateway{clusterID: 1, handler: acceptRequest}
	server := grpc.NewServer(grpc.ForceServerCodec(rawCodec{}), grpc.UnknownServiceHandler(gateway.serveCall),
		grpc.Creds(credentials.NewServerTLSFromCert(&certificateSource.TLS.Certificates[0])))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	client, err := NewClient([]string{listener.Addr().String()}, &tls.Config{RootCAs: x509.NewCertPool()})
	require.NoError(t, err)
	defer client.Close()
	var loadCount atomic.Int64
	client.ReloadTLSConfig(func() (*tls.Config, error) {
		authorities := x509.NewCertPool()
		if loadCount.Add(1) > 1 {
			authorities.AddCert(certificateSource.Certificate())
		}
		return &tls.Config{RootCAs: authorities}, nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, client.Call(ctx, MethodProgress, Goal{}, nil))
}
