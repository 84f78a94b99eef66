package poller

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetUserTimeout makes the kernel end a TCP connection whose sent data or probes stay unacknowledged for timeout, or
// whose peer's window stays closed that long. Zero selects the system's default.
func SetUserTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// NewDialer returns a dialer whose timeout the kernel enforces. That of package net also expires if the connection
// exists, but the process has not run since. The caller must replace the connection's SetUserTimeout.
func NewDialer(timeout time.Duration) *net.Dialer {
	return &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		closeErr := socket.Control(func(descriptor uintptr) { err = SetUserTimeout(int(descriptor), timeout) })
		return errors.Join(closeErr, err)
	}}
}

func getSendState(descriptor int) (isRetransmitting bool, acknowledgedBytes uint64) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return false, 0
	}
	return info.Retransmits > 0 || info.Probes > 1, info.Bytes_acked // One probe may be in flight.
}
