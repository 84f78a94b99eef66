package transport

import (
	"errors"
	"time"
)

// A connection's hellos state the cluster IDs of its ends for its whole life. An end that stated none can
// exchange only wire.DiscoveryMessage, so the connection is replaced once that end has joined.

// unprovenCloseDelay lets the peer receive the catalog state, from which it takes its next hello.
const unprovenCloseDelay = 200 * time.Millisecond

var (
	errOtherCluster = errors.New("one of the data directories belongs to another cluster")
	errJoined       = errors.New("this node has joined a cluster since the handshake")
	errUnproven     = errors.New("peer sent a member's message, but stated no cluster ID in the handshake")
)

// closeLinks makes all later messages use new connections.
func (d *Driver) closeLinks() {
	for _, l := range d.links {
		for _, c := range l.connections {
			c.cancel(errJoined)
		}
		l.connections = nil
	}
}

// deliverMessage passes a received message to the loop.
func (d *Driver) deliverMessage(received *event) {
	c := received.source
	if c == nil {
		d.Loop.Deliver(d.options.ID, received.envelope)
		return
	}
	if _, isNotice := received.envelope.Message.(*closeNotice); isNotice {
		d.handleCloseNotice(c)
		return
	}
	isAccepted := d.Loop.DeliverFromCluster(c.id.peer, c.peerClusterID, received.envelope)
	if !isAccepted && c.peerClusterID == 0 && !c.isClosing {
		// Closing the connection fails the calls of the peer before their timeouts.
		c.isClosing = true
		d.Loop.RunAfter(unprovenCloseDelay, func() { c.cancel(errUnproven) })
	}
}
