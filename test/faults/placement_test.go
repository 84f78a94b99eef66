//go:build linux

package faults

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/test/harness"
)

var threeZones = []string{"a", "b", "c"}

func TestThreeZonesFailInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{
		shardCount: 4, storageNodeCount: 6, coordinatorZones: threeZones, storageZones: slices.Repeat(threeZones, 2),
		settings: map[string]string{"dead_node_timeout": "5s", "min_retention": "30m"},
	})
	requireNoClientError(t, c.runUnderLoad(c.newLoadConfig(), func() {
		for _, zone := range threeZones {
			targetNodes := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.Zone != zone })
			killNodes(targetNodes...)
			c.waitForStatus("the other zones have replaced the replicas of zone "+zone, func(status admin.Status) error {
				for _, shard := range status.Shards {
					if shard.Leader == 0 || slices.ContainsFunc(c.listReplicas(status, shard.ID), func(n *node) bool { return n.Zone == zone }) {
						return fmt.Errorf("shard %d has leader %d and replicas %v", shard.ID, shard.Leader, shard.Replicas)
					}
				}
				return nil
			})
			c.waitForProblem("has 2 of its 3 replicas in zone")
			startTime := time.Now()
			startNodes(targetNodes...)
			c.waitUntilHealthy()
			t.Logf("zone %s has its replicas again after %v", zone, time.Since(startTime))
		}
	}))
}

func TestNewNodesReceiveReplicasAndLeaders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{shardCount: 6, storageNodeCount: 3, settings: map[string]string{"balancer": "true", "min_retention": "30m"}})
	requireNoClientError(t, c.runUnderLoad(c.newLoadConfig(), func() {
		for _, role := range []cluster.Role{coordinatorRole, coordinatorRole, storageRole} {
			startNodes(c.addNode(cluster.Node{ID: domain.NodeID(len(c.nodes) + 1), Roles: []cluster.Role{role}}))
		}
		c.waitForStatus("the catalog has five replicas and the new storage node leads", func(status admin.Status) error {
			if len(status.Catalog.Replicas) != 5 || !slices.ContainsFunc(status.Shards, func(shard admin.Shard) bool { return int(shard.Leader) == len(c.nodes) }) {
				return fmt.Errorf("catalog %+v, shards %+v", status.Catalog, status.Shards)
			}
			return nil
		})
		c.waitUntilHealthy()
		killNodes(c.listNodes(coordinatorRole)[:2]...)
		c.putKey("/other/key", "value")
	}))
}

func TestStatusWaitsUntilAFollowerHasCaughtUp(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3, settings: map[string]string{"min_retention": "30m"}})
	follower := c.getNode(selectFollower(c.waitUntilHealthy().Shards[0]))
	follower.stopProcess()
	value := newValue(1 << 20)
	require.NoError(t, runConcurrently(selectSize(100, 800), 4, func(ctx context.Context, index int) error {
		_, err := c.client.Put(ctx, fmt.Sprint(podsPrefix, "default/", index), value)
		return err
	}))
	_, err := harness.RunCommand(t.Context(), harness.BuildKshard(t), "status", "--wait-until-safe", "1s", "--endpoints", strings.Join(c.endpoints, ","))
	require.ErrorContains(t, err, "it is not safe to stop a node")

	leader := c.waitForLeader(1)
	missedIndex, startTime := leader.fetchAppliedIndex(), time.Now()
	startNodes(follower)
	c.runSubcommand("status", "--wait-until-safe", harness.Timeout.String())
	t.Logf("safe after %v", time.Since(startTime))
	require.GreaterOrEqual(t, follower.fetchAppliedIndex(), missedIndex)
	t.Logf("the longest request took %v", c.measureLongestRequest(leader.stopProcess))
}

// fetchAppliedIndex returns the metric of the node's replica of shard 1.
func (n *node) fetchAppliedIndex() (index float64) {
	response, err := http.Get("http://" + n.metricsAddress + "/metrics")
	require.NoError(n.t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(n.t, err)
	_, sample, _ := strings.Cut(string(body), `kshard_replica_applied_index{shard="1"}`)
	_, err = fmt.Sscan(sample, &index)
	require.NoError(n.t, err)
	return index
}
