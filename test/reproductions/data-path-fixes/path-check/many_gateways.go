package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() { scenarios["many-gateways"] = checkManyGateways }

// checkManyGateways opens WATCH_COUNT idle watches of long keys on each of GATEWAY_COUNT gateways, and kills a storage node.
func checkManyGateways() {
	const limitMiB, firstGatewayID = 256, 7
	gatewayCount := getParameter("GATEWAY_COUNT", 20)
	c := startCluster(1, slices.Concat(slices.Repeat([]nodeOptions{{"storage", limitMiB}}, 3),
		slices.Repeat([]nodeOptions{{"coordinator", 256}}, 3), slices.Repeat([]nodeOptions{{"gateway", 1024}}, gatewayCount)), "balancer: false")
	var peaks []*atomic.Int64
	for _, node := range c.nodes[1:4] {
		peaks = append(peaks, node.monitorMemory(2000))
	}
	padding := strings.Repeat("x", getParameter("KEY_PADDING", 4000))
	runInParallel(8, gatewayCount, func(gatewayIndex int) {
		stream, err := pb.NewWatchClient(newClient(getEndpoint(firstGatewayID + gatewayIndex)).ActiveConnection()).Watch(context.Background())
		checkSetup(err, "open a watch stream")
		for index := range getParameter("WATCH_COUNT", 1800) {
			request := &pb.WatchCreateRequest{Key: fmt.Appendf(nil, "/registry/type%d%s/ns/name", index, padding)}
			checkSetup(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}), "create a watch")
			if response, err := stream.Recv(); err != nil || response.Canceled {
				failSetup("watch %d: response %v, error %v", index, response, err)
			}
		}
	})
	readPeaks := func() []int64 { return []int64{peaks[0].Load(), peaks[1].Load(), peaks[2].Load()} }
	time.Sleep(15 * time.Second)
	printLog("peak MiB before the kill: %v", readPeaks())
	c.nodes[1].killAndWait()
	time.Sleep(15 * time.Second)
	reportResult(slices.Max(readPeaks()) <= limitMiB, fmt.Sprint("at most ", limitMiB, " MiB"), "%v MiB", readPeaks())
}
