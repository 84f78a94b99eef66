package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() { scenarios["haproxy-truncates-responses"] = checkProxiedCalls }

func checkProxiedCalls() {
	c, endpoint := startCluster(4, newDefaultLayout(2048)), getEndpoint(4)
	if os.Getenv("STORAGE") == "etcd" {
		startProcess(c.getPath("etcd.log"), "etcd", "--data-dir", c.getPath("etcd"))
		endpoint = "127.0.0.1:2379"
	}
	endpoints := []string{endpoint}
	if !isControl {
		endpoints = c.startProxy(cmp.Or(os.Getenv("PROXY"), "haproxy"), endpoint)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	var callCount, failureCount atomic.Int64
	recordResult := func(call string, err error) {
		if callCount.Add(1); err != nil && ctx.Err() == nil && failureCount.Add(1) <= 5 {
			printLog("%s: %.200v", call, err)
		}
	}
	for clientIndex := range 4 {
		client := newClient(endpoints...)
		for index := range 8 {
			key := fmt.Sprintf("/registry/pods/%d/%d", clientIndex, index)
			group.Go(func() {
				for response := range client.Watch(ctx, key) {
					recordResult("watch", response.Err())
				}
				recordResult("watch", os.ErrClosed)
			})
			group.Go(func() {
				for ctx.Err() == nil {
					_, err := client.Put(ctx, key, strings.Repeat("v", rand.IntN(getParameter("VALUE_BYTES", 500_000))))
					recordResult("put", err)
					_, err = readRange(client, &pb.RangeRequest{Key: []byte("/"), RangeEnd: []byte("0")}, true)
					recordResult("list", err)
				}
			})
		}
	}
	time.Sleep(time.Duration(getParameter("DURATION_SECONDS", 30)) * time.Second)
	cancel()
	group.Wait()
	reportResult(failureCount.Load() == 0, "no failed call", "%d of %d", failureCount.Load(), callCount.Load())
}
