package migration

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/test/harness"
)

// runningImport is a `kshard import` that has caught up and waits for the cut-over.
type runningImport struct {
	*harness.Process
	cutoverFile      string
	snapshotRevision int64
}

func startImport(t *testing.T, cluster *harness.Cluster, source string, flags ...string) runningImport {
	t.Helper()
	started := runningImport{cutoverFile: filepath.Join(t.TempDir(), "cutover")}
	arguments := []string{"import", "--source-endpoints", source, "--cutover-file", started.cutoverFile, "--quiet-period=1s"}
	started.Process = startSubcommand(t, cluster.Endpoints, append(arguments, flags...)...)
	waitForOutput(t, started.Process, "ready for the cut-over")
	started.snapshotRevision = parseNumber(t, started.ReadLog(t), "copied revision")
	return started
}

func (i runningImport) requestCutover(t *testing.T) {
	require.NoError(t, os.WriteFile(i.cutoverFile, nil, 0o600))
}

// readChanges returns the current and previous versions of the changes of prefix in (after, through].
// A change at through must exist.
func readChanges(t *testing.T, client *clientv3.Client, prefix string, after, through int64) (changes [][2]object) {
	t.Helper()
	for response := range client.Watch(harness.NewContext(t), prefix, clientv3.WithPrefix(), clientv3.WithRev(after+1), clientv3.WithPrevKV()) {
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			change := [2]object{newObject(event.Kv)}
			if event.PrevKv != nil {
				change[1] = newObject(event.PrevKv)
			}
			changes = append(changes, change)
		}
		if len(changes) > 0 && changes[len(changes)-1][0].ModRevision >= through {
			// The order within one revision is unspecified.
			slices.SortStableFunc(changes, func(a, b [2]object) int {
				if a[0].ModRevision != b[0].ModRevision {
					return 0
				}
				return strings.Compare(a[0].Key, b[0].Key)
			})
			return changes
		}
	}
	require.FailNow(t, "the watch ended early", "after %d changes", len(changes))
	return nil
}

func TestImportKeepsRevisionsHistoryAndTTLs(t *testing.T) {
	endpoint := harness.StartEtcd(t)
	cluster := harness.StartCluster(t, harness.ClusterOptions{GatewayCount: 2})
	source, target, ctx := harness.NewClient(t, []string{endpoint}), harness.NewClient(t, cluster.Endpoints[1:]), harness.NewContext(t)
	cluster.SplitPrefix(t, podPrefix, "ns-10", "ns-20")
	createObjects(t, source, 300)
	// Restarts put the cluster's own revisions above the source's.
	cluster.Restart(t)
	stopWriter := startWriter(t, source)

	// Neither an aborted nor an interrupted attempt leaves a key behind.
	startImport(t, cluster, endpoint).Kill()
	cluster.RequireSubcommand(t, "import", "--abort")
	require.Empty(t, listObjects(t, target, 0))
	interrupted := startImport(t, cluster, endpoint)
	interrupted.Stop(t)
	require.Contains(t, interrupted.ReadLog(t), "Repeat the command")
	_, err := source.Delete(ctx, getPodKey(200))
	require.NoError(t, err)

	running := startImport(t, cluster, endpoint)
	_, err = target.Put(ctx, getPodKey(0), "early")
	require.ErrorContains(t, err, "an import is in progress")
	earlyWatch := target.Watch(ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithRev(running.snapshotRevision+1))
	status := cluster.GetStatus(t)
	cluster.KillNode(t, status.GetNodesWithRole(harness.RoleGateway)[0].ID)
	cluster.RestartNode(t, status.GetNodesWithRole(harness.RoleStorage)[0].ID)
	running.requestCutover(t)
	waitForOutput(t, running.Process, "stop every API server")

	// A revocation deletes several keys at one revision.
	shared := grantLease(t, source, 3600)
	for _, index := range []int{1000, 1025, 1040, 1080} {
		putValue(t, source, getPodKey(index), "leased", clientv3.WithLease(shared))
	}
	_, err = source.Revoke(ctx, shared)
	require.NoError(t, err)
	const ttl = 8 * time.Second
	grantTime := time.Now()
	putValue(t, source, eventKey, "event", clientv3.WithLease(grantLease(t, source, int64(ttl.Seconds()))))
	stopWriter()
	lastRevision := putValue(t, source, getPodKey(0), "last")
	require.Zero(t, running.WaitForExit(t))

	for _, revision := range []int64{running.snapshotRevision, (running.snapshotRevision + lastRevision) / 2, lastRevision} {
		require.Equal(t, listObjects(t, source, revision), listObjects(t, target, revision))
	}
	expected := readChanges(t, source, podPrefix, running.snapshotRevision, lastRevision)
	require.Equal(t, expected, readChanges(t, target, podPrefix, running.snapshotRevision, lastRevision))
	require.Equal(t, readChanges(t, source, podPrefix+"ns-00/", running.snapshotRevision, lastRevision),
		readChanges(t, target, podPrefix+"ns-00/", running.snapshotRevision, lastRevision))
	response := <-earlyWatch
	require.NotEmpty(t, response.Events, "%v", response.Err())
	require.Equal(t, expected[0][0], newObject(response.Events[0].Kv))
	requireExpiry(t, target.Watch(ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithRev(running.snapshotRevision)))

	update, err := target.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(getPodKey(0)), "=", lastRevision)).Then(clientv3.OpPut(getPodKey(0), "new")).Commit()
	require.NoError(t, err)
	require.True(t, update.Succeeded)
	require.Greater(t, update.Header.Revision, lastRevision+1)
	waitForDeletion(t, target, eventKey)
	require.GreaterOrEqual(t, time.Since(grantTime), ttl)
	requireFailure(t, cluster, "the cluster is not empty", "import", "--source-endpoints", endpoint)
}

func TestImportOverMutualTLSSurvivesRestartOfEtcd(t *testing.T) {
	cluster, directory := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, "pki", name) }
	harness.RequireCommand(t, harness.BuildKshard(t), "certs", "--cluster-file", filepath.Join(cluster.Directory, "cluster.yaml"), "--output-dir", getPath(""))
	port := harness.ReservePorts(t, 3)
	plainEndpoint, secureURL, peerURL := harness.FormatLoopbackAddress(port), "https://"+harness.FormatLoopbackAddress(port+1), "http://"+harness.FormatLoopbackAddress(port+2)
	etcdCommand := []string{
		harness.BuildEtcd(t), "--data-dir=" + filepath.Join(directory, "etcd"),
		"--listen-client-urls=http://" + plainEndpoint + "," + secureURL, "--advertise-client-urls=" + secureURL,
		"--listen-peer-urls=" + peerURL, "--initial-advertise-peer-urls=" + peerURL, "--initial-cluster=default=" + peerURL,
		"--client-cert-auth", "--trusted-ca-file=" + getPath("ca.crt"), "--cert-file=" + getPath("node-1.crt"), "--key-file=" + getPath("node-1.key"),
	}
	etcd := harness.StartProcess(t, filepath.Join(directory, "etcd.log"), etcdCommand...)
	source, target := harness.NewClient(t, []string{plainEndpoint}), harness.NewClient(t, cluster.Endpoints)
	createObjects(t, source, 3)

	arguments := []string{"import", "--source-endpoints", secureURL, "--source-cacert", getPath("ca.crt"), "--quiet-period=0"}
	requireFailure(t, cluster, "check its endpoints and TLS flags", append(arguments, "--command-timeout=1s")...)
	arguments = append(arguments, "--source-cert", getPath("client.crt"), "--source-key", getPath("client.key"), "--verify-keys-only")
	putValue(t, source, "/registry/pods", "unsupported")
	requireFailure(t, cluster, "only names a resource type", arguments...)
	require.Empty(t, listObjects(t, target, 0))
	_, err := source.Delete(harness.NewContext(t), "/registry/pods")
	require.NoError(t, err)

	running := runningImport{cutoverFile: filepath.Join(directory, "cutover")}
	running.Process = startSubcommand(t, cluster.Endpoints, append(arguments, "--cutover-file", running.cutoverFile)...)
	waitForOutput(t, running.Process, "ready for the cut-over")
	etcd.Kill()
	harness.StartProcess(t, filepath.Join(directory, "restarted.log"), etcdCommand...)
	// A read is retried until the client has reconnected, and a write is not.
	require.NotEmpty(t, listObjects(t, source, 0))
	putValue(t, source, getPodKey(0), "after the restart")
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	require.Equal(t, listObjects(t, source, 0), listObjects(t, target, 0))
}

func TestWatchAfterListOfEmptyClusterExpires(t *testing.T) {
	for _, isSourceAhead := range []bool{true, false} {
		endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
		source, target, ctx := harness.NewClient(t, []string{endpoint}), harness.NewClient(t, cluster.Endpoints), harness.NewContext(t)
		require.NoError(t, callIngest(ctx, cluster.Endpoints[0], ingest.Request{Operation: ingest.Advance, Revision: 100}))
		if !isSourceAhead {
			// A restart puts the cluster's own revisions far above the source's.
			cluster.Restart(t)
		}
		lastRevision := putValue(t, source, getPodKey(0), "absent from the list")
		list, err := target.Get(ctx, podPrefix, clientv3.WithPrefix())
		require.NoError(t, err)

		running := startImport(t, cluster, endpoint)
		issuedRevision := parseNumber(t, running.ReadLog(t), "issued revisions up to")
		for isSourceAhead && lastRevision < issuedRevision+5 {
			lastRevision = putValue(t, source, getPodKey(1), "new")
		}
		running.requestCutover(t)
		require.Zero(t, running.WaitForExit(t))
		require.Equal(t, listObjects(t, source, 0), listObjects(t, target, 0))
		requireExpiry(t, target.Watch(ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithRev(list.Header.Revision+1)))
		if isSourceAhead {
			require.Equal(t, readChanges(t, source, podPrefix, issuedRevision+1, lastRevision), readChanges(t, target, podPrefix, issuedRevision+1, lastRevision))
		}
		require.Greater(t, putValue(t, target, getPodKey(0), "after the import"), max(issuedRevision, lastRevision))
	}
}

// Each compaction ends a section of the copy or of the verification.
func TestImportOutlastsHistoryOfEtcd(t *testing.T) {
	const keyCount, batchSize = 150_000, 1000
	endpoint, cluster := harness.StartEtcd(t, "--max-txn-ops=1000"), harness.StartCluster(t, harness.ClusterOptions{})
	source, target, ctx := harness.NewClient(t, []string{endpoint}), harness.NewClient(t, cluster.Endpoints), harness.NewContext(t)
	var puts []clientv3.Op
	for index := range keyCount {
		puts = append(puts, clientv3.OpPut(getPodKey(index), "value"))
	}
	for batch := range slices.Chunk(puts, batchSize) {
		_, err := source.Txn(ctx).Then(batch...).Commit()
		require.NoError(t, err)
	}
	running := runningImport{cutoverFile: filepath.Join(t.TempDir(), "cutover")}
	running.Process = startSubcommand(t, cluster.Endpoints, "import", "--source-endpoints", endpoint, "--cutover-file", running.cutoverFile, "--quiet-period=0")
	// A watch that is open before the writes needs no history.
	running.WaitUntil(t, "the import watches etcd", func() error { return checkEtcdMetric(endpoint, "etcd_debugging_mvcc_watcher_total 1") })
	stopWriter := startWriter(t, source)
	for !strings.Contains(running.ReadLog(t), "ready for the cut-over") && !running.HasExited() {
		_, err := source.Compact(ctx, putValue(t, source, "compact_rev_key", ""))
		require.NoError(t, err)
		time.Sleep(200 * time.Millisecond)
	}
	stopWriter()
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	require.True(t, slices.Equal(listObjects(t, source, 0), listObjects(t, target, 0)))
}

func checkEtcdMetric(endpoint, expectedLine string) error {
	response, err := http.Get("http://" + endpoint + "/metrics")
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err == nil && !strings.Contains(string(body), "\n"+expectedLine+"\n") {
		return fmt.Errorf("etcd's metrics lack %q", expectedLine)
	}
	return err
}

func TestImportKeepsHistoryAtRevisionsThatASecondRestartSkipped(t *testing.T) {
	t.Parallel()
	const skippedRevision = 1<<20 + 1<<19
	endpoint, cluster := startEtcdAtRevision(t, harness.StartEtcd(t), skippedRevision), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	cluster.Restart(t)
	cluster.Restart(t)
	running := startImport(t, cluster, endpoint)
	revision := putValue(t, harness.NewClient(t, []string{endpoint}), eventKey, "event")
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	response := <-harness.NewClient(t, cluster.Endpoints).Watch(harness.NewContext(t), eventKey, clientv3.WithRev(revision))
	require.NoError(t, response.Err())
	require.Len(t, response.Events, 1)
	require.Equal(t, revision, response.Events[0].Kv.ModRevision)
}

func TestImportReportsExpiryOfHistoryIfEtcdLeavesTheSkippedRevisions(t *testing.T) {
	t.Parallel()
	const message = "watches from those will expire"
	endpoint, cluster := startEtcdAtRevision(t, harness.StartEtcd(t), 1<<20-15), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	cluster.Restart(t)
	running, source := startImport(t, cluster, endpoint), harness.NewClient(t, []string{endpoint})
	require.NotContains(t, running.ReadLog(t), message)
	for range 20 {
		putValue(t, source, eventKey, "event")
	}
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	require.Contains(t, running.ReadLog(t), message)
}
