//go:build linux

package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

// Each storage node is also a gateway, so the requests reach a process that still considers itself
// the leader. As root, it also cannot hear from its successor at first.
func TestResumedLeaderServesNoStaleRead(t *testing.T) {
	const prefix, key, readCount = podsPrefix + "default/", podsPrefix + "default/pod", 30
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3, hasGatewaysOnStorage: true})
	elsewhere := c.listNodes(gatewayRole)[3].ClientAddress
	c.client, c.adminClient = harness.NewClient(t, []string{elsewhere}), c.newAdminClient(elsewhere)
	for round := range selectSize(2, 20) {
		leader := c.waitForLeader(1)
		reader := harness.NewClient(t, []string{leader.ClientAddress})
		_, err := reader.Put(harness.NewContext(t), key, "stale")
		require.NoError(t, err)

		leader.pauseProcess()
		restoreLinks := func() bool { return true }
		if isIsolated {
			restoreLinks = c.network.cutLinks([]*node{leader}, excludeNodes(c.listNodes(storageRole), leader)).restoreLinks
		}
		c.waitForLeader(1, leader)
		expectedRevision := c.putKey(key, fmt.Sprint("round ", round))
		result := make(chan error, 1)
		go func() {
			result <- runConcurrently(readCount, readCount, func(ctx context.Context, index int) error {
				requestKey, options := key, []clientv3.OpOption(nil)
				if index%2 == 1 {
					requestKey, options = prefix, append(options, clientv3.WithPrefix())
				}
				response, err := reader.Get(ctx, requestKey, options...)
				if err == nil && (len(response.Kvs) != 1 || response.Kvs[0].ModRevision != expectedRevision) {
					err = fmt.Errorf("%q returned %v, expected revision %d", requestKey, response.Kvs, expectedRevision)
				}
				return err
			})
		}()
		time.Sleep(100 * time.Millisecond) // The requests wait in the paused node's socket.
		leader.resumeProcess()
		time.Sleep(300 * time.Millisecond)
		require.True(t, restoreLinks(), "the partition dropped no packet")
		require.NoError(t, <-result)
		c.waitUntilHealthy()
	}
}
