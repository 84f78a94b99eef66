package migration

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/rovana-cloud/kshard/test/harness"
)

// startRecordingProxy forwards gRPC calls to backend. replayWrites sends each Put and Txn again, as a paused
// server does with the requests in its socket when it resumes.
func startRecordingProxy(t *testing.T, backend string) (endpoint string, replayWrites func()) {
	var mutex sync.Mutex
	var replays []func(context.Context)
	connection := harness.DialWithStaticWindows(t, backend)
	endpoint = startProxy(t, connection, func(method string, request []byte) []byte {
		mutex.Lock()
		defer mutex.Unlock()
		if strings.HasSuffix(method, "KV/Txn") || strings.HasSuffix(method, "KV/Put") {
			replays = append(replays, func(ctx context.Context) {
				_ = connection.Invoke(ctx, method, &request, new([]byte), grpc.ForceCodec(rawCodec{}))
			})
		}
		return request
	})
	return endpoint, func() {
		mutex.Lock()
		defer mutex.Unlock()
		require.NotEmpty(t, replays)
		for _, replay := range replays {
			replay(harness.NewContext(t))
		}
	}
}

func TestLateRequestsOfRestoreHaveNoEffect(t *testing.T) {
	t.Parallel()
	cluster, path := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), filepath.Join(t.TempDir(), "test.backup")
	putValue(t, harness.NewClient(t, cluster.Endpoints), getPodKey(0), "value")
	cluster.RequireSubcommand(t, "backup", path)
	for flags, backend := range map[string]string{"--to-etcd " + minRevisionFlag: startLoadTarget(t), "--prefix=/": cluster.Endpoints[0]} {
		t.Run(strings.Fields(flags)[0], func(t *testing.T) {
			client := harness.NewClient(t, []string{backend})
			deleteAllObjects(t, client)
			endpoint, replayWrites := startRecordingProxy(t, backend)
			require.Zero(t, startSubcommand(t, []string{endpoint}, append([]string{"restore", path}, strings.Fields(flags)...)...).WaitForExit(t))
			require.EqualValues(t, 1, deleteAllObjects(t, client))
			replayWrites()
			require.Empty(t, listObjects(t, client, 0))
		})
	}
}

func TestLateWriteOfFailedUndoDoesNotOverwriteALaterUndo(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), t.TempDir()
	client, connection := harness.NewClient(t, cluster.Endpoints), harness.DialWithStaticWindows(t, cluster.Endpoints[0])
	for _, value := range []string{"outdated", "current"} {
		putValue(t, client, getPodKey(0), value)
		cluster.RequireSubcommand(t, "backup", filepath.Join(directory, value))
	}
	expected, heldRequests := listObjects(t, client, 0), make(chan []byte, 1)
	const txnMethod = "/etcdserverpb.KV/Txn"
	endpoint := startProxy(t, connection, func(method string, request []byte) []byte {
		if method != txnMethod {
			return request
		}
		select {
		case heldRequests <- request:
		default: // This is a retry.
		}
		return []byte{0xff} // A malformed request ends the command.
	})
	for file, summary := range map[string]string{"current": "1 identical", "outdated": "1 kept"} {
		require.NotZero(t, startSubcommand(t, []string{endpoint}, "restore", filepath.Join(directory, "outdated"), "--prefix=/", "--overwrite").WaitForExit(t))
		require.Len(t, heldRequests, 1)
		require.Contains(t, cluster.RequireSubcommand(t, "restore", filepath.Join(directory, file), "--prefix=/"), summary)
		require.NoError(t, connection.Invoke(harness.NewContext(t), txnMethod, new(<-heldRequests), new([]byte), grpc.ForceCodec(rawCodec{})))
		require.Equal(t, expected, listObjects(t, client, 0))
	}
}

func TestConcurrentAdminCommandsAllTakeEffect(t *testing.T) {
	t.Parallel()
	const commandCount = 8
	cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	var commands []*harness.Process
	for index := range commandCount {
		commands = append(commands, startSubcommand(t, cluster.Endpoints, "move", fmt.Sprintf("/registry/concurrent%d/", index), "--to=1"))
	}
	for _, command := range commands {
		require.Zero(t, command.WaitForExit(t))
	}
	rules := cluster.RequireSubcommand(t, "rule", "list")
	for index := range commandCount {
		require.Contains(t, rules, fmt.Sprint("concurrent", index))
	}
}

// The successor has neither the tombstone nor the undo floor that refused the write before.
func TestLateWriteOfUndoDoesNotReachARecoveredShard(t *testing.T) {
	t.Parallel()
	cluster, killMajority := startWithSeparateShard(t, podPrefix)
	client, path := harness.NewClient(t, cluster.Endpoints), filepath.Join(t.TempDir(), "test.backup")
	createTrialPods(t, client)
	cluster.RequireSubcommand(t, "backup", path)
	deleteAllObjects(t, client)
	endpoint, replayWrites := startRecordingProxy(t, cluster.Endpoints[0])
	require.Zero(t, startSubcommand(t, []string{endpoint}, "restore", path, "--prefix", podPrefix).WaitForExit(t))
	killMajority()
	_, arguments := planShardRecovery(t, cluster, "3", "--empty")
	cluster.RequireSubcommand(t, arguments...)
	replayWrites()
	require.Empty(t, listObjects(t, client, 0))
	require.Contains(t, cluster.RequireSubcommand(t, "restore", path, "--prefix", podPrefix), "4 created")
}
