package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

func init() { scenarios["event-chains-under-faults"] = checkEventChains }

// chainChecker is a watcher that resumes after its last event or bookmark. The versions of each key must be consecutive.
type chainChecker struct {
	versions                                map[string]int64
	revision, bookmarkCount, violationCount atomic.Int64
}

func (k *chainChecker) checkResponse(response *pb.WatchResponse) {
	if response.Canceled {
		k.violationCount.Add(1)
		printLog("canceled: %v", response)
	} else if !response.Created && len(response.Events) == 0 {
		k.bookmarkCount.Add(1)
		if previous := k.revision.Swap(response.Header.Revision); previous > response.Header.Revision {
			k.violationCount.Add(1)
			printLog("bookmark %d after revision %d", response.Header.Revision, previous)
		}
	}
	for _, event := range response.Events {
		key := string(event.Kv.Key)
		if k.revision.Swap(event.Kv.ModRevision) >= event.Kv.ModRevision || event.Kv.Version != k.versions[key]+1 {
			k.violationCount.Add(1)
			printLog("%s: version %d after %d", key, event.Kv.Version, k.versions[key])
		}
		k.versions[key] = event.Kv.Version
	}
}

// checkEventChains runs fast, slow and pausing watchers of large events through moves, kills, pauses and migration bookmarks.
func checkEventChains() {
	c := startCluster(4, newDefaultLayout(256), "bookmark_interval: 1s")
	const prefix = "/registry/configmaps/"
	writer := connectClient(getEndpoint(4))
	var isFinished atomic.Bool
	checkers := make([]*chainChecker, getParameter("WATCHERS", 40))
	for index := range checkers {
		k, connection := &chainChecker{versions: map[string]int64{}}, connectClient(getEndpoint(4), grpc.WithStaticStreamWindowSize(64<<10))
		checkers[index] = k
		k.revision.Store(writer.putKey("/start", nil))
		go func() {
			for ; ; time.Sleep(100 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(context.Background(), rand.N(20*time.Second))
				stream, err := connection.Watch(ctx)
				if err == nil {
					err = stream.Send(wrapCreateRequest(newPrefixWatch(prefix, k.revision.Load()+1)))
				}
				for err == nil {
					var response *pb.WatchResponse
					if response, err = stream.Recv(); err == nil {
						k.checkResponse(response)
					}
					if !isFinished.Load() && rand.IntN(100) < index%4 {
						time.Sleep(rand.N(7 * time.Second))
					}
				}
				cancel()
			}
		}()
	}
	for range 4 {
		go func() {
			for ; !isFinished.Load(); time.Sleep(80 * time.Millisecond) {
				writer.putKey(fmt.Sprintf("%s%c/%d", prefix, 'a'+rand.IntN(6), rand.IntN(3)), newTextValue(rand.IntN(1<<rand.IntN(21))))
				writer.putKey("/registry/storageversionmigrations/a", nil)
			}
		}()
	}
	for end := time.Now().Add(time.Duration(getParameter("SECONDS_OF_LOAD", 60)) * time.Second); time.Now().Before(end) && !isControl; time.Sleep(2 * time.Second) {
		switch id := 1 + rand.IntN(4); rand.IntN(4) {
		case 0:
			c.nodes[id].killAndWait()
			c.startNode(id)
		case 1:
			c.nodes[id].sendSignal(syscall.SIGSTOP)
			time.Sleep(rand.N(3 * time.Second))
			c.nodes[id].sendSignal(syscall.SIGCONT)
		default:
			_, err := c.runAdminCommand("move", fmt.Sprintf("%s%c/", prefix, 'a'+rand.IntN(6)), "--to", fmt.Sprint(id))
			printLog("move: %v", err)
		}
	}
	isFinished.Store(true)
	time.Sleep(time.Second)
	lastRevision, deadline := writer.putKey(prefix+"a/last", nil), time.Now().Add(time.Minute)
	var lateCount, bookmarkCount, violationCount int64
	for _, k := range checkers {
		if !waitUntil(time.Until(deadline), func() bool { return k.revision.Load() >= lastRevision }) {
			lateCount++
		}
		bookmarkCount, violationCount = bookmarkCount+k.bookmarkCount.Load(), violationCount+k.violationCount.Load()
	}
	printLog("%d bookmarks; %s", bookmarkCount, readWatchMetrics(4))
	reportResult(lateCount+violationCount == 0, "all watchers get all events once", "%d incomplete watchers, %d violations", lateCount, violationCount)
}
