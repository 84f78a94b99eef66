package devcluster

import (
	"net"

	"github.com/rovana-cloud/kshard/internal/server/config"
)

// portLocks keeps the clusters of one machine from selecting the same TCP port while its node is
// starting or down. The lock of a port is a UDP socket with the same address, which the kernel
// releases however the supervisor ends.
type portLocks struct {
	sockets []net.PacketConn
}

// tryLock reports whether it has locked address and, unless a node of this cluster is using it,
// found it free. Only the holder of the lock probes a port, so a probe never fails a node's bind.
func (l *portLocks) tryLock(address string, isInUse bool) bool {
	if !config.IsLoopback(address) {
		return false
	}
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	if !isInUse {
		if listener, err := net.Listen("tcp", address); err != nil || listener.Close() != nil {
			_ = socket.Close() // Nothing was sent.
			return false
		}
	}
	l.sockets = append(l.sockets, socket)
	return true
}

func (l *portLocks) releaseAll() {
	for _, socket := range l.sockets {
		_ = socket.Close() // Nothing was sent.
	}
}
