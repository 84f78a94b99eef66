package main

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
)

func init() { scenarios["paused-streams-stall-other-watches"] = checkPausedStreams }

// checkPausedStreams measures the event delay of a reading stream after 10 other connections have stopped reading.
// Their streams have each read 300 KiB before. In the control, they have read 100 bytes.
func checkPausedStreams() {
	startCluster(4, newDefaultLayout(getParameter("GATEWAY_MIB", 512)))
	writer := connectClient(getEndpoint(4))
	healthy := connectClient(getEndpoint(4)).openWatchStream().createWatch(newPrefixWatch("/registry/secrets/", 0))
	var readers sync.WaitGroup
	for range 10 {
		paused := connectClient(getEndpoint(4), grpc.WithStaticStreamWindowSize(64<<10))
		for range getParameter("STREAMS_PER_CONNECTION", 60) {
			stream, err := paused.Watch(context.Background())
			checkSetup(err, "open a watch stream")
			checkSetup(stream.Send(wrapCreateRequest(newPrefixWatch("/registry/configmaps/", 0))), "create a watch")
			_, err = stream.Recv()
			checkSetup(err, "read the created response")
			readers.Go(func() {
				_, err := stream.Recv()
				checkSetup(err, "read the first event")
			})
		}
	}
	firstSize := 300 << 10
	if isControl {
		firstSize = 100
	}
	writer.putKey("/registry/secrets/default/first", newRandomValue(300<<10))
	writer.putKey("/registry/configmaps/default/large", newRandomValue(firstSize))
	readers.Wait()
	writer.putKey("/registry/configmaps/default/large", newRandomValue(1000<<10))
	time.Sleep(500 * time.Millisecond)
	var revision int64
	for range 100 {
		revision = writer.putKey("/registry/secrets/default/a", newRandomValue(20<<10))
	}
	putTime := time.Now()
	isDelivered := waitUntil(90*time.Second, func() bool { return healthy.eventRevision.Load() == revision })
	reportResult(time.Since(putTime) < 10*time.Second, "100 updates of 20 KiB arrive within 10 s", "delivered=%t after %.2f s", isDelivered, time.Since(putTime).Seconds())
}
