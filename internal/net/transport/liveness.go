package transport

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/net/poller"
)

// A connection is closed only if a new one may work better. A peer that lacks CPU time gains nothing from a handshake
// and resent requests, and no failover waits for a close: eventloop.Path judges the peer, and changes the routes.
//
//	stalled  The kernel retransmits or probes, and the peer's kernel acknowledges nothing new. The network has failed, and
//	         the retransmissions become too rare to notice its repair. The connection closes after stallTimeout.
//	silent   Messages were sent, and nothing has arrived since. The peer hangs, or a proxy has lost its other connection.
//	         The connection closes after maxSilentCheckCount checks, which also frees its queue.
//
// A node that has received messages and sent nothing for acknowledgementCheckCount checks sends an empty frame. Releases up to
// v0.6.0 close a connection after 4 s without one. Counting checks rather than time excludes the node's own pauses.
// journal/cpu-shortage.md has the measurements.
const (
	checkInterval             = 200 * time.Millisecond
	acknowledgementCheckCount = 8
	maxSilentCheckCount       = 80

	// The kernel is asked about a connection in one of kernelCheckPeriod checks, and in each while the connection is stalled.
	kernelCheckPeriod    = 5
	stallTimeout         = 4 * time.Second
	maxStalledCheckCount = int(stallTimeout/checkInterval) - kernelCheckPeriod
	// largePacketCheckCount is the length of a bulk connection's stall that causes sendLargePacket.
	largePacketCheckCount = 5

	// If many connections are stalled, the node's own link is probably congested, and each closed one adds a handshake, resent
	// requests and new feeds. After maxCloseBurst of them, it therefore closes closeRate a second, and the rest once they are
	// stalled or silent for maxSilentCheckCount checks.
	maxCloseBurst, closeRate = 32, 5
)

var (
	errStalled = errors.New("peer's machine stopped acknowledging packets")
	errSilent  = errors.New("peer stopped acknowledging messages")
)

// liveness is the part of a connection that checkLiveness examines.
type liveness struct {
	// silentCheckCount is zero unless messages were sent after the last received byte.
	silentCheckCount atomic.Int32
	// unacknowledgedCheckCount is zero unless messages were received after the last sent byte.
	unacknowledgedCheckCount atomic.Int32

	// The remaining fields belong to monitorConnections.
	checkCount, stalledCheckCount int
	acknowledgedBytes             uint64
}

// monitorConnections runs off the loop, so that a long batch does not look like a dead node.
func (d *Driver) monitorConnections() {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	var connections []*connection
	closes := flowcontrol.TokenBucket{Capacity: maxCloseBurst}
	for {
		select {
		case <-ticker.C:
		case <-d.ctx.Done():
			return
		}
		d.mutex.Lock()
		connections = slices.AppendSeq(connections[:0], maps.Keys(d.connections))
		d.mutex.Unlock()
		closes.Refill(d.GetTime(), closeRate)
		for _, c := range connections {
			if c.checkCount++; c.stalledCheckCount > 0 || c.checkCount%kernelCheckPeriod == 0 {
				// It fails only for a closed connection.
				_ = c.socket.useDescriptor(func(descriptor uintptr) { c.recordKernelState(poller.GetSocketState(int(descriptor))) })
			}
			c.checkLiveness(&closes)
			c.checkIdleness()
		}
		clear(connections)
	}
}

func (l *liveness) recordKernelState(state poller.SocketState) {
	if state.HasInput { // The reader may be waiting for the loop or for a CPU.
		l.silentCheckCount.Store(0)
		l.unacknowledgedCheckCount.CompareAndSwap(0, 1)
	}
	if !state.IsRetransmitting || state.AcknowledgedBytes != l.acknowledgedBytes {
		l.stalledCheckCount, l.acknowledgedBytes = 0, state.AcknowledgedBytes
	}
	if state.IsRetransmitting {
		l.stalledCheckCount++
	}
}

func (c *connection) checkLiveness(closes *flowcontrol.TokenBucket) {
	if countCheck(&c.unacknowledgedCheckCount) >= acknowledgementCheckCount {
		c.writeFrames(acknowledgementFrame, false)
	}
	switch {
	case c.ctx.Err() != nil:
	case countCheck(&c.silentCheckCount) >= maxSilentCheckCount:
		c.cancel(errSilent)
	case c.stalledCheckCount >= maxSilentCheckCount:
		c.cancel(errStalled)
	case c.stalledCheckCount >= maxStalledCheckCount && closes.GetDelay(closeRate) == 0:
		closes.Take(1)
		c.cancel(errStalled)
	case c.stalledCheckCount == largePacketCheckCount && c.id.isBulk:
		c.driver.Post(func() { c.driver.sendLargePacket(c.id.peer) })
	}
}

// countCheck increments counter unless it is zero, and returns its previous value.
func countCheck(counter *atomic.Int32) int32 {
	if count := counter.Load(); count > 0 && counter.CompareAndSwap(count, count+1) {
		return count
	}
	return 0
}
