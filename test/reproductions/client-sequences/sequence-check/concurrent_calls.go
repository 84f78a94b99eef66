package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

func init() { scenarios["concurrent-calls"] = checkConcurrentCalls }

func sendCall(client pb.KVClient, kind string, namespace int, value []byte) (err error) {
	ctx, prefix := context.Background(), fmt.Sprintf("/registry/configmaps/ns%d", namespace)
	key := []byte(prefix + "/key")
	reads := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}}
	switch kind {
	case "list", "stream", "count":
		_, err = readRange(client, &pb.RangeRequest{Key: []byte(prefix + "/"), RangeEnd: []byte(prefix + "0"), Limit: 500, CountOnly: kind == "count"}, kind == "stream")
	case "get":
		_, err = client.Range(ctx, &pb.RangeRequest{Key: key})
	case "put", "replace":
		_, err = client.Put(ctx, &pb.PutRequest{Key: key, Value: value, PrevKv: kind == "replace"})
	case "conflict":
		_, err = client.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}, Failure: reads})
	case "repeated-reads":
		_, err = client.Txn(ctx, &pb.TxnRequest{Success: slices.Repeat(reads, 128)}, grpc.MaxCallRecvMsgSize(1<<30))
	default:
		failSetup("unknown CALL_KIND %q", kind)
	}
	return err
}

// checkConcurrentCalls runs CALLER_COUNT callers on NAMESPACE_COUNT namespaces, each of which has one key.
func checkConcurrentCalls() {
	c, _ := startTwoShards()
	value, namespaceCount := make([]byte, getParameter("VALUE_BYTES", 1000)), getParameter("NAMESPACE_COUNT", 1000)
	_, _ = rand.Read(value[:getParameter("RANDOM_BYTES", len(value))])
	var clients []pb.KVClient
	for range getParameter("CONNECTION_COUNT", 20) {
		clients = append(clients, pb.NewKVClient(newClient(getEndpoint(10)).ActiveConnection()))
	}
	runInParallel(64, namespaceCount, func(index int) { checkSetup(sendCall(clients[0], "put", index, value), "put a key") })
	var peaks []*atomic.Int64
	for _, node := range c.nodes[3+getParameter("STORAGE_COUNT", 6)-2 : 11] {
		peaks = append(peaks, node.monitorMemory(4000))
	}
	probe := startLatencyProbe(10)
	var successCount, errorCount atomic.Int64
	var loggedErrors sync.Map
	go runInParallel(getParameter("CALLER_COUNT", 1000), 1<<40, func(index int) {
		if err := sendCall(clients[index%len(clients)], os.Getenv("CALL_KIND"), index%namespaceCount, value); err != nil {
			if _, isLogged := loggedErrors.LoadOrStore(fmt.Sprintf("%.90s", err), true); !isLogged {
				printLog("%v", err)
			}
			errorCount.Add(1)
			time.Sleep(time.Second)
		} else {
			successCount.Add(1)
		}
	})
	for range getParameter("DURATION_SECONDS", 15) / 5 {
		time.Sleep(5 * time.Second)
		var peakMiB []int64
		for _, peak := range peaks {
			peakMiB = append(peakMiB, peak.Load())
		}
		printLog("slowest probe %v; %d calls succeeded, %d failed; peak MiB %v", probe.takeRecentLatency(), successCount.Swap(0), errorCount.Swap(0), peakMiB)
	}
	probe.mutex.Lock()
	reportResult(probe.maxLatency < 2*time.Second && probe.errorCount == 0, "calls of the other client succeed within 2 s",
		"%d of %d failed, and the slowest took %v", probe.errorCount, probe.callCount, probe.maxLatency)
}
