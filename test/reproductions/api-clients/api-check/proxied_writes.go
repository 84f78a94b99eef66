package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() { scenarios["proxied-writes"] = checkProxiedWrites }

// outcomeCounts counts results by their description.
type outcomeCounts struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (o *outcomeCounts) addOutcome(format string, arguments ...any) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.counts == nil {
		o.counts = map[string]int{}
	}
	o.counts[fmt.Sprintf("%.130s", fmt.Sprintf(format, arguments...))]++
}

func (o *outcomeCounts) printOutcomes() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for description, count := range o.counts {
		printLog("%8d %s", count, description)
	}
}

var violationCount atomic.Int64

func reportViolation(format string, arguments ...any) {
	if violationCount.Add(1) <= 8 {
		printLog("VIOLATION %.600s", fmt.Sprintf(format, arguments...))
	}
}

// restartGateways ends gateways 4 and 5 in turn with the signal number in SIGNAL, and starts them again.
func (c *cluster) restartGateways() {
	for index := range getParameter("RESTART_COUNT", 3) {
		time.Sleep(3 * time.Second)
		if id := 4 + index%2; !isControl {
			c.nodes[id].sendSignal(syscall.Signal(getParameter("SIGNAL", int(syscall.SIGKILL))))
			waitUntil(30*time.Second, c.nodes[id].hasExited.Load)
			c.startNode(id)
		}
		time.Sleep(3 * time.Second)
	}
}

// checkProxiedWrites creates each key with one call, so no compare may fail.
func checkProxiedWrites() {
	c := startTwoGatewayCluster()
	endpoints := c.startProxy()
	var group sync.WaitGroup
	var outcomes outcomeCounts
	var isFinished atomic.Bool
	client := newClient(endpoints...)
	for writer := range 32 {
		group.Go(func() {
			for index := 0; !isFinished.Load(); index++ {
				key := fmt.Sprintf("/registry/pods/default/%d-%d", writer, index)
				ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
				response, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", 0)).Then(clientv3.OpPut(key, "value")).Else(clientv3.OpGet(key)).Commit()
				cancel()
				if outcomes.addOutcome("creates with error %v", err); err == nil && !response.Succeeded {
					reportViolation("the only create of %s has succeeded=false, but stored %v", key, response.Responses[0].GetResponseRange().Kvs)
				}
			}
		})
	}
	c.restartGateways()
	isFinished.Store(true)
	group.Wait()
	outcomes.printOutcomes()
	reportResult(violationCount.Load() == 0, "no stored write that was reported as refused", "%d", violationCount.Load())
}
