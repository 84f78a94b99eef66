package catalog

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// discoveryFanout is the number of nodes that one attempt of discoverCoordinators asks.
const discoveryFanout = 3

// discoverCoordinators asks a few random nodes for a newer state. A node calls it while no coordinator
// answers, since all that it knows of may have been replaced.
func (c *Client) discoverCoordinators() {
	nodes := slices.Clone(c.options.OtherNodes)
	for _, node := range c.view.GetState().Nodes {
		nodes = append(nodes, node.ID)
	}
	slices.Sort(nodes)
	nodes = slices.DeleteFunc(slices.Compact(nodes), func(id domain.NodeID) bool { return id == c.loop.ID })
	for _, index := range c.loop.Random.Perm(len(nodes))[:min(len(nodes), discoveryFanout)] {
		c.fetchState(nodes[index])
	}
}

// fetchState publishes the state of source if that is newer.
func (c *Client) fetchState(source domain.NodeID) {
	c.loop.Call(source, &pollRequest{position: c.getPosition(), IsImmediate: true}, pollTimeout, func(message wire.Message, _ error) {
		if reply, ok := message.(*pollReply); ok {
			c.applyDelta(&reply.Delta)
		}
	})
}
