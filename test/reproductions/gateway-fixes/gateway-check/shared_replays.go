package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() { scenarios["resumed-watches-are-refused"] = checkGradualResumes }

// checkGradualResumes resumes watches of a split type over several seconds, and requires exactly the events from each
// start revision. COMPACTED is the number of compacted writes, and MOVES that of concurrent moves. The control omits the split.
func checkGradualResumes() {
	partCount, watchCount, compactedCount := getParameter("PARTS", 512), getParameter("WATCHES", 1000), getParameter("COMPACTED", 0)
	if isControl {
		partCount = 1
	}
	c := startCluster(8, newDefaultLayout(getParameter("GATEWAY_MIB", 256)), "min_retention: 1s")
	revisions := writeHistory(splitType(c, "pods", partCount), getParameter("WRITES", 10000), getParameter("VALUE_BYTES", 200))
	time.Sleep(3 * time.Second)
	if compactedCount > 0 {
		_, err := connectClient(getEndpoint(4)).Compact(context.Background(), &pb.CompactionRequest{Revision: revisions[compactedCount]})
		checkSetup(err, "compact")
		time.Sleep(3 * time.Second)
	}
	go func() {
		for index := range getParameter("MOVES", 0) {
			_, _ = c.runAdminCommand("move", "pods", "--namespace", fmt.Sprintf("team-%04d", index), "--to", fmt.Sprint(1+rand.IntN(8)))
		}
	}()
	var clients []*client
	for range 30 {
		clients = append(clients, connectClient(getEndpoint(4)))
	}
	streams, watches, startIndexes := make([]*watchStream, watchCount), make([]*watchState, watchCount), make([]int, watchCount)
	for index := range watches {
		streams[index], startIndexes[index] = clients[index%len(clients)].openWatchStream(), rand.IntN(len(revisions))
		watches[index] = streams[index].createWatch(newPrefixWatch(podPrefix, revisions[startIndexes[index]]))
		time.Sleep(time.Duration(getParameter("INTERVAL_MS", 5)) * time.Millisecond)
	}
	var countsByOutcome map[string]int
	waitUntil(60*time.Second, func() bool {
		countsByOutcome = map[string]int{}
		for index, w := range watches {
			outcome := "pending"
			switch err, isCompacted := streams[index].endError.Load(), startIndexes[index] <= compactedCount && compactedCount > 0; {
			case err != nil:
				outcome = (*err).Error()
			case w.isCanceled.Load() && isCompacted:
				outcome = "correct"
			case w.isCanceled.Load():
				outcome = "wrongly expired"
			case w.eventRevision.Load() != revisions[len(revisions)-1]:
			case w.eventCount.Load() == int64(len(revisions)-startIndexes[index]):
				outcome = "correct"
			default:
				outcome = "wrong event count"
			}
			countsByOutcome[outcome]++
		}
		return countsByOutcome["pending"] == 0
	})
	printLog("%s", readWatchMetrics(4))
	reportResult(countsByOutcome["correct"] == watchCount, fmt.Sprintf("%d correct watches", watchCount), "%v", countsByOutcome)
}
