package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestLeaderThatTheGatewayCannotReachServesThroughARelay(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.options.Settings.IsBalancerEnabled = true
	c.startAllNodes()
	for _, node := range c.nodes {
		node.Loop.Tuning.Balancer.MonitorInterval = 150 * time.Millisecond
	}
	c.RunFor(10 * time.Second)
	leader := c.getStatus().Shards[c.findOwner(podKey)-1].Leader
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != gatewayID || to != leader }
	require.Zero(t, c.countElections(func() {
		maxDuration := time.Second
		for range 80 {
			startTime := c.GetTime()
			c.putKey(podKey, 1)
			require.Less(t, c.GetTime()-startTime, maxDuration)
			maxDuration = 20 * time.Millisecond
			c.RunFor(500 * time.Millisecond)
		}
	}))
	require.NotNil(t, c.findProblem(fmt.Sprintf("node %d does not answer nodes [%d]", leader, gatewayID)))
}
