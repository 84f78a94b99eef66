package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() { scenarios["resumed-watches-of-many-parts"] = checkWatchesOfManyParts }

// checkWatchesOfManyParts resumes watches of a split type, each from its own revision. The control omits the split.
func checkWatchesOfManyParts() {
	limitMiB, partCount, watchCount := int64(getParameter("GATEWAY_MIB", 256)), getParameter("PARTS", 512), getParameter("WATCHES", 3000)
	c := startCluster(8, newDefaultLayout(int(limitMiB)))
	const prefix = "/registry/pods/"
	var namespaces []string
	for index := range partCount {
		namespaces = append(namespaces, fmt.Sprintf("team-%04d", index))
	}
	if !isControl {
		_, err := c.runAdminCommand("split", "pods", "--at", strings.Join(namespaces[1:], ","))
		checkSetup(err, "split pods")
	}
	writer, revisions := connectClient(getEndpoint(4)), make([]int64, getParameter("WRITES", 3000))
	runParallel(len(revisions), 32, func(index int) {
		revisions[index] = writer.putKey(fmt.Sprint(prefix, namespaces[index%partCount], "/", index), []byte("value"))
	})
	lastRevision := writer.putKey(prefix+namespaces[0]+"/last", nil)
	time.Sleep(3 * time.Second)
	printLog("resident=%d MiB before the watches", c.nodes[4].readResidentMiB())
	peakMiB := c.nodes[4].monitorMemory(8 * limitMiB)
	var maxLatency atomic.Int64
	var lastPutTime atomic.Pointer[time.Time]
	lastPutTime.Store(new(time.Now()))
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			putTime := time.Now()
			lastPutTime.Store(&putTime)
			_, _ = writer.Put(context.Background(), &pb.PutRequest{Key: []byte("/registry/leases/default/probe")})
			maxLatency.Store(max(maxLatency.Load(), int64(time.Since(putTime))))
		}
	}()
	var streams []*watchStream
	for range 30 {
		streams = append(streams, connectClient(getEndpoint(4)).openWatchStream())
	}
	watches, resumeTime := make([]*watchState, watchCount), time.Now()
	for index := range watches {
		watches[index] = streams[index%len(streams)].createWatch(newPrefixWatch(prefix, revisions[rand.IntN(len(revisions))]))
	}
	currentCount := 0
	for currentCount < watchCount && time.Since(resumeTime) < 60*time.Second && peakMiB.Load() < 2*limitMiB {
		time.Sleep(3 * time.Second)
		currentCount = 0
		for _, w := range watches {
			if w.eventRevision.Load() == lastRevision {
				currentCount++
			}
		}
		printLog("resident=%d MiB, %d watches are current", c.nodes[4].readResidentMiB(), currentCount)
	}
	printLog("%s", readWatchMetrics(4))
	reportResult(peakMiB.Load() <= limitMiB && currentCount == watchCount, fmt.Sprintf("at most %d MiB resident, and %d current watches within 60 s", limitMiB, watchCount),
		"%d MiB and %d watches after %.0f s; the slowest put took %v", peakMiB.Load(), currentCount, time.Since(resumeTime).Seconds(), max(time.Duration(maxLatency.Load()), time.Since(*lastPutTime.Load())))
}
