package main

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

func init() {
	scenarios["unread-gets-exceed-gateway-memory"] = checkUnreadGets
	scenarios["canceled-watches-exceed-gateway-memory"] = checkCanceledWatches
}

// slowConnection reads at most readRate bytes per second, unless that is zero.
type slowConnection struct {
	net.Conn
	readRate int
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	if c.readRate == 0 {
		return c.Conn.Read(buffer)
	}
	size, err := c.Conn.Read(buffer[:min(len(buffer), 1024)])
	time.Sleep(time.Duration(size) * time.Second / time.Duration(c.readRate))
	return size, err
}

func connectSlowClient(readRate int) *client {
	return connectClient(getEndpoint(4), grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return slowConnection{connection, readRate}, err
	}))
}

// checkUnreadGets reads objects of 1 KiB on a slow connection, while a fast client reads objects of 15 KiB.
// In the control, the second client reads objects of 1 KiB too.
func checkUnreadGets() {
	limitMiB := int64(getParameter("GATEWAY_MIB", 256))
	c := startCluster(getParameter("SHARDS", 1), newDefaultLayout(int(limitMiB)))
	peakMiB := c.nodes[4].monitorMemory(8 * limitMiB)
	const keyCount = 64
	fast, slow := connectClient(getEndpoint(4)), connectSlowClient(getParameter("READ_RATE", 20_000))
	otherKiB := getParameter("VALUE_KIB", 15)
	if isControl {
		otherKiB = 1
	}
	var fastCount, slowCount, sentCount atomic.Int64
	readKey := func(reader *client, key string, successCount *atomic.Int64) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		if _, err := reader.Range(ctx, &pb.RangeRequest{Key: []byte(key)}); err == nil {
			successCount.Add(1)
		}
	}
	for index := range keyCount {
		fast.putKey(fmt.Sprint("/registry/pods/default/", index), newRandomValue(1<<10))
		fast.putKey(fmt.Sprint("/registry/secrets/default/", index), newRandomValue(otherKiB<<10))
	}
	go func() {
		for range time.Tick(time.Second / time.Duration(getParameter("GETS_PER_SECOND", 200))) {
			go readKey(slow, fmt.Sprint("/registry/pods/default/", sentCount.Add(1)%keyCount), &slowCount)
			for index := range getParameter("FAST_READERS", 16) {
				go readKey(fast, fmt.Sprint("/registry/secrets/default/", index), &fastCount)
			}
		}
	}()
	for second := 0; second < 45 && peakMiB.Load() < 2*limitMiB; second += 5 {
		time.Sleep(5 * time.Second)
		printLog("resident=%d MiB, slow gets: %d of %d answered, fast gets: %d", c.nodes[4].readResidentMiB(), slowCount.Load(), sentCount.Load(), fastCount.Load())
	}
	reportResult(peakMiB.Load() <= limitMiB, fmt.Sprintf("at most %d MiB resident", limitMiB), "%d MiB", peakMiB.Load())
}

// checkCanceledWatches creates and cancels watches on one stream after another, and leaves the streams open.
// The control closes each stream.
func checkCanceledWatches() {
	limitMiB := int64(getParameter("GATEWAY_MIB", 256))
	c := startCluster(1, newDefaultLayout(int(limitMiB)))
	peakMiB := c.nodes[4].monitorMemory(8 * limitMiB)
	watchCount, deadline := int64(getParameter("WATCHES", 8000)), time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 150))*time.Second)
	connection := connectClient(getEndpoint(4))
	const batchSize = 500
	for streamCount := 1; time.Now().Before(deadline) && peakMiB.Load() < limitMiB*5/4; streamCount++ {
		ctx, cancel := context.WithCancel(context.Background())
		stream, err := connection.Watch(ctx)
		checkSetup(err, "open a watch stream")
		for start := int64(0); start < 2*watchCount; start += batchSize {
			for index := start; index < start+batchSize; index++ {
				request := wrapCreateRequest(newPrefixWatch("/registry/pods/", 0))
				if index >= watchCount {
					request.RequestUnion = &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: index - watchCount}}
				}
				checkSetup(stream.Send(request), "send a watch request")
			}
			for range batchSize {
				_, err = stream.Recv()
				checkSetup(err, "receive a watch response")
			}
		}
		if time.AfterFunc(time.Hour, cancel); isControl {
			cancel()
		}
		if streamCount%100 == 0 {
			printLog("resident=%d MiB after %d streams", c.nodes[4].readResidentMiB(), streamCount)
		}
	}
	reportResult(peakMiB.Load() <= limitMiB, fmt.Sprintf("at most %d MiB resident", limitMiB), "%d MiB", peakMiB.Load())
}
