package main

import (
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const shardCount = 5

func selectRandom[T any](values ...T) T { return values[rand.IntN(len(values))] }

func newClient(endpoints ...string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	checkSetup(err, "create a client")
	return client
}

// startTwoGatewayCluster starts storage nodes 1 to 3, and gateways 4 and 5. They run INITIAL_PROGRAM, such as
// kshard-v0.4.0, until their first restart.
func startTwoGatewayCluster(settings ...string) *cluster {
	checkSetup(os.Setenv("NODE_PROGRAM", os.Getenv("INITIAL_PROGRAM")), "set NODE_PROGRAM")
	defer func() { _ = os.Unsetenv("NODE_PROGRAM") }()
	memoryMiB := getParameter("GATEWAY_MIB", 512)
	return startCluster(shardCount, append(newDefaultLayout(memoryMiB), nodeOptions{"gateway", memoryMiB}), settings...)
}

// runFaults kills, stops or pauses one of nodeIDs at a time until deadline. With ALL_NODES=1 it also kills all at once.
func (c *cluster) runFaults(deadline time.Time, nodeIDs ...int) (faultCount int) {
	for ; !isControl && os.Getenv("FAULTS") != "0" && time.Now().Before(deadline); faultCount++ {
		time.Sleep(2*time.Second + rand.N(5*time.Second))
		targets, signal := []int{selectRandom(nodeIDs...)}, selectRandom(syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP)
		if os.Getenv("ALL_NODES") == "1" && rand.IntN(4) == 0 {
			targets = selectRandom(nodeIDs, nodeIDs[:3], nodeIDs[1:3])
		}
		printLog("nodes %v: %v", targets, signal)
		for _, id := range nodeIDs {
			if c.nodes[id].hasExited.Load() {
				reportResult(false, "running nodes", "node %d has exited", id)
			}
		}
		for _, id := range targets {
			c.nodes[id].sendSignal(signal)
		}
		time.Sleep(rand.N(5 * time.Second))
		for _, id := range targets {
			if signal == syscall.SIGSTOP {
				c.nodes[id].sendSignal(syscall.SIGCONT)
			} else {
				waitUntil(30*time.Second, c.nodes[id].hasExited.Load)
				c.startNode(id)
			}
		}
	}
	return faultCount
}
