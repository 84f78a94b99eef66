package isolation

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

// The feeds of all gateways come from the only replica, and total over four times its memory limit.
func TestStorageNodeStaysWithinItsMemoryLimitWhileWatchingGatewaysArePaused(t *testing.T) {
	const gatewayCount, limitMiB, keyCount, valueBytes = 31, 256, 4000, 10_000
	cluster := harness.StartCluster(t, harness.ClusterOptions{
		ShardCount: 1, StorageNodeCount: 1, GatewayCount: gatewayCount + 1, Flags: []string{"--replicas=1", fmt.Sprintf("--memory-limit=%dMiB", limitMiB)},
	})
	ctx, status, value := harness.NewContext(t), cluster.GetStatus(t), harness.GenerateValue(valueBytes)
	var watches []clientv3.WatchChan
	for _, endpoint := range cluster.Endpoints[1:] {
		watch := harness.NewClient(t, []string{endpoint}).Watch(ctx, typePrefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
		require.True(t, (<-watch).Created)
		watches = append(watches, watch)
	}
	writer := clientv3.RetryKVClient(harness.NewClient(t, cluster.Endpoints[:1]))
	putKeys(t, writer, 50, ordinaryPrefix, 1, value)
	for _, watch := range watches {
		requireCreations(t, watch, 1, value)
	}

	gateways := status.GetNodesWithRole(harness.RoleGateway)[1:]
	for _, gateway := range gateways {
		cluster.PauseNode(t, gateway.ID)
	}
	putKeys(t, writer, 50, heavyPrefix, keyCount, value)
	for _, gateway := range gateways {
		cluster.ResumeNode(t, gateway.ID)
	}
	for _, watch := range watches {
		requireCreations(t, watch, keyCount, value)
	}
	peakMiB := harness.GetPeakResidentMiB(t, status.GetNodesWithRole(harness.RoleStorage)[0].PID)
	t.Logf("the storage node peaked at %d MiB", peakMiB)
	require.Less(t, peakMiB, limitMiB)
}

// requireCreations receives the creations of keyCount keys with value, in revision order.
func requireCreations(t *testing.T, watch clientv3.WatchChan, keyCount int, value []byte) {
	for revision := int64(0); keyCount > 0; {
		response, isOpen := <-watch
		require.True(t, isOpen, "the watch ended %d events early", keyCount)
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			require.True(t, event.IsCreate() && event.Kv.ModRevision > revision && bytes.Equal(event.Kv.Value, value), "event of key %q", event.Kv.Key)
			revision, keyCount = event.Kv.ModRevision, keyCount-1
		}
	}
	require.Zero(t, keyCount)
}
