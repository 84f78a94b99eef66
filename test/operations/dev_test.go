package operations

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestDevKeepsRunningWithoutANodeAndRestarts(t *testing.T) {
	cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 2, StorageNodeCount: 6, GatewayCount: 2})
	status := cluster.GetStatus(t)
	require.Len(t, status.Nodes, 11)
	require.Len(t, status.Shards, 2)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(status.Shards[0].Replicas, status.Shards[1].Replicas)))), 6)
	_, err := connectTo(t, cluster.Endpoints[0]).Put(harness.NewContext(t), testKey, "saved")
	require.NoError(t, err)

	cluster.KillNode(t, status.Shards[0].Leader)
	requireValue(t, connectTo(t, cluster.Endpoints[1]), "saved")
	cluster.Stop(t)

	// Another program takes the peer port of a coordinator while the cluster is stopped.
	file, err := os.ReadFile(filepath.Join(cluster.Directory, "cluster.yaml"))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", string(regexp.MustCompile(`peer_address: (\S+)`).FindSubmatch(file)[1]))
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	cluster.Start(t)
	requireValue(t, connectTo(t, cluster.Endpoints[1]), "saved")
}

func TestDevStopsPausedAndManuallyRestartedNodes(t *testing.T) {
	binary, directory := harness.BuildKshard(t), t.TempDir()
	endpoint := harness.FormatLoopbackAddress(harness.ReservePorts(t, 1))
	dataDirectory := filepath.Join(directory, "cluster")
	arguments := []string{"dev", "--data-dir", dataDirectory, "--listen", endpoint, "--coordinators", "1", "--replicas", "1", "--storage-nodes", "1"}
	dev := harness.StartProcess(t, filepath.Join(directory, "dev.log"), append([]string{binary}, arguments...)...)
	waitForLogLine(t, dev, "ready")
	_, err := harness.RunCommand(harness.NewContext(t), binary, arguments...)
	require.ErrorContains(t, err, "is in use by process")

	status := fetchStatus(t, binary, endpoint)
	storage := status.GetNodesWithRole(harness.RoleStorage)[0]
	require.NoError(t, syscall.Kill(storage.PID, syscall.SIGKILL))
	waitForLogLine(t, dev, fmt.Sprintf("node %d ended", storage.ID))
	restarted := harness.StartProcess(t, filepath.Join(directory, "restarted.log"), storage.Command...)
	waitForPut(t, connectTo(t, endpoint), "value")
	coordinator := status.GetNodesWithRole(harness.RoleCoordinator)[0]
	require.NoError(t, syscall.Kill(coordinator.PID, syscall.SIGSTOP))

	dev.Stop(t)
	require.Contains(t, restarted.ReadLog(t), "node stopped")
	require.ErrorIs(t, syscall.Kill(coordinator.PID, 0), syscall.ESRCH)
	require.NotContains(t, dev.ReadLog(t), "SIGKILL")

	for flags, expectedError := range map[string]string{
		"--shards 8":             "was created with --shards=4, not 8",
		"--gateways 0":           "--gateways is 0",
		"--listen 0.0.0.0:12379": "is not on loopback",
		"--listen localhost":     "use HOST:PORT",
	} {
		_, err := harness.RunCommand(harness.NewContext(t), binary, append(arguments, strings.Fields(flags)...)...)
		require.ErrorContains(t, err, expectedError)
	}
}
