package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

var _ = []any{readWatchMetrics, generateRange, generateValue, isInRange}

func init() { scenarios["steady-streams"] = checkSteadyStreams }

// readStream consumes each value of a RangeStream at READ_KB_PER_SECOND.
func readStream(client *clientv3.Client, readBytes *atomic.Int64) error {
	chunks, err := client.GetStream(context.Background(), podPrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	for chunk := range chunks {
		if chunk.Err() != nil {
			return chunk.Err()
		}
		for _, kv := range chunk.Kvs {
			readBytes.Add(int64(len(kv.Value)))
			time.Sleep(time.Duration(len(kv.Value)) * time.Millisecond / time.Duration(getParameter("READ_KB_PER_SECOND", 400)))
		}
	}
	return nil
}

// checkSteadyStreams reads STREAM_COUNT RangeStreams on one connection, after large Ranges have enlarged its window.
func checkSteadyStreams() {
	c, endpoint := startTwoGatewayCluster(), getEndpoint(4)
	if os.Getenv("USE_ETCD") == "1" {
		endpoint = "127.0.0.1:2379"
		startProcess(c.getPath("etcd.log"), "etcd", "--data-dir", c.getPath("etcd"))
	}
	writer := newClient(endpoint)
	for index := range getParameter("OBJECT_COUNT", 1000) {
		_, err := writer.Put(context.Background(), fmt.Sprint(podPrefix, "default/", index), strings.Repeat("x", 20_000))
		checkSetup(err, "put an object")
	}
	if roundTrip := getParameter("ROUND_TRIP_MS", 2); roundTrip > 0 {
		endpoint = startDelayedLink(endpoint, time.Duration(roundTrip)*time.Millisecond)
	}
	client, streamCount := newClient(endpoint), getParameter("STREAM_COUNT", 60)
	var durations []time.Duration
	for range getParameter("EARLIER_LIST_COUNT", 6) {
		callTime := time.Now()
		_, err := client.Get(context.Background(), podPrefix, clientv3.WithPrefix())
		checkSetup(err, "list the objects")
		durations = append(durations, time.Since(callTime).Round(time.Millisecond))
	}
	if printLog("the earlier lists took %v", durations); isControl {
		streamCount = 2
	}
	var outcomes outcomeCounts
	var finishedCount, failureCount, readBytes atomic.Int64
	for range streamCount {
		go func() {
			for err := readStream(client, &readBytes); err != nil; err = readStream(client, &readBytes) {
				outcomes.addOutcome("%v", err)
				failureCount.Add(1)
				time.Sleep(time.Second)
			}
			finishedCount.Add(1)
		}()
	}
	isFinished := func() bool { return finishedCount.Load() == int64(streamCount) }
	for index := 0; index < getParameter("DURATION_SECONDS", 70)/10 && !waitUntil(10*time.Second, isFinished); index++ {
		printLog("%d finished, %d failed attempts, %d MB read", finishedCount.Load(), failureCount.Load(), readBytes.Load()/1e6)
	}
	outcomes.printOutcomes()
	reportResult(failureCount.Load() == 0, "no failed stream", "%d failed attempts; %d of %d streams finished", failureCount.Load(), finishedCount.Load(), streamCount)
}
