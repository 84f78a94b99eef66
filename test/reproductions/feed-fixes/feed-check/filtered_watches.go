package main

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/hex"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() { scenarios["filtered-watches"] = checkFilteredWatches }

// checkFilteredWatches measures the puts of another client beside WATCH_COUNT watches of one type with NOPUT.
// The watches resume before PUT_COUNT puts of VALUE_BYTES, or with LIVE=1 are open during them.
func checkFilteredWatches() {
	const prefix = "/registry/configmaps/"
	streamCount := getParameter("STREAM_COUNT", 3000)
	startTwoGatewayCluster("balancer: false")
	writer, probe := newClient(getEndpoint(5)), newClient(getEndpoint(4))
	first, err := writer.Put(context.Background(), prefix+"load/first", "value")
	checkSetup(err, "put the first key")
	writeValues := func() {
		runInParallel(getParameter("WRITER_COUNT", 4), getParameter("PUT_COUNT", 200), func(index int) {
			random := make([]byte, getParameter("VALUE_BYTES", 1000000)/4)
			_, _ = cryptorand.Read(random)
			text := hex.EncodeToString(random)
			_, err := writer.Put(context.Background(), fmt.Sprint(prefix, "load/key", index), text+text)
			checkSetup(err, "put a ConfigMap")
		})
		printLog("the puts have ended")
	}
	isLive := getParameter("LIVE", 0) == 1
	if !isLive {
		writeValues()
		time.Sleep(2 * time.Second)
	}
	request := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte("/registry/configmaps0"), StartRevision: first.Header.Revision + 1}
	if !isControl {
		request.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}
	}
	var createdCount, eventCount atomic.Int64
	var client pb.WatchClient
	for index := range streamCount {
		if index%max(streamCount/80, 1) == 0 {
			client = pb.NewWatchClient(newClient(getEndpoint(4)).ActiveConnection())
		}
		stream, err := client.Watch(context.Background())
		checkSetup(err, "open a watch stream")
		go func() {
			for remainingCount, isCreated := getParameter("WATCH_COUNT", 3000)/streamCount, true; ; {
				if isCreated && remainingCount > 0 {
					remainingCount--
					_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
				}
				response, err := stream.Recv()
				if err != nil {
					return
				}
				eventCount.Add(int64(len(response.Events)))
				if isCreated = response.Created; isCreated && !response.Canceled {
					createdCount.Add(1)
				}
			}
		}()
	}
	if isLive {
		time.Sleep(4 * time.Second)
		go writeValues()
	}
	var maxLatency time.Duration
	errorCount := 0
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		putTime := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), 12*time.Second)
		if _, err := probe.Put(ctx, "/registry/secrets/probe/key", "value"); err != nil {
			if errorCount++; errorCount < 3 {
				printLog("put: %v", err)
			}
		}
		cancel()
		maxLatency = max(maxLatency, time.Since(putTime))
	}
	putTime := time.Now()
	_, err = writer.Put(context.Background(), "/registry/secrets/probe/key", "value")
	printLog("%d watches, %d events; a put on the other gateway took %v (error %v)", createdCount.Load(), eventCount.Load(), time.Since(putTime), err)
	reportResult(maxLatency < 2*time.Second && errorCount == 0, "puts of another client succeed within 2 s", "%d failed, and the slowest took %v", errorCount, maxLatency)
}
