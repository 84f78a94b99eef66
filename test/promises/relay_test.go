package promises

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// peerHello is the body of a peer connection's first message.
type peerHello struct {
	clusterName string
	clusterID   uint64
	from, to    wire.NodeID
	isBulk      bool
}

func (h *peerHello) Code(c *wire.Codec) {
	c.CodeString(&h.clusterName)
	wire.CodeInt(c, &h.clusterID)
	wire.CodeInt(c, &h.from)
	wire.CodeInt(c, &h.to)
	c.CodeBool(&h.isBulk)
}

// readPeerHello reads a header of 12 bytes, whose last two are the length of the body, and the body.
func readPeerHello(source io.Reader) (hello peerHello, err error) {
	header := make([]byte, 12)
	if _, err := io.ReadFull(source, header); err != nil {
		return hello, err
	}
	body := make([]byte, binary.LittleEndian.Uint16(header[10:]))
	if _, err := io.ReadFull(source, body); err != nil {
		return hello, err
	}
	err = wire.Decode(body, &hello)
	return hello, err
}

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
	hello, err := readPeerHello(io.TeeReader(inbound, &consumed))
	if err != nil {
		return
	}
	outbound, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return
	}
	var directions sync.WaitGroup
	directions.Go(func() { r.copyData(outbound, io.MultiReader(&consumed, inbound), hello) })
	r.copyData(inbound, outbound, hello)
	directions.Wait()
}

// copyData closes destination after the first error.
func (r *relaySet) copyData(destination net.Conn, source io.Reader, link peerHello) {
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

func (r *relaySet) isPartitioned(link peerHello) bool {
	isolatedID := r.isolatedID.Load()
	if isolatedID != 0 && r.gatewayID.Load() == uint64(link.from) {
		return isolatedID != uint64(link.to)
	}
	return r.nodeIDs[uint64(link.from)] && (isolatedID == uint64(link.from) || isolatedID == uint64(link.to))
}
