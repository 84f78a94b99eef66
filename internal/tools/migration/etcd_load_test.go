package migration

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
)

// statelessLessor returns the TTL as the lease ID, as kshard does in effect.
type statelessLessor struct{ clientv3.Lease }

func (statelessLessor) Grant(_ context.Context, seconds int64) (*clientv3.LeaseGrantResponse, error) {
	return &clientv3.LeaseGrantResponse{ID: clientv3.LeaseID(seconds)}, nil
}

// expiredLeaseServer refuses each put with a lease up to expiredLease, and records the leases of the others.
type expiredLeaseServer struct {
	pb.KVClient
	expiredLease int64
	storedLeases []int64
}

func (s *expiredLeaseServer) Txn(_ context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	lease := request.Success[0].GetRequestPut().Lease
	if lease <= s.expiredLease {
		return nil, rpctypes.ErrGRPCLeaseNotFound
	}
	s.storedLeases = append(s.storedLeases, lease)
	return &pb.TxnResponse{Succeeded: true}, nil
}

func TestLoadReplacesExpiredLease(t *testing.T) {
	server := &expiredLeaseServer{expiredLease: 7}
	etcd := &Etcd{client: etcdclient.Client{Client: &clientv3.Client{Lease: statelessLessor{}, KV: clientv3.NewKVFromKVClient(server, nil)}}}
	object, isFenceHeld := &domain.KeyValue{Key: "key", Deadline: 10 * time.Second}, clientv3.Compare(clientv3.LeaseValue(fenceKey), "=", 1)
	require.NoError(t, etcd.createObject(t.Context(), object, 7, isFenceHeld))
	require.Len(t, server.storedLeases, 1)
	require.InDelta(t, 30, server.storedLeases[0], 10)
	server.expiredLease = 30
	require.ErrorIs(t, etcd.createObject(t.Context(), object, 30, isFenceHeld), rpctypes.ErrLeaseNotFound)
}
