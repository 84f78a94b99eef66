package main

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

func init() { scenarios["busy-streams-starve-quiet-streams"] = checkQuietStream }

// checkQuietStream measures the event delay of a quiet stream while other streams lag behind large events.
// In the control, the quiet stream first receives one event of 300 KiB.
func checkQuietStream() {
	c := startCluster(4, newDefaultLayout(getParameter("GATEWAY_MIB", 512)))
	peakMiB := c.nodes[4].monitorMemory(3000)
	writer := connectClient(getEndpoint(4))
	quietStream := connectClient(getEndpoint(4)).openWatchStream()
	quiet := quietStream.createWatch(newPrefixWatch("/registry/namespaces/", 0))
	waitUntil(5*time.Second, quiet.isCreated.Load)
	firstSize := 100
	if isControl {
		firstSize = 300 << 10
	}
	writer.putKey("/registry/namespaces/first", newRandomValue(firstSize))
	if !waitUntil(5*time.Second, func() bool { return quiet.eventCount.Load() == 1 }) {
		failSetup("the quiet watch has no event after 5 s without load")
	}
	var busyEventCount, endedStreamCount atomic.Int64
	readInterval := time.Duration(getParameter("READ_INTERVAL_MS", 1000)) * time.Millisecond
	for range getParameter("STREAMS", 80) {
		stream, err := connectClient(getEndpoint(4), grpc.WithStaticStreamWindowSize(64<<10)).Watch(context.Background())
		checkSetup(err, "open a watch stream")
		checkSetup(stream.Send(wrapCreateRequest(newPrefixWatch("/registry/configmaps/", 0))), "create a watch")
		go func() {
			for {
				response, err := stream.Recv()
				if err != nil {
					endedStreamCount.Add(1)
					return
				}
				busyEventCount.Add(int64(len(response.Events)))
				time.Sleep(time.Duration(len(response.Events)) * readInterval)
			}
		}()
	}
	time.Sleep(time.Second)
	for range getParameter("UPDATES", 60) {
		writer.putKey("/registry/configmaps/default/large", newRandomValue(getParameter("VALUE_KIB", 800)<<10))
	}
	time.Sleep(3 * time.Second)
	revision, putTime := writer.putKey("/registry/namespaces/second", newRandomValue(100)), time.Now()
	printLog("%s", readWatchMetrics(4))
	isDelivered := waitUntil(90*time.Second, func() bool { return quiet.eventRevision.Load() == revision })
	delay := time.Since(putTime)
	reportResult(delay < 10*time.Second, "an event of 100 bytes within 10 s",
		"delivered=%t after %.2f s; the busy streams read %d events and %d ended; gateway peak %d MiB",
		isDelivered, delay.Seconds(), busyEventCount.Load(), endedStreamCount.Load(), peakMiB.Load())
}
