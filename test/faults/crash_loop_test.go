//go:build linux

package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func TestTwoNodesInACrashLoopCauseNoOutage(t *testing.T) {
	t.Parallel()
	const uptime = 15 * time.Second
	c := startCluster(t, clusterOptions{
		shardCount: 12, storageNodeCount: 5, settings: map[string]string{"balancer": "true", "dead_node_timeout": "5s", "min_retention": "30m"},
	})
	waitForRepair := func(targetNodes ...*node) {
		c.waitForStatus(fmt.Sprint("the replicas of ", targetNodes, " are replaced"), func(status admin.Status) error {
			for _, shard := range status.Shards {
				if replicas := c.listReplicas(status, shard.ID); shard.Leader == 0 || !slices.Equal(replicas, excludeNodes(replicas, targetNodes...)) {
					return fmt.Errorf("shard %d has leader %d and replicas %v", shard.ID, shard.Leader, shard.Replicas)
				}
			}
			return nil
		})
	}
	targetNodes := c.listNodes(storageRole)[:2]
	requireNoClientError(t, c.runUnderLoad(c.newLoadConfig(), func() {
		for _, targetNode := range targetNodes {
			killNodes(targetNode)
			waitForRepair(targetNode)
		}
		// After one failure the target nodes may hold a minority of a shard, and after two no replica.
		for _, minOtherCount := range []int{2, 3} {
			startNodes(targetNodes...)
			time.Sleep(uptime)
			status := c.waitForStatus("the controller answers", func(admin.Status) error { return nil })
			for _, shard := range status.Shards {
				require.GreaterOrEqual(t, len(excludeNodes(c.listReplicas(status, shard.ID), targetNodes...)), minOtherCount, "shard %d has replicas %v", shard.ID, shard.Replicas)
			}
			killNodes(targetNodes...)
			c.waitForProblem("has sent no heartbeat")
			waitForRepair(targetNodes...)
			leader := c.getNode(status.Catalog.Leader)
			killNodes(leader)
			startNodes(leader)
		}
	}))
}
