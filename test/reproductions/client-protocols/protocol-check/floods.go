package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"
)

func init() { scenarios["call-floods"] = checkFlood }

const podPrefix = "/registry/pods/"

// createCalls returns one function for each kind of call. The client's key and TTLs depend on clientID.
func createCalls(c *client, clientID, pinnedRevision int64) map[string]func(context.Context) error {
	key, ttl := fmt.Appendf(nil, "/registry/type%d/default/key", clientID), &atomic.Int64{}
	return map[string]func(context.Context) error{
		"put": func(ctx context.Context) error { return getError(c.Put(ctx, &pb.PutRequest{Key: key})) },
		"get": func(ctx context.Context) error { return getError(c.Range(ctx, &pb.RangeRequest{Key: key})) },
		"list": func(ctx context.Context) error {
			return getError(c.Range(ctx, &pb.RangeRequest{Key: []byte(podPrefix), RangeEnd: getPrefixEnd(podPrefix), Limit: 10}))
		},
		"page": func(ctx context.Context) error {
			return getError(c.Range(ctx, &pb.RangeRequest{Key: []byte(podPrefix), RangeEnd: getPrefixEnd(podPrefix), Limit: 10, Revision: pinnedRevision}))
		},
		"grant": func(ctx context.Context) error {
			lease, err := c.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 1000*clientID + ttl.Add(1)%100})
			if err != nil {
				return err
			}
			return getError(c.Put(ctx, &pb.PutRequest{Key: key, Lease: lease.ID}))
		},
		"compact": func(ctx context.Context) error {
			response, err := c.Put(ctx, &pb.PutRequest{Key: key})
			if err != nil {
				return err
			}
			return getError(c.Compact(ctx, &pb.CompactionRequest{Revision: response.Header.Revision}))
		},
		"delete": func(ctx context.Context) error {
			prefix := fmt.Sprintf("/registry/type%d/absent/", clientID)
			return getError(c.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(prefix), RangeEnd: getPrefixEnd(prefix)}))
		},
		"watch": func(ctx context.Context) error {
			stream, err := c.Watch(ctx)
			if err != nil {
				return err
			}
			_ = stream.Send(wrapCreateRequest(newPrefixWatch(podPrefix, pinnedRevision)))
			if _, err = stream.Recv(); err != nil {
				return err
			}
			return getError(stream.Recv())
		},
	}
}

func getError[Response any](_ Response, err error) error { return err }

// checkFlood repeats the call FLOOD on CALLERS goroutines of one connection, and measures the calls of a second connection and
// the memory of each node. With OUTAGE=1, the coordinators are down, and only the memory counts. The control omits the outage.
func checkFlood() {
	const limitMiB = 256
	storage, coordinator := nodeOptions{"storage", limitMiB}, nodeOptions{"coordinator", limitMiB}
	c := startCluster(4, []nodeOptions{storage, storage, storage, {"gateway", limitMiB}, coordinator, coordinator, coordinator})
	var peaks []*atomic.Int64
	for _, node := range c.nodes[1:] {
		peaks = append(peaks, node.monitorMemory(8*limitMiB))
	}
	writer, revision := connectClient(getEndpoint(4)), int64(0)
	for index := range 20 {
		revision = writer.putKey(fmt.Sprint(podPrefix, "default/", index), newTextValue(1<<10))
	}
	flood := createCalls(connectClient(getEndpoint(4)), 1, revision)[os.Getenv("FLOOD")]
	checkSetup(flood(context.Background()), "send the first call")
	hasOutage := getParameter("OUTAGE", 0) == 1 && !isControl
	if time.Sleep(2 * time.Second); hasOutage {
		c.nodes[5].killAndWait()
		c.nodes[6].killAndWait()
	}
	var mutex sync.Mutex
	counts, maxLatencies, failureCount := map[string]int{}, map[string]time.Duration{}, 0
	repeatCall := func(name string, call func(context.Context) error, timeout, interval time.Duration) {
		for ; ; time.Sleep(interval) {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			callTime := time.Now()
			err := call(ctx)
			cancel()
			mutex.Lock()
			counts[fmt.Sprint(name, " ", status.Code(err))]++
			if maxLatencies[name] = max(maxLatencies[name], time.Since(callTime).Round(time.Millisecond)); err != nil && name != "flood" {
				failureCount++
			}
			mutex.Unlock()
		}
	}
	for range getParameter("CALLERS", 2000) {
		go repeatCall("flood", flood, time.Duration(getParameter("TIMEOUT_MS", 500))*time.Millisecond, 20*time.Millisecond)
	}
	for name, call := range createCalls(writer, 2, revision) {
		if !hasOutage && name != "compact" {
			go repeatCall(name, call, 10*time.Second, 200*time.Millisecond)
		}
	}
	waitUntil(time.Duration(getParameter("DURATION_SECONDS", 30))*time.Second, func() bool { return peaks[3].Load() > 2*limitMiB })
	mutex.Lock()
	var peaksMiB []int64
	isCorrect := failureCount == 0
	for _, peak := range peaks {
		peaksMiB, isCorrect = append(peaksMiB, peak.Load()), isCorrect && peak.Load() <= limitMiB
	}
	printLog("calls: %v", counts)
	printLog("maximum latencies: %v", maxLatencies)
	reportResult(isCorrect, "no failed call of the second client, and at most 256 MiB on each node", "%d failed calls, and %v MiB", failureCount, peaksMiB)
}
