package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() { scenarios["range-delete-revision"] = checkRangeDeleteRevision }

// checkRangeDeleteRevision requires an empty range at the revision of each DeleteRange response. The range has
// KEY_COUNT keys on one shard, and gets concurrent puts on another. USE_ETCD=1 runs it on etcd.
func checkRangeDeleteRevision() {
	const prefix, deletionCount = "/registry/pods/", 10
	ctx, endpoint := context.Background(), getEndpoint(4)
	if getParameter("USE_ETCD", 0) == 1 {
		endpoint = "127.0.0.1:2379"
		startProcess("etcd.log", "etcd", "--data-dir", "etcd")
	} else {
		_, err := startCluster(4, newDefaultLayout(512)).runAdminCommand("split", "pods", "--at", "b")
		checkSetup(err, "split pods")
	}
	client := newClient(endpoint)
	var group sync.WaitGroup
	startPut := func(key string, delay time.Duration) {
		group.Go(func() {
			time.Sleep(delay)
			_, err := client.Put(ctx, prefix+key, "value")
			checkSetup(err, "put "+key)
		})
	}
	for range deletionCount {
		for index := range getParameter("KEY_COUNT", 500) {
			startPut(fmt.Sprint("b/", index), 0)
		}
		group.Wait()
		for index := 0; index < 10 && !isControl; index++ {
			startPut(fmt.Sprint("a/", index), time.Duration(index)*20*time.Millisecond)
		}
		deletion, err := client.Delete(ctx, prefix, clientv3.WithPrefix())
		checkSetup(err, "delete the range")
		group.Wait()
		list, err := client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(deletion.Header.Revision))
		checkSetup(err, "list the range")
		if list.Count > 0 {
			reportViolation("the range has %d keys at revision %d of its deletion, such as %v", list.Count, deletion.Header.Revision, list.Kvs[0])
		}
	}
	reportResult(violationCount.Load() == 0, "an empty range at the revision of each deletion", "keys after %d of %d", violationCount.Load(), deletionCount)
}
