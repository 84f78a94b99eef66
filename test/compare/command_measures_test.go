package compare

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// measureCommands times the operator's commands. For etcd these are the nearest equivalents, and
// `kshard import` with that etcd as the source.
func (s *system) measureCommands(b *testing.B) figures {
	result, directory := figures{}, b.TempDir()
	defer func() { require.NoError(b, os.RemoveAll(directory)) }()
	backupPath, endpoints := filepath.Join(directory, "backup"), "--endpoints="+strings.Join(s.endpoints, ",")
	timeCommand := func(name, program string, arguments ...string) {
		result[name+" s"] = measureSeconds(func() {
			_, err := harness.RunCommand(b.Context(), program, arguments...)
			require.NoError(b, err)
		})
	}
	target := harness.StartCluster(b, harness.ClusterOptions{Binary: s.kshardBinary, Launcher: []string{"taskset", "-c", *serverCPUs}})
	defer target.Crash(b)
	targetEndpoints := "--endpoints=" + target.Endpoints[0]
	if !s.isKshard() {
		etcdctl, etcdutl := harness.BuildEtcdctl(b), harness.BuildEtcdutl(b)
		timeCommand("status", etcdctl, "endpoint", "status", endpoints)
		timeCommand("backup", etcdctl, "snapshot", "save", backupPath, "--endpoints", s.endpoints[0])
		timeCommand("restore", etcdutl, "snapshot", "restore", backupPath, "--data-dir", filepath.Join(directory, "restored"))
		timeCommand("import", harness.BuildKshard(b), "import", "--source-endpoints", s.endpoints[0], "--quiet-period", "1s", targetEndpoints)
		return result
	}
	timeCommand("status", s.kshardBinary, "status", endpoints)
	timeCommand("backup", s.kshardBinary, "backup", backupPath, endpoints)
	timeCommand("restore", s.kshardBinary, "restore", backupPath, targetEndpoints)
	// The placement commands run on the restored copy, so that they do not change later measures.
	timeCommand("balancer off", s.kshardBinary, "balancer", "off", targetEndpoints)
	timeCommand("shard add", s.kshardBinary, "shard", "add", targetEndpoints)
	shards := target.GetStatus(b).Shards
	addedShard := strconv.FormatUint(shards[len(shards)-1].ID, 10)
	timeCommand("move events", s.kshardBinary, "move", "events", "--to", addedShard, targetEndpoints)
	timeCommand("split pods", s.kshardBinary, "split", "pods", "--parts", "4", targetEndpoints)
	return result
}
