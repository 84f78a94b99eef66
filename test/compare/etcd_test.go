package compare

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

const etcdMemberCount = 3

// The defaults are the best settings of journal/baselines.md.
var (
	etcdEnvironment = flag.String("etcd-environment", "GOGC=800", "space-separated environment variables of each etcd member")
	etcdFlags       = flag.String("etcd-flags", "--backend-batch-limit=100", "space-separated additional flags of each etcd member")
	etcdLeaderOnly  = flag.Bool("etcd-leader-only", false, "connect to each etcd cluster's leader instead of to all members")
	etcdFanOutRate  = flag.Float64("etcd-fan-out-write-rate", 2_000, "writes/s of the fan-out measure for etcd")
	etcdSplit       = flag.String("etcd-split", "events+leases", "types of each additional cluster of etcd-split; + joins types")
)

// startEtcdCluster starts members that are tuned for throughput: rare garbage collections and Raft
// snapshots, no quota in reach, and no logging of slow requests.
func (s *system) startEtcdCluster(b *testing.B) (endpoints []string) {
	firstPort := harness.ReservePorts(b, 2*etcdMemberCount)
	certificateDirectory, scheme := s.createEtcdCertificates(b), "http://"
	if *isTLSEnabled {
		scheme = "https://"
	}
	formatURL := func(offset int) string { return scheme + harness.FormatLoopbackAddress(firstPort+offset) }
	var members []string
	for index := range etcdMemberCount {
		members = append(members, fmt.Sprintf("m%d=%s", index, formatURL(etcdMemberCount+index)))
		endpoints = append(endpoints, harness.FormatLoopbackAddress(firstPort+index))
	}
	for index := range etcdMemberCount {
		directory, clientURL, peerURL := filepath.Join(b.TempDir(), "data"), formatURL(index), formatURL(etcdMemberCount+index)
		argv := slices.Concat([]string{"env"}, strings.Fields(*etcdEnvironment), []string{
			harness.FindProgram(b, "etcd"),
			"--name", fmt.Sprint("m", index), "--data-dir", directory, "--initial-cluster", strings.Join(members, ","),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--quota-backend-bytes", "68719476736", "--snapshot-count", "100000", "--log-level", "error",
			"--warning-apply-duration", "1m", "--warning-unary-request-duration", "1m",
		}, listTLSFlags(certificateDirectory, "node-1"), strings.Fields(*etcdFlags))
		s.addServer(b, s.cpus, directory, argv).endpoint = endpoints[index]
	}
	leader := s.waitForEtcdLeader(b, endpoints)
	if *etcdLeaderOnly {
		return []string{leader}
	}
	return endpoints
}

// waitForEtcdLeader returns the endpoint of the leader once it serves reads.
func (s *system) waitForEtcdLeader(b *testing.B, endpoints []string) string {
	client, ctx := s.newClient(b, endpoints), harness.NewContext(b)
	harness.WaitUntil(b, "etcd has a leader", func() error {
		_, err := client.Get(ctx, "health")
		return err
	})
	for _, endpoint := range endpoints {
		status, err := client.Status(ctx, endpoint)
		require.NoError(b, err)
		if status.Leader == status.Header.MemberId {
			return endpoint
		}
	}
	b.Fatalf("none of %q is the leader", endpoints)
	return ""
}
