//go:build !linux

package poller

import (
	"net"
	"time"
)

// SetUserTimeout has no effect on this system.
func SetUserTimeout(int, time.Duration) error { return nil }

// NewDialer returns a dialer with timeout.
func NewDialer(timeout time.Duration) *net.Dialer { return &net.Dialer{Timeout: timeout} }

func getSendState(int) (isRetransmitting bool, acknowledgedBytes uint64) { return false, 0 }
