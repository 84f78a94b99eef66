package main

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() { scenarios["shard-outage"] = checkShardOutage }

// killMajority kills the followers of a shard on nodes 6 to 8. With KILL_LEADER=1, a follower survives instead.
func (c *cluster) killMajority(shardID int) {
	var leaderID int
	if !waitUntil(10*time.Second, func() bool {
		for _, shard := range c.readStatus().Shards {
			if shard.ID == shardID {
				leaderID = shard.Leader
			}
		}
		return leaderID != 0
	}) {
		failSetup("shard %d has no leader", shardID)
	}
	for id := 6; id <= 8; id++ {
		if id != 6+(leaderID+getParameter("KILL_LEADER", 0))%3 {
			c.nodes[id].killAndWait()
		}
	}
}

// checkShardOutage puts a key of a healthy shard, while CALLER_COUNT callers get and list a namespace whose shard is down.
// They share its connection unless SEPARATE_CLIENT is 1.
func checkShardOutage() {
	const deadPrefix = podPrefix + "dead/"
	gateway, storage := nodeOptions{"gateway", 256}, nodeOptions{"storage", 256}
	layout := append(newDefaultLayout(256), gateway, storage, storage, storage)
	for range getParameter("GATEWAY_COUNT", 2) - 2 {
		layout = append(layout, gateway)
	}
	c := startCluster(1, layout)
	for _, command := range []string{"balancer off", "shard add --nodes 1,2,3", "shard add --nodes 6,7,8", "move " + podPrefix + " --to 2", "move " + deadPrefix + " --to 3"} {
		_, err := c.runAdminCommand(strings.Fields(command)...)
		checkSetup(err, command)
	}
	endpoints := c.startProxy()
	client := newClient(endpoints...)
	puts := startPutProbe(client)
	if getParameter("SEPARATE_CLIENT", 0) == 1 {
		client = newClient(endpoints...)
	}
	if time.Sleep(time.Second); !isControl {
		c.killMajority(3)
		// An uncommitted write keeps the survivor from answering lists.
		go func() {
			_, _ = newClient(getEndpoint(c.gatewayID)).Put(context.Background(), deadPrefix+"written", "value")
		}()
	}
	var outcomes outcomeCounts
	var openCounts [2]atomic.Int64
	for caller := range getParameter("CALLER_COUNT", 300) {
		key, options := fmt.Sprint(deadPrefix, caller, strings.Repeat("~", getParameter("NAME_BYTES", 0))), []clientv3.OpOption{}
		if caller%2 == 1 {
			key, options = deadPrefix, append(options, clientv3.WithPrefix())
		}
		go func() {
			time.Sleep(100 * time.Millisecond)
			for ticks := time.Tick(time.Second); ; <-ticks {
				openCounts[caller%2].Add(1)
				ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
				callTime := time.Now()
				_, err := client.Get(ctx, key, options...)
				outcomes.addOutcome("%s after %v: %.70s", []string{"get", "list"}[caller%2], time.Since(callTime).Truncate(5*time.Second), fmt.Sprint(err))
				openCounts[caller%2].Add(-1)
				cancel()
			}
		}()
	}
	var samples []string
	time.Sleep(900 * time.Millisecond)
	for range getParameter("DURATION_SECONDS", 45) / 5 {
		time.Sleep(5 * time.Second)
		samples = append(samples, fmt.Sprint(openCounts[0].Load(), "/", openCounts[1].Load()))
	}
	outcomes.printOutcomes()
	printLog("waiting gets/lists every 5 s: %v", samples)
	if listCount := openCounts[1].Load(); len(endpoints) > 1 {
		reportResult(listCount <= 32, "about 8 waiting lists on each gateway", "%d in all", listCount)
	}
	summary := puts.finishCalls()
	c.printProxyErrors()
	reportResult(puts.failureCount == 0 && puts.maxLatency < 3*time.Second, "puts on the healthy shard succeed within 3 s", "%s", summary)
}
