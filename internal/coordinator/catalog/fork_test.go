package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestNodeRefusesAStateThatLacksAllocatedIDs(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	forked := *gateway.view.GetState()
	forked.Version += 100
	c.addShards(gateway)
	c.RunFor(time.Second)
	change := &delta{position: position{ClusterID: forked.ClusterID, Version: forked.Version}, Records: diffStates(&cluster.State{}, &forked)}
	c.nodes[1].Run(func() { c.nodes[1].client.applyDelta(change) })
	require.NotNil(t, c.nodes[1].view.GetState().FindShard(1))
}

func TestNodeServesNoStateFromBeforeItsDiskWasReplaced(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	c.addShards(gateway)
	for _, id := range c.coordinators {
		c.crashNode(id)
	}
	c.nodes[20].disk.disk++
	var reply wire.Message
	c.runTask(gateway, func(task *eventloop.Task) { reply, _ = task.Call(20, &pollRequest{IsImmediate: true}, time.Second) })
	require.Zero(t, reply.(*pollReply).Delta.Version)
}
