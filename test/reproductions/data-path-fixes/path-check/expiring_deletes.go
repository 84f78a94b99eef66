package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() { scenarios["expiring-deletes"] = checkExpiringDeletes }

// checkExpiringDeletes deletes ranges whose keys are expiring. It compares each count with the DELETE events, and with
// the last list before the range delete.
func checkExpiringDeletes() {
	const keyCount = 600
	c := startTwoGatewayCluster("balancer: false")
	deadline, workerCount := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 80))*time.Second), 8
	if roundTrip := time.Duration(getParameter("ROUND_TRIP_MS", 0)) * time.Millisecond; roundTrip > 0 {
		c.delayPeerLinks(roundTrip)
	} else {
		go c.runFaults(deadline, 1, 2, 3)
	}
	var roundCount, overlapCount atomic.Int64
	runInParallel(workerCount, workerCount, func(worker int) {
		ctx, client := context.Background(), newClient(getEndpoint(4+worker%2))
		prefix := fmt.Sprintf("/registry/type%d/", worker)
		_, _ = c.runAdminCommand("split", prefix, "--at-key", prefix+"ns1/")
		for time.Now().Before(deadline) {
			lease, err := client.Grant(ctx, 1)
			checkSetup(err, "grant a lease")
			first, err := client.Get(ctx, prefix, clientv3.WithPrefix())
			checkSetup(err, "list "+prefix)
			var errorCount atomic.Int64
			errorCount.Store(first.Count)
			runInParallel(keyCount, keyCount, func(index int) {
				if _, err := client.Put(ctx, fmt.Sprint(prefix, "ns", index%2, "/", index), "value", clientv3.WithLease(lease.ID)); err != nil {
					errorCount.Add(1)
				}
			})
			time.Sleep(900*time.Millisecond + rand.N(200*time.Millisecond))
			response, err := client.Delete(ctx, prefix, clientv3.WithPrefix())
			if err != nil || errorCount.Load() > 0 {
				continue
			}
			revisions := readDeleteRevisions(client, prefix, first.Header.Revision+1, keyCount)
			if roundCount.Add(1); response.Deleted == 0 {
				continue
			} else if response.Deleted < keyCount {
				overlapCount.Add(1)
			}
			// A list at the first counted DELETE is inside the range delete, so it must fail or be empty.
			revision := revisions[keyCount-response.Deleted]
			if list, err := client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision)); err == nil && list.Count > 0 {
				reportResult(false, "an atomic range delete", "%d of its %d keys at revision %d", list.Count, response.Deleted, revision)
			}
			if response.Deleted < keyCount {
				list, err := client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revisions[keyCount-response.Deleted-1]))
				if err != nil || list.Count != response.Deleted {
					reportResult(false, fmt.Sprint(response.Deleted, " keys after the last expiry"), "%.200s, error %v", fmt.Sprint(list), err)
				}
			}
		}
	})
	reportResult(true, "exact counts", "%d range deletes, %d of them during the expiry", roundCount.Load(), overlapCount.Load())
}

func readDeleteRevisions(client *clientv3.Client, prefix string, startRevision int64, keyCount int) (revisions []int64) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	isDeleted := map[string]bool{}
	for response := range client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(startRevision), clientv3.WithFilterPut()) {
		for _, event := range response.Events {
			revisions, isDeleted[string(event.Kv.Key)] = append(revisions, event.Kv.ModRevision), true
		}
		if len(revisions) >= keyCount {
			break
		}
	}
	if len(revisions) != keyCount || len(isDeleted) != keyCount {
		reportResult(false, fmt.Sprint(keyCount, " DELETE events"), "%d events for %d keys", len(revisions), len(isDeleted))
	}
	return revisions
}
