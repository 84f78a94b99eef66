package migration

import (
	"fmt"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/test/harness"
)

func requireFence(t *testing.T, endpoint string) {
	t.Helper()
	client := harness.NewClient(t, []string{endpoint})
	listObjects(t, client, 0) // A read waits until the member has a leader.
	_, err := client.Put(harness.NewContext(t), getPodKey(0), "late")
	require.ErrorIs(t, err, rpctypes.ErrCorrupt)
	_, err = client.Txn(harness.NewContext(t)).Then(clientv3.OpDelete(getPodKey(0))).Commit()
	require.ErrorIs(t, err, rpctypes.ErrCorrupt)
}

func disarmAlarms(t *testing.T, endpoint string) {
	t.Helper()
	harness.RequireCommand(t, harness.BuildEtcdctl(t), "--endpoints", endpoint, "alarm", "disarm")
}

// An API server that uses only the stopped member may still run. That member catches up from a snapshot.
func TestImportFencesMemberThatWasDownAtTheCutover(t *testing.T) {
	t.Parallel()
	const memberCount = 3
	cluster, port := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), harness.ReservePorts(t, 2*memberCount)
	getURL := func(offset int) string { return "http://" + harness.FormatLoopbackAddress(port+offset) }
	directory := t.TempDir()
	startMember := func(index int) *harness.Process {
		name, clientURL := strconv.Itoa(index), getURL(memberCount+index)
		return harness.StartProcess(t, filepath.Join(t.TempDir(), "etcd.log"), harness.BuildEtcd(t), "--name="+name, "--data-dir="+filepath.Join(directory, name),
			"--listen-client-urls="+clientURL, "--advertise-client-urls="+clientURL, "--listen-peer-urls="+getURL(index), "--initial-advertise-peer-urls="+getURL(index),
			"--initial-cluster=0="+getURL(0)+",1="+getURL(1)+",2="+getURL(2), "--snapshot-count=10", "--snapshot-catchup-entries=10")
	}
	startMember(0)
	startMember(1)
	stopped, runningURL, stoppedURL := startMember(2), getURL(memberCount), getURL(memberCount+2)
	require.Empty(t, listObjects(t, harness.NewClient(t, []string{stoppedURL}), 0))
	stopped.Stop(t)
	source := harness.NewClient(t, []string{runningURL})
	require.Empty(t, listObjects(t, source, 0))
	for index := range 250 {
		putValue(t, source, getPodKey(index), "value")
	}
	running := startImport(t, cluster, runningURL+","+stoppedURL)
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	restarted := startMember(2)
	requireFence(t, stoppedURL)
	require.Contains(t, restarted.ReadLog(t), "applying snapshot")
	requireFence(t, runningURL)
	require.Equal(t, listObjects(t, source, 0), listObjects(t, harness.NewClient(t, cluster.Endpoints), 0))

	// Neither command may remove the fence of a finished import.
	requireFailure(t, cluster, "is not empty", "import", "--source-endpoints", runningURL)
	requireFailure(t, cluster, "etcdctl alarm disarm", "import", "--abort", "--source-endpoints", runningURL)
	requireFence(t, runningURL)
	disarmAlarms(t, runningURL)
	putValue(t, harness.NewClient(t, []string{stoppedURL}), getPodKey(0), "after the return")
}

// Before 3.6, a NOSPACE alarm that follows the fence would replace it.
func TestImportRaisesTheQuotaAlarmOfANearlyFullEtcdBeforeTheFence(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t, "--quota-backend-bytes=1048576"), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	source := harness.NewClient(t, []string{endpoint})
	putValue(t, source, getPodKey(0), "value")
	var earlierAlarms atomic.Pointer[clientv3.AlarmResponse]
	running := startImport(t, cluster, startProxy(t, harness.DialWithStaticWindows(t, endpoint), func(method string, request []byte) []byte {
		if isActivation(method, request) {
			response, _ := source.AlarmList(t.Context()) // A failure leaves earlierAlarms nil.
			earlierAlarms.CompareAndSwap(nil, response)
		}
		return request
	}))
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	require.Contains(t, fmt.Sprint(earlierAlarms.Load()), "NOSPACE")
	require.Equal(t, listObjects(t, source, 0), listObjects(t, harness.NewClient(t, cluster.Endpoints), 0))
}

func isActivation(method string, message []byte) bool {
	var request pb.AlarmRequest
	return method == pb.Maintenance_Alarm_FullMethodName && proto.Unmarshal(message, &request) == nil && request.Action == pb.AlarmRequest_ACTIVATE
}

func TestImportCopiesWriteThatDirectlyPrecedesTheFence(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	source := harness.NewClient(t, []string{endpoint})
	running := startImport(t, cluster, startProxy(t, harness.DialWithStaticWindows(t, endpoint), func(method string, request []byte) []byte {
		if isActivation(method, request) {
			_, _ = source.Put(t.Context(), getPodKey(0), "last") // A failure leaves the list below empty.
		}
		return request
	}))
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	require.Len(t, listObjects(t, harness.NewClient(t, cluster.Endpoints), 0), 1)
}

func TestUnfinishedImportLeavesEtcdWritable(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	source := harness.NewClient(t, []string{endpoint})
	var withheld atomic.Pointer[[]byte]
	withholdCall := func(request []byte) {
		withheld.Store(&request)
		<-t.Context().Done()
	}
	sourceProxy := startFilteringProxy(t, harness.DialWithStaticWindows(t, endpoint), func(_ string, request []byte) []byte { return request }, func(method string, request []byte) error {
		if isActivation(method, request) {
			withholdCall(request)
		}
		return nil
	})
	targetProxy := startProxy(t, harness.DialWithStaticWindows(t, cluster.Endpoints[0]), func(method string, message []byte) []byte {
		var request ingest.Request
		if method == admin.DataMethod && codec.Decode(message, &request) == nil && request.Operation == ingest.Finish {
			withholdCall(message)
		}
		return message
	})
	runUntilFenced := func(sourceEndpoint, targetEndpoint string) *harness.Process {
		withheld.Store(nil)
		command := startSubcommand(t, []string{targetEndpoint}, "import", "--source-endpoints", sourceEndpoint, "--quiet-period=0")
		command.WaitUntil(t, "the proxy withholds a call", func() error {
			if withheld.Load() == nil {
				return fmt.Errorf("output: %s", command.ReadLog(t))
			}
			return nil
		})
		requireFence(t, endpoint)
		return command
	}

	interrupted := runUntilFenced(sourceProxy, cluster.Endpoints[0])
	interrupted.Stop(t)
	require.Contains(t, interrupted.ReadLog(t), "etcd accepts writes again")
	putValue(t, source, getPodKey(0), "after the interruption")

	runUntilFenced(sourceProxy, cluster.Endpoints[0]).Kill()
	repeated := startImport(t, cluster, endpoint)
	putValue(t, source, getPodKey(0), "during the repetition")
	repeated.Kill()

	finishing := runUntilFenced(endpoint, targetProxy)
	finishing.Stop(t)
	require.Contains(t, finishing.ReadLog(t), "etcd stays read-only")
	requireFence(t, endpoint)
	cluster.RequireSubcommand(t, "import", "--abort", "--source-endpoints", endpoint)
	putValue(t, source, getPodKey(0), "after the abort")
	var lateFinish ingest.Request
	require.NoError(t, codec.Decode(*withheld.Load(), &lateFinish))
	require.ErrorContains(t, callIngest(harness.NewContext(t), cluster.Endpoints[0], lateFinish), ingest.ErrReplaced.Error())
}

func TestImportThatIsAbortedDuringAPauseLeavesEtcdWritable(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	source := harness.NewClient(t, []string{endpoint})
	var activationCount atomic.Int64
	proxy := startProxy(t, harness.DialWithStaticWindows(t, endpoint), func(method string, request []byte) []byte {
		if isActivation(method, request) {
			activationCount.Add(1)
			_, _ = cluster.RunSubcommand(t.Context(), "import", "--abort", "--source-endpoints", endpoint) // After a failure, the import succeeds.
		}
		return request
	})
	for expectedActivationCount, pausePosition := range []string{"before the cut-over", "directly before the activation"} {
		running := startImport(t, cluster, proxy)
		if expectedActivationCount == 0 {
			running.PauseThreads(t)
			cluster.RequireSubcommand(t, "import", "--abort", "--source-endpoints", endpoint)
			running.SendSignal(t, syscall.SIGCONT)
		}
		running.requestCutover(t)
		require.NotZero(t, running.WaitForExit(t))
		require.Contains(t, running.ReadLog(t), ingest.ErrReplaced.Error())
		require.EqualValues(t, expectedActivationCount, activationCount.Load())
		putValue(t, source, getPodKey(0), pausePosition)
	}
}
