package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const podPrefix = "/registry/pods/"

func init() {
	scenarios["compacted-watches-of-many-parts"] = checkCompactedWatches
	scenarios["long-replays-of-many-parts"] = checkLongReplays
}

// splitType returns the namespaces of partCount parts of resourceType.
func splitType(c *cluster, resourceType string, partCount int) (namespaces []string) {
	for index := range partCount {
		namespaces = append(namespaces, fmt.Sprintf("team-%04d", index))
	}
	if partCount > 1 {
		_, err := c.runAdminCommand("split", resourceType, "--at", strings.Join(namespaces[1:], ","))
		checkSetup(err, "split "+resourceType)
	}
	return namespaces
}

// writeHistory updates one pod in each namespace in turn, and returns the ascending revisions.
func writeHistory(namespaces []string, writeCount, valueSize int) []int64 {
	writer, revisions := connectClient(getEndpoint(4)), make([]int64, writeCount)
	runParallel(writeCount, 32, func(index int) {
		revisions[index] = writer.putKey(podPrefix+namespaces[index%len(namespaces)]+"/pod", newRandomValue(valueSize))
	})
	slices.Sort(revisions)
	return revisions
}

// resumeWatches resumes watches from random revisions, and reports the gateway's memory once all are current or canceled.
func resumeWatches(c *cluster, revisions []int64, limitMiB int64) {
	watchCount, lastRevision, writer := getParameter("WATCHES", 3000), revisions[len(revisions)-1], connectClient(getEndpoint(4))
	time.Sleep(3 * time.Second)
	printLog("resident=%d MiB before the watches", c.nodes[4].readResidentMiB())
	peakMiB := c.nodes[4].monitorMemory(4 * limitMiB)
	var maxLatency atomic.Int64
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			putTime := time.Now()
			_, _ = writer.Put(context.Background(), &pb.PutRequest{Key: []byte("/registry/leases/default/probe")})
			maxLatency.Store(max(maxLatency.Load(), int64(time.Since(putTime))))
		}
	}()
	streams, watches := make([]*watchStream, 30), make([]*watchState, watchCount)
	for index := range streams {
		streams[index] = connectClient(getEndpoint(4)).openWatchStream()
	}
	for index := range watches {
		watches[index] = streams[index%len(streams)].createWatch(newPrefixWatch(podPrefix, revisions[rand.IntN(len(revisions))]))
	}
	timeout := time.Duration(getParameter("SECONDS_LIMIT", 40)) * time.Second
	for resumeTime, finishedCount := time.Now(), 0; finishedCount < watchCount && time.Since(resumeTime) < timeout && !c.nodes[4].hasExited.Load(); {
		time.Sleep(3 * time.Second)
		var currentCount, expiredCount, uncreatedCount int
		for _, w := range watches {
			switch {
			case w.isCanceled.Load():
				expiredCount++
			case w.eventRevision.Load() == lastRevision:
				currentCount++
			case !w.isCreated.Load():
				uncreatedCount++
			}
		}
		finishedCount = currentCount + expiredCount + uncreatedCount
		printLog("resident=%d MiB; watches: %d current, %d expired, %d refused or not created", c.nodes[4].readResidentMiB(), currentCount, expiredCount, uncreatedCount)
	}
	if err := streams[0].endError.Load(); err != nil {
		printLog("the first stream: %v", *err)
	}
	reportResult(peakMiB.Load() <= limitMiB, fmt.Sprintf("at most %d MiB resident", limitMiB),
		"%d MiB (the script kills the gateway above %d); the slowest put took %v", peakMiB.Load(), 4*limitMiB, time.Duration(maxLatency.Load()))
}

// checkCompactedWatches resumes watches of a split type from compacted revisions. The control omits the compaction.
func checkCompactedWatches() {
	limitMiB := getParameter("GATEWAY_MIB", 256)
	c := startCluster(8, newDefaultLayout(limitMiB), "min_retention: 1s")
	revisions := writeHistory(splitType(c, "pods", getParameter("PARTS", 512)), 3000, 5)
	if !isControl {
		time.Sleep(3 * time.Second)
		_, err := connectClient(getEndpoint(4)).Compact(context.Background(), &pb.CompactionRequest{Revision: revisions[len(revisions)-1]})
		checkSetup(err, "compact")
		time.Sleep(5 * time.Second)
	}
	resumeWatches(c, revisions, int64(limitMiB))
}

// checkLongReplays resumes watches of a split type whose history exceeds the watch buffer. The control omits the split.
func checkLongReplays() {
	limitMiB, partCount := getParameter("GATEWAY_MIB", 256), getParameter("PARTS", 512)
	if isControl {
		partCount = 1
	}
	c := startCluster(8, newDefaultLayout(limitMiB))
	resumeWatches(c, writeHistory(splitType(c, "pods", partCount), getParameter("WRITES", 10000), getParameter("VALUE_BYTES", 2000)), int64(limitMiB))
}
