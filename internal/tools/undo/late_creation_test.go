package undo

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
)

// absentKeyServer evaluates each Txn for an absent key, whose tombstone has deleteRevision.
type absentKeyServer struct {
	pb.KVClient
	deleteRevision int64
	lastRequest    *pb.TxnRequest
}

func (s *absentKeyServer) Txn(_ context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	s.lastRequest = request
	response := &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: true}
	for _, compare := range request.Compare {
		var actual int64
		if compare.Target == pb.Compare_CompareTarget(wire.CompareLastChange) {
			actual = s.deleteRevision
		}
		results := map[pb.Compare_CompareResult]bool{pb.Compare_EQUAL: actual == compare.GetModRevision(), pb.Compare_LESS: actual < compare.GetModRevision()}
		response.Succeeded = response.Succeeded && results[compare.Result]
	}
	return response, nil
}

func TestLateCopyOfACreationIsRefusedAfterADeletion(t *testing.T) {
	const readRevision = 10
	server, c := &absentKeyServer{}, clustertest.ConnectToFakeGateway(t, cluster.State{ClusterID: 1, Routing: keyspace.Table{{Shard: 1}}}, nil)
	c.Etcd.KV = clientv3.NewKVFromKVClient(server, nil)
	response, err := putIfUnchanged(t.Context(), c, &domain.KeyValue{Key: "key"}, clientv3.NoLease, readRevision)
	require.NoError(t, err)
	require.True(t, response.Succeeded)
	server.deleteRevision = readRevision + 2
	lateResponse, err := server.Txn(t.Context(), server.lastRequest)
	require.NoError(t, err)
	require.False(t, lateResponse.Succeeded)
}
