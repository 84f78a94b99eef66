package isolation

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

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
	nodes := cluster.GetStatus(t).GetNodesWithRole("storage")
	lagging := nodes[0]
	cluster.PauseNode(t, lagging.ID)
	writers, ctx := errgroup.WithContext(harness.NewContext(t))
	writers.SetLimit(16)
	for index := range writesPerShard * shardCount {
		writers.Go(func() error {
			_, err := client.Put(ctx, fmt.Sprint(getPrefix(index%shardCount), "default/", index), string(value))
			return err
		})
	}
	require.NoError(t, writers.Wait())

	// At first, the node's disk is much slower than the network.
	removeDelay := harness.DelaySyncs(t, lagging.PID, time.Second)
	cluster.ResumeNode(t, lagging.ID)
	time.Sleep(6 * time.Second)
	removeDelay()
	cluster.RequireSubcommand(t, "status", "--wait-until-safe=1m")
	for _, node := range nodes {
		peakMiB := harness.GetPeakResidentMiB(t, node.PID)
		t.Logf("node %d: peak of %d MiB", node.ID, peakMiB)
		require.LessOrEqual(t, peakMiB, limitMiB)
	}
}
