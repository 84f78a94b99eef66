package transfer

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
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

func (s *absentKeyServer) newCluster(t *testing.T, version codec.Version) *Cluster {
	c := connectToFakeGateway(t, cluster.State{ClusterID: 1, FormatVersion: version, Routing: keyspace.Table{{Shard: 1}}}, nil)
	c.client.client.KV = clientv3.NewKVFromKVClient(s, nil)
	return c
}

func TestLateCreationIsRefusedBeforeFormatVersion5(t *testing.T) {
	replayAfterDeletion := func(version codec.Version) error {
		const readRevision = 10
		server := &absentKeyServer{}
		response, err := server.newCluster(t, version).putIfUnchanged(t.Context(), &domain.KeyValue{Key: "key"}, clientv3.NoLease, 0, readRevision)
		require.NoError(t, err)
		require.True(t, response.Succeeded)
		server.deleteRevision = readRevision + 2
		lateResponse, err := server.Txn(t.Context(), server.lastRequest)
		require.NoError(t, err)
		if lateResponse.Succeeded {
			return errors.New("a late copy of the request has created the deleted key again")
		}
		return nil
	}
	require.NoError(t, replayAfterDeletion(codec.Version5))
	knownissue.ExpectFailure(t, replayAfterDeletion(codec.Version4), "created the deleted key again")
}

func TestKnownIssueUndoSendsNoFenceInFormat4(t *testing.T) {
	checkFence := func(version codec.Version) error {
		server := &absentKeyServer{}
		_, err := new(undoFence).fenceKey(t.Context(), server.newCluster(t, version), "key", 0)
		require.NoError(t, err)
		if server.lastRequest == nil {
			return errors.New("the writes of an interrupted undo stay valid")
		}
		return nil
	}
	require.NoError(t, checkFence(codec.Version5))
	knownissue.ExpectFailure(t, checkFence(codec.Version4), "stay valid")
}

func TestUndoFollowsActivationOfFormat5(t *testing.T) {
	server := &absentKeyServer{}
	connectBeforeActivation := func() *Cluster {
		c := server.newCluster(t, codec.Version5)
		c.state.FormatVersion = codec.Version4
		return c
	}
	_, err := new(undoFence).fenceKey(t.Context(), connectBeforeActivation(), "key", 0)
	require.NoError(t, err)
	require.NotNil(t, server.lastRequest, "no fence was sent")
	_, err = connectBeforeActivation().putIfUnchanged(t.Context(), &domain.KeyValue{Key: "key"}, clientv3.NoLease, 5, 10)
	require.NoError(t, err)
	require.Len(t, server.lastRequest.Success, 1)
	require.EqualValues(t, wire.CompareLastChange, server.lastRequest.Compare[0].Target)
}
