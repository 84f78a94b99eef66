package catalog

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// discoveryFanout is the number of nodes that one attempt of discoverCoordinators asks.
	discoveryFanout = 3
	// Each question costs a handshake, and all nodes ask while the coordinators are merely slow. Attempts are therefore
	// discoveryDelayPerNode apart for each node of the cluster, up to maxDiscoveryDelay.
	discoveryDelayPerNode, maxDiscoveryDelay = 100 * time.Millisecond, 30 * time.Second
)

// discoverCoordinators asks a few random nodes for a newer state. A node calls it while no coordinator
// answers, since all that it knows of may have been replaced.
func (c *Client) discoverCoordinators() {
	nodes := slices.Clone(c.options.OtherNodes)
	for _, node := range c.view.GetState().Nodes {
		nodes = append(nodes, node.ID)
	}
	slices.Sort(nodes)
	nodes = slices.DeleteFunc(slices.Compact(nodes), func(id domain.NodeID) bool { return id == c.loop.ID })
	now := c.loop.GetTime()
	if now-max(c.discoveryDelayStart, c.startTime) < min(time.Duration(len(nodes))*discoveryDelayPerNode, maxDiscoveryDelay) {
		return
	}
	c.discoveryDelayStart = now
	for _, index := range c.loop.Random.Perm(len(nodes))[:min(len(nodes), discoveryFanout)] {
		// A late reply must not make the prober measure the link and its relays.
		c.loop.CallThrough(nodes[index], nodes[index], c.newStateRequest(), pollTimeout, c.handleStateReply)
	}
}

// fetchState publishes the state of source if that is newer.
func (c *Client) fetchState(source domain.NodeID) {
	c.loop.Call(source, c.newStateRequest(), pollTimeout, c.handleStateReply)
}

func (c *Client) newStateRequest() *pollRequest {
	return &pollRequest{position: c.getPosition(), IsImmediate: true}
}

func (c *Client) handleStateReply(message wire.Message, _ error) {
	if reply, ok := message.(*pollReply); ok {
		c.applyDelta(&reply.Delta)
	}
}
