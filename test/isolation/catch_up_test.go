package isolation

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestNodeWithManyReplicasCatchesUpWithinItsMemoryLimit(t *testing.T) {
	const shardCount, limitMiB, valueBytes, writesPerShard = 64, 1024, 512 << 10, 25
	cluster := harness.StartCluster(t, harness.ClusterOptions{
		ShardCount: shardCount, StorageNodeCount: 3, GatewayCount: 1, Flags: []string{"--balancer=false", fmt.Sprintf("--memory-limit=%dMiB", limitMiB)},
	})
	getPrefix := func(index int) string { return fmt.Sprintf("/registry/example.com/type%d/", index) }
	for index := range shardCount {
		cluster.MovePrefix(t, getPrefix(index), uint64(index+1))
	}
	client, value := harness.NewClient(t, cluster.Endpoints), make([]byte, valueBytes)
	_, _ = rand.Read(value) // It never fails.
	writeToAllShards := func(writeCount int) {
		writers, ctx := errgroup.WithContext(harness.NewContext(t))
		writers.SetLimit(16)
		for index := range writeCount * shardCount {
			writers.Go(func() error {
				_, err := client.Put(ctx, fmt.Sprint(getPrefix(index%shardCount), "default/", index), string(value))
				return err
			})
		}
		require.NoError(t, writers.Wait())
	}
	nodes := cluster.GetStatus(t).GetNodesWithRole("storage")
	checkMemory := func(nodeID uint64) {
		peakMiB := harness.GetPeakResidentMiB(t, cluster.GetNodePID(t, nodeID))
		if t.Logf("node %d: peak of %d MiB", nodeID, peakMiB); peakMiB > limitMiB {
			t.Errorf("node %d has exceeded --memory-limit of %d MiB", nodeID, limitMiB)
		}
	}

	cluster.StopNode(t, nodes[0].ID)
	writeToAllShards(writesPerShard)
	cluster.StartNode(t, nodes[0].ID)
	// Without a second node, no write commits until the first has its shard's whole log.
	checkMemory(nodes[1].ID)
	cluster.StopNode(t, nodes[1].ID)
	writeToAllShards(1)
	cluster.StartNode(t, nodes[1].ID)
	cluster.RequireSubcommand(t, "status", "--wait-until-safe=1m")
	for _, node := range nodes {
		checkMemory(node.ID)
	}
}
