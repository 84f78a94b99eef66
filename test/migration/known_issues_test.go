package migration

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/test/harness"
)

func TestImportKeepsHistoryAtRevisionsThatBothClustersIssued(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	require.NoError(t, callIngest(harness.NewContext(t), cluster.Endpoints[0], ingest.Request{Operation: ingest.Advance, Revision: 1000}))
	running := startImport(t, cluster, endpoint)
	revision := putValue(t, harness.NewClient(t, []string{endpoint}), eventKey, "event")
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	response := <-harness.NewClient(t, cluster.Endpoints).Watch(harness.NewContext(t), eventKey, clientv3.WithRev(revision))
	knownissue.ExpectFailure(t, response.Err(), "has been compacted")
}

// The moves are the calls with which an import assigns large types. TestImportKeepsHistoryAtRevisionsThatASecondRestartSkipped has none.
func TestImportKeepsHistoryAtSkippedRevisionsAfterItsMoves(t *testing.T) {
	t.Parallel()
	endpoint, cluster := startEtcdAtRevision(t, harness.StartEtcd(t), 1<<20+1<<19), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 2})
	cluster.Restart(t)
	cluster.Restart(t)
	for index := range 20 {
		request := ingest.Request{Operation: ingest.MoveSpan, Span: keyspace.NewPrefixSpan("/registry/pods/"), Shard: keyspace.ShardID(1 + index%2)}
		harness.WaitUntil(t, "the span has moved", func() error { return callIngest(harness.NewContext(t), cluster.Endpoints[0], request) })
	}
	running := startImport(t, cluster, endpoint)
	revision := putValue(t, harness.NewClient(t, []string{endpoint}), eventKey, "event")
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	response := <-harness.NewClient(t, cluster.Endpoints).Watch(harness.NewContext(t), eventKey, clientv3.WithRev(revision))
	knownissue.ExpectFailure(t, response.Err(), "has been compacted")
}

func TestRestoreAfterARoundTripThroughEtcdRaisesTheRevisions(t *testing.T) {
	t.Parallel()
	requireCommand := func(endpoints []string, arguments ...string) {
		require.Zero(t, startSubcommand(t, endpoints, arguments...).WaitForExit(t))
	}
	restoreAndPut := func(path string) (revision int64) {
		cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
		requireCommand(cluster.Endpoints, "restore", path)
		return putValue(t, harness.NewClient(t, cluster.Endpoints), eventKey, "event")
	}
	firstPath, secondPath := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	requireCommand(harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}).Endpoints, "backup", firstPath)
	endpoint, imported := createBumpedEtcd(t, firstPath), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	requireCommand([]string{endpoint}, "restore", firstPath, "--to-etcd")
	running := startImport(t, imported, endpoint)
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	requireCommand(imported.Endpoints, "backup", secondPath)
	var violation error
	if earlier, later := restoreAndPut(secondPath), restoreAndPut(firstPath); later <= earlier {
		violation = fmt.Errorf("the revision has fallen from %d to %d", earlier, later)
	}
	knownissue.ExpectFailure(t, violation, "the revision has fallen")
}
