package apitier

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/metrics"
	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

var (
	podCount         = flag.Int("pods", 100_000, "number of pods, a multiple of 200")
	nodeCount        = flag.Int("nodes", 1000, "number of nodes, each of which watches its pods")
	volumeCount      = flag.Int("volumes", 0, "number of PersistentVolumes")
	serverCount      = flag.Int("servers", 4, "API servers of each system")
	shardCount       = flag.Int("shards", 8, "shards that hold pods")
	replicaCount     = flag.Int("replicas", 3, "replicas of each shard")
	writeRate        = flag.Int("write-rate", 2000, "pod writes per second during watches")
	duration         = flag.Duration("duration", 10*time.Second, "length of each timed phase")
	systemNames      = flag.String("systems", "kshard,cache,no-cache", "kshard-apiserver, and kube-apiserver with and without its watch cache")
	measureNames     = flag.String("measures", "lists,scans,requests,watches,restart,crash,authorizer", "measures besides start and idle memory")
	profileDirectory = flag.String("profile-directory", "", "directory for a CPU profile of the first server in the measures requests and watches")
)

// system is the API servers of one kind.
type system struct {
	b            *testing.B
	name         string
	dataset      *dataset
	controlPlane *kube.ControlPlane
	servers      []*kube.APIServer
	storePIDs    []int
}

func isSelected(measure string) bool {
	return slices.Contains(strings.Split(*measureNames, ","), measure)
}

func BenchmarkAPITier(b *testing.B) {
	require.True(b, *podCount > 0 && *podCount%(2*listLength) == 0, "-pods must be a positive multiple of %d", 2*listLength)
	require.True(b, *nodeCount >= 2 && *nodeCount <= *podCount/2, "-nodes must be between 2 and half of -pods")
	cluster := harness.StartCluster(b, harness.ClusterOptions{
		ShardCount: *shardCount + 1, GatewayCount: 2, StorageNodeCount: *replicaCount, Flags: []string{"--balancer=false", "--replicas=" + strconv.Itoa(*replicaCount)},
	})
	var boundaries []string
	for index := 1; index < *shardCount; index++ {
		boundaries = append(boundaries, formatNamespace(index*namespaceCount / *shardCount))
	}
	cluster.SplitPrefix(b, "pods", boundaries...)
	cluster.RequireSubcommand(b, "index", "add", "pods", "--label", "app")
	data, controlPlane := &dataset{}, kube.NewControlPlane(b, cluster.Endpoints)
	for range 8 {
		data.clients = append(data.clients, harness.NewClient(b, cluster.Endpoints))
	}
	nodeNames := make([]string, *nodeCount)
	for index := range nodeNames {
		nodeNames[index] = formatNodeName(index)
	}
	controlPlane.AddNodeUsers(b, nodeNames)
	controlPlane.Version = kube.KshardAPIServer
	server := controlPlane.StartAPIServer(b)
	data.createTemplate(b, server)
	server.Kill()
	fmt.Printf("load: %d pods of %d bytes on %d nodes in %.0f s\n", *podCount, data.podTemplate.Size(), *nodeCount, measureSeconds(func() { data.loadObjects(b) }))

	controlPlane.PolicyFlags = kube.NodePolicyFlags
	var storePIDs []int
	for _, node := range cluster.GetStatus(b).Nodes {
		storePIDs = append(storePIDs, node.PID)
	}
	for name := range strings.SplitSeq(*systemNames, ",") {
		require.Contains(b, []string{"kshard", "cache", "no-cache"}, name, "-systems")
		b.Run(name, func(b *testing.B) {
			(&system{b: b, name: name, dataset: data, controlPlane: controlPlane, storePIDs: storePIDs}).runMeasures()
		})
	}
}

func (s *system) runMeasures() {
	s.controlPlane.Version = kube.NewestVersion
	if s.name == "kshard" {
		s.controlPlane.Version = kube.KshardAPIServer
	}
	startServer := func() *kube.APIServer {
		return s.controlPlane.StartAPIServer(s.b, "--watch-cache="+strconv.FormatBool(s.name == "cache"))
	}
	startSeconds := measureSeconds(func() { s.servers = append(s.servers, startServer()) })
	time.Sleep(*duration / 2)
	s.printResult("start", "ready in %.1f s, idle at %d MiB", startSeconds, s.getResidentMiB())
	if isSelected("lists") {
		s.measureIndexedLists()
	}
	if isSelected("scans") {
		s.measureScans()
	}
	if isSelected("requests") {
		s.measureRequests()
	}
	// Without its cache, kube-apiserver decodes each write once for each watch.
	if s.name == "no-cache" || !isSelected("watches") && !isSelected("authorizer") {
		return
	}
	s.servers = append(s.servers, make([]*kube.APIServer, *serverCount-1)...)
	var group sync.WaitGroup
	for index := 1; index < *serverCount; index++ {
		group.Go(func() { s.servers[index] = startServer() })
	}
	group.Wait()
	require.NotContains(s.b, s.servers, (*kube.APIServer)(nil))
	if isSelected("watches") {
		s.measureWatches()
	}
	// kube-apiserver loads the pods of all nodes at its start.
	if isSelected("authorizer") && s.name == "kshard" {
		s.measureAuthorizer()
	}
}

func (s *system) printResult(measure, format string, arguments ...any) {
	fmt.Printf("%s %s: %s\n", s.name, measure, fmt.Sprintf(format, arguments...))
}

// getResidentMiB returns the size of the largest server.
func (s *system) getResidentMiB() (size int) {
	for _, server := range s.servers {
		size = max(size, harness.GetResidentMiB(s.b, server.GetPID()))
	}
	return size
}

// measureCPU returns the CPU seconds that all API servers and all store nodes use during action.
func (s *system) measureCPU(action func()) (serverSeconds, storeSeconds float64) {
	var serverPIDs []int
	for _, server := range s.servers {
		serverPIDs = append(serverPIDs, server.GetPID())
	}
	sumSeconds := func(pids []int) (total float64) {
		for _, pid := range pids {
			seconds, err := metrics.ReadCPUSeconds(pid)
			require.NoError(s.b, err)
			total += seconds
		}
		return total
	}
	serverSeconds, storeSeconds = sumSeconds(serverPIDs), sumSeconds(s.storePIDs)
	action()
	return sumSeconds(serverPIDs) - serverSeconds, sumSeconds(s.storePIDs) - storeSeconds
}

// startProfile returns the function that waits for the profile, which covers -duration.
func (s *system) startProfile(measure string) (waitForProfile func()) {
	var group sync.WaitGroup
	if *profileDirectory != "" {
		group.Go(func() {
			profile, err := s.servers[0].Client.RESTClient().Get().AbsPath("/debug/pprof/profile").Param("seconds", strconv.Itoa(int(duration.Seconds()))).DoRaw(s.b.Context())
			if err == nil {
				err = os.WriteFile(filepath.Join(*profileDirectory, s.name+"-"+measure+".prof"), profile, 0o600)
			}
			if err != nil {
				s.b.Errorf("profile of %s: %v", measure, err)
			}
		})
	}
	return group.Wait
}

func measureSeconds(action func()) float64 {
	startTime := time.Now()
	action()
	return time.Since(startTime).Seconds()
}

// latencies is safe for concurrent use.
type latencies struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (l *latencies) addSample(sample time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, sample)
}

// takeSummary describes and removes the samples.
func (l *latencies) takeSummary() (summary string, count int) {
	l.mutex.Lock()
	samples := l.samples
	l.samples = nil
	l.mutex.Unlock()
	if len(samples) == 0 {
		return "n=0", 0
	}
	slices.Sort(samples)
	getMilliseconds := func(index int) float64 { return samples[index].Seconds() * 1000 }
	count = len(samples)
	return fmt.Sprintf("n=%d p50/p99/max %.0f/%.0f/%.0f ms", count, getMilliseconds(count/2), getMilliseconds(count*99/100), getMilliseconds(count-1)), count
}
