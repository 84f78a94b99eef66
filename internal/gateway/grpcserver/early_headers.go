package grpcserver

import (
	"encoding/binary"
	"slices"

	"golang.org/x/net/http2"
)

// When HAProxy loses its connection to a server, it resets each call that has no response headers with
// REFUSED_STREAM. That code means "not processed", so gRPC resends the request without telling its caller.
// On such a connection, a request of a Method with HasSideEffects therefore reaches the handler only after
// the peer has acknowledged a PING that follows the call's response headers. The wait precedes
// Method.AdmitMessage, so that a peer that has stopped reading holds no admitted memory.

func (s *Stream) isAwaitingPing() bool { return s.pingNumber != 0 }

// sendEarlyHeaders starts the wait if the call needs it.
func (s *Stream) sendEarlyHeaders() {
	c := s.connection
	if !c.needsEarlyHeaders || !s.method.HasSideEffects || s.hasSentHeaders {
		return
	}
	c.controlFrames = s.appendHeadersFrame(c.controlFrames, nil)
	s.pingNumber = c.lastPingNumber + 1
	c.unconfirmedStreams = append(c.removeClosedStreams(c.unconfirmedStreams), s)
	c.markDirty()
}

// appendHeadersPing appends one PING for all early headers in buffer.
func (c *connection) appendHeadersPing(buffer []byte) []byte {
	if count := len(c.unconfirmedStreams); count == 0 || c.unconfirmedStreams[count-1].pingNumber <= c.lastPingNumber {
		return buffer
	}
	c.lastPingNumber++
	return binary.BigEndian.AppendUint64(appendFrameHeader(buffer, 8, http2.FramePing, 0, 0), c.lastPingNumber)
}

// confirmHeaders resumes the calls whose headers preceded the PING with pingNumber.
func (c *connection) confirmHeaders(pingNumber uint64) {
	if pingNumber > c.lastPingNumber { // The PING had another purpose.
		return
	}
	count := 0
	for ; count < len(c.unconfirmedStreams) && c.unconfirmedStreams[count].pingNumber <= pingNumber; count++ {
		c.unconfirmedStreams[count].resumeAfterPing()
	}
	c.unconfirmedStreams = slices.Delete(c.unconfirmedStreams, 0, count)
}

func (s *Stream) resumeAfterPing() {
	if !s.isExpectingRequest() {
		return
	}
	w := s.connection.worker
	s.pingNumber, s.progressTime = 0, w.now
	s.checkPartialInput() // A large request needs its admission even if it is complete.
	s.consumeMessages(s.partialInput, true)
	if w.refusal.trailers != nil {
		s.sendRefusal()
	} else if s.isInputClosed {
		s.closeInput()
	}
}
