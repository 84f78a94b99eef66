package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func init() { scenarios["replays-under-faults"] = checkReplaysUnderFaults }

type putResult struct {
	code     codes.Code
	revision int64
}

// watchResult is complete from startRevision through position.
type watchResult struct {
	startRevision, position int64
	revisions               []int64
	// compactRevision is the highest requested compaction at the watch's expiry.
	compactRevision int64
	isExpired       bool
}

// history is written through gateway 5, and watched through gateway 4.
type history struct {
	mutex sync.Mutex
	puts  map[uint64]putResult
	// revisions and revisionsByWriteID come from the reference watch on gateway 5.
	revisions                                      []int64
	revisionsByWriteID                             map[uint64]int64
	watches                                        []watchResult
	compactRevision, finalRevision, violationCount atomic.Int64
	isStopped                                      atomic.Bool
}

func (h *history) reportViolation(format string, arguments ...any) {
	if h.violationCount.Add(1) <= 10 {
		printLog(format, arguments...)
	}
}

// getRevisionAt returns the revision at ratio, from 0 to 1, of the recorded events.
func (h *history) getRevisionAt(ratio float64) int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.revisions[int(ratio*float64(len(h.revisions)-1))]
}

func (h *history) recordReferenceWatch(startRevision int64) {
	reader, versions := connectClient(getEndpoint(5)), map[string]int64{}
	for ; ; time.Sleep(100 * time.Millisecond) {
		stream, err := reader.Watch(context.Background(), grpc.WaitForReady(true))
		if err != nil || stream.Send(wrapCreateRequest(newPrefixWatch(podPrefix, startRevision))) != nil {
			continue
		}
		for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
			if response.Canceled {
				failSetup("the reference watch ended: %v", response)
			}
			h.mutex.Lock()
			for _, event := range response.Events {
				writeID, key, revision := binary.BigEndian.Uint64(event.Kv.Value), string(event.Kv.Key), event.Kv.ModRevision
				if versions[key]++; h.revisionsByWriteID[writeID] != 0 || event.Kv.Version != versions[key] {
					h.reportViolation("revision %d repeats a write or skips a version", revision)
				}
				h.revisions, h.revisionsByWriteID[writeID], startRevision = append(h.revisions, revision), revision, revision+1
			}
			h.mutex.Unlock()
		}
	}
}

func (h *history) writeKey(writer *client, key string, valueSize int) {
	value := newRandomValue(valueSize)
	response, err := writer.Put(context.Background(), &pb.PutRequest{Key: []byte(key), Value: value})
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.puts[binary.BigEndian.Uint64(value)] = putResult{status.Code(err), response.GetHeader().GetRevision()}
}

// recordWatch reads one watch, with random pauses and progress requests, until timeout or finalRevision.
func (h *history) recordWatch(reader *client, timeout time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	result := watchResult{startRevision: h.getRevisionAt(min(1.2*rand.Float64(), 1)) + rand.Int64N(2)}
	result.position = result.startRevision - 1
	stream, err := reader.Watch(ctx, grpc.WaitForReady(true))
	if err != nil || stream.Send(wrapCreateRequest(newPrefixWatch(podPrefix, result.startRevision))) != nil {
		return
	}
	go func() {
		deadline, requestsProgress := time.Now().Add(timeout), rand.IntN(3) == 0
		for ; ctx.Err() == nil && (h.isStopped.Load() || time.Now().Before(deadline)); time.Sleep(time.Second) {
			if requestsProgress {
				_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
			}
		}
		cancel()
	}()
	for !result.isExpired && (h.finalRevision.Load() == 0 || result.position < h.finalRevision.Load()) {
		response, err := stream.Recv()
		if err != nil {
			break
		}
		for _, event := range response.Events {
			if event.Kv.ModRevision <= result.position || event.Kv.Version > 1 && (event.PrevKv == nil || event.PrevKv.Version != event.Kv.Version-1) {
				h.reportViolation("event %d at position %d is out of order or has a wrong prev_kv", event.Kv.ModRevision, result.position)
			}
			result.revisions, result.position = append(result.revisions, event.Kv.ModRevision), event.Kv.ModRevision
		}
		if response.Canceled {
			result.isExpired, result.compactRevision = true, h.compactRevision.Load()
		} else if !response.Created {
			result.position = max(result.position, response.Header.Revision)
		}
		if rand.IntN(100) == 0 && !h.isStopped.Load() {
			time.Sleep(rand.N(4 * time.Second))
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.watches = append(h.watches, result)
}

func (h *history) checkResults() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var eventCount, expiredCount int
	countsByCode := map[string]int{}
	for writeID, put := range h.puts {
		if countsByCode[put.code.String()]++; put.code != codes.Unavailable && h.revisionsByWriteID[writeID] != put.revision {
			h.reportViolation("put %+v is stored at revision %d", put, h.revisionsByWriteID[writeID])
		}
	}
	for _, watch := range h.watches {
		start, _ := slices.BinarySearch(h.revisions, watch.startRevision)
		end, _ := slices.BinarySearch(h.revisions, watch.position+1)
		if eventCount += len(watch.revisions); !slices.Equal(watch.revisions, h.revisions[start:end]) {
			h.reportViolation("the watch from %d has %d events, expected %d", watch.startRevision, len(watch.revisions), end-start)
		}
		if watch.isExpired {
			if expiredCount++; end == len(h.revisions) || h.revisions[end] > watch.compactRevision {
				h.reportViolation("a watch expired at position %d, with the compaction at %d", watch.position, watch.compactRevision)
			}
		}
	}
	printLog("puts: %v; %d watches with %d events, %d expired", countsByCode, len(h.watches), eventCount, expiredCount)
}

// checkReplaysUnderFaults records puts and watches through kills, pauses, moves and compactions.
// UPGRADE=1 starts with kshard-v0.4.0. NAMESPACE_PADDING lengthens each namespace.
func checkReplaysUnderFaults() {
	isUpgrade := getParameter("UPGRADE", 0) == 1
	if isUpgrade {
		checkSetup(os.Setenv("NODE_PROGRAM", "kshard-v0.4.0"), "set NODE_PROGRAM")
	}
	c := startCluster(4, append(newDefaultLayout(256), nodeOptions{"gateway", 1024}), "min_retention: 1s")
	namespaces, padding := splitType(c, "pods", getParameter("PARTS", 512)), strings.Repeat("x", getParameter("NAMESPACE_PADDING", 0))
	h, writer := &history{puts: map[uint64]putResult{}, revisionsByWriteID: map[uint64]int64{}}, connectClient(getEndpoint(5))
	go h.recordReferenceWatch(writer.putKey("/start", newTextValue(100)))
	var writers, watchers sync.WaitGroup
	for worker := range 60 {
		writers.Go(func() {
			for ; !h.isStopped.Load(); time.Sleep(rand.N(400 * time.Millisecond)) {
				namespaceCount, valueSize := []int{2, len(namespaces)}[worker%2], 300
				if worker < getParameter("LARGE_WRITERS", 0) {
					valueSize = 200_000
				}
				h.writeKey(writer, podPrefix+namespaces[rand.IntN(namespaceCount)]+padding+"/pod", valueSize)
			}
		})
	}
	time.Sleep(8 * time.Second)
	for range getParameter("WATCHES", 150) {
		reader := connectClient(getEndpoint(4), grpc.WithInitialWindowSize(1<<16))
		watchers.Go(func() {
			for ; !h.isStopped.Load(); time.Sleep(rand.N(time.Second)) {
				h.recordWatch(reader, rand.N(30*time.Second))
			}
		})
	}
	var moveCount atomic.Int64
	go func() {
		for ; !h.isStopped.Load() && !isControl; time.Sleep(time.Second) {
			if _, err := c.runAdminCommand("move", "pods", "--namespace", namespaces[rand.IntN(4)]+padding, "--to", fmt.Sprint(1+rand.IntN(4))); err == nil {
				moveCount.Add(1)
			}
		}
	}()
	if isUpgrade {
		checkSetup(os.Unsetenv("NODE_PROGRAM"), "unset NODE_PROGRAM")
		for id := 1; id <= 5; id++ {
			c.nodes[id].killAndWait()
			c.startNode(id)
			time.Sleep(3 * time.Second)
		}
		_, err := c.runAdminCommand("finish-upgrade")
		checkSetup(err, "finish the upgrade")
	}
	for round := range getParameter("ROUNDS", 10) {
		time.Sleep(3 * time.Second)
		switch id := 1 + rand.IntN(5); {
		case isControl:
		case id <= 3 && round%2 == 0:
			c.nodes[id].killAndWait()
			c.startNode(id)
		default:
			c.nodes[id].sendSignal(syscall.SIGSTOP)
			time.Sleep(rand.N(4 * time.Second))
			c.nodes[id].sendSignal(syscall.SIGCONT)
		}
		if round%3 == 2 {
			h.compactRevision.Store(h.getRevisionAt(0.5))
			_, _ = writer.Compact(context.Background(), &pb.CompactionRequest{Revision: h.compactRevision.Load()})
		}
	}
	h.isStopped.Store(true)
	writers.Wait()
	h.finalRevision.Store(writer.putKey("/end", nil))
	h.writeKey(writer, podPrefix+"default/last", 8)
	printLog("the writes have ended, after %d moves", moveCount.Load())
	var areWatchesFinished atomic.Bool
	go func() {
		watchers.Wait()
		areWatchesFinished.Store(true)
	}()
	if !waitUntil(60*time.Second, func() bool { return areWatchesFinished.Load() && h.getRevisionAt(1) > h.finalRevision.Load() }) {
		h.reportViolation("watches are incomplete after 60 s: %s", readWatchMetrics(4))
	}
	h.checkResults()
	time.Sleep(time.Duration(getParameter("SCRUB_SECONDS", 0)) * time.Second)
	printLog("problems: %v", c.readStatus().Problems)
	reportResult(h.violationCount.Load() == 0, "each put applies at most once, and each watch is exact", "%d violations", h.violationCount.Load())
}
