package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestLeadershipRarelyReturnsToANodeThatTheGatewayCannotReach(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.options.Settings.IsBalancerEnabled = true
	c.startAllNodes()
	for _, node := range c.nodes {
		node.Loop.Tuning.Balancer.MonitorInterval = 150 * time.Millisecond
	}
	lastTransferTimes := map[domain.ShardID]time.Duration{}
	var intervals []time.Duration
	c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		if request, ok := message.(*wire.TransferRequest); ok && from != gatewayID && request.Node == firstStorageID {
			// Requests within a second belong to one transfer.
			if lastTime, isRepeated := lastTransferTimes[request.Shard]; isRepeated && c.GetTime()-lastTime > time.Second {
				intervals = append(intervals, c.GetTime()-lastTime)
			}
			lastTransferTimes[request.Shard] = c.GetTime()
		}
		return from != gatewayID || to != firstStorageID
	}
	c.RunFor(40 * time.Second)
	require.NotEmpty(t, intervals)
	for _, interval := range intervals {
		require.Greater(t, interval, 10*time.Second)
	}
}
