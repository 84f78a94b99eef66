package grpcserver

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
)

// grpc-go answers response data with a PING that measures the bandwidth-delay product, unless one
// is outstanding. On a connection with one call at a time, that PING and its acknowledgement
// double the packets and system calls of both ends. The server therefore holds the
// acknowledgement, and so suppresses further PINGs, until the traffic is heavy enough for the
// measurement to matter or maxProbeDelay has passed. Other PINGs are acknowledged at once.
const (
	maxProbeDelay = 5 * time.Second
	// minBulkWriteSize is the size of a write that releases a held acknowledgement.
	minBulkWriteSize = 16 << 10
)

var (
	probePingData = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}
	drainPingData = [8]byte{'d', 'r', 'a', 'i', 'n'}
)

func (c *connection) handlePing(frame *http2.PingFrame) {
	switch {
	case frame.IsAck():
		c.confirmHeaders(binary.BigEndian.Uint64(frame.Data[:]))
		if frame.Data == drainPingData && c.phase == phaseAnnounced {
			c.stopAcceptingStreams()
		}
	case frame.Data == probePingData && !c.isHoldingProbe:
		c.isHoldingProbe, c.probeTime = true, c.worker.now
	default:
		c.sendControlFrame(http2.FramePing, http2.FlagPingAck, 0, frame.Data[:])
	}
}

func (c *connection) isProbeOverdue() bool {
	return c.isHoldingProbe && c.worker.now-c.probeTime >= maxProbeDelay
}

// appendProbeAcknowledgement adds the held acknowledgement, if it is due, to the output in buffer.
func (c *connection) appendProbeAcknowledgement(buffer []byte) []byte {
	if !c.isHoldingProbe || (len(buffer) < minBulkWriteSize && !c.isProbeOverdue()) {
		return buffer
	}
	c.isHoldingProbe = false
	return append(appendFrameHeader(buffer, len(probePingData), http2.FramePing, http2.FlagPingAck, 0), probePingData[:]...)
}
