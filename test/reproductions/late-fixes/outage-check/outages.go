package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

func init() { scenarios["replays-during-outages"] = checkReplaysDuringOutages }

// pausingStream delays some reads beyond the gateway's timeout of 3 s for stalled replays, until isStopped.
type pausingStream struct {
	grpc.ClientStream
	isStopped *atomic.Bool
}

func (s pausingStream) RecvMsg(message any) error {
	if rand.IntN(8) == 0 && !s.isStopped.Load() {
		time.Sleep(3*time.Second + rand.N(4*time.Second))
	}
	return s.ClientStream.RecvMsg(message)
}

func (h *history) openPausingStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	streamer grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := streamer(ctx, description, connection, method, options...)
	return pausingStream{stream, &h.isStopped}, err
}

// checkReplaysDuringOutages records puts and watches while shard 5 repeatedly loses its majority, with moves and compactions.
func checkReplaysDuringOutages() {
	storage := nodeOptions{"storage", 256}
	c := startCluster(1, append(newDefaultLayout(256), nodeOptions{"gateway", 1024}, storage, storage, storage), "min_retention: 1s", "balancer: false")
	runCommand := func(arguments ...string) {
		_, err := c.runAdminCommand(arguments...)
		checkSetup(err, fmt.Sprint(arguments))
	}
	for range 3 {
		runCommand("shard", "add", "--nodes", "1,2,3")
	}
	namespaces := splitType(c, "pods", getParameter("PARTS", 512))
	runCommand("shard", "add", "--nodes", "6,7,8")
	runCommand("move", "pods", "--namespace", namespaces[1], "--to", "5")
	h, writer := &history{puts: map[uint64]putResult{}, revisionsByWriteID: map[uint64]int64{}}, connectClient(getEndpoint(5))
	go h.recordReferenceWatch(writer.putKey("/start", newTextValue(100)))
	var writers, watchers sync.WaitGroup
	for worker := range 20 {
		writers.Go(func() {
			for ; !h.isStopped.Load(); time.Sleep(rand.N(400 * time.Millisecond)) {
				h.writeKey(writer, podPrefix+namespaces[rand.IntN([]int{6, len(namespaces)}[worker%2])]+"/pod", getParameter("VALUE_BYTES", 1000))
			}
		})
	}
	time.Sleep(8 * time.Second)
	for index := range getParameter("WATCHES", 150) {
		options := []grpc.DialOption{grpc.WithInitialWindowSize(1 << 16)}
		if index%3 == 0 {
			options = append(options, grpc.WithStreamInterceptor(h.openPausingStream))
		}
		reader := connectClient(getEndpoint(4), options...)
		watchers.Go(func() {
			for ; !h.isStopped.Load(); time.Sleep(rand.N(time.Second)) {
				h.recordWatch(reader, rand.N(30*time.Second))
			}
		})
	}
	go func() {
		for ; !h.isStopped.Load(); time.Sleep(time.Second) {
			_, _ = c.runAdminCommand("move", "pods", "--namespace", namespaces[2+rand.IntN(4)], "--to", fmt.Sprint(1+rand.IntN(5)))
		}
	}()
	for round := 0; round < getParameter("ROUNDS", 5) && !isControl; round++ {
		time.Sleep(6 * time.Second)
		for id := 6; id <= 8; id++ {
			c.nodes[id].sendSignal([]syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL}[round%2])
		}
		time.Sleep(8 * time.Second)
		if round%2 == 0 {
			h.compactRevision.Store(h.getRevisionAt(0.5))
			_, _ = writer.Compact(context.Background(), &pb.CompactionRequest{Revision: h.compactRevision.Load()})
		}
		time.Sleep(rand.N(4 * time.Second))
		for id := 6; id <= 8; id++ {
			if c.nodes[id].sendSignal(syscall.SIGCONT); round%2 == 1 {
				c.startNode(id)
			}
		}
	}
	h.isStopped.Store(true)
	writers.Wait()
	h.finalRevision.Store(writer.putKey("/end", nil))
	h.writeKey(writer, podPrefix+"default/last", 8)
	printLog("the writes have ended")
	var areWatchesFinished atomic.Bool
	go func() {
		watchers.Wait()
		areWatchesFinished.Store(true)
	}()
	if !waitUntil(40*time.Second, func() bool { return areWatchesFinished.Load() && h.getRevisionAt(1) > h.finalRevision.Load() }) {
		h.reportViolation("watches are incomplete after 40 s: %s", readWatchMetrics(4))
	}
	if c.nodes[4].hasExited.Load() {
		h.reportViolation("gateway 4 has exited")
	}
	h.checkResults()
	reportResult(h.violationCount.Load() == 0, "each put applies at most once, and each watch is exact", "%d violations", h.violationCount.Load())
}
