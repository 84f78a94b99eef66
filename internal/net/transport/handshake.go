package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/net/handshake"
)

const (
	// handshakeTimeout is that of a peer whose kernel answers. A retry would only add work to a peer that lacks CPU time.
	handshakeTimeout     = maxSilentCheckCount * checkInterval
	defaultMaxHandshakes = 1024

	// A hello is helloMagic, its minVersion (2 bytes), the body's length (2 bytes) and the body.
	helloMagic      = "kshard\r\n"
	helloHeaderSize = len(helloMagic) + 4
)

var (
	errNotPeer        = errors.New("the other end does not speak the kshard peer protocol; check its address, and that both nodes or neither use TLS")
	errRetiredVersion = errors.New("peer runs in a format version before 5, which this release cannot join; start this node with its previous release again, " +
		"upgrade all nodes to v0.5.0 and run `kshard finish-upgrade` first, or stop all nodes and start them with this release")
)

// hello is the first message in each direction. The dialler sends first.
type hello struct {
	clusterName string
	clusterID   uint64
	from, to    domain.NodeID
	isBulk      bool
	// minVersion is the version that the sender knows to be active, and the version of this encoding.
	// maxVersion is the highest version of its program, or zero: codec.Version2 has no field for it.
	minVersion, maxVersion codec.Version
}

func (h *hello) Code(c *codec.Codec) {
	c.CodeString(&h.clusterName)
	codec.CodeInt(c, &h.clusterID)
	codec.CodeInt(c, &h.from)
	codec.CodeInt(c, &h.to)
	c.CodeBool(&h.isBulk)
	if c.HasVersion(codec.Version3) {
		codec.CodeInt(c, &h.maxVersion)
	}
}

func (h *hello) encode() []byte {
	body, _ := codec.AppendInVersion(nil, h.minVersion, h) // No field requires a version.
	header := binary.LittleEndian.AppendUint16([]byte(helloMagic), uint16(h.minVersion))
	return append(binary.LittleEndian.AppendUint16(header, uint16(len(body))), body...)
}

func readHello(source io.Reader) (received hello, err error) {
	header := make([]byte, helloHeaderSize)
	if _, err := io.ReadFull(source, header); err != nil {
		return received, err
	}
	if string(header[:len(helloMagic)]) != helloMagic {
		return received, errNotPeer
	}
	body := make([]byte, binary.LittleEndian.Uint16(header[len(helloMagic)+2:]))
	if _, err := io.ReadFull(source, body); err != nil {
		return received, err
	}
	version := binary.LittleEndian.Uint16(header[len(helloMagic):])
	if version < uint16(codec.MinVersion) || version > uint16(codec.MaxVersion) {
		return received, fmt.Errorf("peer uses format version %d and this node supports %d to %d; run compatible kshard releases", version, codec.MinVersion, codec.MaxVersion)
	}
	received.minVersion = codec.Version(version)
	err = codec.Decode(body, &received)
	return received, err
}

// ReadNodeIDs consumes the first message of a connection without TLS, and returns its sender and its
// recipient. A relay between nodes needs them to partition a cluster.
func ReadNodeIDs(source io.Reader) (from, to domain.NodeID, err error) {
	received, err := readHello(source)
	return received.from, received.to, err
}

// checkPeer returns an error unless received is the counterpart of the local hello h.
func (h *hello) checkPeer(received hello) error {
	switch {
	case received.clusterName != h.clusterName:
		return fmt.Errorf("peer belongs to cluster %q, not %q; check the peer addresses in the cluster file", received.clusterName, h.clusterName)
	case received.maxVersion != 0 && received.maxVersion < h.minVersion:
		return fmt.Errorf("format version %d is active, but the peer supports %d at most; upgrade the peer", h.minVersion, received.maxVersion)
	case received.from != h.to:
		return fmt.Errorf("node %d answers at the address of node %d; check the peer addresses in the cluster file", received.from, h.to)
	case received.to != h.from:
		return fmt.Errorf("peer expects node %d at the address of node %d; check the peer addresses in the cluster file", received.to, h.from)
	case received.from == 0 || received.from == h.from:
		return fmt.Errorf("peer claims the invalid node ID %d", received.from)
	case received.clusterID != h.clusterID && received.clusterID != 0 && h.clusterID != 0:
		return fmt.Errorf("peer has cluster ID %x, not %x; %w", received.clusterID, h.clusterID, errOtherCluster)
	}
	return nil
}

// exchangeHellos establishes c over tcp. For an inbound connection it also sets c.id.
func (c *connection) exchangeHellos(tcp net.Conn, host string) (err error) {
	context.AfterFunc(c.ctx, func() { _ = tcp.Close() })
	options := &c.driver.options
	if c.socket, err = newSocket(tcp); err != nil {
		return err
	}
	if c.stream = c.socket; options.ServerTLS != nil && c.isInbound {
		c.stream = tls.Server(c.socket, options.ServerTLS)
	} else if options.ServerTLS != nil {
		c.stream = tls.Client(c.socket, options.GetClientTLS(host))
	}
	if err := c.socket.startHandshake(c.driver.handshakeCPUs); err != nil {
		return err
	}
	defer c.socket.releaseCPU()
	var received hello
	var readErr error
	if c.isInbound {
		// The answer is sent even if the peer is refused, so that it can report the cause too.
		received, readErr = readHello(c.stream)
		c.id = linkID{received.from, received.isBulk}
	}
	local := hello{clusterName: options.ClusterName, from: options.ID, to: c.id.peer, isBulk: c.id.isBulk}
	local.minVersion, local.maxVersion = c.driver.Loop.GetActiveVersion(), codec.MaxVersion
	local.clusterID = c.driver.Loop.GetClusterID()
	if _, err = c.stream.Write(local.encode()); err == nil && !c.isInbound {
		received, readErr = readHello(c.stream)
	}
	if readErr != nil {
		return readErr
	}
	c.ownClusterID, c.peerClusterID = local.clusterID, received.clusterID
	if err != nil {
		return err
	}
	// A v0.5.0 node that has just joined states codec.Version3 until it receives a message. Only a node
	// that knows better may send one, since that would activate its version on the peer.
	if received.clusterID != 0 && received.minVersion < codec.MinActiveVersion && c.driver.Loop.GetConfirmedVersion() == 0 {
		return errRetiredVersion
	}
	if err := local.checkPeer(received); err != nil {
		return err
	}
	if err := c.socket.finishHandshake(); err != nil || c.id.isBulk {
		return err
	}
	if c.polled, err = newPolledConn(tcp); err != nil {
		return err
	}
	context.AfterFunc(c.ctx, func() { _ = c.polled.Close() })
	c.socket.Conn, c.socket.useDescriptor = c.polled, c.polled.useDescriptor
	return nil
}

func (c *connection) dialPeer() error {
	address := c.driver.options.ResolveAddress(c.id.peer)
	if address == "" {
		return errors.New("peer address is unknown")
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	tcp, err := c.driver.dialHost(c.ctx, host, port, c.dialTimeout)
	if err != nil {
		return err
	}
	if err = c.exchangeHellos(tcp, host); err != nil {
		c.driver.logWarning("handshake with peer failed", "peer", c.id.peer, "address", address, "error", err)
	}
	return err
}

func (d *Driver) acceptConnections() {
	listener := handshake.NewLimiter(cmp.Or(d.options.MaxHandshakes, defaultMaxHandshakes)).LimitListener(d.options.Listener)
	for {
		// A connection waits in the kernel while earlier handshakes wait for a CPU. The limiter would otherwise evict those
		// as stalled, and their peers' next dials would add to the work.
		d.handshakeCPUs <- struct{}{}
		<-d.handshakeCPUs
		tcp, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			d.logWarning("cannot accept a peer connection", "error", err)
			time.Sleep(fastDialBackoff)
			continue
		}
		d.goroutines.Go(func() {
			c := d.newConnection()
			c.isInbound = true
			if err := c.exchangeHellos(tcp, ""); err != nil {
				c.cancel(err)
				if !errors.Is(err, io.EOF) { // A port probe or an abandoned dial.
					d.logWarning("refused a peer connection", "address", tcp.RemoteAddr().String(), "error", err)
				}
				return
			}
			tcp.(*handshake.Conn).FinishHandshake()
			c.serveMessages()
		})
	}
}
