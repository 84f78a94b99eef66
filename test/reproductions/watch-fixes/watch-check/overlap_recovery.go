package main

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() { scenarios["suspended-overlapping-watches-never-resume"] = checkOverlapRecovery }

func readHistoryReadCount() int {
	match := regexp.MustCompile(`history_reads\S*=(\S+)`).FindStringSubmatch(readWatchMetrics(4))
	if match == nil {
		failSetup("gateway 4 has no metric for history reads: %s", readWatchMetrics(4))
	}
	count, _ := strconv.ParseFloat(match[1], 64)
	return int(count)
}

// checkOverlapRecovery writes one burst to a key in many distinct ranges, and then only an unrelated key, 10 times a
// second. In the control, the same puts are 300 ms apart.
func checkOverlapRecovery() {
	c := startCluster(4, append(newDefaultLayout(1024), nodeOptions{"gateway", 512}))
	writer := connectClient(getEndpoint(5))
	if getParameter("SPLIT", 1) == 1 {
		_, err := c.runAdminCommand("split", "secrets", "--at", "d,k,r")
		checkSetup(err, "split secrets")
	}
	var watches []*watchState
	for range getParameter("WATCHES", 10000) / 1000 {
		stream := connectClient(getEndpoint(4)).openWatchStream()
		for range 1000 {
			watches = append(watches, stream.createWatch(&pb.WatchCreateRequest{
				Key: fmt.Appendf(nil, "/registry/secrets/a%06d", len(watches)), RangeEnd: fmt.Appendf(nil, "/registry/secrets/z%06d", len(watches)),
			}))
		}
		if !waitUntil(10*time.Second, watches[len(watches)-1].isCreated.Load) {
			failSetup("watch %d lacks a created response after 10 s", len(watches))
		}
	}
	time.Sleep(5 * time.Second)
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			writer.putKey("/registry/leases/default/a", []byte("x"))
		}
	}()
	burstSize := getParameter("BURST", 20)
	runParallel(burstSize, burstSize, func(index int) {
		if isControl {
			time.Sleep(time.Duration(index) * 300 * time.Millisecond)
		}
		writer.putKey(fmt.Sprintf("/registry/secrets/m/%d", index), []byte("x"))
	})
	burstTime := time.Now()
	for _, w := range watches {
		waitUntil(time.Minute-time.Since(burstTime), func() bool { return w.eventCount.Load() == int64(burstSize) })
	}
	printLog("the burst took %.2f s", time.Since(burstTime).Seconds())
	readRate := 0
	for range getParameter("DURATION_SECONDS", 30) / 5 {
		previousCount := readHistoryReadCount()
		time.Sleep(5 * time.Second)
		readRate = (readHistoryReadCount() - previousCount) / 5
		printLog("%d history reads/s", readRate)
	}
	printLog("%s; problems: %v", readWatchMetrics(4), c.readStatus().Problems)
	revision, putTime := writer.putKey("/registry/secrets/m/last", []byte("x")), time.Now()
	for _, w := range watches {
		waitUntil(time.Minute-time.Since(putTime), func() bool { return w.eventRevision.Load() == revision })
	}
	reportResult(readRate < 100, "history reads end after the burst", "%d reads/s at the end; the next event took %.2f s", readRate, time.Since(putTime).Seconds())
}
