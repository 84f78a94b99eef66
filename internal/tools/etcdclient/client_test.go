package etcdclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/gateway"
)

func TestCallIsRepeatedWhileItsShardIsDown(t *testing.T) {
	results := []error{status.Error(codes.ResourceExhausted, gateway.ErrShardDown.Error()), nil}
	_, err := RetryCall(t.Context(), func(context.Context) (response struct{}, err error) {
		err, results = results[0], results[1:]
		return response, err
	})
	require.NoError(t, err)
}

func TestCallsRequireLeaderAndRetryWithoutOne(t *testing.T) {
	results := []error{rpctypes.ErrNoLeader, nil}
	_, err := RetryCall(t.Context(), func(ctx context.Context) (_ struct{}, err error) {
		headers, _ := metadata.FromOutgoingContext(ctx)
		require.Equal(t, []string{rpctypes.MetadataHasLeader}, headers.Get(rpctypes.MetadataRequireLeaderKey))
		err, results = results[0], results[1:]
		return struct{}{}, err
	})
	require.NoError(t, err)
}
