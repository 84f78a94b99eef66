package migration

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
)

const loadedClusterID, loadedCeiling = 7, 1 << 20

const testBumpValidity = 3 * time.Second

// emptyMember answers the calls of a load without objects.
type emptyMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedLeaseServer
	revision int64
}

func (m *emptyMember) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: m.revision}}, nil
}

func (*emptyMember) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	return &pb.TxnResponse{Succeeded: true}, nil
}

func (*emptyMember) LeaseGrant(context.Context, *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return &pb.LeaseGrantResponse{ID: 1}, nil
}

func (*emptyMember) LeaseRevoke(context.Context, *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	return &pb.LeaseRevokeResponse{}, nil
}

// loadEmptyBackup loads a backup of loadedClusterID into an etcd at revision.
func loadEmptyBackup(t *testing.T, revision domain.Revision, options ...grpc.ServerOption) error {
	t.Helper()
	var content bytes.Buffer
	writer, err := backup.NewWriter(&content, backup.Manifest{ClusterID: loadedClusterID, KeyPrefix: "/registry", Revision: 1, Ceiling: loadedCeiling})
	require.NoError(t, err)
	require.NoError(t, writer.Finish())
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
	file, err := backup.OpenFile(path, nil)
	require.NoError(t, err)
	defer file.Close()

	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, member := grpc.NewServer(options...), &emptyMember{revision: int64(revision)}
	pb.RegisterKVServer(server, member)
	pb.RegisterLeaseServer(server, member)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	etcd, err := ConnectEtcd(t.Context(), []string{listener.Addr().String()}, nil, time.Minute)
	require.NoError(t, err)
	defer etcd.Close()
	_, err = etcd.LoadFile(t.Context(), file, LoadOptions{BumpValidity: testBumpValidity}, clustertest.SilentReporter{})
	return err
}

func parseBumpRevision(t *testing.T, refusal error) domain.Revision {
	t.Helper()
	require.ErrorContains(t, refusal, "--bump-revision")
	revision, err := strconv.ParseInt(regexp.MustCompile(`--bump-revision (\d+)`).FindStringSubmatch(refusal.Error())[1], 10, 64)
	require.NoError(t, err)
	return domain.Revision(revision)
}

func TestLoadRefusesARevisionBehindOrFarAheadOfTheClock(t *testing.T) {
	for offset, expected := range map[time.Duration]string{cluster.ClockTolerance: "would go backwards", 2 * MaxBumpValidity: "ahead of the clock"} {
		require.ErrorContains(t, loadEmptyBackup(t, cluster.ComputeClockRevision(time.Now().Add(offset))), expected)
	}
}

func TestLoadEndsAfterTheClockHasPassedItsRevision(t *testing.T) {
	t.Parallel()
	revision := parseBumpRevision(t, loadEmptyBackup(t, 1))
	require.NoError(t, loadEmptyBackup(t, revision))
	require.Greater(t, cluster.ComputeClockRevision(time.Now()), revision)
	require.ErrorContains(t, loadEmptyBackup(t, revision), "would go backwards")
}

func TestFailedLoadEndsAfterTheClockHasPassedItsRevision(t *testing.T) {
	t.Parallel()
	var hasStarted atomic.Bool
	addForeignKey := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		response, err := handler(ctx, request)
		if page, isPage := response.(*pb.RangeResponse); !isPage {
			hasStarted.Store(true)
		} else if hasStarted.Load() {
			page.Kvs = []*mvccpb.KeyValue{{Key: []byte("/registry/pods/default/a")}}
		}
		return response, err
	}
	revision := parseBumpRevision(t, loadEmptyBackup(t, 1))
	require.ErrorContains(t, loadEmptyBackup(t, revision, grpc.UnaryInterceptor(addForeignKey)), "stop its other clients")
	require.Greater(t, cluster.ComputeClockRevision(time.Now()), revision)
	require.ErrorContains(t, loadEmptyBackup(t, revision), "would go backwards")
}
