package compare

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/metrics"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

// system is a running store under comparison.
type system struct {
	name      string
	endpoints []string
	routes    []workload.Route
	pids      []int
	isKshard  bool
	// peakRate is the last result of the rate search, and the start of the next.
	peakRate float64
	// missCounts holds the number of trials of the current search that missed the SLO, by getRateKey.
	missCounts map[string]int
}

// startSystem starts "etcd", "etcd-split", "kshard", or "NAME=PATH" for another kshard binary.
func startSystem(b *testing.B, specification string) *system {
	name, binary, hasBinary := strings.Cut(specification, "=")
	s := &system{name: name, peakRate: *etcdRate, missCounts: map[string]int{}}
	switch {
	case hasBinary || name == "kshard":
		s.startKshard(b, binary)
	case name == "etcd":
		s.endpoints = s.startEtcdCluster(b)
	case name == "etcd-split":
		s.endpoints = s.startEtcdCluster(b)
		for types := range strings.SplitSeq(*etcdSplit, ",") {
			s.routes = append(s.routes, workload.Route{Types: strings.Split(types, "+"), Endpoints: s.startEtcdCluster(b)})
		}
	default:
		b.Fatalf("unknown system %q: expected etcd, etcd-split, kshard or NAME=PATH", specification)
	}
	return s
}

func getLauncher() []string { return []string{"taskset", "-c", *serverCPUs} }

// startKshard keeps every default but the retention. With the default, no history would be discarded
// within a trial, and kshard would not pay for compaction.
func (s *system) startKshard(b *testing.B, binary string) {
	cluster := harness.StartCluster(b, harness.ClusterOptions{Binary: binary, Launcher: getLauncher(), Flags: []string{"--min-retention", "0"}})
	s.endpoints, s.isKshard, s.peakRate = cluster.Endpoints, true, *kshardRate
	for _, node := range cluster.GetStatus(b).Nodes {
		s.pids = append(s.pids, node.PID)
	}
}

// newConfig returns the reference load, without rates. etcd never compacts, which favours it: its
// compaction visits every key, so at the interval of a short trial it would never stop.
func (s *system) newConfig() workload.Config {
	config := workload.NewConfig(0)
	config.Endpoints, config.Routes, config.ServerPIDs = s.endpoints, s.routes, s.pids
	config.Dataset.ObjectCount, config.KeysOnlySnapshots, config.StrictRevisions = *objectCount, true, s.isKshard
	config.Warmup, config.Duration, config.CompactInterval = *warmup, *duration, 0
	config.Seed = uint64(time.Now().UnixNano())
	if s.isKshard {
		config.CompactInterval, config.ExternalCompaction = *duration/3, true
	}
	return config
}

// waitUntilIdle waits for the system's background work to end, so that it does not disturb the next.
func (s *system) waitUntilIdle(b *testing.B) {
	const idleCores = 0.4
	readCPUSeconds := func() (total float64) {
		for _, pid := range s.pids {
			seconds, err := metrics.ReadCPUSeconds(pid)
			require.NoError(b, err)
			total += seconds
		}
		return total
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		before := readCPUSeconds()
		if time.Sleep(time.Second); readCPUSeconds()-before < idleCores {
			return
		}
	}
	fmt.Fprintf(os.Stderr, "%s is still busy after a minute\n", s.name)
}
