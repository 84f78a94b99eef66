package grpcserver

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	errCompressed     = status.Error(codes.Unimplemented, "compressed messages are not supported: disable gRPC compression in the client")
	errMissingRequest = status.Error(codes.InvalidArgument, "the call ended before a complete request message")
)

// inputState is the progress of a request through Method.AdmitMessage.
type inputState uint8

const (
	// inputUnannounced is also the only state of a request that needs no admission.
	inputUnannounced inputState = iota
	// From inputPaused on, the handler accounts for the request's memory, except for what a proxy sends
	// beyond defaultWindow before the admission.
	inputPaused
	inputAdmitted
)

// getUnitSize returns the size of the preface or frame that data starts with.
func (c *connection) getUnitSize(data []byte) int {
	if c.phase == phasePreface {
		return len(http2.ClientPreface)
	}
	return getFrameSize(data)
}

// consumeInput handles the next bytes from the client. Only a frame that spans reads is copied.
func (c *connection) consumeInput(data []byte) {
	for len(data) > 0 && !c.hasFailed && c.phase < phaseLingering {
		unit, size := data, c.getUnitSize(data)
		if len(c.partialFrame) > 0 || size > len(data) {
			length := min(len(data), c.getUnitSize(c.partialFrame)-len(c.partialFrame))
			c.partialFrame, data = append(c.partialFrame, data[:length]...), data[length:]
			unit, size = c.partialFrame, c.getUnitSize(c.partialFrame)
		} else {
			data = data[size:]
		}
		switch {
		case size > frameHeaderSize+maxFrameSize:
			c.fail(http2.ErrCodeFrameSize, "frame exceeds SETTINGS_MAX_FRAME_SIZE")
		case size > len(unit):
			continue
		case c.phase != phasePreface:
			c.handleFrame(unit[:size])
		case string(unit[:size]) == http2.ClientPreface:
			// A gRPC client sends no call before it has the server's SETTINGS, so a shutdown can
			// close a connection in phasePreface without failing one.
			c.setPhase(phaseOpen)
			c.sendPreface()
		default:
			c.fail(http2.ErrCodeProtocol, "invalid connection preface: this port serves only gRPC over HTTP/2")
		}
		c.partialFrame, c.hasNewFrame = nil, true
	}
}

// handleFrame parses the frames of every call in place, and leaves the others to http2.Framer.
func (c *connection) handleFrame(frame []byte) {
	frameType, flags, payload := http2.FrameType(frame[3]), http2.Flags(frame[4]), frame[frameHeaderSize:]
	streamID := binary.BigEndian.Uint32(frame[5:]) & maxStreamID
	isContinuation := frameType == http2.FrameContinuation
	switch {
	case isContinuation != (c.partialHeaders != nil), isContinuation && streamID != c.partialHeaders.streamID:
		c.fail(http2.ErrCodeProtocol, "CONTINUATION frames must directly follow their HEADERS frame")
	case isContinuation:
		c.handleContinuation(flags, payload)
	case frameType != http2.FrameData && frameType != http2.FrameHeaders:
		c.handleControlFrame(frame)
	default:
		content, isValid := trimPayload(frameType, flags, payload)
		switch {
		case !isValid || streamID%2 == 0:
			c.fail(http2.ErrCodeProtocol, "DATA or HEADERS frame has invalid padding or an even stream ID")
		case frameType == http2.FrameHeaders:
			c.handleHeaders(streamID, flags, content)
		default:
			c.handleData(streamID, flags, content, len(payload))
		}
	}
}

// trimPayload removes the padding and the priority from a DATA or HEADERS payload.
func trimPayload(frameType http2.FrameType, flags http2.Flags, payload []byte) (content []byte, isValid bool) {
	const prioritySize = 5
	start, end := 0, len(payload)
	if flags.Has(http2.FlagDataPadded) {
		if end == 0 {
			return nil, false
		}
		start, end = 1, end-int(payload[0])
	}
	if frameType == http2.FrameHeaders && flags.Has(http2.FlagHeadersPriority) {
		start += prioritySize
	}
	if start > end {
		return nil, false
	}
	return payload[start:end], true
}

// findStream returns nil for a stream that has ended. A stream that never began is an error.
func (c *connection) findStream(streamID uint32) *Stream {
	if streamID > c.lastStreamID && c.phase < phaseDraining {
		c.fail(http2.ErrCodeProtocol, "frame for an idle stream")
	}
	return c.streams.getStream(streamID)
}

func (c *connection) handleData(streamID uint32, flags http2.Flags, content []byte, payloadLength int) {
	c.dataTime, c.inputTime = c.worker.now, c.worker.now
	c.acknowledgeInput(0, &c.unacknowledgedInput, payloadLength, connectionReceiveWindow)
	stream := c.findStream(streamID)
	if stream == nil {
		return
	}
	if stream.isInputClosed {
		c.resetStream(stream, http2.ErrCodeStreamClosed)
		return
	}
	stream.consumeData(content)
	switch {
	case c.worker.refusal.trailers != nil:
		stream.isInputClosed = flags.Has(http2.FlagDataEndStream)
		stream.sendRefusal()
	case flags.Has(http2.FlagDataEndStream):
		stream.closeInput()
	case stream.inputState == inputPaused:
		stream.unacknowledgedInput += payloadLength
	case stream.isExpectingRequest():
		c.acknowledgeInput(streamID, &stream.unacknowledgedInput, payloadLength, streamReceiveWindow)
	}
}

func (s *Stream) isExpectingRequest() bool {
	return !s.isFinishing && (!s.hasRequest || s.method.IsBidirectional)
}

// consumeData passes each complete message to the method. Only a message that spans frames is
// copied.
func (s *Stream) consumeData(data []byte) {
	if !s.isExpectingRequest() || len(data) == 0 {
		return
	}
	s.progressTime = s.connection.worker.now
	isCopied := len(s.partialInput) > 0
	if isCopied {
		data = append(s.partialInput, data...)
	}
	s.consumeMessages(data, isCopied)
}

// consumeMessages handles data, which starts with a message. A paused message waits even if it is complete.
func (s *Stream) consumeMessages(data []byte, isCopied bool) {
	for len(data) >= messagePrefixSize && s.isExpectingRequest() && s.inputState != inputPaused {
		size := getMessageSize(data)
		if err := s.checkMessagePrefix(data[0], size); err != nil {
			s.fail(err)
			return
		}
		size += messagePrefixSize
		if s.sendEarlyHeaders(); size > len(data) || s.isAwaitingPing() {
			break
		}
		s.hasRequest = true
		s.method.HandleMessage(s, data[messagePrefixSize:size:size])
		data, isCopied = data[size:], false
	}
	if len(data) == 0 || !s.isExpectingRequest() {
		s.setPartialInput(nil)
		return
	}
	if !isCopied {
		data = bytes.Clone(data)
	}
	s.setPartialInput(data)
	if s.inputState != inputAdmitted {
		s.checkPartialInput()
	}
}

// getMessageSize returns the size of the message that data starts with, or zero if its prefix is incomplete.
func getMessageSize(data []byte) int {
	if len(data) < messagePrefixSize {
		return 0
	}
	return int(binary.BigEndian.Uint32(data[1:]))
}

// setPartialInput replaces the incomplete request and its charge.
func (s *Stream) setPartialInput(data []byte) {
	charge := 0
	switch s.inputState {
	case inputUnannounced:
		charge = len(data)
	case inputPaused:
		charge = max(len(data)-defaultWindow, 0)
	}
	if s.inputCharge+charge > 0 {
		s.connection.budgets[s.inputKind].Add(-int64(s.inputCharge))
		s.inputKind = getRequestKind(getMessageSize(data))
		s.connection.budgets[s.inputKind].Add(int64(charge))
	}
	s.partialInput, s.inputCharge = data, charge
}

// checkPartialInput refuses an incomplete request that exceeds its budget, and announces a large one.
func (s *Stream) checkPartialInput() {
	switch data := s.partialInput; {
	case s.inputState == inputPaused && len(data) > defaultWindow && !s.connection.isProxy:
		// A client uses the default window until it has the server's SETTINGS.
		s.connection.resetStream(s, http2.ErrCodeFlowControl)
	case s.inputCharge > 0 && s.connection.budgets[s.inputKind].GetHeadroom() < 0:
		s.refuse(errPartialBytes)
	case s.isAwaitingPing(): // resumeAfterPing announces the request.
	case s.inputState == inputUnannounced && s.inputKind == kindLargeRequests && s.method.AdmitMessage != nil && len(data) >= admissionPrefixSize:
		s.setPartialInput(nil)
		s.inputState, s.partialInput = inputPaused, data
		s.method.AdmitMessage(s, data[messagePrefixSize:], getMessageSize(data))
	}
}

// ResumeInput lets the client send the rest of a request that Method.AdmitMessage has received. It is
// safe on any goroutine, like Send.
func (s *Stream) ResumeInput() {
	s.connection.worker.enqueue(nil, outputItem{callback: s.admitInput})
}

func (s *Stream) admitInput() {
	if !s.isExpectingRequest() {
		return
	}
	data := s.partialInput
	missingSize := messagePrefixSize + getMessageSize(data) - len(data)
	s.inputState, s.progressTime = inputAdmitted, s.connection.worker.now
	if missingSize <= 0 || s.isInputClosed {
		if s.consumeMessages(data, true); s.isInputClosed {
			s.closeInput()
		}
		return
	}
	s.setPartialInput(slices.Grow(data, missingSize))
	// A client that sent before it had the server's SETTINGS has a negative window, so the increment
	// also returns the received bytes.
	s.connection.sendIntegerFrame(http2.FrameWindowUpdate, s.id, uint32(min(s.unacknowledgedInput+missingSize, maxWindow)))
	// The new window covers the message, so only padding could make a renewal necessary.
	s.unacknowledgedInput = -missingSize
}

func (s *Stream) checkMessagePrefix(compressionFlag byte, size int) error {
	switch {
	case compressionFlag != 0:
		return errCompressed
	case size <= s.method.MaxMessageSize:
		return nil
	case s.method.TooLargeError != nil:
		return s.method.TooLargeError
	default:
		return status.Errorf(codes.ResourceExhausted, "the request has %d bytes, the limit is %d", size, s.method.MaxMessageSize)
	}
}

func (s *Stream) closeInput() {
	s.isInputClosed = true
	if s.isExpectingRequest() && s.inputState != inputPaused && !s.isAwaitingPing() && (len(s.partialInput) > 0 || !s.method.IsBidirectional) {
		s.fail(errMissingRequest)
	}
}

func (c *connection) handleControlFrame(data []byte) {
	c.worker.frameReader.Reset(data)
	frame, err := c.worker.framer.ReadFrame()
	if err != nil {
		code := http2.ConnectionError(http2.ErrCodeProtocol)
		errors.As(err, &code)
		c.fail(http2.ErrCode(code), "malformed "+http2.FrameType(data[3]).String()+" frame")
		return
	}
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		c.handleSettings(frame)
	case *http2.PingFrame:
		c.handlePing(frame)
	case *http2.WindowUpdateFrame:
		c.handleWindowUpdate(frame)
	case *http2.RSTStreamFrame:
		if stream := c.findStream(frame.StreamID); stream != nil {
			stream.release()
		}
	case *http2.PushPromiseFrame:
		c.fail(http2.ErrCodeProtocol, "a client must not send PUSH_PROMISE")
	}
}

func (c *connection) handleSettings(frame *http2.SettingsFrame) {
	if frame.IsAck() {
		return
	}
	window := c.initialStreamWindow + c.pendingWindowDelta
	for index := range frame.NumSettings() {
		setting := frame.Setting(index)
		var code http2.ConnectionError
		if errors.As(setting.Valid(), &code) {
			c.fail(http2.ErrCode(code), "invalid value of SETTINGS_"+setting.ID.String())
			return
		}
		if setting.ID == http2.SettingInitialWindowSize {
			window = int64(setting.Val)
		}
		// HAProxy enlarges its window only after the first response. A gRPC client omits this setting or sends zero.
		if setting.ID == http2.SettingMaxConcurrentStreams && setting.Val > 0 {
			c.needsEarlyHeaders = true
			c.markProxy()
		}
	}
	c.sendControlFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	c.pendingWindowDelta = window - c.initialStreamWindow
}

func (c *connection) applyWindowSetting() {
	if delta := c.pendingWindowDelta; delta != 0 {
		c.initialStreamWindow, c.pendingWindowDelta = c.initialStreamWindow+delta, 0
		for stream := range c.streams.visitStreams {
			stream.addSendWindow(delta)
		}
	}
}

func (c *connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) {
	if frame.StreamID != 0 {
		if stream := c.findStream(frame.StreamID); stream != nil {
			stream.addSendWindow(int64(frame.Increment))
		}
		return
	}
	if c.sendWindow += int64(frame.Increment); c.sendWindow > maxWindow {
		c.fail(http2.ErrCodeFlowControl, "connection window exceeds 2^31-1")
		return
	}
	if len(c.waitingStreams) > 0 {
		c.resumeWaitingStreams()
	}
	if c.sendWindow > minProxyWindow {
		c.markProxy()
	}
}

func (c *connection) markProxy() {
	if !c.isProxy {
		c.isProxy = true
		c.sendSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: connectionReceiveWindow})
	}
}

func (c *connection) resumeWaitingStreams() {
	c.readyStreams, c.waitingStreams = append(c.readyStreams, c.waitingStreams...), nil
	c.markDirty()
}

func (s *Stream) addSendWindow(delta int64) {
	if s.sendWindow += delta; s.sendWindow+s.connection.pendingWindowDelta > maxWindow {
		s.connection.resetStream(s, http2.ErrCodeFlowControl)
	} else {
		s.markReady()
	}
}
