package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() { scenarios["writes-under-overlapping-watches-stall-gateway"] = checkBusyOverlaps }

// checkBusyOverlaps writes through gateway 5 to a key in the ranges of many delete-only watches of gateway 4, and
// measures unrelated puts through gateway 4. In the control, all watches have the same range.
func checkBusyOverlaps() {
	c := startCluster(4, append(newDefaultLayout(512), nodeOptions{"gateway", 512}))
	peakMiB := c.nodes[4].monitorMemory(2500)
	for streamIndex := range getParameter("WATCHES", 30000) / 1000 {
		stream := connectClient(getEndpoint(4)).openWatchStream()
		var last *watchState
		for index := range 1000 {
			suffix := streamIndex*1000 + index
			if isControl {
				suffix = 0
			}
			last = stream.createWatch(&pb.WatchCreateRequest{
				Key: fmt.Appendf(nil, "/registry/secrets/a%06d", suffix), RangeEnd: fmt.Appendf(nil, "/registry/secrets/z%06d", suffix),
				Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT},
			})
		}
		if !waitUntil(10*time.Second, last.isCreated.Load) {
			failSetup("stream %d lacks a created response after 10 s", streamIndex)
		}
	}
	writer, prober := connectClient(getEndpoint(5)), connectClient(getEndpoint(4))
	var writeCount atomic.Int64
	for range 50 {
		go func() {
			for range time.Tick(50 * time.Millisecond) {
				writer.putKey("/registry/secrets/m/x", []byte("x"))
				writeCount.Add(1)
			}
		}()
	}
	probeCount, failureCount, maxLatency := 0, 0, time.Duration(0)
	for deadline := time.Now().Add(40 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		putTime := time.Now()
		_, err := prober.Put(ctx, &pb.PutRequest{Key: []byte("/registry/leases/default/a")})
		if cancel(); err != nil {
			failureCount++
		}
		probeCount, maxLatency = probeCount+1, max(maxLatency, time.Since(putTime))
	}
	reportResult(failureCount == 0, "each unrelated put succeeds within 10 s", "%d of %d failed, slowest %.2f s, beside %d writes; gateway peak %d MiB",
		failureCount, probeCount, maxLatency.Seconds(), writeCount.Load(), peakMiB.Load())
}
