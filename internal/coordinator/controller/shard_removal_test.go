package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestRemovalOfAShardWaitsForItsLastRelease(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, time.Hour} {
		c := startCluster(t, 2, 3)
		c.putKey(podKey, 10)
		shard := c.findOwner(podKey)
		c.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
			// The moves of a shard run in turn, so only the last release can be overtaken.
			if request, isMove := message.(*wire.MoveRequest); isMove && request.Step == wire.StepRelease && len(c.getState().ListShardSpans(shard)) == 0 {
				return delay
			}
			return 0
		}
		c.waitForGoal(c.submitCommand(admin.MethodRemoveShard, admin.ShardRequest{Shard: shard}))
		c.RunFor(5 * time.Second)
		names, err := c.disks[firstStorageID].List(c.options.Directory)
		require.NoError(t, err)
		require.Equal(t, delay == time.Hour, strings.Contains(strings.Join(names, " "), "removed-shard-"), "delay=%v", delay)
	}
}

func TestStatusListsTheKeptReplicaOfARemovedShardUntilItIsDeleted(t *testing.T) {
	c := startCluster(t, 2, 3)
	c.putKey(podKey, 10)
	c.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		if request, isMove := message.(*wire.MoveRequest); isMove && request.Step == wire.StepRelease && len(c.getState().ListShardSpans(request.Shard)) == 0 {
			return time.Hour
		}
		return 0
	}
	c.waitForGoal(c.submitCommand(admin.MethodRemoveShard, admin.ShardRequest{Shard: c.findOwner(podKey)}))
	listDirectories := func() []string {
		c.RunFor(5 * time.Second)
		c.waitUntilHealthy()
		return c.GetStatus().Nodes[firstStorageID-1].RemovedShardDirectories
	}
	names := listDirectories()
	require.Len(t, names, 1)
	c.stopNode(firstStorageID)
	c.startNode(firstStorageID)
	require.Equal(t, names, listDirectories())
	disk := c.disks[firstStorageID]
	require.NoError(t, disk.RemoveAll(disk.PathJoin(c.options.Directory, names[0])))
	require.Empty(t, listDirectories())
}
