package promises

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/net/transport"
)

// relaySet forwards the peer connections of some nodes, and partitions or slows them without privileges.
type relaySet struct {
	// nodeIDs are the nodes behind a relay. It is constant.
	nodeIDs map[uint64]bool
	// isolatedID, unless 0, exchanges no data with the other nodeIDs. As with dropped packets, the
	// connections stay open and deliver the data when the partition ends.
	isolatedID atomic.Uint64
	// gatewayID, unless 0, is on the side of isolatedID: it reaches none of the other nodeIDs.
	gatewayID atomic.Uint64
	// delayedCount counts the reads that a partition has delayed.
	delayedCount atomic.Int64
	// slowLink, unless nil, applies to data that is read from now on.
	slowLink atomic.Pointer[slowLink]
	// linkFaults, unless nil, also applies to data that it is holding back.
	linkFaults atomic.Pointer[linkFaults]
	// connections maps each accepted net.Conn that is open to its peerLink.
	connections sync.Map
}

// chunk is the result of one read, which is forwarded at deliveryTime.
type chunk struct {
	data         []byte
	deliveryTime time.Time
}

// peerLink names the node that dialled a connection and the one that accepted it.
type peerLink struct{ from, to domain.NodeID }

func (l peerLink) containsNode(nodeID domain.NodeID) bool { return l.from == nodeID || l.to == nodeID }

// startRelay forwards connections from listenAddress to nodeAddress until the listener is closed.
// Each connection ends with the process at either end.
func (r *relaySet) startRelay(t *testing.T, listenAddress, nodeAddress string) net.Listener {
	listener, err := net.Listen("tcp", listenAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close(); r.isolatedID.Store(0); r.linkFaults.Store(nil) })
	go func() {
		for {
			inbound, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil {
				go r.relayConnection(inbound, nodeAddress)
			}
		}
	}()
	return listener
}

func (r *relaySet) relayConnection(inbound net.Conn, nodeAddress string) {
	defer func() { _ = inbound.Close() }()
	var consumed bytes.Buffer
	from, to, err := transport.ReadNodeIDs(io.TeeReader(inbound, &consumed))
	if err != nil {
		return
	}
	outbound, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return
	}
	r.connections.Store(inbound, peerLink{from, to})
	defer r.connections.Delete(inbound)
	var directions sync.WaitGroup
	directions.Go(func() { r.copyData(outbound, io.MultiReader(&consumed, inbound), peerLink{from, to}, from) })
	r.copyData(inbound, outbound, peerLink{from, to}, to)
	directions.Wait()
}

// closeConnections makes nodeID and all its peers redial at the same time.
func (r *relaySet) closeConnections(nodeID domain.NodeID) {
	for connection, link := range r.connections.Range {
		if link.(peerLink).containsNode(nodeID) {
			_ = connection.(net.Conn).Close()
		}
	}
}

// copyData forwards what sender writes to source, until a read fails.
func (r *relaySet) copyData(destination net.Conn, source io.Reader, link peerLink, sender domain.NodeID) {
	chunks := make(chan chunk, 4096)
	defer close(chunks)
	go writeChunks(destination, chunks)
	buffer := make([]byte, 64<<10)
	flow := direction{uint64(sender), uint64(link.from + link.to - sender)}
	for readSize := len(buffer); ; {
		length, err := source.Read(buffer[:readSize])
		if r.isPartitioned(link) {
			r.delayedCount.Add(1)
		}
		for r.isPartitioned(link) || r.getLinkDelay(flow) == cutLink {
			time.Sleep(5 * time.Millisecond)
		}
		next := chunk{data: bytes.Clone(buffer[:length]), deliveryTime: time.Now().Add(r.getLinkDelay(flow))}
		readSize = len(buffer)
		if slow := r.slowLink.Load(); slow != nil && slow.containsConnection(link) {
			// Short reads let the connections share the rate.
			next.deliveryTime, readSize = slow.transmitBytes(sender, length), 8<<10
		}
		if chunks <- next; err != nil {
			return
		}
	}
}

// writeChunks closes destination after the first error or the last chunk.
func writeChunks(destination net.Conn, chunks <-chan chunk) {
	for next := range chunks {
		time.Sleep(time.Until(next.deliveryTime))
		if _, err := destination.Write(next.data); err != nil {
			_ = destination.Close()
		}
	}
	_ = destination.Close()
}

func (r *relaySet) getLinkDelay(flow direction) time.Duration {
	if delays := r.linkFaults.Load(); delays != nil {
		return (*delays)[flow]
	}
	return 0
}

func (r *relaySet) isPartitioned(link peerLink) bool {
	isolatedID := r.isolatedID.Load()
	if isolatedID != 0 && r.gatewayID.Load() == uint64(link.from) {
		return isolatedID != uint64(link.to)
	}
	return r.nodeIDs[uint64(link.from)] && (isolatedID == uint64(link.from) || isolatedID == uint64(link.to))
}
