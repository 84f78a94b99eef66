package compare

import (
	"maps"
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
	target := harness.StartCluster(b, harness.ClusterOptions{
		Binary: s.kshardBinary, Launcher: []string{"taskset", "-c", s.cpus}, StorageNodeCount: 4, // One is spare, for the drain.
	})
	defer target.Crash(b)
	targetEndpoints := "--endpoints=" + target.Endpoints[0]
	if !s.isKshard() {
		etcdctl, etcdutl := harness.BuildEtcdctl(b), harness.BuildEtcdutl(b)
		timeCommand("status", etcdctl, "endpoint", "status", endpoints)
		timeCommand("backup", etcdctl, "snapshot", "save", backupPath, "--endpoints", s.endpoints[0])
		timeCommand("restore", etcdutl, "snapshot", "restore", backupPath, "--data-dir", filepath.Join(directory, "restored"))
		timeCommand("import", harness.BuildKshard(b), "import", "--source-endpoints", s.endpoints[0], "--quiet-period", "1s", targetEndpoints)
		harness.RequireCommand(b, etcdctl, "alarm", "disarm", endpoints)
		learner, err := s.newClient(b, s.endpoints).MemberAddAsLearner(b.Context(), []string{"http://" + harness.FormatLoopbackAddress(harness.ReservePorts(b, 1))})
		require.NoError(b, err)
		timeCommand("node remove", etcdctl, "member", "remove", strconv.FormatUint(learner.Member.ID, 16), endpoints)
		return result
	}
	timeCommand("status", s.kshardBinary, "status", endpoints)
	timeCommand("backup", s.kshardBinary, "backup", backupPath, endpoints)
	timeCommand("restore", s.kshardBinary, "restore", backupPath, targetEndpoints)
	timeCommand("certs", s.kshardBinary, "certs", "--cluster-file", filepath.Join(target.Directory, "cluster.yaml"), "--output-dir", filepath.Join(directory, "pki"))
	maps.Copy(result, measurePlacementCommands(b, target))
	return result
}

// measurePlacementCommands runs on the restored copy, so that it does not change later measures.
func measurePlacementCommands(b *testing.B, cluster *harness.Cluster) figures {
	result := figures{}
	timeCommand := func(name string, arguments ...string) {
		result[name+" s"] = measureSeconds(func() { cluster.RequireSubcommand(b, append(strings.Fields(name), arguments...)...) })
	}
	timeCommand("balancer off")
	timeCommand("settings", "--min-retention", "10m")
	timeCommand("shard add")
	status := cluster.GetStatus(b)
	addedShard := strconv.FormatUint(status.Shards[len(status.Shards)-1].ID, 10)
	timeCommand("move events", "--to", addedShard)
	timeCommand("rule pin leases", "--shards", addedShard)
	timeCommand("rule list")
	timeCommand("split pods", "--parts", "4")
	cluster.RequireSubcommand(b, "move", "pods", "--to", addedShard, "--no-wait")
	timeCommand("cancel", "pods")
	timeCommand("rule clear", "--all")
	timeCommand("shard remove", addedShard)
	nodeID := status.Shards[0].Replicas[0]
	timeCommand("node drain", strconv.FormatUint(nodeID, 10))
	cluster.StopNode(b, nodeID)
	timeCommand("node remove", strconv.FormatUint(nodeID, 10))
	return result
}
