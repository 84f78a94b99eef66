package main

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

func init() { scenarios["slow-link-ends-reading-streams"] = checkSlowLink }

// limitClientLink limits the rate of all packets from the client port of gateway 4.
func limitClientLink(megabitsPerSecond int) {
	for _, line := range []string{
		"ip link set lo mtu 1500 gso_max_size 1500",
		"tc qdisc add dev lo root handle 1: htb",
		fmt.Sprintf("tc class add dev lo parent 1: classid 1:1 htb rate %dmbit quantum 1514", megabitsPerSecond),
		"tc filter add dev lo protocol ip u32 match ip sport 7104 0xffff flowid 1:1",
	} {
		fields := strings.Fields(line)
		checkSetup(exec.Command(fields[0], fields[1:]...).Run(), line)
	}
}

// checkSlowLink sends one update of a large object to clientv3 clients that share a link and never stop reading.
// In the control, the link is ten times as fast.
func checkSlowLink() {
	clientCount, valueSize, megabitsPerSecond := getParameter("CLIENTS", 80), getParameter("VALUE_KIB", 1000)<<10, getParameter("LINK_MBIT", 50)
	if isControl {
		megabitsPerSecond *= 10
	}
	limitClientLink(megabitsPerSecond)
	startCluster(4, newDefaultLayout(getParameter("GATEWAY_MIB", 2048)))
	const key = "/registry/configmaps/default/large"
	writer := connectClient(getEndpoint(4))
	revision := writer.putKey(key, newRandomValue(valueSize))
	var eventCount, streamCount, errorCount atomic.Int64
	countStreams := grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		streamCount.Add(1)
		return open(ctx, description, connection, method, options...)
	})
	for range clientCount {
		c, err := clientv3.New(clientv3.Config{Endpoints: []string{getEndpoint(4)}, DialOptions: []grpc.DialOption{countStreams}, Logger: zap.NewNop()})
		checkSetup(err, "create a client")
		responses := c.Watch(context.Background(), "/registry/configmaps/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(revision+1))
		go func() {
			for response := range responses {
				eventCount.Add(int64(len(response.Events)))
			}
			errorCount.Add(1)
		}()
	}
	writer.putKey(key, newRandomValue(valueSize))
	putTime := time.Now()
	printLog("the link needs %.1f s for all events", float64(16*valueSize*clientCount)/float64(megabitsPerSecond*1_000_000))
	isDelivered := waitUntil(90*time.Second, func() bool { return eventCount.Load() == int64(clientCount) })
	endedCount := streamCount.Load() - int64(clientCount)
	statistics, _ := exec.Command("tc", "-s", "class", "show", "dev", "lo").Output()
	printLog("%s", strings.Split(string(statistics), "\n")[1])
	reportResult(isDelivered && endedCount == 0, "each client has the event within 90 s, and no stream ends", "%d of %d after %.1f s; %d streams ended; %d watches failed",
		eventCount.Load(), clientCount, time.Since(putTime).Seconds(), endedCount, errorCount.Load())
}
