package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() { scenarios["many-watches"] = checkManyWatches }

// latencyProbe measures sequential puts of one key of PROBE_TYPE, on a connection of its own. With PROBE_LISTS=1, a list follows each put.
type latencyProbe struct {
	mutex                     sync.Mutex
	recentLatency, maxLatency time.Duration
	callCount, errorCount     int
}

func startLatencyProbe(gatewayID int) *latencyProbe {
	p, client := &latencyProbe{}, newClient(getEndpoint(gatewayID))
	prefix := "/registry/" + cmp.Or(os.Getenv("PROBE_TYPE"), "secrets") + "/probe/"
	go func() {
		for ; ; time.Sleep(20 * time.Millisecond) {
			putTime := time.Now()
			ctx, cancel := context.WithTimeout(context.Background(), 12*time.Second)
			_, err := client.Put(ctx, prefix+"key", "value")
			if err == nil && os.Getenv("PROBE_LISTS") == "1" {
				_, err = client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithLimit(500))
			}
			cancel()
			p.mutex.Lock()
			p.recentLatency, p.maxLatency = max(p.recentLatency, time.Since(putTime)), max(p.maxLatency, time.Since(putTime))
			if p.callCount++; err != nil {
				if p.errorCount++; p.errorCount < 4 {
					printLog("probe of gateway %d: %v", gatewayID, err)
				}
			}
			p.mutex.Unlock()
		}
	}()
	return p
}

func (p *latencyProbe) takeRecentLatency() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer func() { p.recentLatency = 0 }()
	return p.recentLatency.Round(time.Millisecond)
}

// startTwoShards starts coordinators 1 to 3, STORAGE_COUNT storage nodes, and gateways up to ID 11.
// Shard 1 has the Secrets, and shard 2 the ConfigMaps and Pods. It returns the nodes of shard 2.
func startTwoShards() (*cluster, []int) {
	storageCount := getParameter("STORAGE_COUNT", 6)
	c := startCluster(2, slices.Concat(slices.Repeat([]nodeOptions{{"coordinator", 256}}, 3),
		slices.Repeat([]nodeOptions{{"storage", getParameter("STORAGE_MIB", 1024)}}, storageCount),
		slices.Repeat([]nodeOptions{{"gateway", getParameter("GATEWAY_MIB", 2048)}}, 8-storageCount)), "balancer: false")
	for index, typeName := range []string{"secrets", "configmaps", "pods"} {
		_, err := c.runAdminCommand("move", "/registry/"+typeName+"/", "--to", strconv.Itoa(min(index+1, 2)))
		checkSetup(err, "move "+typeName)
	}
	shards := c.readStatus().Shards
	printLog("shards: %v", shards)
	return c, shards[len(shards)-1].Replicas
}

func newWatchRequest(index int) *pb.WatchCreateRequest {
	request := &pb.WatchCreateRequest{ProgressNotify: os.Getenv("PROGRESS") == "1", PrevKv: true}
	prefix := "/registry/configmaps/"
	switch os.Getenv("WATCH_KIND") {
	case "key":
		request.Key = fmt.Appendf(nil, "%sns%d/name%d%s", prefix, index%1000, index, strings.Repeat("x", getParameter("KEY_PADDING", 0)))
		return request
	case "namespace":
		prefix = fmt.Sprintf("%sns%d/", prefix, index)
	case "subdirectory":
		prefix = fmt.Sprintf("%sload/directory%d/", prefix, index)
	case "filtered":
		request.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}
	}
	request.Key, request.RangeEnd = []byte(prefix), []byte(prefix[:len(prefix)-1]+"0")
	return request
}

// checkManyWatches runs the comma-separated STEPS. A number waits for that many seconds.
func checkManyWatches() {
	c, nodeIDs := startTwoShards()
	var peaks []*atomic.Int64
	for _, node := range c.nodes[4:] {
		peaks = append(peaks, node.monitorMemory(4000))
	}
	probes, client := []*latencyProbe{startLatencyProbe(10), startLatencyProbe(11)}, newClient(getEndpoint(11))
	first, err := client.Put(context.Background(), "/registry/configmaps/load/first", "value")
	checkSetup(err, "put the first key")
	var createdCount, canceledCount, eventCount, writeCount atomic.Int64
	var closeWatches []context.CancelFunc
	openWatches := func(startRevision, revisionStep int64) {
		const streamCount = 20
		ctx, cancel := context.WithCancel(context.Background())
		closeWatches = append(closeWatches, cancel)
		for streamIndex := range streamCount {
			stream, err := pb.NewWatchClient(newClient(getEndpoint(10 - streamIndex%getParameter("GATEWAY_COUNT", 1))).ActiveConnection()).Watch(ctx)
			checkSetup(err, "open a watch stream")
			go func() {
				// Like clientv3, this sends each create after the response to the previous one.
				for index, isCreated := streamIndex, true; ; {
					if isCreated && index < getParameter("WATCH_COUNT", 90000) {
						request := newWatchRequest(index)
						request.StartRevision, index = startRevision-revisionStep*int64(index*7919%getParameter("WATCH_COUNT", 90000)), index+streamCount
						_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
					}
					response, err := stream.Recv()
					if err != nil {
						if ctx.Err() == nil && streamIndex == 0 {
							printLog("watch stream: %v", err)
						}
						return
					}
					eventCount.Add(int64(len(response.Events)))
					if isCreated = response.Created; response.Canceled {
						canceledCount.Add(1)
					} else if isCreated {
						createdCount.Add(1)
					}
				}
			}()
		}
	}
	for step := range strings.SplitSeq(os.Getenv("STEPS"), ",") {
		seconds, err := strconv.Atoi(step)
		if err == nil {
			time.Sleep(time.Duration(seconds) * time.Second)
			var peakMiB []int64
			for _, peak := range peaks {
				peakMiB = append(peakMiB, peak.Load())
			}
			printLog("slowest put %v and %v; %d watches, %d canceled, %d events, %d writes; peak MiB %v", probes[0].takeRecentLatency(), probes[1].takeRecentLatency(),
				createdCount.Load(), canceledCount.Load(), eventCount.Load(), writeCount.Swap(0), peakMiB)
			continue
		}
		switch printLog("%s", step); step {
		case "watch-type":
			watchType(10)
		case "watch":
			openWatches(0, 0)
		case "resume":
			openWatches(first.Header.Revision, 0)
		case "advance":
			runInParallel(500, getParameter("WATCH_COUNT", 90000), func(index int) {
				_, err := client.Put(context.Background(), fmt.Sprint("/registry/secrets/load/key", index%1000), "value")
				checkSetup(err, "put a Secret")
			})
		case "resume-distinct":
			openWatches(first.Header.Revision+int64(getParameter("WATCH_COUNT", 90000)), 1)
		case "close":
			for _, cancel := range closeWatches {
				cancel()
			}
		case "put":
			_, err = client.Put(context.Background(), "/registry/configmaps/load/first", "value")
			checkSetup(err, "put a key")
		case "write":
			stepTime := time.Now()
			go runInParallel(getParameter("WRITER_COUNT", 200), 1<<40, func(index int) {
				time.Sleep(time.Until(stepTime.Add(time.Duration(index) * time.Second / time.Duration(getParameter("WRITE_RATE", 1e6)))))
				if _, err := client.Put(context.Background(), fmt.Sprint("/registry/configmaps/load/key", index%10000), "value"); err == nil {
					writeCount.Add(1)
				}
			})
		case "write-watched":
			go runInParallel(200, getParameter("WATCH_COUNT", 90000), func(index int) {
				if _, err := client.Put(context.Background(), string(newWatchRequest(index).Key), "value"); err == nil {
					writeCount.Add(1)
				}
			})
		case "kill0", "kill1", "kill2":
			c.nodes[nodeIDs[step[4]-'0']].killAndWait()
		case "pause0":
			c.nodes[nodeIDs[0]].sendSignal(syscall.SIGSTOP)
		case "restart":
			for _, id := range nodeIDs {
				if c.nodes[id].sendSignal(syscall.SIGCONT); c.nodes[id].hasExited.Load() {
					c.startNode(id)
					peaks[id-4] = c.nodes[id].monitorMemory(4000)
				}
			}
		case "move":
			_, err = c.runAdminCommand("move", "/registry/configmaps/", "--to", "1")
			checkSetup(err, "move configmaps")
		default:
			failSetup("unknown step %q", step)
		}
	}
	for index, peak := range peaks {
		if limit := c.options[index+3].memoryMiB; peak.Load() > int64(limit) {
			reportResult(false, fmt.Sprint("at most ", limit, " MiB"), "%d MiB on node %d", peak.Load(), index+4)
		}
	}
	probes[0].mutex.Lock()
	probes[1].mutex.Lock()
	latency, errorCount := max(probes[0].maxLatency, probes[1].maxLatency), probes[0].errorCount+probes[1].errorCount
	reportResult(latency < 2*time.Second && errorCount == 0, "puts on the other shard succeed within 2 s", "%d failed, and the slowest took %v", errorCount, latency)
}

func watchType(gatewayID int) {
	stream, err := pb.NewWatchClient(newClient(getEndpoint(gatewayID)).ActiveConnection()).Watch(context.Background())
	checkSetup(err, "open a watch stream")
	request := &pb.WatchCreateRequest{Key: []byte("/registry/configmaps/"), RangeEnd: []byte("/registry/configmaps0")}
	checkSetup(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}), "watch the type")
	go func() {
		for err == nil {
			_, err = stream.Recv()
		}
	}()
}
