package migration

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

const podCount = 1200

// listShardsOfPods returns the shards that own the keys of createObjects.
func listShardsOfPods(t *testing.T, cluster *harness.Cluster) []uint64 {
	var keys []string
	for index := range podCount {
		keys = append(keys, getPodKey(index))
	}
	return cluster.GetStatus(t).GetShardIDsOfKeys(keys...)
}

func TestBackupSurvivesWritesMovesAndFailures(t *testing.T) {
	cluster := harness.StartCluster(t, harness.ClusterOptions{GatewayCount: 2})
	client, directory := harness.NewClient(t, cluster.Endpoints[1:]), t.TempDir()
	path := filepath.Join(directory, "test.backup")
	createObjects(t, client, podCount)
	stopWriter := startWriter(t, client)

	process := startPausedSubcommand(t, cluster.Endpoints, func() bool {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
			info, err := entry.Info()
			return err == nil && info.Size() > 1<<20
		})
	}, "backup", path)
	require.NoFileExists(t, path)
	cluster.SplitPrefix(t, podPrefix, "ns-20", "ns-30")
	status := cluster.GetStatus(t)
	cluster.KillNode(t, status.GetNodesWithRole(harness.RoleGateway)[0].ID)
	cluster.KillNode(t, status.GetNodesWithRole(harness.RoleStorage)[0].ID)
	process.SendSignal(t, syscall.SIGCONT)
	require.Zero(t, process.WaitForExit(t))
	stopWriter()
	expected := listObjects(t, client, parseNumber(t, process.ReadLog(t), "at revision"))
	require.NotEqual(t, expected, listObjects(t, client, 0))
	requireFailure(t, cluster, "the cluster is not empty", "restore", path)
	cluster.Stop(t)

	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	restored := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 3, Flags: []string{"--balancer=false"}})
	restored.RequireSubcommand(t, "restore", path)
	require.Len(t, listShardsOfPods(t, restored), 3)
	client = harness.NewClient(t, restored.Endpoints)
	require.Equal(t, expected, listObjects(t, client, 0))
	restored.MovePrefix(t, podPrefix, 2)
	restored.Crash(t)
	restored.Start(t)
	require.Equal(t, expected, listObjects(t, client, 0))
}

func TestCompactedBackupFailsAndKeepsPreviousFile(t *testing.T) {
	cluster := harness.StartCluster(t, harness.ClusterOptions{Flags: []string{"--min-retention=0"}})
	client, directory := harness.NewClient(t, cluster.Endpoints), t.TempDir()
	path := filepath.Join(directory, "test.backup")
	require.Contains(t, cluster.RequireSubcommand(t, "backup", path), "saved 0 objects")
	createObjects(t, client, podCount)
	countFiles := func() int {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		return len(entries)
	}
	process := startPausedSubcommand(t, cluster.Endpoints, func() bool { return countFiles() == 2 }, "backup", path)
	_, err := client.Compact(harness.NewContext(t), putValue(t, client, "later", ""))
	require.NoError(t, err)
	process.SendSignal(t, syscall.SIGCONT)
	require.Equal(t, 1, process.WaitForExit(t))
	require.Contains(t, process.ReadLog(t), "raise min_retention")
	require.Equal(t, 1, countFiles())
	require.Contains(t, cluster.RequireSubcommand(t, "restore", path, "--verify-only"), "verified 0 objects")
}

// The clients outlive the cluster, which is replaced at the same address.
func TestRestoreExpiresWatchesAndTokensAndReusesNoRevision(t *testing.T) {
	const ttl = 8 * time.Second
	cluster := harness.StartCluster(t, harness.ClusterOptions{})
	client, ctx, path := harness.NewClient(t, cluster.Endpoints), harness.NewContext(t), filepath.Join(t.TempDir(), "test.backup")
	createObjects(t, client, 10)
	lease, writeTime := grantLease(t, client, int64(ttl.Seconds())), time.Now()
	putValue(t, client, eventKey, "event", clientv3.WithLease(lease))
	backupRevision := parseNumber(t, cluster.RequireSubcommand(t, "backup", path), "at revision")
	remainingTTL, expected := ttl-time.Since(writeTime), listObjects(t, client, backupRevision)

	// Restarts raise the revisions above the ceiling that the backup knows.
	cluster.Restart(t)
	lostRevision := putValue(t, client, getPodKey(0), "lost")
	watches := []clientv3.WatchChan{
		client.Watch(ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithRev(lostRevision+1)),
		client.Watch(ctx, "/registry/minions/", clientv3.WithPrefix(), clientv3.WithRev(backupRevision+1)),
	}
	for range 2 {
		cluster.Stop(t)
		require.NoError(t, os.RemoveAll(cluster.Directory))
		cluster.Start(t)
		restoreTime := time.Now()
		cluster.RequireSubcommand(t, "restore", path)
		for _, changes := range watches {
			requireExpiry(t, changes)
		}
		for _, revision := range []int64{backupRevision, lostRevision} {
			requireExpiry(t, client.Watch(ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1)))
			_, err := client.Get(ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithLimit(2), clientv3.WithRev(revision))
			require.ErrorIs(t, err, rpctypes.ErrCompacted)
		}
		staleUpdate, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(getPodKey(0)), "=", lostRevision)).Then(clientv3.OpPut(getPodKey(0), "")).Commit()
		require.NoError(t, err)
		require.False(t, staleUpdate.Succeeded)

		waitForDeletion(t, client, eventKey)
		require.GreaterOrEqual(t, time.Since(restoreTime), remainingTTL)
		require.Equal(t, slices.DeleteFunc(slices.Clone(expected), func(o object) bool { return o.Key == eventKey }), listObjects(t, client, 0))

		list, err := client.Get(ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithLimit(1))
		require.NoError(t, err)
		require.Greater(t, list.Header.Revision, lostRevision)
		changes := client.Watch(ctx, podPrefix, clientv3.WithPrefix(), clientv3.WithRev(list.Header.Revision+1), clientv3.WithPrevKV())
		lostRevision = putValue(t, client, getPodKey(0), "new")
		response := <-changes
		require.Len(t, response.Events, 1)
		require.Equal(t, lostRevision, response.Events[0].Kv.ModRevision)
		require.Contains(t, expected, newObject(response.Events[0].PrevKv))
		watches = []clientv3.WatchChan{changes}
	}
}

func TestRefusedRestoreChangesNothingAndInterruptedOneIsRepeatable(t *testing.T) {
	cluster := harness.StartCluster(t, harness.ClusterOptions{GatewayCount: 2, Flags: []string{"--balancer=false"}})
	client, path := harness.NewClient(t, cluster.Endpoints), filepath.Join(t.TempDir(), "test.backup")
	createObjects(t, client, podCount)
	cluster.RequireSubcommand(t, "backup", path)
	expected := listObjects(t, client, 0)
	requireFailure(t, cluster, "no unfinished restore", "restore", "--abort")
	require.Equal(t, expected, listObjects(t, client, 0))
	for _, stored := range expected {
		_, err := client.Delete(harness.NewContext(t), stored.Key)
		require.NoError(t, err)
	}

	data, err := os.ReadFile(path)
	require.NoError(t, err)
	changed := slices.Clone(data)
	changed[len(data)*9/10]++
	spans := cluster.GetStatus(t).Spans
	for message, content := range map[string][]byte{"truncated": data[:len(data)-1], "checksum": changed, "signature": []byte(strings.Repeat("x", 100))} {
		damagedPath := filepath.Join(t.TempDir(), "damaged.backup")
		require.NoError(t, os.WriteFile(damagedPath, content, 0o600))
		requireFailure(t, cluster, message, "restore", damagedPath)
		require.Empty(t, listObjects(t, client, 0))
		require.Equal(t, spans, cluster.GetStatus(t).Spans)
	}

	startRestore := func() *harness.Process {
		return startPausedSubcommand(t, cluster.Endpoints, func() bool {
			status, err := client.Status(harness.NewContext(t), cluster.Endpoints[0])
			require.NoError(t, err)
			return strings.Contains(fmt.Sprint(status.Errors), "a restore or an import")
		}, "restore", path)
	}
	startRestore().Kill()
	requireFailure(t, cluster, "no consistent state", "backup", path)
	cluster.RequireSubcommand(t, "restore", "--abort")
	harness.WaitUntil(t, "all gateways serve", func() error {
		_, first := harness.NewClient(t, cluster.Endpoints[:1]).Get(t.Context(), eventKey)
		_, second := harness.NewClient(t, cluster.Endpoints[1:]).Get(t.Context(), eventKey)
		return errors.Join(first, second)
	})
	require.Empty(t, listObjects(t, client, 0))

	replaced := startRestore()
	cluster.Crash(t)
	cluster.Start(t)
	cluster.RequireSubcommand(t, "restore", path)
	replaced.SendSignal(t, syscall.SIGCONT)
	require.Equal(t, 1, replaced.WaitForExit(t))
	require.Equal(t, expected, listObjects(t, client, 0))
}
