//go:build linux

package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

// At full size the cluster has 120 nodes.
func TestLargeClusterSurvivesDeadNodesAndAZoneCut(t *testing.T) {
	skipUnlessIsolated(t)
	zones, storageNodeCount := []string{"a", "b", "c"}, selectSize(15, 96)
	c := startCluster(t, clusterOptions{
		shardCount: storageNodeCount / 3, storageNodeCount: storageNodeCount, gatewayCount: selectSize(3, 21),
		coordinatorZones: zones, storageZones: slices.Repeat(zones, storageNodeCount/3), settings: map[string]string{"dead_node_timeout": "5s", "min_retention": "1m"},
	})
	nodesByZone := make([][]*node, len(zones))
	for index, n := range c.nodes {
		nodesByZone[index%3] = append(nodesByZone[index%3], n)
	}
	report := c.runUnderLoad(c.newLoadConfig(), func() {
		c.runSubcommand("split", "pods", "--parts", fmt.Sprint(c.options.shardCount))
		// The target nodes share a zone, so that each shard keeps its majority.
		targetNodes := nodesByZone[2][1:][:len(c.nodes)/20]
		killTime := time.Now()
		killNodes(targetNodes...)
		c.waitForStatus("all replicas have left the dead nodes", func(status admin.Status) error {
			for _, shard := range status.Shards {
				if replicas := c.listReplicas(status, shard.ID); len(replicas) != 3 || len(excludeNodes(replicas, targetNodes...)) != 3 {
					return fmt.Errorf("shard %d is on %v", shard.ID, replicas)
				}
			}
			return nil
		})
		t.Logf("the replicas of %d of %d nodes were replaced after %v", len(targetNodes), len(c.nodes), time.Since(killTime))
		startNodes(targetNodes...)
		c.waitUntilHealthy()

		cut := c.network.cutLinks(nodesByZone[0], nodesByZone[1])
		c.waitForProblem("does not answer nodes")
		time.Sleep(time.Duration(selectSize(5, 60)) * time.Second)
		require.True(t, cut.restoreLinks())
		c.waitUntilHealthy()
	})
	for _, operation := range []string{workload.Read, workload.Write, workload.WriteToWatcher} {
		t.Logf("%s: %+v", operation, report.Operations[operation])
	}
	requireNoClientError(t, report)
}

func TestZonesRestartInTurnWithoutAFailedRequest(t *testing.T) {
	zones := slices.Repeat(threeZones, 2)
	c := startCluster(t, clusterOptions{shardCount: 4, storageNodeCount: 6, coordinatorZones: zones, storageZones: zones, settings: map[string]string{"min_retention": "1m"}})
	report := c.runUnderLoad(c.newLoadConfig(), func() {
		c.runSubcommand("split", "pods", "--parts", "4")
		for _, zone := range threeZones {
			c.runSubcommand("status", "--wait-until-safe", "1m", "--zone", zone)
			nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.Zone != zone })
			stopNodes(nodes...)
			time.Sleep(2 * time.Second)
			startNodes(nodes...)
		}
		c.waitUntilHealthy()
	})
	requireNoClientError(t, report)
}
