package grpcserver

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const (
	frameHeaderSize = 9
	// maxFrameSize is the protocol's default, which the server uses in both directions.
	maxFrameSize = 16 << 10
	// maxHeaderSize bounds the headers of an HTTP/1 request, and the encoded HPACK strings that are decoded. A longer string
	// is skipped. It exceeds headerTableSize after any Huffman decoding, so its size does not matter to the table.
	maxHeaderSize   = 16 << 10
	headerTableSize = 4096
	maxStreamID     = 1<<31 - 1

	defaultWindow = 1<<16 - 1
	maxWindow     = 1<<31 - 1
	// The server consumes input as it arrives and renews a receive window when a quarter of it is
	// used, so that no call blocks another. Only a request that awaits admission gets no renewal.
	streamReceiveWindow     = 32 << 10
	connectionReceiveWindow = 16 << 20
	// A proxy opens its connection window fully, and stops reading a connection while one of its streams is
	// blocked. It would deadlock if a request waited for a WINDOW_UPDATE behind a blocked response, so a peer
	// with a window above minProxyWindow gets stream windows that hold any request.
	minProxyWindow = 3 << 29
	// MaxSmallMessageSize is the size of the largest request that needs no Method.AdmitMessage.
	MaxSmallMessageSize = streamReceiveWindow - messagePrefixSize
	// admissionPrefixSize is how much of a larger request Method.AdmitMessage sees, at least.
	admissionPrefixSize = streamReceiveWindow / 4

	// messagePrefixSize is the compression flag and the length before each gRPC message.
	messagePrefixSize = 5
)

func appendFrameHeader(buffer []byte, length int, frameType http2.FrameType, flags http2.Flags, streamID uint32) []byte {
	return append(buffer, byte(length>>16), byte(length>>8), byte(length), byte(frameType), byte(flags),
		byte(streamID>>24), byte(streamID>>16), byte(streamID>>8), byte(streamID))
}

// getFrameSize returns the size, header included, of the frame that data starts with. It returns
// the size of a header if data is shorter than that.
func getFrameSize(data []byte) int {
	if len(data) < frameHeaderSize {
		return frameHeaderSize
	}
	return frameHeaderSize + int(binary.BigEndian.Uint32(data)>>8)
}

func (c *connection) sendControlFrame(frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	c.controlFrames = append(appendFrameHeader(c.controlFrames, len(payload), frameType, flags, streamID), payload...)
	c.markDirty()
}

func (c *connection) sendIntegerFrame(frameType http2.FrameType, streamID, value uint32) {
	var payload [4]byte
	binary.BigEndian.PutUint32(payload[:], value)
	c.sendControlFrame(frameType, 0, streamID, payload[:])
}

func (c *connection) sendSettings(settings ...http2.Setting) {
	var payload []byte
	for _, setting := range settings {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, uint16(setting.ID)), setting.Val)
	}
	c.sendControlFrame(http2.FrameSettings, 0, 0, payload)
}

func (c *connection) sendPreface() {
	c.sendSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.worker.options.MaxStreamsPerConnection)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamReceiveWindow})
	c.sendIntegerFrame(http2.FrameWindowUpdate, 0, connectionReceiveWindow-defaultWindow)
}

func (c *connection) sendGoAway(lastStreamID uint32, code http2.ErrCode, reason string) {
	payload := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, lastStreamID), uint32(code))
	c.sendControlFrame(http2.FrameGoAway, 0, 0, append(payload, reason...))
}

func (c *connection) resetStream(stream *Stream, code http2.ErrCode) {
	c.sendIntegerFrame(http2.FrameRSTStream, stream.id, uint32(code))
	stream.release()
}

// acknowledgeInput adds length to a count of received bytes and renews the window when due.
func (c *connection) acknowledgeInput(streamID uint32, count *int, length, window int) {
	if *count += length; *count >= window/4 {
		c.sendIntegerFrame(http2.FrameWindowUpdate, streamID, uint32(*count))
		*count = 0
	}
}
