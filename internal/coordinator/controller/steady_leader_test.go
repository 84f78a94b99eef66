package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestLeaderWithRecentStallsKeepsTheLongTimeout(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.MinLatency, c.MaxLatency = time.Millisecond, 2*time.Millisecond
	writers := c.startPodWriters(1, 10, 0)
	c.RunFor(11 * time.Second)
	leader := c.GetStatus().Shards[0].Leader
	for _, stall := range []time.Duration{180 * time.Millisecond, 350 * time.Millisecond, 350 * time.Millisecond} {
		endTime := c.GetTime() + stall
		c.GetExtraDelay = func(from, _ domain.NodeID, _ wire.Message) time.Duration {
			if from != leader {
				return 0
			}
			return max(endTime-c.GetTime(), 0)
		}
		c.RunFor(8 * time.Second)
		require.Equal(t, leader, c.GetStatus().Shards[0].Leader, "stall of %v", stall)
	}
	writers.isStopped = true
}
