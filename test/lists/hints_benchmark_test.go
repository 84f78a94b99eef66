package lists

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/test/harness"
)

// hintBenchmark is a cluster with 100 pods for each node and for each value of the label "group".
type hintBenchmark struct {
	*testing.B
	cluster             *harness.Cluster
	clients             []*clientv3.Client
	podCount, nodeCount int
}

const benchmarkNamespaceCount, podsPerNode = 400, 100

func getPodKey(index int) string {
	return fmt.Sprintf("%spod-%07d", getNamespacePrefix(index/7%benchmarkNamespaceCount), index)
}

// startHintBenchmark loads 40,000 pods, or 4 million with harness.IsFullSize.
func startHintBenchmark(b *testing.B, flags ...string) *hintBenchmark {
	h := &hintBenchmark{B: b, podCount: 40_000}
	if harness.IsFullSize() {
		h.podCount = 4_000_000
	}
	h.nodeCount = h.podCount / podsPerNode
	h.cluster = harness.StartCluster(b, harness.ClusterOptions{ShardCount: 10, GatewayCount: 4, Flags: flags})
	var boundaries []string
	for part := 1; part < 8; part++ {
		boundaries = append(boundaries, getNamespace(part*benchmarkNamespaceCount/8))
	}
	h.cluster.SplitPrefix(b, podsPrefix, boundaries...)
	for _, endpoint := range slices.Repeat(h.cluster.Endpoints, 4) {
		h.clients = append(h.clients, harness.NewClient(b, []string{endpoint}))
	}
	h.measure(fmt.Sprintf("load of %d bytes a pod", len(encodePod(0, 0))), h.loadPods)
	return h
}

// BenchmarkHints measures filters without an index. Run it with -benchtime 1x.
func BenchmarkHints(b *testing.B) {
	h := startHintBenchmark(b)
	for run := range 3 {
		h.measure("list by label", func() string { return h.listGroup(run) })
	}
	h.measure("reads alone", func() string { return h.readDuring(func() { time.Sleep(2 * time.Second) }) })
	h.measure("reads beside 4 lists", func() string {
		return h.readDuring(func() { runParallel(4, func(group int) { h.listGroup(group) }) })
	})
	h.measureWatches()
}

func runParallel(count int, run func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { run(index) })
	}
	group.Wait()
}

// sumCPUSeconds returns the CPU time of all nodes with role.
func (h *hintBenchmark) sumCPUSeconds(status harness.Status, role string) (seconds float64) {
	const userTimeField, ticksPerSecond = 13, 100
	for _, node := range status.GetNodesWithRole(role) {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.PID))
		require.NoError(h, err)
		for _, field := range strings.Fields(string(content))[userTimeField:][:2] {
			ticks, _ := strconv.ParseFloat(field, 64)
			seconds += ticks / ticksPerSecond
		}
	}
	return seconds
}

func (h *hintBenchmark) measure(name string, run func() string) {
	status := h.cluster.GetStatus(h)
	gateway, storage, start := h.sumCPUSeconds(status, "gateway"), h.sumCPUSeconds(status, "storage"), time.Now()
	details := run()
	fmt.Printf("%s: %.2f s, CPU s: gateways %.2f, storage %.2f %s\n", name, time.Since(start).Seconds(),
		h.sumCPUSeconds(status, "gateway")-gateway, h.sumCPUSeconds(status, "storage")-storage, details)
}

func (h *hintBenchmark) putPod(index int) (revision int64, err error) {
	response, err := h.clients[index%len(h.clients)].Put(h.Context(), getPodKey(index), encodePod(index%h.nodeCount, index*7%h.nodeCount))
	if err != nil {
		return 0, err
	}
	return response.Header.Revision, nil
}

func (h *hintBenchmark) loadPods() string {
	const writerCount = 2000
	runParallel(writerCount, func(writer int) {
		for index := writer; index < h.podCount; index += writerCount {
			if _, err := h.putPod(index); !assert.NoError(h, err) {
				return
			}
		}
	})
	return ""
}

func (h *hintBenchmark) listGroup(group int) string {
	pods, _ := listPages(h, h.clients[0], newPodsRequest(newGroupHint(group), 0, 500))
	assert.Len(h, pods, podsPerNode)
	for _, pod := range pods {
		assert.Equal(h, fmt.Sprint(group), decodePod(pod.Value).Labels["group"])
	}
	return ""
}

func formatLatencies(latencies []time.Duration) string {
	slices.Sort(latencies)
	getQuantile := func(percent int) time.Duration {
		return latencies[(len(latencies)-1)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("(%d: p50 %v, p99 %v, max %v)", len(latencies), getQuantile(50), getQuantile(99), getQuantile(100))
}

// readDuring returns the latencies of point reads through the gateway of the lists, while run runs.
func (h *hintBenchmark) readDuring(run func()) string {
	ctx, cancel := context.WithCancel(h.Context())
	go func() { run(); cancel() }()
	var latencies []time.Duration
	for index := 0; ctx.Err() == nil; index += 7919 {
		start := time.Now()
		response, err := h.clients[0].Get(h.Context(), getPodKey(index%h.podCount))
		require.NoError(h, err)
		require.Len(h, response.Kvs, 1)
		latencies = append(latencies, time.Since(start))
	}
	return formatLatencies(latencies)
}

const writeRate, writeCount = 2000, 20_000

type podWrite struct {
	node     int
	revision int64
}

// writePods updates count pods at writeRate.
func (h *hintBenchmark) writePods(count int) []podWrite {
	var writers errgroup.Group
	writes, start := make([]podWrite, count), time.Now()
	for index := range count {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / writeRate)))
		writers.Go(func() (err error) {
			pod := index * 7919 % h.podCount
			writes[index].node = pod % h.nodeCount
			writes[index].revision, err = h.putPod(pod)
			return err
		})
	}
	require.NoError(h, writers.Wait())
	return writes
}

// watchNodes opens a watch for each of the first watchCount nodes, on one stream for each gateway. The result waits until each watch has reached
// the present, and returns the age of each event at its arrival.
func (h *hintBenchmark) watchNodes(watchCount int, getStartRevision func(node int) int64) (finish func() []time.Duration) {
	ctx, cancel := context.WithCancel(h.Context())
	streamCount := len(h.cluster.Endpoints)
	ages, finishing := make([][]time.Duration, streamCount), make(chan struct{})
	var created, finished sync.WaitGroup
	created.Add(watchCount)
	for index := range streamCount {
		stream := openWatchStream(ctx, h, h.clients[index])
		go func() {
			for node := index; node < watchCount; node += streamCount {
				assert.NoError(h, stream.Send(newPodsWatch(int64(node+1), newNodeHint(node), getStartRevision(node))))
			}
			for <-finishing; stream.Send(progressRequest) == nil; {
				time.Sleep(100 * time.Millisecond)
			}
		}()
		finished.Go(func() {
			for response, err := stream.Recv(); assert.NoError(h, err) && assert.False(h, response.Canceled) && response.WatchId >= 0; response, err = stream.Recv() {
				if response.Created {
					created.Done()
				}
				for _, event := range response.Events {
					pod := decodePod(event.Kv.Value)
					assert.Equal(h, formatNodeName(int(response.WatchId-1)), pod.Spec.NodeName)
					writeTime, _ := strconv.ParseInt(pod.Name, 10, 64)
					ages[index] = append(ages[index], time.Since(time.Unix(0, writeTime)))
				}
			}
		})
	}
	created.Wait()
	return func() []time.Duration {
		defer cancel()
		close(finishing)
		finished.Wait()
		return slices.Concat(ages...)
	}
}

func (h *hintBenchmark) measureWatches() {
	// The first writes also move the pods of a small cluster to these nodes.
	h.nodeCount = 40_000
	h.measure("writes without watches", func() string { h.writePods(writeCount); return "" })
	// The gateways then receive and parse all events, but send almost none.
	finish := h.watchNodes(len(h.cluster.Endpoints), func(int) int64 { return 0 })
	h.measure("writes with one node watch on each gateway", func() string { h.writePods(writeCount); finish(); return "" })
	finish = h.watchNodes(h.nodeCount, func(int) int64 { return 0 })
	h.measure(fmt.Sprint("writes with ", h.nodeCount, " node watches"), func() string {
		h.writePods(writeCount)
		ages := finish()
		require.Len(h, ages, writeCount)
		return formatLatencies(ages)
	})
}

// BenchmarkNodeReplays resumes the watches of nodes within 30 s of writes, with and without their index. Run it with -benchtime 1x.
func BenchmarkNodeReplays(b *testing.B) {
	h := startHintBenchmark(b)
	writes := h.writePods(3 * writeCount)
	getStartRevision := func(node int) int64 { return writes[node*7919%len(writes)].revision }
	for _, index := range []string{"with", "without"} {
		// Each stream needs a watch.
		for _, watchCount := range slices.Repeat([]int{len(h.cluster.Endpoints), h.nodeCount / 40, h.nodeCount / 4}, 3) {
			expectedCount := 0
			for _, write := range writes {
				if write.node < watchCount && write.revision >= getStartRevision(write.node) {
					expectedCount++
				}
			}
			time.Sleep(time.Second) // The gateways close their topics.
			h.measure(fmt.Sprintf("%d watches %s the index", watchCount, index), func() string {
				require.Len(h, h.watchNodes(watchCount, getStartRevision)(), expectedCount)
				return fmt.Sprint(expectedCount, " events")
			})
		}
		h.cluster.RequireSubcommand(h, "index", "remove", "pods", "--field", "spec.nodeName")
	}
}
