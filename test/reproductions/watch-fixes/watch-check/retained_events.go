package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

func init() { scenarios["slow-watchers-exceed-gateway-memory"] = checkRetainedEvents }

// checkRetainedEvents updates ConfigMaps while slow watchers of the type connect one after another, and
// measures the gateway's resident size. In the control, all watchers connect at once.
func checkRetainedEvents() {
	limitMiB := int64(getParameter("GATEWAY_MIB", 256))
	c := startCluster(4, newDefaultLayout(int(limitMiB)))
	peakMiB := c.nodes[4].monitorMemory(8 * limitMiB)
	const prefix = "/registry/configmaps/"
	fast := connectClient(getEndpoint(4)).openWatchStream().createWatch(newPrefixWatch(prefix, 0))
	var openCount, putCount atomic.Int64
	readSlowly := func() {
		stream, err := connectClient(getEndpoint(4), grpc.WithStaticStreamWindowSize(64<<10)).Watch(context.Background())
		if err != nil {
			return
		}
		openCount.Add(1)
		defer openCount.Add(-1)
		for err = stream.Send(wrapCreateRequest(newPrefixWatch(prefix, 0))); err == nil; _, err = stream.Recv() {
			time.Sleep(time.Duration(getParameter("READ_INTERVAL_MS", 3000)) * time.Millisecond)
		}
	}
	go func() {
		for range getParameter("WATCHERS", 200) {
			go readSlowly()
			if !isControl {
				time.Sleep(time.Duration(getParameter("CONNECT_INTERVAL_MS", 150)) * time.Millisecond)
			}
		}
	}()
	writer, value := connectClient(getEndpoint(4)), newRandomValue(getParameter("VALUE_KIB", 20)<<10)
	ticker := time.NewTicker(time.Second / time.Duration(getParameter("PUTS_PER_SECOND", 1000)))
	for index := range 8 {
		go func() {
			for range ticker.C {
				writer.putKey(fmt.Sprint(prefix, "default/object-", index), value)
				putCount.Add(1)
			}
		}()
	}
	for second := 0; second < getParameter("SECONDS_OF_LOAD", 15) && peakMiB.Load() < 2*limitMiB; second += 3 {
		time.Sleep(3 * time.Second)
		printLog("resident=%d MiB streams=%d puts=%d fast=%d %s", c.nodes[4].readResidentMiB(), openCount.Load(), putCount.Load(), fast.eventCount.Load(), readWatchMetrics(4))
	}
	reportResult(peakMiB.Load() <= limitMiB, fmt.Sprintf("at most %d MiB resident", limitMiB), "%d MiB", peakMiB.Load())
}

func init() { scenarios["unread-stream-exceeds-gateway-memory"] = checkUnreadStream }

// checkUnreadStream updates ConfigMaps while one stream, which is not read, has a short watch of the type five times a
// second. Each watch gets one small event. In the control, the stream is read.
func checkUnreadStream() {
	limitMiB := int64(getParameter("GATEWAY_MIB", 256))
	c := startCluster(4, newDefaultLayout(int(limitMiB)))
	peakMiB := c.nodes[4].monitorMemory(8 * limitMiB)
	const prefix = "/registry/configmaps/"
	writer, value := connectClient(getEndpoint(4)), newRandomValue(getParameter("VALUE_KIB", 100)<<10)
	connectClient(getEndpoint(4)).openWatchStream().createWatch(newPrefixWatch(prefix, 0))
	stream, err := connectClient(getEndpoint(4), grpc.WithStaticStreamWindowSize(64<<10)).Watch(context.Background())
	checkSetup(err, "open a watch stream")
	go func() {
		for err := error(nil); isControl && err == nil; {
			_, err = stream.Recv()
		}
	}()
	for id := int64(1); id <= 150 && peakMiB.Load() < 4*limitMiB; id++ {
		for range 20 {
			writer.putKey(prefix+"default/large", value)
		}
		request := newPrefixWatch(prefix, writer.putKey(prefix+"default/small", value[:3<<10]))
		request.WatchId = id
		_ = stream.Send(wrapCreateRequest(request))
		time.Sleep(150 * time.Millisecond)
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
		if time.Sleep(10 * time.Millisecond); id%25 == 0 {
			printLog("resident=%d MiB %s", c.nodes[4].readResidentMiB(), readWatchMetrics(4))
		}
	}
	reportResult(peakMiB.Load() <= limitMiB, fmt.Sprintf("at most %d MiB resident", limitMiB), "%d MiB", peakMiB.Load())
}
