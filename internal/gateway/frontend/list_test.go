package frontend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

// newStaticConnection returns a connection whose unreceived responses stay in the gateway.
func (f *fixture) newStaticConnection(t *testing.T) *grpc.ClientConn {
	connection, err := grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithStaticConnWindowSize(1<<20))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestResponseInPartsIsWholeOrExpired(t *testing.T) {
	f := startFixture(t, Options{})
	for index := range 300 {
		f.putKey(t, fmt.Sprint(podPrefix, index), strings.Repeat("v", 40*index))
	}
	expected, err := f.client.Get(f.ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithLimit(299))
	require.NoError(t, err)
	f.runOnLoop(func() { f.dependencies.Loop.Tuning.Lists.BufferedResponseShare = 0 })
	actual, err := f.client.Get(f.ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithLimit(299))
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	stream, err := f.newStaticConnection(t).NewStream(f.ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(&pb.RangeRequest{Key: []byte(podPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(podPrefix))}))
	_, err = stream.Header() // Waits for the first part.
	require.NoError(t, err)
	f.runOnLoop(func() { f.changeState(func(state *cluster.State) { state.CompactRevision = f.store.revision + 1 }) })
	require.ErrorIs(t, stream.RecvMsg(&pb.RangeResponse{}), rpctypes.ErrGRPCCompacted)
}
