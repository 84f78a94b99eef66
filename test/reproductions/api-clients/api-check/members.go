package main

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

func init() { scenarios["endpoint-sync"] = checkEndpointSync }

// checkEndpointSync restarts nodes under clients with AutoSyncInterval, which must work afterward. By default all
// nodes restart, the gateways first. ONE_GATEWAY=1 restarts only gateway 4, and the control starts the gateways last.
func checkEndpointSync() {
	c := startTwoGatewayCluster()
	clients := make([]*clientv3.Client, getParameter("CLIENT_COUNT", 10))
	for index := range clients {
		var err error
		clients[index], err = clientv3.New(clientv3.Config{Endpoints: []string{getEndpoint(4), getEndpoint(5)}, AutoSyncInterval: time.Second, Logger: zap.NewNop()})
		checkSetup(err, "create a client")
		time.Sleep(time.Second / time.Duration(len(clients)))
	}
	time.Sleep(2 * time.Second)
	groups := [][]int{{4, 5}, {1, 2, 3}}
	if isControl {
		groups = [][]int{{1, 2, 3}, {4, 5}}
	} else if getParameter("ONE_GATEWAY", 0) == 1 {
		groups = [][]int{{4}}
	}
	for _, ids := range groups {
		for _, id := range ids {
			c.nodes[id].sendSignal(syscall.SIGUSR1)
			waitUntil(30*time.Second, c.nodes[id].hasExited.Load)
		}
	}
	for _, ids := range groups {
		for _, id := range ids {
			c.startNode(id)
		}
		time.Sleep(500 * time.Millisecond)
		output, err := exec.Command("etcdctl", "--endpoints", getEndpoint(4), "--command-timeout=500ms", "--dial-timeout=500ms", "member", "list", "--write-out=json").Output()
		printLog("member list after the start of nodes %v: error %v, output %s", ids, err, output)
		time.Sleep(time.Duration(getParameter("START_DELAY_SECONDS", 5)) * time.Second)
	}
	_, err := c.runAdminCommand("status", "--wait-until-safe=50s")
	checkSetup(err, "wait for the cluster")
	var group sync.WaitGroup
	for index, client := range clients {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
			defer cancel()
			if _, err := client.Put(ctx, fmt.Sprint("/registry/pods/default/", index), "value"); err != nil {
				reportViolation("client %d has the endpoints %q, and its put fails: %v", index, client.Endpoints(), err)
			}
		})
	}
	group.Wait()
	reportResult(violationCount.Load() == 0, "a successful put of each client", "%d failures of %d", violationCount.Load(), len(clients))
}
