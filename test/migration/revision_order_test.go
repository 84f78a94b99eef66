package migration

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/test/harness"
)

// With minRevisionFlag, a load accepts the etcd of startLoadTarget at any time of a test.
var (
	loadMinRevision = int64(cluster.ComputeClockRevision(time.Now().AddDate(0, 1, 0)))
	minRevisionFlag = fmt.Sprint("--min-revision=", loadMinRevision)
)

func startLoadTarget(t *testing.T) (endpoint string) {
	return startEtcdAtRevision(t, harness.StartEtcd(t), loadMinRevision+100)
}

// No store's source shows the revisions of the store before it, except in the round trip through etcd.
func TestEachReplacementContinuesAboveTheLast(t *testing.T) {
	t.Parallel()
	var lastRevision int64
	requireHigherRevision := func(keepsHistory bool, endpoints ...string) {
		t.Helper()
		client := harness.NewClient(t, endpoints)
		if !keepsHistory {
			response := <-client.Watch(harness.NewContext(t), eventKey, clientv3.WithRev(lastRevision+1))
			require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted)
		}
		revision := putValue(t, client, eventKey, "event")
		require.Greater(t, revision, lastRevision)
		lastRevision = revision
	}
	importAndBackUp := func(endpoint string, keepsHistory bool) (path string) {
		target, path := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), filepath.Join(t.TempDir(), "backup")
		running := startImport(t, target, endpoint)
		running.requestCutover(t)
		require.Zero(t, running.WaitForExit(t))
		requireHigherRevision(keepsHistory, target.Endpoints...)
		target.RequireSubcommand(t, "backup", path)
		target.Crash(t)
		return path
	}
	firstPath := importAndBackUp(harness.StartEtcd(t), true)
	endpoint := createBumpedEtcd(t, firstPath)
	harness.RequireCommand(t, harness.BuildKshard(t), "restore", firstPath, "--to-etcd", "--endpoints", endpoint)
	requireHigherRevision(false, endpoint)
	for _, path := range []string{importAndBackUp(endpoint, true), firstPath} {
		target := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
		target.RequireSubcommand(t, "restore", path)
		requireHigherRevision(false, target.Endpoints...)
		target.Crash(t)
	}
	importAndBackUp(harness.StartEtcd(t), false)
}
