package admin

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minTransferBytes is the traffic per pingInterval from which a connection is not idle. Pings stay far below it.
const minTransferBytes = 8 << 10

// retryBytes bounds the traffic of a refused attempt, and that of the probe of one endpoint. It is deducted from the
// count, so that retries do not pass for a transfer.
const retryBytes = 1 << 10

// maxUnsentBytes keeps the kernel from accepting so much data that a slow link seems idle while it sends them.
const maxUnsentBytes = 128 << 10

// limitUnsentBytes ignores errors, since only a slow link needs the option.
func limitUnsentBytes(socket net.Conn) {
	if tcpSocket, ok := socket.(syscall.Conn); ok {
		if raw, err := tcpSocket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
}

// countingSocket adds the bytes of both directions to byteCount.
type countingSocket struct {
	net.Conn
	byteCount *atomic.Int64
}

func (s countingSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.byteCount.Add(int64(count))
	return count, err
}

func (s countingSocket) Write(buffer []byte) (int, error) {
	count, err := s.Conn.Write(buffer)
	s.byteCount.Add(int64(count))
	return count, err
}

// waitForIdleTime returns true once the connections have been idle for duration without a break, or false if ctx ends first.
// While they transfer data, a call may be waiting only for the link.
func (s *gatewaySelector) waitForIdleTime(ctx context.Context, duration time.Duration) bool {
	for idleTime := time.Duration(0); idleTime < duration; {
		initialCount := s.byteCount.Load()
		if !sleepUnlessDone(ctx, pingInterval) {
			return false
		}
		if idleTime += pingInterval; s.byteCount.Load()-initialCount >= minTransferBytes {
			idleTime = 0
		}
	}
	return true
}
