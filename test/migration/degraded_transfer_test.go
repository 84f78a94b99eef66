package migration

import (
	"crypto/rand"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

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
	endpoint, cluster, path := startLoadTarget(t), harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), filepath.Join(t.TempDir(), "test.backup")
	putValue(t, harness.NewClient(t, cluster.Endpoints), getPodKey(0), strings.Repeat("v", 3<<19-len(getPodKey(0))-30))
	cluster.RequireSubcommand(t, "backup", path)
	require.Zero(t, startSubcommand(t, []string{endpoint}, "restore", path, "--to-etcd", minRevisionFlag).WaitForExit(t))
	require.Len(t, listObjects(t, harness.NewClient(t, []string{endpoint}), 0), 1)
}
