package migration

import (
	"crypto/rand"
	"io"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

type countingWriter struct{ byteCount atomic.Int64 }

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount.Add(int64(len(data)))
	return len(data), nil
}

// On a slow link, a probe that transfers objects takes as long as that of an unreachable shard.
func TestProbeOfPartialBackupTransfersNoPage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	putValue(t, harness.NewClient(t, cluster.Endpoints), getPodKey(0), newRandomValue())
	listener, err := net.Listen("tcp", harness.FormatLoopbackAddress(harness.ReservePorts(t, 1)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	gateway, err := net.Dial("tcp", cluster.Endpoints[0])
	require.NoError(t, err)
	t.Cleanup(func() { _ = gateway.Close() })
	var responses countingWriter
	go func() {
		if command, err := listener.Accept(); err == nil {
			go func() { _, _ = io.Copy(gateway, command) }()
			_, _ = io.Copy(io.MultiWriter(&responses, command), gateway)
			_ = command.Close()
		}
	}()
	require.Zero(t, startSubcommand(t, []string{listener.Addr().String()}, "backup", filepath.Join(t.TempDir(), "test.backup"), "--skip-unreachable").WaitForExit(t))
	require.InEpsilon(t, randomValueBytes, responses.byteCount.Load(), 0.5)
}

const randomValueBytes = 1 << 20

func newRandomValue() string {
	value := make([]byte, randomValueBytes)
	_, _ = rand.Read(value)
	return string(value)
}

func TestExportLoadsObjectNearSizeLimit(t *testing.T) {
	t.Parallel()
	endpoint, cluster, path := harness.StartEtcd(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), filepath.Join(t.TempDir(), "test.backup")
	putValue(t, harness.NewClient(t, cluster.Endpoints), getPodKey(0), strings.Repeat("v", 3<<19-len(getPodKey(0))-30))
	cluster.RequireSubcommand(t, "backup", path)
	require.Zero(t, startSubcommand(t, []string{endpoint}, "restore", path, "--to-etcd", "--allow-lower-revisions").WaitForExit(t))
	require.Len(t, listObjects(t, harness.NewClient(t, []string{endpoint}), 0), 1)
}

func TestImportWaitsForPausedMemberOutsideItsEndpoints(t *testing.T) {
	t.Parallel()
	const memberCount = 3
	cluster, port := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), harness.ReservePorts(t, 2*memberCount)
	getURL := func(offset int) string { return "http://" + harness.FormatLoopbackAddress(port+offset) }
	var lastMember *harness.Process
	for index := range memberCount {
		directory, clientURL := t.TempDir(), getURL(memberCount+index)
		lastMember = harness.StartProcess(t, filepath.Join(directory, "etcd.log"), harness.BuildEtcd(t), "--name="+strconv.Itoa(index), "--data-dir="+filepath.Join(directory, "data"),
			"--listen-client-urls="+clientURL, "--advertise-client-urls="+clientURL, "--listen-peer-urls="+getURL(index), "--initial-advertise-peer-urls="+getURL(index),
			"--initial-cluster=0="+getURL(0)+",1="+getURL(1)+",2="+getURL(2))
	}
	require.Empty(t, listObjects(t, harness.NewClient(t, []string{getURL(2*memberCount - 1)}), 0))
	lastMember.PauseThreads(t)
	defer lastMember.Kill()
	require.Empty(t, listObjects(t, harness.NewClient(t, []string{getURL(memberCount)}), 0))
	startTime := time.Now()
	running := startImport(t, cluster, getURL(memberCount))
	running.requestCutover(t)
	require.Zero(t, running.WaitForExit(t))
	require.Contains(t, running.ReadLog(t), getURL(2*memberCount-1))
	require.Greater(t, time.Since(startTime), 5*time.Second, "the quiet period of 1 s must grow by a factor of 5")
}
