package tools

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// A listener that never calls Accept behaves like a paused gateway.
func TestNginxEndsAWatchOnAHungServer(t *testing.T) {
	const symptom = "the watch outlasted all timeouts of nginx"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	_, client := launchProxy(t, func(address string) []string {
		return buildNginxCommand(t, address, proxyTarget{address: listener.Addr().String()},
			"grpc_connect_timeout 1s;", "grpc_read_timeout 1s;", "grpc_send_timeout 1s;")
	})
	ctx, cancel := context.WithTimeout(t.Context(), proxiedCallTimeout)
	defer cancel()
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx, grpc.WaitForReady(true))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.WatchRequest{}))

	time.AfterFunc(3*time.Second, cancel)
	var failure error
	if _, err = stream.Recv(); status.Code(err) == codes.Canceled {
		failure = errors.New(symptom)
	}
	knownissue.ExpectFailure(t, failure, symptom)
}
