package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

func init() {
	scenarios["watches-of-many-parts-catch-up-late"] = checkCatchUpOfManyParts
	scenarios["shard-outage-starves-other-replays"] = checkCatchUpBesideOutage
}

// openPrefixWatch uses a connection of its own, with a fixed flow control window.
func openPrefixWatch(ctx context.Context, prefix string, startRevision int64) pb.Watch_WatchClient {
	stream, err := connectClient(getEndpoint(4), grpc.WithInitialWindowSize(1<<16)).Watch(ctx)
	checkSetup(err, "open a watch stream")
	checkSetup(stream.Send(wrapCreateRequest(&pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: getPrefixEnd(prefix), StartRevision: startRevision})), "create a watch")
	return stream
}

// checkCatchUpOfManyParts resumes watches of a type with 512 parts. The control has 8 parts.
func checkCatchUpOfManyParts() {
	c, partCount := startCluster(8, newDefaultLayout(getParameter("GATEWAY_MIB", 256))), getParameter("PARTS", 512)
	if isControl {
		partCount = 8
	}
	measureCatchUp(podPrefix, splitType(c, "pods", partCount), getParameter("WATCHES", 150))
}

// checkCatchUpBesideOutage resumes watches of secrets while resumed watches of pods wait for an unreachable shard,
// which holds no secret. The control omits the watches of pods.
func checkCatchUpBesideOutage() {
	storage := nodeOptions{"storage", 256}
	c := startCluster(1, append(newDefaultLayout(getParameter("GATEWAY_MIB", 256)), storage, storage, storage))
	runCommand := func(arguments ...string) {
		_, err := c.runAdminCommand(arguments...)
		checkSetup(err, fmt.Sprint(arguments))
	}
	runCommand("balancer", "off")
	for range 3 {
		runCommand("shard", "add", "--nodes", "1,2,3")
	}
	namespaces := splitType(c, "secrets", 9)
	revisions := writeHistory(splitType(c, "pods", getParameter("PARTS", 512)), 2000, 10)
	runCommand("shard", "add", "--nodes", "5,6,7")
	runCommand("move", "pods", "--namespace", "team-0001", "--to", "5")
	printLog("shards: %+v", c.readStatus().Shards)
	for id := 5; id <= 7; id++ {
		c.nodes[id].killAndWait()
	}
	stream := connectClient(getEndpoint(4)).openWatchStream()
	for index := getParameter("POD_WATCHES", 60); index > 0 && !isControl; index-- {
		stream.createWatch(newPrefixWatch(podPrefix, revisions[index]))
	}
	measureCatchUp("/registry/secrets/", namespaces, getParameter("WATCHES", 10))
}

// measureCatchUp writes at a steady rate, and resumes watches that are up to BEHIND_SECONDS behind and read READ_FACTOR times that rate.
func measureCatchUp(prefix string, namespaces []string, watchCount int) {
	writeRate, behindSeconds := getParameter("WRITES_PER_SECOND", 25), getParameter("BEHIND_SECONDS", 40)
	writer, value := connectClient(getEndpoint(4)), newRandomValue(getParameter("VALUE_BYTES", 40_000))
	var mutex sync.Mutex
	var revisions []int64
	go func() {
		index := 0
		for range time.Tick(time.Second / time.Duration(writeRate)) {
			index++
			key := prefix + namespaces[index%len(namespaces)] + "/object"
			go func() {
				revision := writer.putKey(key, value)
				mutex.Lock()
				defer mutex.Unlock()
				revisions = append(revisions, revision)
			}()
		}
	}()
	listRevisions := func() []int64 {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Sorted(slices.Values(revisions))
	}
	time.Sleep(time.Duration(behindSeconds) * time.Second)
	history, positions := listRevisions(), make([]atomic.Int64, watchCount)
	eventDuration := time.Second / time.Duration(writeRate*getParameter("READ_FACTOR", 3))
	var maxSilence, endedCount atomic.Int64
	for index := range positions {
		startRevision := history[len(history)*(watchCount-1-index)/watchCount]
		positions[index].Store(startRevision)
		stream := openPrefixWatch(context.Background(), prefix, startRevision)
		go func() {
			for {
				receiveTime := time.Now()
				response, err := stream.Recv()
				if err != nil || response.Canceled {
					endedCount.Add(1)
					return
				}
				maxSilence.Store(max(maxSilence.Load(), int64(time.Since(receiveTime))))
				if eventCount := len(response.Events); eventCount > 0 {
					positions[index].Store(response.Events[eventCount-1].Kv.ModRevision)
					time.Sleep(time.Duration(eventCount) * eventDuration)
				}
			}
		}()
	}
	behindCount, maxLagSeconds := watchCount, 0
	for deadline := time.Now().Add(time.Duration(getParameter("SECONDS_LIMIT", behindSeconds*5/4)) * time.Second); behindCount > 0 && time.Now().Before(deadline); {
		time.Sleep(5 * time.Second)
		history, behindCount, maxLagSeconds = listRevisions(), 0, 0
		for index := range positions {
			receivedCount, _ := slices.BinarySearch(history, positions[index].Load())
			if lagSeconds := (len(history) - receivedCount) / writeRate; lagSeconds >= 2 {
				behindCount, maxLagSeconds = behindCount+1, max(maxLagSeconds, lagSeconds)
			}
		}
		printLog("%d writes; %d watches are behind, by up to %d s", len(history), behindCount, maxLagSeconds)
	}
	printLog("%s", readWatchMetrics(4))
	reportResult(behindCount == 0, fmt.Sprintf("%d watches catch up within %d s", watchCount, behindSeconds),
		"%d are behind, by up to %d s; the longest wait for a response was %v; %d have ended",
		behindCount, maxLagSeconds, time.Duration(maxSilence.Load()), endedCount.Load())
}
