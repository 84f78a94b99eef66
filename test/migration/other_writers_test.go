package migration

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestImportFailsIfEtcdIsWrittenWhileItFinishes(t *testing.T) {
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{})
	running := startImport(t, cluster, endpoint)
	require.Contains(t, running.ReadLog(t), `etcd has no key under "/registry/namespaces/"`)
	resumeCoordinators := pauseCoordinators(t, cluster, cluster.GetStatus(t))
	running.requestCutover(t)
	waitForOutput(t, running.Process, "opening the cluster")
	putValue(t, harness.NewClient(t, []string{endpoint}), getPodKey(0), "late")
	resumeCoordinators()
	require.Equal(t, 1, running.WaitForExit(t))
	require.Contains(t, running.ReadLog(t), "was then written to etcd")
}

func TestLoadIntoEtcdFailsIfAnotherClientWrites(t *testing.T) {
	endpoint, cluster := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{})
	client, path := harness.NewClient(t, []string{endpoint}), filepath.Join(t.TempDir(), "test.backup")
	createObjects(t, harness.NewClient(t, cluster.Endpoints), 1000)
	cluster.RequireSubcommand(t, "backup", path)
	// compact_rev_key is the first key of the file.
	changes := client.Watch(harness.NewContext(t), "compact_rev_key", clientv3.WithRev(1))
	command := startSubcommand(t, []string{endpoint}, "restore", path, "--to-etcd", "--allow-lower-revisions")
	require.NotEmpty(t, (<-changes).Events)
	command.PauseThreads(t)
	putValue(t, client, "compact_rev_key", "other")
	command.SendSignal(t, syscall.SIGCONT)
	require.Equal(t, 1, command.WaitForExit(t))
	require.Contains(t, command.ReadLog(t), "differ from the backup's")
}
