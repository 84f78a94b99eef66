package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() { scenarios["second-shard-outage-withdraws-gateways"] = checkNeedlessWithdrawal }

// getNodeIDs returns the digits from 1 to 9 in the environment variable name, or in defaultValue.
func getNodeIDs(name, defaultValue string) (ids []int) {
	for _, digit := range cmp.Or(os.Getenv(name), defaultValue) {
		if digit >= '1' && digit <= '9' {
			ids = append(ids, int(digit-'0'))
		}
	}
	return ids
}

// checkNeedlessWithdrawal kills storage nodes 4 and 5, and then pauses node 3 ten times for 1.5 s. Gateways 7 and 8 have
// writers for all shards, and gateway 6 is idle. Shards with replicas on nodes 1 and 2 always have a majority.
// In the control, no node is killed.
func checkNeedlessWithdrawal() {
	coordinator, storage, gateway := nodeOptions{"coordinator, storage", 512}, nodeOptions{"storage", 512}, nodeOptions{"gateway", 256}
	c := startCluster(10, []nodeOptions{coordinator, coordinator, coordinator, storage, storage, gateway, gateway, gateway})
	var failureCount atomic.Int64
	for _, shard := range c.readStatus().Shards {
		prefix, isHealthy := fmt.Sprintf("/registry/type%d/", shard.ID), slices.Contains(shard.Replicas, 1) && slices.Contains(shard.Replicas, 2)
		connectClient(getEndpoint(7)).putKey(prefix+"a", nil)
		_, err := c.runAdminCommand("move", prefix, "--to", strconv.Itoa(shard.ID))
		checkSetup(err, "move "+prefix)
		for _, gatewayID := range getNodeIDs("BUSY_GATEWAYS", "78") {
			go func() {
				for writer := connectClient(getEndpoint(gatewayID)); ; time.Sleep(20 * time.Millisecond) {
					_, err := writer.Put(context.Background(), &pb.PutRequest{Key: []byte(prefix + "a")})
					if err != nil && isHealthy && failureCount.Add(1) == 1 {
						printLog("shard %d on nodes %v through gateway %d: %v", shard.ID, shard.Replicas, gatewayID, err)
					}
				}
			}()
		}
	}
	if !isControl {
		for _, id := range getNodeIDs("KILLED", "45") {
			c.nodes[id].killAndWait()
		}
	}
	time.Sleep(5 * time.Second)
	for range 10 {
		time.Sleep(2*time.Second + rand.N(time.Second))
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			for _, id := range getNodeIDs("PAUSED", "3") {
				c.nodes[id].sendSignal(signal)
			}
			time.Sleep(1500 * time.Millisecond)
		}
	}
	withdrawalCount := 0
	for _, name := range []string{"6.log", "7.log", "8.log"} {
		log, err := os.ReadFile(c.getPath(name))
		checkSetup(err, "read "+name)
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, "sheds its clients") {
				withdrawalCount++
			}
			if strings.Contains(line, " clients") {
				fmt.Print(line)
			}
		}
	}
	reportResult(withdrawalCount == 0 && failureCount.Load() == 0, "no gateway withdraws", "%d withdrawals, %d failed puts to healthy shards", withdrawalCount, failureCount.Load())
}
