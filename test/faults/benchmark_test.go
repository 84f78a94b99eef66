//go:build linux

package faults

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

// measureLongestRequest calls action while clients write, read and list one shard without a gap
// above a millisecond, and returns the latency of their slowest request.
func (c *testCluster) measureLongestRequest(action func()) (longest time.Duration) {
	const prefix = "/probe/objects/"
	var mutex sync.Mutex
	var stopFunctions []func()
	for _, operation := range []clientv3.Op{clientv3.OpPut(prefix+"written", "value"), clientv3.OpGet(prefix + "read"), clientv3.OpGet(prefix, clientv3.WithPrefix())} {
		stopFunctions = append(stopFunctions, startLoop(c.t, func(ctx context.Context) {
			startTime := time.Now()
			if _, err := c.client.Do(context.WithoutCancel(ctx), operation); err != nil {
				c.t.Errorf("probe request: %v", err)
			}
			mutex.Lock()
			longest = max(longest, time.Since(startTime))
			mutex.Unlock()
			time.Sleep(time.Millisecond)
		}))
	}
	action()
	for _, stopLoop := range stopFunctions {
		stopLoop()
	}
	return longest
}

// BenchmarkFailover reports the slowest request in the two seconds after each fault, under the
// checked load. Any client error fails it. Run it with -benchtime 20x on an idle machine.
func BenchmarkFailover(b *testing.B) {
	selectShardLeader := func(status admin.Status) domain.NodeID { return findShard(status, 1).Leader }
	selectShardFollower := func(status admin.Status) domain.NodeID { return selectFollower(findShard(status, 1)) }
	selectCatalogLeader := func(status admin.Status) domain.NodeID { return status.Catalog.Leader }
	selectCatalogFollower := func(status admin.Status) domain.NodeID { return selectFollower(status.Catalog) }
	keepNodes := func(...*node) {}
	for _, scenario := range []struct {
		name             string
		selectTargetNode func(admin.Status) domain.NodeID
		inject, repair   func(...*node)
	}{
		{"NoFault", selectShardLeader, keepNodes, keepNodes},
		{"KilledShardLeader", selectShardLeader, killNodes, startNodes},
		{"PausedShardLeader", selectShardLeader, pauseNodes, resumeNodes},
		{"PausedShardFollower", selectShardFollower, pauseNodes, resumeNodes},
		{"KilledCatalogLeader", selectCatalogLeader, killNodes, startNodes},
		{"KilledCatalogFollower", selectCatalogFollower, killNodes, startNodes},
		{"PausedCatalogLeader", selectCatalogLeader, pauseNodes, resumeNodes},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			c := startCluster(b, clusterOptions{shardCount: 4, storageNodeCount: 3, settings: map[string]string{"min_retention": "30m"}})
			config := c.newLoadConfig()
			config.ReadRate, config.WriteRate, config.CompactInterval = 3000, 1000, 0
			var pauses []time.Duration
			requireNoClientError(b, c.runUnderLoad(config, func() {
				for b.Loop() {
					time.Sleep(10 * time.Second) // Followers then count their leader as steady.
					targetNode := c.getNode(scenario.selectTargetNode(c.waitUntilHealthy()))
					pauses = append(pauses, c.measureLongestRequest(func() {
						scenario.inject(targetNode)
						time.Sleep(2 * time.Second)
					}))
					scenario.repair(targetNode)
					time.Sleep(time.Second)
				}
			}))
			slices.Sort(pauses)
			b.ReportMetric(0, "ns/op")
			for name, pause := range map[string]time.Duration{"median": pauses[len(pauses)/2], "max": pauses[len(pauses)-1]} {
				b.ReportMetric(metrics.ConvertToMilliseconds(pause), fmt.Sprint(name, "-pause-ms"))
			}
		})
	}
}

func selectFollower(shard admin.Shard) domain.NodeID {
	return shard.Replicas[(slices.Index(shard.Replicas, shard.Leader)+1)%len(shard.Replicas)]
}
