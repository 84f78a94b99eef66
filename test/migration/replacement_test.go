package migration

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// startPausedBackup returns a backup that has selected its revision and created its temporary file.
func startPausedBackup(t *testing.T, endpoints []string, path string) *harness.Process {
	t.Helper()
	return startPausedSubcommand(t, endpoints, func() bool {
		temporaryPaths, err := filepath.Glob(filepath.Join(filepath.Dir(path), ".*"))
		require.NoError(t, err)
		return len(temporaryPaths) > 0
	}, "backup", path)
}

func requireFailureAfterResume(t *testing.T, process *harness.Process, expected string) {
	t.Helper()
	process.SendSignal(t, syscall.SIGCONT)
	require.Equal(t, 1, process.WaitForExit(t))
	require.Contains(t, process.ReadLog(t), expected)
}

func TestBackupReplacesOnlyAnOlderBackupOfItsCluster(t *testing.T) {
	cluster, otherCluster := harness.StartCluster(t, harness.ClusterOptions{}), harness.StartCluster(t, harness.ClusterOptions{})
	client, otherClient := harness.NewClient(t, cluster.Endpoints), harness.NewClient(t, otherCluster.Endpoints)
	path := filepath.Join(t.TempDir(), "test.backup")
	requireRefusal := func(source *harness.Cluster, expected string) {
		t.Helper()
		content := readFile(t, path)
		requireFailure(t, source, expected, "backup", path)
		require.Equal(t, content, readFile(t, path))
	}
	require.NoError(t, os.WriteFile(path, []byte("key_prefix: /registry\n"), 0o600))
	requireRefusal(cluster, "not a readable kshard backup")

	// mktemp leaves an empty file.
	require.NoError(t, os.Truncate(path, 0))
	putValue(t, otherClient, eventKey, "event")
	otherCluster.RequireSubcommand(t, "backup", path)
	requireRefusal(cluster, "backup of another cluster")
	_, err := otherClient.Delete(harness.NewContext(t), eventKey)
	require.NoError(t, err)
	requireRefusal(otherCluster, "the cluster has none")

	require.NoError(t, os.Remove(path))
	createObjects(t, client, podCount)
	overtaken := startPausedBackup(t, cluster.Endpoints, path)
	laterRevision := putValue(t, client, eventKey, "event")
	cluster.RequireSubcommand(t, "backup", path)
	requireFailureAfterResume(t, overtaken, "newer backup")

	// The restart puts the revisions of the other cluster above the backup's. If that cluster answered at
	// the start, the command would fail before it reads a page.
	otherCluster.Stop(t)
	redirected := startPausedBackup(t, append(cluster.Endpoints, otherCluster.Endpoints...), path)
	otherCluster.Start(t)
	cluster.Crash(t)
	requireFailureAfterResume(t, redirected, "--endpoints must name one cluster")
	require.GreaterOrEqual(t, parseNumber(t, cluster.RequireSubcommand(t, "restore", path, "--verify-only"), "at revision"), laterRevision)
}
