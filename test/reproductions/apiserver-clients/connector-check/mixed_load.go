package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() {
	scenarios["mixed-load"] = func() { checkOtherClient(runMixedLoad) }
	scenarios["created-header"] = checkCreatedHeader
}

// runMixedLoad sends reads and writes of up to MAX_VALUE_BYTES, and cancels CANCEL_PERCENT of them. No node fails.
func runMixedLoad(_ *cluster, endpoints []string) {
	var group sync.WaitGroup
	var outcomes outcomeCounts
	deadline := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 30)) * time.Second)
	client, value := newClient(endpoints...), strings.Repeat("x", getParameter("MAX_VALUE_BYTES", 2_000_000))
	for caller := range getParameter("CALLER_COUNT", 32) {
		group.Go(func() {
			key := fmt.Sprint("/registry/configmaps/load/", caller)
			for time.Now().Before(deadline) {
				timeout := 20 * time.Second
				if rand.IntN(100) < getParameter("CANCEL_PERCENT", 10) {
					timeout = rand.N(10 * time.Millisecond)
				}
				put := clientv3.OpPut(key, value[:rand.IntN(len(value))>>selectRandom(0, 4, 8, 8, 10, 10)])
				operation := selectRandom(put, clientv3.OpGet(key), clientv3.OpGet(key, clientv3.WithPrefix(), clientv3.WithLimit(2)), clientv3.OpTxn(nil, []clientv3.Op{put}, nil))
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				_, err := client.Do(ctx, operation)
				cancel()
				if outcomes.addOutcome("load with error %v", err); err != nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	group.Wait()
	outcomes.printOutcomes()
}

// checkCreatedHeader resumes a watch after a put has returned, on the same gateway. The control has no start revision.
func checkCreatedHeader() {
	const key, roundCount = "/registry/pods/default/name", 100
	c, endpoint := startTwoGatewayCluster(), getEndpoint(4)
	if getParameter("USE_ETCD", 0) == 1 {
		endpoint = "127.0.0.1:2379"
		startProcess(c.getPath("etcd.log"), "etcd", "--data-dir", c.getPath("etcd"))
	}
	client, lowerCount := newClient(endpoint), 0
	for range roundCount {
		put, err := client.Put(context.Background(), key, "value")
		checkSetup(err, "put "+key)
		options := []clientv3.OpOption{clientv3.WithCreatedNotify(), clientv3.WithRev(put.Header.Revision)}
		if isControl {
			options = options[:1]
		}
		ctx, cancel := context.WithCancel(context.Background())
		created := <-client.Watch(ctx, key, options...)
		cancel()
		if checkSetup(created.Err(), "create a watch"); created.Header.Revision < put.Header.Revision {
			if lowerCount++; lowerCount <= 3 {
				printLog("a put returned revision %d, and a later created response %d", put.Header.Revision, created.Header.Revision)
			}
		}
	}
	reportResult(lowerCount == 0, "no header below the revision of an earlier put", "%d of %d", lowerCount, roundCount)
}
