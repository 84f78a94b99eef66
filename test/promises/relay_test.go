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

	"github.com/rovana-cloud/kshard/internal/transport"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// relaySet forwards the peer connections of some nodes, and partitions them without privileges.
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
}

// peerLink names the node that dialled a connection and the one that accepted it.
type peerLink struct{ from, to wire.NodeID }

// startRelay forwards connections from listenAddress to nodeAddress until the listener is closed.
// Each connection ends with the process at either end.
func (r *relaySet) startRelay(t *testing.T, listenAddress, nodeAddress string) net.Listener {
	listener, err := net.Listen("tcp", listenAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close(); r.isolatedID.Store(0) })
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
	var directions sync.WaitGroup
	directions.Go(func() { r.copyData(outbound, io.MultiReader(&consumed, inbound), peerLink{from, to}) })
	r.copyData(inbound, outbound, peerLink{from, to})
	directions.Wait()
}

// copyData closes destination after the first error.
func (r *relaySet) copyData(destination net.Conn, source io.Reader, link peerLink) {
	defer func() { _ = destination.Close() }()
	buffer := make([]byte, 64<<10)
	for {
		length, readErr := source.Read(buffer)
		if r.isPartitioned(link) {
			r.delayedCount.Add(1)
		}
		for r.isPartitioned(link) {
			time.Sleep(5 * time.Millisecond)
		}
		if _, err := destination.Write(buffer[:length]); err != nil || readErr != nil {
			return
		}
	}
}

func (r *relaySet) isPartitioned(link peerLink) bool {
	isolatedID := r.isolatedID.Load()
	if isolatedID != 0 && r.gatewayID.Load() == uint64(link.from) {
		return isolatedID != uint64(link.to)
	}
	return r.nodeIDs[uint64(link.from)] && (isolatedID == uint64(link.from) || isolatedID == uint64(link.to))
}
