package compare

import (
	"crypto/tls"
	"flag"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/bench/metrics"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

var settleTimeout = flag.Duration("settle-timeout", time.Minute, "longest wait for a system's background work to end")

// system is a running store under comparison.
type system struct {
	name      string
	cpus      string
	endpoints []string
	routes    []workload.Route
	servers   []*server
	// peers are all systems of the comparison, including this one.
	peers []*system
	// tlsConfig is the clients' configuration, from the files in certificateDirectory. Both are zero without -tls.
	tlsConfig            *tls.Config
	certificateDirectory string
	// kshardBinary and cluster are zero for etcd. cluster only runs subcommands: servers owns the processes.
	kshardBinary string
	cluster      *harness.Cluster
	// controlGroups enforce -storage-memory-limit.
	controlGroups []*harness.MemoryControlGroup
	// peakRate is the last result of the rate search, and the start of the next.
	peakRate float64
	// missCounts holds the number of trials of the current search that missed the SLO, by getRateKey.
	missCounts map[string]int
}

// server is one process of a system.
type server struct {
	// nodeID is zero for etcd, and endpoint is empty for kshard.
	nodeID        uint64
	endpoint      string
	argv          []string
	dataDirectory string
	process       *harness.Process
}

// startSystem starts "etcd", "etcd-split", "kshard", or "NAME=PATH" for another kshard binary.
// index selects its entry of -server-cpus.
func startSystem(b *testing.B, index int, specification string) *system {
	name, binary, hasBinary := strings.Cut(specification, "=")
	cpuLists := strings.Fields(*serverCPUs)
	require.NotEmpty(b, cpuLists, "-server-cpus")
	s := &system{name: name, cpus: cpuLists[index%len(cpuLists)], peakRate: *etcdRate, missCounts: map[string]int{}}
	switch {
	case hasBinary:
		s.startKshard(b, binary)
	case name == "kshard":
		s.startKshard(b, harness.BuildKshard(b))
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
	for entry := range strings.FieldsSeq(*startRates) {
		if text, isOwn := strings.CutPrefix(entry, name+"="); isOwn {
			rate, err := strconv.ParseFloat(text, 64)
			require.NoError(b, err, "-start-rates")
			s.peakRate = rate
		}
	}
	return s
}

func (s *system) isKshard() bool { return s.kshardBinary != "" }

func (s *system) addServer(b *testing.B, cpus, dataDirectory string, argv []string) *server {
	added := &server{argv: append([]string{"taskset", "-c", cpus}, argv...), dataDirectory: dataDirectory}
	added.start(b)
	s.servers = append(s.servers, added)
	return added
}

func (s *server) start(b *testing.B) {
	s.process = harness.StartProcess(b, filepath.Join(b.TempDir(), "server.log"), s.argv...)
}

func (s *system) listPIDs() (pids []int) {
	for _, server := range s.servers {
		if !server.process.HasExited() {
			pids = append(pids, server.process.GetPID())
		}
	}
	return pids
}

func (s *system) newClient(b *testing.B, endpoints []string) *clientv3.Client {
	config := harness.NewClientConfig(endpoints)
	config.TLS = s.tlsConfig
	return harness.NewConfiguredClient(b, config)
}

// newConfig returns the reference load, without rates. etcd never compacts, which favours it: its
// compaction visits every key, so at the interval of a short trial it would never stop.
func (s *system) newConfig() workload.Config {
	config := workload.NewConfig(0)
	config.UseReferenceClients()
	config.Endpoints, config.Routes, config.ServerPIDs, config.TLS = s.endpoints, s.routes, s.listPIDs(), s.tlsConfig
	config.Dataset.ObjectCount, config.KeysOnlySnapshots, config.StrictRevisions = *objectCount, true, s.isKshard()
	if *valueSize > 0 {
		config.Dataset.ValueSize, config.Dataset.FixedValueSize = *valueSize, true
	}
	config.Warmup, config.Duration, config.CompactInterval = *warmup, *duration, 0
	config.Seed = uint64(time.Now().UnixNano())
	if s.isKshard() {
		config.CompactInterval, config.ExternalCompaction = *duration/3, true
	}
	return config
}

// waitUntilIdle waits for the system's background work to end, so that it does not disturb the next trial.
func (s *system) waitUntilIdle(b *testing.B) {
	const idleCores = 0.4
	readCPUSeconds := func() (total float64) {
		for _, pid := range s.listPIDs() {
			seconds, err := metrics.ReadCPUSeconds(pid)
			require.NoError(b, err)
			total += seconds
		}
		return total
	}
	for deadline := time.Now().Add(*settleTimeout); time.Now().Before(deadline); {
		before := readCPUSeconds()
		if time.Sleep(time.Second); readCPUSeconds()-before < idleCores {
			return
		}
	}
	fmt.Printf("%s is still busy after %s\n", s.name, *settleTimeout)
}
