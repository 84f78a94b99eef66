package transfer

import (
	"bytes"
	"context"
	"fmt"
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
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/floorlog"
)

const loadedClusterID, loadedCeiling = 7, 100 * cluster.RevisionJump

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
	file, err := OpenFile(path)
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
	_, err = etcd.LoadFile(t.Context(), file, false, silentReporter{})
	return err
}

func parseBumpRevision(t *testing.T, refusal error) domain.Revision {
	t.Helper()
	require.ErrorContains(t, refusal, "--bump-revision")
	revision, err := strconv.ParseInt(regexp.MustCompile(`--bump-revision (\d+)`).FindStringSubmatch(refusal.Error())[1], 10, 64)
	require.NoError(t, err)
	return domain.Revision(revision)
}

func TestLoadRequiresARevisionAboveARecordedRecovery(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	initialRevision := parseBumpRevision(t, loadEmptyBackup(t, 1))
	recovery := floorlog.Record{ClusterIDs: []uint64{8, loadedClusterID}, Floor: initialRevision + 60*cluster.RevisionJump, Time: time.Now().Add(-time.Hour), FormatVersion: codec.Version5}
	require.NoError(t, floorlog.AppendRecord(recovery))
	raisedRevision := parseBumpRevision(t, loadEmptyBackup(t, initialRevision))
	require.Greater(t, raisedRevision, recovery.Floor)
	require.NoError(t, loadEmptyBackup(t, raisedRevision))
}

func TestLoadRecordsItsRevisionForLaterRestores(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	revision := parseBumpRevision(t, loadEmptyBackup(t, 1)) + 60*cluster.RevisionJump
	require.NoError(t, loadEmptyBackup(t, revision))
	floor, err := floorlog.ReadFloor([]uint64{loadedClusterID}, time.Now())
	require.NoError(t, err)
	require.Greater(t, floor, revision)
	unrelatedFloor, err := floorlog.ReadFloor([]uint64{0, 9}, time.Now())
	require.NoError(t, err)
	require.Zero(t, unrelatedFloor)
}

func TestLoadRequiresARevisionAboveAnUnrecordedRestore(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	restoreFloor := cluster.ComputeRestoreFloor(loadedCeiling, time.Time{}, time.Now())
	bumpRevision := parseBumpRevision(t, loadEmptyBackup(t, restoreFloor-1))
	require.GreaterOrEqual(t, bumpRevision, restoreFloor+cluster.RevisionJump)
	require.LessOrEqual(t, bumpRevision, cluster.ComputeRestoreFloor(loadedCeiling, time.Time{}, time.Now())+cluster.RevisionJump)
	require.NoError(t, loadEmptyBackup(t, bumpRevision))
}

func TestKnownIssueFailedLoadRecordsNoFloor(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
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
	floor, err := floorlog.ReadFloor([]uint64{loadedClusterID}, time.Now())
	require.NoError(t, err)
	if floor <= revision {
		err = fmt.Errorf("the recorded floor %d is below the load's revision %d", floor, revision)
	}
	knownissue.ExpectFailure(t, err, "below the load's revision")
}
