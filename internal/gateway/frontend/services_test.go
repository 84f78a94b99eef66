package frontend

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/server/pki"
)

func TestLeaseOfOneGatewayWorksOnAnother(t *testing.T) {
	first, second := startFixture(t, Options{}), startFixture(t, Options{})
	lease, err := first.client.Grant(first.ctx, 3660)
	require.NoError(t, err)
	otherLease, err := first.client.Grant(first.ctx, 3660)
	require.NoError(t, err)
	assert.NotEqual(t, lease.ID, otherLease.ID)
	assert.EqualValues(t, 3660, lease.TTL)
	assert.NoError(t, getError(first.client.Grant(first.ctx, clientv3.MaxLeaseTTL)))
	assert.Equal(t, rpctypes.ErrLeaseTTLTooLarge, getError(first.client.Grant(first.ctx, clientv3.MaxLeaseTTL+1)))

	require.NoError(t, getError(second.client.Put(second.ctx, podKey, "value", clientv3.WithLease(lease.ID))))
	second.runOnLoop(func() {
		assert.Equal(t, 3660*time.Second, second.store.lastWrite.TTL)
		assert.EqualValues(t, lease.ID, second.store.lastWrite.Lease)
	})
}

func TestWatchOptions(t *testing.T) {
	f := startFixture(t, Options{})
	revision := f.putKey(t, podKey, "first")
	f.putKey(t, "other", "value")
	f.putKey(t, podKey, "second")
	require.NoError(t, getError(f.client.Delete(f.ctx, podKey)))
	readEvents := func(count int, key string, options ...clientv3.OpOption) (events []*clientv3.Event) {
		responses := f.client.Watch(f.ctx, key, append(options, clientv3.WithRev(revision))...)
		for len(events) < count {
			response, isOpen := <-responses
			require.True(t, isOpen)
			require.NoError(t, response.Err())
			require.EqualValues(t, 99, response.Header.ClusterId)
			events = append(events, response.Events...)
		}
		return events
	}
	events := readEvents(3, podPrefix, clientv3.WithPrefix(), clientv3.WithPrevKV())
	assert.True(t, events[0].IsCreate())
	assert.Equal(t, "first", string(events[1].PrevKv.Value))
	assert.Equal(t, mvccpb.Event_DELETE, events[2].Type)

	events = readEvents(1, podKey, clientv3.WithFilterPut())
	assert.Equal(t, mvccpb.Event_DELETE, events[0].Type)
	assert.Nil(t, events[0].PrevKv)
	assert.Equal(t, "other", string(readEvents(4, "", clientv3.WithPrefix())[1].Kv.Key))
}

func TestShutdownEndsWatchStreamWithUnavailable(t *testing.T) {
	f := startFixture(t, Options{})
	stream, err := pb.NewWatchClient(f.client.ActiveConnection()).Watch(f.ctx)
	require.NoError(t, err)
	for _, request := range []*pb.WatchRequest{
		{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(podKey), WatchId: 5}}},
		{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 5}}},
	} {
		require.NoError(t, stream.Send(request))
		response, err := stream.Recv()
		require.NoError(t, err)
		assert.EqualValues(t, 5, response.WatchId)
		assert.Equal(t, request.GetCancelRequest() != nil, response.Canceled)
	}
	f.waitUntil(t, func() bool { return f.dependencies.Gateway.GetStatistics().Watch.UnreadBytes == 0 })
	require.NoError(t, f.Shutdown(f.ctx))
	assert.Equal(t, codes.Unavailable, status.Code(getError(stream.Recv())))
}

func TestShutdownUnderLoadFailsNoWrite(t *testing.T) {
	stopping, remaining := startFixture(t, Options{}), startFixture(t, Options{})
	client := remaining.client
	client.SetEndpoints(stopping.address, remaining.address)
	var isDone atomic.Bool
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() {
			// clientv3 does not retry a write that may have reached a server.
			for !isDone.Load() && assert.NoError(t, getError(client.Delete(remaining.ctx, podKey))) {
				runtime.Gosched()
			}
		})
	}
	stopping.waitUntil(t, func() bool { return stopping.store.revision > 2000 })
	assert.NoError(t, stopping.Shutdown(stopping.ctx))
	isDone.Store(true)
	group.Wait()
}

func TestMaintenanceCalls(t *testing.T) {
	observed := make(chan string, 16)
	f := startFixture(t, Options{ObserveCall: func(method, typeName string, code codes.Code, _ time.Duration) {
		observed <- method + " " + typeName + " " + code.String()
	}})
	revision := f.putKey(t, podKey, "value")
	assert.Equal(t, "Put pods OK", <-observed)

	response, err := f.client.Status(f.ctx, f.address)
	require.NoError(t, err)
	assertProtoEqual(t, &pb.StatusResponse{
		Header: &pb.ResponseHeader{ClusterId: 99, MemberId: 7, Revision: revision}, Version: "3.7.0", StorageVersion: "3.7.0", Leader: 7, DbSize: 120, DbSizeInUse: 30,
	}, (*pb.StatusResponse)(response))
	members, err := f.client.MemberList(f.ctx)
	require.NoError(t, err)
	require.Len(t, members.Members, 1)
	assert.Equal(t, []string{"http://" + f.address}, members.Members[0].ClientURLs)
	alarms, err := f.client.AlarmList(f.ctx)
	require.NoError(t, err)
	assert.Empty(t, alarms.Alarms)

	for _, expected := range []healthpb.HealthCheckResponse_ServingStatus{healthpb.HealthCheckResponse_SERVING, healthpb.HealthCheckResponse_NOT_SERVING} {
		health, err := healthpb.NewHealthClient(f.client.ActiveConnection()).Check(f.ctx, &healthpb.HealthCheckRequest{})
		require.NoError(t, err)
		assert.Equal(t, expected, health.Status)
		f.runOnLoop(func() { f.changeState(func(state *cluster.State) { state.IsIngesting = true }) })
	}
	response, err = f.client.Status(f.ctx, f.address)
	require.NoError(t, err)
	assert.Len(t, response.Errors, 1)
}

func (f *fixture) callAdmin(t *testing.T, tlsConfig *tls.Config) (reply string, err error) {
	client, err := admin.NewClient([]string{f.address}, tlsConfig)
	require.NoError(t, err)
	defer client.Close()
	err = client.Call(f.ctx, admin.MethodListRules, nil, &reply)
	return reply, err
}

func TestAdminCallRequiresAdminCertificateUnderTLS(t *testing.T) {
	reply, err := startFixture(t, Options{}).callAdmin(t, nil)
	require.NoError(t, err)
	assert.Equal(t, admin.MethodListRules, reply)

	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o700))
	authority, err := pki.OpenAuthority(directory, "test")
	require.NoError(t, err)
	issueCredentials := func(unit string) *pki.Credentials {
		require.NoError(t, authority.IssueCertificate(pki.Subject{Name: unit, Unit: unit, Hosts: []string{"127.0.0.1"}}, time.Hour))
		credentials, err := pki.LoadCredentials(pki.GetFiles(directory, unit), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return credentials
	}
	serverConfig := issueCredentials(pki.NodeUnit).NewServerConfig(pki.AuthorizeClient)
	adminConfig, clientConfig := issueCredentials(pki.AdminUnit).NewPeerDialConfig("127.0.0.1"), issueCredentials(pki.ClientUnit).NewPeerDialConfig("127.0.0.1")
	f := startFixture(t, Options{
		TLSConfig: serverConfig, IsAdmin: func(certificate *x509.Certificate) bool { return pki.CheckUnit(certificate, pki.AdminUnit) == nil },
	})
	assert.NoError(t, getError(f.callAdmin(t, adminConfig)))
	assert.ErrorContains(t, getError(f.callAdmin(t, clientConfig)), "requires an admin client certificate")
	assert.NoError(t, getError(f.newClient(t, clientConfig).Put(f.ctx, podKey, "value")))
	assert.ErrorContains(t, getError(startFixture(t, Options{TLSConfig: serverConfig}).callAdmin(t, adminConfig)), "requires an admin client certificate")
}
