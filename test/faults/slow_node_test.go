//go:build linux

package faults

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

const slowNodeDelay = 40 * time.Millisecond

// slowdown keeps one resource of the target node slow until isDone returns true.
type slowdown func(c *slowNodeCluster, isDone func() bool)

var slowdowns = map[string]slowdown{
	"network": func(c *slowNodeCluster, isDone func() bool) {
		c.sendDelay.Store(int64(slowNodeDelay))
		defer c.sendDelay.Store(0)
		repeatStalls(func() {}, func() {}, isDone)
	},
	// The control shows how much the latencies vary without a fault.
	"none": func(_ *slowNodeCluster, isDone func() bool) { repeatStalls(func() {}, func() {}, isDone) },
	"disk": func(c *slowNodeCluster, isDone func() bool) {
		repeatStalls(c.targetNode.disk.blockWrites, c.targetNode.disk.unblockWrites, isDone)
	},
	"CPU": func(c *slowNodeCluster, isDone func() bool) {
		repeatStalls(c.targetNode.pauseProcess, c.targetNode.resumeProcess, isDone)
	},
}

// repeatStalls acts like a quota of a fifth of a resource.
func repeatStalls(stall, resume func(), isDone func() bool) {
	for !isDone() {
		stall()
		time.Sleep(2 * slowNodeDelay)
		resume()
		time.Sleep(slowNodeDelay / 2)
	}
}

// slowNodeCluster follows the number of shards that its target node leads, and the status of that node.
type slowNodeCluster struct {
	*testCluster
	targetNode   *node
	sendDelay    *atomic.Int64
	leaderCount  atomic.Int64
	slowResource atomic.Value
}

func startSlowNodeCluster(t testing.TB, diskBytes int64) *slowNodeCluster {
	c := &slowNodeCluster{testCluster: startCluster(t, clusterOptions{
		shardCount: 4, storageNodeCount: 6, diskBytes: diskBytes, settings: map[string]string{"min_retention": "30m"},
	})}
	status := c.waitUntilHealthy()
	podShard := findOwner(status, podsPrefix)
	replicas := c.listReplicas(status, podShard)
	c.targetNode, c.sendDelay = replicas[0], c.network.addDelayProxies(replicas[0], c.nodes)
	// Only new connections pass through the proxies, so the target node restarts. It then wins the election for
	// the pods, because the other running replica lacks a write.
	harness.WaitUntil(t, "the target node leads the pods", func() error {
		killNodes(c.targetNode, replicas[1])
		startNodes(c.targetNode)
		c.putKey(podsPrefix+"default/election", "")
		killNodes(replicas[2])
		startNodes(replicas[1])
		c.deleteKey(podsPrefix + "default/election")
		startNodes(replicas[2])
		leader := findShard(c.waitUntilHealthy(), podShard).Leader
		if leader != c.targetNode.ID {
			return fmt.Errorf("node %d has taken over", leader)
		}
		return nil
	})
	startLoop(t, func(ctx context.Context) {
		var status admin.Status
		if c.adminClient.Call(ctx, admin.MethodStatus, admin.StatusRequest{}, &status) == nil && status.IsReady {
			c.leaderCount.Store(int64(len(slices.DeleteFunc(status.Shards, func(shard admin.Shard) bool { return shard.Leader != c.targetNode.ID }))))
			c.slowResource.Store(status.Nodes[c.targetNode.ID-1].SlowResource)
		}
		time.Sleep(100 * time.Millisecond)
	})
	c.waitUntilTargetNodeLeads()
	return c
}

func (c *slowNodeCluster) waitUntilTargetNodeLeads() {
	require.Eventually(c.t, func() bool { return c.leaderCount.Load() > 0 }, harness.Timeout, 50*time.Millisecond, "%s leads no shard", c.targetNode)
}

func TestSlowNodeLosesAndRegainsItsLeaderships(t *testing.T) {
	c := startSlowNodeCluster(t, 512<<20)
	requireNoClientError(t, c.runUnderLoad(c.newLoadConfig(), func() {
		deadline := time.Now().Add(harness.Timeout)
		slowdowns["network"](c, func() bool {
			require.True(t, time.Now().Before(deadline), "%s still leads, or the status does not name it", c.targetNode)
			return c.leaderCount.Load() == 0 && c.slowResource.Load() != ""
		})
		c.waitUntilTargetNodeLeads()
	}))
}

// BenchmarkSlowNode slows one of six storage nodes under the checked load. It reports the p99 latencies
// before that, and from 10 s after its start until its end. Run it with -benchtime 1x on an idle machine.
func BenchmarkSlowNode(b *testing.B) {
	const warmupSeconds, settleSeconds, measuredSeconds = 3, 10, 10
	for _, resource := range slices.Sorted(maps.Keys(slowdowns)) {
		b.Run(resource, func(b *testing.B) {
			c := startSlowNodeCluster(b, 2<<30)
			config, rate := c.newLoadConfig(), float64(getIntegerVariable(b, "KSHARD_FAULT_RATE", 7000))
			config.ReadRate, config.WriteRate = rate*6/7, rate/7
			var startTime time.Time
			var demotionDelay time.Duration
			report := c.runUnderLoad(config, func() {
				time.Sleep((warmupSeconds + measuredSeconds) * time.Second)
				startTime = time.Now()
				slowdowns[resource](c, func() bool {
					if c.leaderCount.Load() > 0 {
						demotionDelay = time.Since(startTime)
					}
					return time.Since(startTime) > (settleSeconds+measuredSeconds)*time.Second
				})
				endTime := time.Now()
				c.waitUntilTargetNodeLeads()
				b.ReportMetric(time.Since(endTime).Seconds(), "return-s")
			})
			requireNoClientError(b, report)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(demotionDelay.Seconds(), "demotion-s")
			startSecond := int(startTime.Sub(report.StartTime).Seconds())
			for _, operation := range []string{workload.Read, workload.Write, workload.WriteToWatcher} {
				b.ReportMetric(computeP99(report, operation, startSecond-measuredSeconds, measuredSeconds), operation+"-normal-ms")
				b.ReportMetric(computeP99(report, operation, startSecond+settleSeconds, measuredSeconds), operation+"-slow-ms")
			}
		})
	}
}

// computeP99 returns milliseconds, rounded up.
func computeP99(report *workload.Report, operation string, firstSecond, secondCount int) float64 {
	var latencies []int64
	for _, entry := range report.Timeline {
		if entry.Operation == operation && entry.Second >= firstSecond && entry.Second < firstSecond+secondCount {
			for latency, count := range entry.LatencyCounts {
				latencies = append(latencies, slices.Repeat([]int64{latency}, int(count))...)
			}
		}
	}
	slices.Sort(latencies)
	return float64(latencies[len(latencies)*99/100])
}
