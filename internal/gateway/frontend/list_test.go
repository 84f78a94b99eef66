package frontend

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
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

func TestPageOfALongListPrecedesItsHeader(t *testing.T) {
	t.Run("buffered", func(t *testing.T) { checkLateHeader(t, false) })
	t.Run("in parts", func(t *testing.T) { checkLateHeader(t, true) })
}

func checkLateHeader(t *testing.T, isSentInParts bool) {
	const pageLimit = wire.MaxSmallLimit + 1
	f := startFixture(t, Options{})
	for index := range 2 * pageLimit {
		f.putKey(t, fmt.Sprint(podPrefix, index), "value")
	}
	f.runOnLoop(func() {
		lists := &f.dependencies.Loop.Tuning.Lists
		if lists.LongPageCount = 1; isSentInParts {
			lists.BufferedResponseShare = 0
		}
	})
	expected, err := f.client.Get(f.ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithLimit(pageLimit))
	require.NoError(t, err)
	pin, currentRevision := expected.Header.Revision, int64(math.MaxInt64)
	readPage := func(compactRevision int64) (*pb.RangeResponse, error) {
		f.runOnLoop(func() { f.store.withholdsRevisions, f.store.withheldFetches = true, nil })
		stream, err := f.newStaticConnection(t).NewStream(f.ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(&pb.RangeRequest{Key: []byte(podPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(podPrefix)), Limit: pageLimit, Revision: pin}))
		_, err = stream.Header() // Waits for the keys.
		require.NoError(t, err)
		f.runOnLoop(func() {
			f.store.compactRevision = domain.Revision(compactRevision)
			for _, done := range f.store.withheldFetches {
				done(domain.Revision(currentRevision))
			}
		})
		response := &pb.RangeResponse{}
		return response, stream.RecvMsg(response)
	}

	actual, err := readPage(pin)
	require.NoError(t, err)
	expected.Header.Revision = currentRevision
	require.Equal(t, (*pb.RangeResponse)(expected).String(), actual.String())

	_, err = readPage(pin + 1)
	require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)
}
