package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func init() { scenarios["write-outcomes-under-faults"] = checkWriteOutcomes }

// writeRecord is the only put of key.
type writeRecord struct {
	key      string
	value    []byte
	code     codes.Code
	revision int64
}

// injectFault returns once all nodes run again. Nodes 4 to 6 hold only one shard.
func injectFault(c *cluster, round int) {
	nodeIDs := []int{4 + round%3, 4 + (round+1)%3}
	switch round % 4 {
	case 0, 2:
		for _, id := range nodeIDs {
			c.nodes[id].sendSignal(syscall.SIGSTOP)
		}
		time.Sleep(time.Duration(8000+rand.IntN(4000)) * time.Millisecond)
		for _, id := range nodeIDs {
			c.nodes[id].sendSignal(syscall.SIGCONT)
		}
	case 1:
		for _, id := range nodeIDs {
			c.nodes[id].killAndWait()
		}
		time.Sleep(time.Duration(8000+rand.IntN(3000)) * time.Millisecond)
		for _, id := range nodeIDs {
			c.startNode(id)
		}
	default:
		c.nodes[7].sendSignal(syscall.SIGSTOP)
		time.Sleep(3 * time.Second)
		c.nodes[7].sendSignal(syscall.SIGCONT)
	}
}

// checkWriteOutcomes puts each key once during outages of a shard, moves and range deletes, and compares the answers with the store.
func checkWriteOutcomes() {
	coordinator, storage := nodeOptions{"coordinator, storage", 768}, nodeOptions{"storage", 768}
	c := startCluster(1, []nodeOptions{coordinator, coordinator, coordinator, storage, storage, storage, {"gateway", 1024}})
	for _, arguments := range [][]string{{"shard", "add", "--nodes", "4,5,6"}, {"shard", "add", "--nodes", "1,2,3"},
		{"move", "pods", "--to", "2"}, {"move", "secrets", "--to", "2"}, {"move", "leases", "--to", "3"}} {
		_, err := c.runAdminCommand(arguments...)
		checkSetup(err, fmt.Sprint(arguments))
	}
	writer, randomBytes := connectClient(getEndpoint(7)), newRandomValue(400_000)
	var isStopped atomic.Bool
	var group sync.WaitGroup
	var mutex sync.Mutex
	var records []writeRecord
	for worker := range 1200 {
		group.Go(func() {
			for index := 0; !isStopped.Load(); index++ {
				time.Sleep(time.Duration(rand.IntN(2000)) * time.Millisecond)
				resourceType, size := []string{"pods", "pods", "secrets", "leases"}[worker%4], 100
				if worker%50 < 1 {
					size = 70_000 + rand.IntN(150_000)
				}
				record := writeRecord{key: fmt.Sprintf("/registry/%s/team-%d/%d-%d", resourceType, worker%5, worker, index), value: randomBytes[rand.IntN(100_000):][:size]}
				response, err := writer.Put(context.Background(), &pb.PutRequest{Key: []byte(record.key), Value: record.value})
				record.code, record.revision = status.Code(err), response.GetHeader().GetRevision()
				mutex.Lock()
				records = append(records, record)
				mutex.Unlock()
			}
		})
	}
	group.Go(func() {
		for index := 0; !isStopped.Load(); index++ {
			_, _ = c.runAdminCommand("move", "secrets", "--to", fmt.Sprint(3-index%2))
			time.Sleep(time.Second)
		}
	})
	group.Go(func() {
		// The range overlaps no recorded key, but its deletion occupies the shard.
		for !isStopped.Load() {
			_, _ = writer.Put(context.Background(), &pb.PutRequest{Key: []byte(podPrefix + "temporary/pod")})
			_, _ = writer.DeleteRange(context.Background(), &pb.DeleteRangeRequest{Key: []byte(podPrefix + "temporary/"), RangeEnd: getPrefixEnd(podPrefix + "temporary/")})
			time.Sleep(time.Second)
		}
	})
	for round := range getParameter("ROUNDS", 8) {
		time.Sleep(5 * time.Second)
		if !isControl {
			injectFault(c, round)
		}
	}
	isStopped.Store(true)
	group.Wait()
	time.Sleep(3 * time.Second)
	var violationCount atomic.Int64
	countsByOutcome := map[string]int{}
	runParallel(len(records), 32, func(index int) {
		record := records[index]
		response, err := writer.Range(context.Background(), &pb.RangeRequest{Key: []byte(record.key)})
		checkSetup(err, "get "+record.key)
		isCorrect := record.code != codes.OK
		for _, stored := range response.Kvs {
			isCorrect = stored.Version == 1 && bytes.Equal(stored.Value, record.value) &&
				(record.code == codes.Unavailable || record.code == codes.OK && stored.ModRevision == record.revision)
		}
		if !isCorrect && violationCount.Add(1) < 10 {
			printLog("key %s: code %v, revision %d, %d stored keys", record.key, record.code, record.revision, len(response.Kvs))
		}
		mutex.Lock()
		defer mutex.Unlock()
		countsByOutcome[fmt.Sprintf("%v,large=%t,stored=%d", record.code, len(record.value) > 100, len(response.Kvs))]++
	})
	reportResult(violationCount.Load() == 0, "each confirmed put is stored once, and no refused one", "%d violations in %v", violationCount.Load(), countsByOutcome)
}
