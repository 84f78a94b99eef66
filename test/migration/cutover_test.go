package migration

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/test/harness"
)

// readStoredTTL returns the remaining TTL of the cluster's only key.
func readStoredTTL(t *testing.T, cluster *harness.Cluster) time.Duration {
	response, err := harness.NewClient(t, cluster.Endpoints).Get(harness.NewContext(t), eventKey)
	require.NoError(t, err)
	request, reply := ingest.Request{Operation: ingest.ReadPage, Revision: domain.Revision(response.Header.Revision)}, ingest.Reply{}
	require.NoError(t, callIngestWithReply(harness.NewContext(t), cluster.Endpoints[0], request, &reply))
	require.Len(t, reply.KeyValues, 1)
	return reply.KeyValues[0].Deadline
}

func TestImportStoresExtendedLeaseDeadline(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	source, ctx := harness.NewClient(t, []string{endpoint}), harness.NewContext(t)
	lease := grantLease(t, source, 3600)
	putValue(t, source, eventKey, "event", clientv3.WithLease(lease))
	running := startImport(t, cluster, endpoint)
	time.Sleep(5 * time.Second)
	// An election has the same effect on every lease.
	_, err := source.KeepAliveOnce(ctx, lease)
	require.NoError(t, err)
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	storedTTL := readStoredTTL(t, cluster)
	expected, err := source.TimeToLive(ctx, lease)
	require.NoError(t, err)
	require.Greater(t, storedTTL, time.Duration(expected.TTL-2)*time.Second)
}

func TestImportCorrectsLeaseThatMemberDidNotKnow(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	source := harness.NewClient(t, []string{endpoint})
	putValue(t, source, eventKey, "event", clientv3.WithLease(grantLease(t, source, 3600)))
	var hasAnswered atomic.Bool
	running := startImport(t, cluster, startProxy(t, harness.DialWithStaticWindows(t, endpoint), func(method string, request []byte) []byte {
		if strings.HasSuffix(method, "LeaseTimeToLive") && !hasAnswered.Swap(true) {
			return nil // Lease 0 gets the answer of a former leader for a lease that its successor granted.
		}
		return request
	}))
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	require.Greater(t, readStoredTTL(t, cluster), 30*time.Minute)
}

func setAlarm(t *testing.T, endpoint string, action pb.AlarmRequest_AlarmAction) {
	t.Helper()
	_, err := pb.NewMaintenanceClient(harness.DialWithStaticWindows(t, endpoint)).Alarm(harness.NewContext(t), &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
	require.NoError(t, err)
}

func TestImportWaitsWhileEtcdRefusesWrites(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	setAlarm(t, endpoint, pb.AlarmRequest_ACTIVATE)
	running := startImport(t, cluster, endpoint)
	running.requestCutover(t)
	waitForOutput(t, running.Process, "waiting until etcd accepts writes")
	setAlarm(t, endpoint, pb.AlarmRequest_DEACTIVATE)
	require.Zero(t, running.WaitForExit(t))
}

func TestImportWithoutAQuietPeriodCutsOverFromAFullEtcd(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	source := harness.NewClient(t, []string{endpoint})
	putValue(t, source, eventKey, "event", clientv3.WithLease(grantLease(t, source, 3600)))
	setAlarm(t, endpoint, pb.AlarmRequest_ACTIVATE)
	cluster.RequireSubcommand(t, "import", "--source-endpoints", endpoint, "--quiet-period=0")
	_, err := source.Delete(harness.NewContext(t), eventKey)
	require.ErrorIs(t, err, rpctypes.ErrCorrupt)
	require.Equal(t, listObjects(t, source, 0), listObjects(t, harness.NewClient(t, cluster.Endpoints), 0))
}

// Both histories have the same keys and revisions, so only a comparison of the values finds the difference.
func TestImportFailsIfEtcdIsRestored(t *testing.T) {
	t.Parallel()
	cluster, port := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), harness.ReservePorts(t, 2)
	endpoint, peerURL := harness.FormatLoopbackAddress(port), "http://"+harness.FormatLoopbackAddress(port+1)
	startEtcdWithValue := func(value string) *harness.Process {
		directory := t.TempDir()
		process := harness.StartProcess(t, filepath.Join(directory, "etcd.log"), harness.BuildEtcd(t), "--data-dir="+filepath.Join(directory, "data"),
			"--listen-client-urls=http://"+endpoint, "--advertise-client-urls=http://"+endpoint,
			"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL, "--initial-cluster=default="+peerURL)
		source := harness.NewClient(t, []string{endpoint})
		require.Empty(t, listObjects(t, source, 0))
		putValue(t, source, getPodKey(0), value)
		return process
	}
	original := startEtcdWithValue("original")
	running := startImport(t, cluster, endpoint)
	running.PauseThreads(t)
	original.Kill()
	startEtcdWithValue("restored")
	running.requestCutover(t)
	running.SendSignal(t, syscall.SIGCONT)
	require.Equal(t, 1, running.WaitForExit(t))
	require.Contains(t, running.ReadLog(t), "has different values")
}

func TestImportKeepsLastChangeOfKeyInRevision(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	source, target, ctx := harness.NewClient(t, []string{endpoint}), harness.NewClient(t, cluster.Endpoints), harness.NewContext(t)
	for range 100 { // until etcd's revision is above the empty cluster's
		putValue(t, source, "/replaced", "old")
	}
	running := startImport(t, cluster, endpoint)
	nestOperation := func(operation clientv3.Op) clientv3.Op { return clientv3.OpTxn(nil, []clientv3.Op{operation}, nil) }
	response, err := source.Txn(ctx).Then(clientv3.OpDelete("/r", clientv3.WithFromKey()), clientv3.OpPut("/replaced", "new"),
		nestOperation(clientv3.OpPut("/temporary", "value")), nestOperation(clientv3.OpDelete("/temporary"))).Commit()
	require.NoError(t, err)
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	require.Equal(t, listObjects(t, source, 0), listObjects(t, target, 0))
	requireExpiry(t, target.Watch(ctx, "/", clientv3.WithPrefix(), clientv3.WithRev(response.Header.Revision)))
}

func TestImportDiscardsHistoryWhileItFollows(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{})
	source, target := harness.NewClient(t, []string{endpoint}), harness.NewClient(t, cluster.Endpoints)
	cluster.RequireSubcommand(t, "settings", "--min-retention=1s", "--max-history-age=1s")
	running, stopWriter := startImport(t, cluster, endpoint), startWriter(t, source)
	cluster.RequireSubcommand(t, "shard", "add") // This shard takes no part in the import.
	harness.WaitUntil(t, "the compaction revision passes the copied revision", func() error {
		if revision := parseNumber(t, cluster.RequireSubcommand(t, "status", "--output=json"), `\n  "compact_revision":`); revision < running.snapshotRevision+200 {
			return fmt.Errorf("the compaction revision is %d", revision)
		}
		return nil
	})
	stopWriter()
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	require.Equal(t, listObjects(t, source, 0), listObjects(t, target, 0))
}

func TestImportDetectsAnOutageOfEtcdDuringItsLastCorrection(t *testing.T) {
	t.Parallel()
	const quietPeriod = 15 * time.Second
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	source, storageNodes := harness.NewClient(t, []string{endpoint}), cluster.GetStatus(t).GetNodesWithRole(harness.RoleStorage)
	lease, err := source.Grant(t.Context(), 3600)
	require.NoError(t, err)
	running := startImport(t, cluster, endpoint, "--quiet-period="+quietPeriod.String())
	_, err = source.Put(t.Context(), eventKey, "event", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	running.requestCutover(t)
	time.Sleep(quietPeriod / 3) // The comparison and the first correction have run.
	for _, node := range storageNodes {
		cluster.PauseNode(t, node.ID)
	}
	time.Sleep(quietPeriod * 5 / 6)
	setAlarm(t, endpoint, pb.AlarmRequest_ACTIVATE)
	time.Sleep(quietPeriod / 3)
	for _, node := range storageNodes {
		cluster.ResumeNode(t, node.ID)
	}
	waitForOutput(t, running.Process, "waiting until etcd accepts writes")
	setAlarm(t, endpoint, pb.AlarmRequest_DEACTIVATE)
	require.Zero(t, running.WaitForExit(t))
}
