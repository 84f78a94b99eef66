package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// A starting node may get its first state from another removed node, or from its own former catalog replica.
func TestRemovedNodeRejoinsAfterAStaleFirstState(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	c.waitUntil("the storage node is registered", c.startNode(20, cluster.RoleStorage).client.IsRegistered)
	stale := c.nodes[20].view.GetState()
	c.crashNode(20)
	c.executeCommand(gateway, catalogstate.RemoveNode{Node: 20})
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != 20 && to != 20 }
	node := c.startNode(20, cluster.RoleStorage)
	node.Run(func() { node.client.publishState(stale, 0) })
	c.RunFor(time.Second)
	require.True(t, node.client.IsRegistered())
	c.Filter = nil
	c.waitUntil("the node has registered again", func() bool { return gateway.view.GetState().FindNode(20) != nil })
}
