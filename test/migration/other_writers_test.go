package migration

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestImportFailsIfEtcdIsWrittenWhileItFinishes(t *testing.T) {
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{})
	running := startImport(t, cluster, endpoint)
	require.Contains(t, running.ReadLog(t), `etcd has no key under "/registry/namespaces/"`)
	resumeCoordinators := pauseCoordinators(t, cluster, cluster.GetStatus(t))
	running.requestCutover(t)
	waitForOutput(t, running.Process, "opening the cluster")
	requireFence(t, endpoint)
	disarmAlarms(t, endpoint)
	putValue(t, harness.NewClient(t, []string{endpoint}), getPodKey(0), "late")
	resumeCoordinators()
	require.Equal(t, 1, running.WaitForExit(t))
	require.Contains(t, running.ReadLog(t), "was then written to etcd")
}

func TestLoadIntoEtcdFailsIfAnotherClientWrites(t *testing.T) {
	endpoint, cluster := startLoadTarget(t), harness.StartCluster(t, harness.ClusterOptions{})
	client, path := harness.NewClient(t, []string{endpoint}), filepath.Join(t.TempDir(), "test.backup")
	createObjects(t, harness.NewClient(t, cluster.Endpoints), 1000)
	cluster.RequireSubcommand(t, "backup", path)
	// The other client writes after the command has created the key, and before the command learns of that.
	const key = "compact_rev_key"
	ctx := harness.NewContext(t)
	proxy := startFilteringProxy(t, harness.DialWithStaticWindows(t, endpoint), func(_ string, request []byte) []byte { return request }, func(method string, request []byte) (err error) {
		if method == pb.KV_Txn_FullMethodName && bytes.Contains(request, []byte(key)) {
			_, err = client.Put(ctx, key, "other")
		}
		return err
	})
	command := startSubcommand(t, []string{proxy}, "restore", path, "--to-etcd", minRevisionFlag)
	require.Equal(t, 1, command.WaitForExit(t))
	require.Contains(t, command.ReadLog(t), "differ from the backup's")
}
