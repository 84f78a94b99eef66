package migration

import (
	"errors"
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

func TestEtcdRefusesWritesAfterAnImportAndADisarm(t *testing.T) {
	t.Parallel()
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	cluster.RequireSubcommand(t, "import", "--source-endpoints", endpoint, "--quiet-period=0")
	disarmAlarms(t, endpoint)
	var violation error
	if _, err := harness.NewClient(t, []string{endpoint}).Put(harness.NewContext(t), eventKey, "late"); err == nil {
		violation = errors.New("etcd has acknowledged a write that kshard lacks")
	}
	knownissue.ExpectFailure(t, violation, "a write that kshard lacks")
}
