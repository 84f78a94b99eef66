package compare

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/bench/metrics"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

// The measures of this file run the mix at the system's peak rate: the result of an earlier peak
// measure, or else -etcd-rate or -kshard-rate.

// leaseKey is in the type with the most writes.
const leaseKey = "/registry/leases/kube-node-lease/node"

var sustainedSeconds = flag.Int("sustained-seconds", 60, "length of the measured window of the compaction measure")

// measureLeaderKill kills the leader of the leases one second into the window.
func (s *system) measureLeaderKill(b *testing.B) figures {
	leader := s.findLeader(b)
	report := s.runTrialWithAction(b, "leader kill", s.newMixConfig(s.peakRate), func(func()) {
		time.Sleep(time.Second)
		leader.process.Kill()
	})
	leader.start(b)
	s.waitUntilReplicated(b, leader)
	s.waitUntilIdle(b)
	return s.getDisturbanceFigures("kill: ", report)
}

// measureSnapshot replaces the disk of a server. The window lasts from that server's start until it
// has received and installed its snapshots.
func (s *system) measureSnapshot(b *testing.B) figures {
	var replaced *server
	if s.isKshard() {
		// Every storage node leads some shards. It transfers them when it stops.
		replaced = s.findLeader(b)
		replaced.process.Stop(b)
	} else {
		leader := s.findLeader(b)
		replaced = s.servers[(slices.Index(s.servers, leader)+1)%etcdMemberCount]
		replaced.process.Kill()
		s.replaceEtcdMember(b, leader, replaced)
	}
	require.NoError(b, os.RemoveAll(replaced.dataDirectory))
	config := s.newMixConfig(s.peakRate)
	config.Duration = harness.Timeout
	config.Endpoints = slices.DeleteFunc(slices.Clone(s.endpoints), func(endpoint string) bool { return endpoint == replaced.endpoint })
	report := s.runTrialWithAction(b, "snapshot", config, func(endWindow func()) {
		replaced.start(b)
		s.waitUntilReplicated(b, replaced)
		endWindow()
	})
	s.waitUntilIdle(b)
	result := s.getDisturbanceFigures("snapshot: ", report)
	result["snapshot: s"] = report.MeasuredSeconds
	return result
}

func (s *system) getDisturbanceFigures(prefix string, report *workload.Report) figures {
	result := getTailLatencies(prefix, report, sloOperations...)
	result[prefix+"operations/s"] = s.peakRate
	for _, operation := range report.Operations {
		result[prefix+"failed operations"] += float64(operation.ErrorCount)
	}
	return result
}

func (s *system) findLeader(b *testing.B) *server {
	require.False(b, *isTLSEnabled, "-tls does not support this measure")
	if !s.isKshard() {
		endpoint := s.waitForEtcdLeader(b, s.endpoints)
		return s.servers[slices.IndexFunc(s.servers, func(candidate *server) bool { return candidate.endpoint == endpoint })]
	}
	nodeID := s.cluster.WaitForLeader(b, s.cluster.GetStatus(b).GetShardIDsOfKeys(leaseKey)[0])
	return s.servers[slices.IndexFunc(s.servers, func(candidate *server) bool { return candidate.nodeID == nodeID })]
}

// replaceEtcdMember gives the stopped member a new identity, without which it cannot start on an empty disk.
func (s *system) replaceEtcdMember(b *testing.B, leader, replaced *server) {
	client, ctx := s.newClient(b, []string{leader.endpoint}), harness.NewContext(b)
	list, err := client.MemberList(ctx)
	require.NoError(b, err)
	for _, member := range list.Members {
		if strings.HasSuffix(member.ClientURLs[0], replaced.endpoint) {
			// etcd refuses either change until its members have been connected for 5 s.
			harness.WaitUntil(b, "etcd removes the member", func() error { _, err := client.MemberRemove(ctx, member.ID); return err })
			harness.WaitUntil(b, "etcd adds the member", func() error { _, err := client.MemberAdd(ctx, member.PeerURLs); return err })
		}
	}
	replaced.argv = append(replaced.argv, "--initial-cluster-state", "existing")
}

// waitUntilReplicated waits until the restarted server is a full member of its groups again.
func (s *system) waitUntilReplicated(b *testing.B, restarted *server) {
	const checkInterval = 200 * time.Millisecond
	if !s.isKshard() {
		client := s.newClient(b, []string{restarted.endpoint})
		restarted.process.WaitUntil(b, "the etcd member serves reads", func() error {
			ctx, cancel := context.WithTimeout(b.Context(), checkInterval)
			defer cancel()
			_, err := client.Get(ctx, leaseKey, clientv3.WithCountOnly())
			return err
		})
		return
	}
	restarted.process.WaitUntil(b, "every shard has all its replicas", func() error {
		time.Sleep(checkInterval) // Each check starts a process on the generator's CPUs.
		status, err := s.cluster.FetchStatus(b.Context())
		for _, problem := range status.Problems {
			if strings.HasPrefix(problem.Description, "shard") {
				return errors.New(problem.Description)
			}
		}
		return err
	})
}

// measureCompaction runs a long window with history compaction, for etcd too. It reports the quarter
// of the seconds in which the servers wrote the most to disk apart from the other seconds. The logs
// grow at a constant rate, so the difference is flushes and compactions.
func (s *system) measureCompaction(b *testing.B) figures {
	type second struct {
		writtenBytes float64
		mutex        sync.Mutex
		latencies    map[string][]time.Duration
	}
	seconds := make([]*second, *sustainedSeconds)
	for index := range seconds {
		seconds[index] = &second{latencies: map[string][]time.Duration{}}
	}
	config := s.newMixConfig(s.peakRate)
	config.Duration = time.Duration(len(seconds)) * time.Second
	config.CompactInterval, config.ExternalCompaction = config.Duration/3, true
	config.OnLatency = func(operation string, intendedOffset, latency time.Duration) {
		current := seconds[intendedOffset/time.Second]
		current.mutex.Lock()
		defer current.mutex.Unlock()
		current.latencies[operation] = append(current.latencies[operation], latency)
	}
	s.runTrialWithAction(b, "compaction", config, func(func()) {
		ticks, previous := time.Tick(time.Second), s.readWrittenBytes(b)
		for _, current := range seconds {
			<-ticks
			total := s.readWrittenBytes(b)
			current.writtenBytes, previous = total-previous, total
		}
	})
	slices.SortFunc(seconds, func(a, b *second) int { return cmp.Compare(b.writtenBytes, a.writtenBytes) })
	result := figures{"compaction: operations/s": s.peakRate}
	for prefix, group := range map[string][]*second{"heavy compaction: ": seconds[:len(seconds)/4], "light compaction: ": seconds[len(seconds)/4:]} {
		for _, operation := range sloOperations {
			var histogram metrics.Histogram
			for _, current := range group {
				for _, latency := range current.latencies[operation] {
					histogram.Record(latency)
				}
			}
			result.addTailLatencies(prefix+operation, histogram.Summarize())
		}
		for _, current := range group {
			result[prefix+"MiB/s"] += current.writtenBytes / float64(len(group)<<20)
		}
	}
	return result
}

func (s *system) readWrittenBytes(b *testing.B) (total float64) {
	for _, pid := range s.listPIDs() {
		total += readNumber(b, fmt.Sprintf("/proc/%d/io", pid), `\nwrite_bytes: (\d+)`)
	}
	return total
}
