package isolation

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/rovana-cloud/kshard/internal/server/config"
	"github.com/rovana-cloud/kshard/test/harness"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the heavy clients' start times, connections and keys")
	clientPattern   = flag.String("clients", "", "regular expression that selects heavy clients by name")
	loadDuration    = flag.Duration("duration", 20*time.Second, "duration of the load; the heavy clients start in its first half")
	childEndpoint   = flag.String("child-endpoint", "", "address of the gateway; the test sets it for its child process")
	isSingleProcess = flag.Bool("single-process", false, "run all heavy clients in the process of the ordinary client")
	memoryLimitMiB  = flag.Int("memory-limit-mib", 1024, "value of --memory-limit for each node, which a control group enforces")
)

// All clients use one type, and so one shard.
const (
	typePrefix     = "/registry/configmaps/"
	heavyPrefix    = typePrefix + "heavy/"
	largePrefix    = typePrefix + "large/"
	ordinaryPrefix = typePrefix + "ordinary/"

	smallKeyCount, largeKeyCount, ordinaryKeyCount = 10_000, 100, 200
)

var smallValue, mediumValue, largeValue = harness.GenerateValue(3000), harness.GenerateValue(100_000), harness.GenerateValue(1 << 20)

func getKey(prefix string, index int) []byte { return fmt.Appendf(nil, "%s%05d", prefix, index) }

func newListRequest(prefix string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix))}
}

// newUpdate returns the transaction with which an API server updates an object.
func newUpdate(key []byte, modRevision int64, value []byte) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: modRevision}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
	}
}

// newWatchRequest watches from key to the end of prefix.
func newWatchRequest(key []byte, prefix string, startRevision int64) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: key, RangeEnd: newListRequest(prefix).RangeEnd, StartRevision: startRevision, PrevKv: true,
	}}}
}

func putKeys(t *testing.T, client pb.KVClient, writerCount int, prefix string, keyCount int, value []byte) {
	group, ctx := errgroup.WithContext(harness.NewContext(t))
	group.SetLimit(writerCount)
	for index := range keyCount {
		group.Go(func() error {
			_, err := client.Put(ctx, &pb.PutRequest{Key: getKey(prefix, index), Value: value})
			return err
		})
	}
	require.NoError(t, group.Wait())
}

// getTerms returns the highest Raft term of each group.
func getTerms(t *testing.T, cluster *harness.Cluster) map[string]int {
	termsByShard := map[string]int{}
	file, err := config.Load(filepath.Join(cluster.Directory, "cluster.yaml"))
	require.NoError(t, err)
	for _, node := range file.Nodes {
		response, err := http.Get("http://" + node.MetricsAddress + "/metrics")
		require.NoError(t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		for _, match := range regexp.MustCompile(`(?m)^kshard_replica_term(\S+) (\d+)$`).FindAllStringSubmatch(string(text), -1) {
			term, err := strconv.Atoi(match[2])
			require.NoError(t, err)
			termsByShard[match[1]] = max(termsByShard[match[1]], term)
		}
	}
	require.NotEmpty(t, termsByShard)
	return termsByShard
}

// startCappedCluster returns a cluster whose nodes the kernel limits to limitMiB, and a connection to it.
func startCappedCluster(t *testing.T, limitMiB, writerCount int) (*harness.Cluster, *grpc.ClientConn) {
	cluster := harness.StartCluster(t, harness.ClusterOptions{
		ShardCount: 3, GatewayCount: 1, Flags: []string{"--balancer=false", fmt.Sprintf("--memory-limit=%dMiB", limitMiB)},
	})
	cluster.EnforceMemoryLimits(t, limitMiB)
	shared := harness.DialWithStaticWindows(t, cluster.Endpoints[0])
	putKeys(t, pb.NewKVClient(shared), writerCount, heavyPrefix, smallKeyCount, smallValue)
	putKeys(t, pb.NewKVClient(shared), writerCount, largePrefix, largeKeyCount, largeValue)
	putKeys(t, pb.NewKVClient(shared), writerCount, ordinaryPrefix, ordinaryKeyCount, smallValue)
	return cluster, shared
}

// runCallers runs, until ctx ends, the heavy clients that use the connection shared or, if that is nil, all others.
func runCallers(ctx context.Context, t *testing.T, endpoint string, shared *grpc.ClientConn) {
	var group sync.WaitGroup
	random := rand.New(rand.NewPCG(*seed, 0))
	for _, client := range heavyClients {
		if !regexp.MustCompile(*clientPattern).MatchString(client.name) {
			continue
		}
		connections := []*grpc.ClientConn{shared}
		hasOwnConnections := client.needsOwnConnection || random.IntN(2) == 0
		if hasOwnConnections {
			connections = make([]*grpc.ClientConn, 1+random.IntN(8))
		}
		for index := 0; hasOwnConnections && shared == nil && index < len(connections); index++ {
			connections[index] = harness.DialWithStaticWindows(t, endpoint)
		}
		startDelay := time.Duration(random.Int64N(int64(*loadDuration / 2)))
		for index := range client.callerCount {
			c := &caller{ctx, connections[index%len(connections)], rand.New(rand.NewPCG(*seed, random.Uint64()))}
			if hasOwnConnections != (shared == nil) {
				continue
			}
			group.Go(func() {
				for time.Sleep(startDelay); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					client.call(c)
				}
			})
		}
	}
	group.Wait()
}

// runHeavyClients returns after ctx has ended. It requires that no node has reached limitMiB.
//
// An API server has one connection for a type, so the clients with their own connections stand for other programs. They run
// in a child process, where their goroutines are not in the run queue of the ordinary client.
func runHeavyClients(ctx context.Context, t *testing.T, cluster *harness.Cluster, shared *grpc.ClientConn, limitMiB int) {
	nodes := cluster.GetStatus(t).Nodes
	var group sync.WaitGroup
	group.Go(func() {
		if *isSingleProcess {
			runCallers(ctx, t, cluster.Endpoints[0], nil)
			return
		}
		_, err := harness.RunCommand(t.Context(), os.Args[0], "-test.run=^TestHeavyClientsHarmNoOther$", "-child-endpoint="+cluster.Endpoints[0],
			fmt.Sprint("-seed=", *seed), "-clients="+*clientPattern, "-duration="+loadDuration.String())
		assert.NoError(t, err)
	})
	runCallers(ctx, t, cluster.Endpoints[0], shared)
	group.Wait()
	for _, node := range nodes {
		residentMiB := harness.GetPeakResidentMiB(t, node.PID)
		t.Logf("node %d %v peaked at %d MiB", node.ID, node.Roles, residentMiB)
		assert.Less(t, residentMiB, limitMiB)
	}
}

func TestHeavyClientsHarmNoOther(t *testing.T) {
	if *childEndpoint != "" {
		ctx, cancel := context.WithTimeout(t.Context(), *loadDuration)
		defer cancel()
		runCallers(ctx, t, *childEndpoint, nil)
		return
	}
	cluster, shared := startCappedCluster(t, *memoryLimitMiB, 200)
	terms := getTerms(t, cluster)
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), *loadDuration)
	defer cancel()
	startOrdinaryClient(ctx, t, &group, shared, t.Error)
	runHeavyClients(ctx, t, cluster, shared, *memoryLimitMiB)
	group.Wait()
	assert.Equal(t, terms, getTerms(t, cluster), "terms before and after the load")
}

// The Go scheduler of the client's process can delay a call beyond callTimeout. Every refusal and every wrong answer fails the test.
func TestHeavyClientsHarmNoOtherInTheirProcess(t *testing.T) {
	cluster, shared := startCappedCluster(t, *memoryLimitMiB, 200)
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), *loadDuration)
	defer cancel()
	startOrdinaryClient(ctx, t, &group, shared, t.Log)
	group.Go(func() { runCallers(ctx, t, cluster.Endpoints[0], shared) })
	runCallers(ctx, t, cluster.Endpoints[0], nil)
	group.Wait()
}

func TestNoNodeIsKilledUnderTheSmallestMemoryLimit(t *testing.T) {
	const limitMiB = 256
	cluster, shared := startCappedCluster(t, limitMiB, 50)
	ctx, cancel := context.WithTimeout(t.Context(), *loadDuration)
	defer cancel()
	runHeavyClients(ctx, t, cluster, shared, limitMiB)
	checkList := newListCheck(pb.NewKVClient(shared), newListRequest(ordinaryPrefix), ordinaryKeyCount)
	require.NoError(t, checkList(harness.NewContext(t)))
}
