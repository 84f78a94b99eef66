package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() { scenarios["flood-of-one-key-refuses-shared-key"] = checkRepeatedKeys }

// checkRepeatedKeys floods one key with reads. Every 100 ms, READERS callers on the same connection read a second key
// at once, and as many read a key of their own. In the control, the flooded key is in another namespace.
func checkRepeatedKeys() {
	startCluster(4, newDefaultLayout(getParameter("GATEWAY_MIB", 256)))
	const prefix = "/registry/configmaps/default/"
	floodedKey, readerCount := prefix+"flooded", getParameter("READERS", 3)
	if isControl {
		floodedKey = "/registry/configmaps/other/flooded"
	}
	connection := connectClient(getEndpoint(4))
	connection.putKey(floodedKey, newRandomValue(getParameter("VALUE_BYTES", 20000)))
	readKey := func(key string, failureCount *atomic.Int64) {
		if _, err := connection.Range(context.Background(), &pb.RangeRequest{Key: []byte(key)}); err != nil && failureCount.Add(1) == 1 {
			printLog("%s: %v", key, err)
		}
	}
	var floodFailures, sharedFailures, ownFailures atomic.Int64
	for range getParameter("FLOODERS", 6000) {
		go func() {
			for isWrite := getParameter("WRITES", 0) == 1; ; {
				if !isWrite {
					readKey(floodedKey, &floodFailures)
				} else if _, err := connection.Put(context.Background(), &pb.PutRequest{Key: []byte(floodedKey)}); err != nil {
					floodFailures.Add(1)
				}
			}
		}()
	}
	time.Sleep(time.Second)
	callCount := 0
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		var readers sync.WaitGroup
		for index := range readerCount {
			readers.Go(func() { readKey(prefix+"shared", &sharedFailures) })
			readers.Go(func() { readKey(fmt.Sprint(prefix, "own-", index), &ownFailures) })
		}
		readers.Wait()
		callCount += readerCount
	}
	if callCount < 10*readerCount && sharedFailures.Load()+ownFailures.Load() == 0 {
		failSetup("only %d calls for the shared key have completed; lower FLOODERS", callCount)
	}
	reportResult(sharedFailures.Load()+ownFailures.Load() == 0, "only the flood is refused", "refused: %d of the flood, %d of %d for the shared key, %d of %d for other keys",
		floodFailures.Load(), sharedFailures.Load(), callCount, ownFailures.Load(), callCount)
}
