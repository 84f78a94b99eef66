package compare

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rovana-cloud/kshard/test/harness"
)

var (
	kshardFlags = flag.String("kshard-flags", "", "space-separated additional flags of `kshard dev`")
	storageCPUs = flag.String("storage-cpus", "", "space-separated CPUs of each kshard storage node, instead of -server-cpus")
)

// startKshard creates a cluster with `kshard dev`, and then runs the same nodes itself, so that it can
// pin them and add TLS. It keeps every default but the retention. With the default, no history would
// be discarded within a trial, and kshard would not pay for compaction.
func (s *system) startKshard(b *testing.B, binary string) {
	cluster := harness.StartCluster(b, harness.ClusterOptions{
		Binary: binary, Flags: append([]string{"--min-retention", "0"}, strings.Fields(*kshardFlags)...),
	})
	s.cluster, s.endpoints, s.kshardBinary, s.peakRate = cluster, cluster.Endpoints, binary, *kshardRate
	nodes, storageCPUList := cluster.GetStatus(b).Nodes, strings.Fields(*storageCPUs)
	cluster.Stop(b)
	certificateDirectory := s.createCertificates(b, filepath.Join(cluster.Directory, "cluster.yaml"))
	for _, node := range nodes {
		cpus, argv := s.cpus, slices.Concat(node.Command, listTLSFlags(certificateDirectory, fmt.Sprint("node-", node.ID)))
		if slices.Contains(node.Roles, harness.RoleStorage) {
			if argv = s.limitMemory(b, argv); len(storageCPUList) > 0 {
				cpus, storageCPUList = storageCPUList[0], storageCPUList[1:]
			}
		}
		s.addServer(b, cpus, node.DataDirectory, argv).nodeID = node.ID
	}
	s.waitUntilServing(b)
}
