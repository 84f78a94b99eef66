package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestFirstMoveSucceedsUnderWritesOverSlowLinksWithANodeDown(t *testing.T) {
	const roundTrip = 1200 * time.Millisecond
	c := startCluster(t, 2, 3)
	c.stopNode(firstStorageID)
	c.GetExtraDelay = func(_, _ domain.NodeID, _ wire.Message) time.Duration { return roundTrip / 2 }
	c.RunFor(time.Minute)
	writers := c.startPodWriters(4, 10, time.Second)
	c.submitCommand(admin.MethodMove, movePods)
	require.True(t, c.RunUntil(2*time.Minute, func() bool { return c.nodes[gatewayID].View.GetState().Routing.FindRoute(podKey).Shard == 2 }))
	c.GetExtraDelay = nil
	c.requireMovedPods(writers)
}

func TestDistantFollowersOfTheSourceAllowTheMinimumCopyRate(t *testing.T) {
	const mebibyteCount, minMebibytesPerSecond = 16, 4
	c := startCluster(t, 2, 3)
	for index := range 8 * mebibyteCount {
		c.putKey(fmt.Sprint(podKey, index), 128<<10)
	}
	checksumCount := 0
	c.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		if fmt.Sprintf("%T", message) != "*replica.exportChecksumReply" {
			return 0
		}
		checksumCount++
		return 300 * time.Millisecond
	}
	startTime := c.GetTime()
	c.waitForGoal(c.submitCommand(admin.MethodMove, movePods))
	require.Positive(t, checksumCount)
	require.Less(t, c.GetTime()-startTime, mebibyteCount/minMebibytesPerSecond*time.Second)
}
