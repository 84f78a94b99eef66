package grpcserver

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	contentType = "application/grpc"
	// maxStatusMessageLength keeps percent-encoded trailers within nginx's default grpc_buffer_size of 4 KiB.
	maxStatusMessageLength = 1200
	// emptyTableUpdate is the HPACK instruction that sets the dynamic table's size to zero.
	// Responses use no dynamic table, so their header blocks are constants.
	emptyTableUpdate = 0x20
)

var (
	responseHeaderBlock = encodeFields(hpack.HeaderField{Name: ":status", Value: "200"}, hpack.HeaderField{Name: "content-type", Value: contentType})
	successTrailerBlock = encodeFields(hpack.HeaderField{Name: "grpc-status", Value: "0"})

	errNotGRPC = status.Error(codes.InvalidArgument, "this port serves only gRPC: the method must be POST and the content-type application/grpc")
)

func encodeFields(fields ...hpack.HeaderField) []byte {
	var buffer bytes.Buffer
	encoder := hpack.NewEncoder(&buffer)
	encoder.SetMaxDynamicTableSize(0)
	for _, field := range fields {
		_ = encoder.WriteField(field) // A bytes.Buffer never fails.
	}
	return bytes.TrimPrefix(buffer.Bytes(), []byte{emptyTableUpdate})
}

// encodeTrailers returns the header block that carries the gRPC status of err.
func encodeTrailers(err error) []byte {
	if err == nil {
		return successTrailerBlock
	}
	if refusal, isRefusal := err.(*Refusal); isRefusal { //nolint:errorlint // A wrapper has another message.
		return refusal.trailers
	}
	result := status.Convert(err)
	var message strings.Builder
	for _, character := range []byte(result.Message()[:min(len(result.Message()), maxStatusMessageLength)]) {
		if character < ' ' || character > '~' || character == '%' {
			fmt.Fprintf(&message, "%%%02X", character)
		} else {
			message.WriteByte(character)
		}
	}
	return encodeFields(
		hpack.HeaderField{Name: "grpc-status", Value: strconv.Itoa(int(result.Code()))},
		hpack.HeaderField{Name: "grpc-message", Value: message.String()})
}

// headerBlock is the header block of a request. Its size has no limit: kube-apiserver forwards its users' tracing
// headers, and the refusal of one user's call would end a watch stream that others share.
type headerBlock struct {
	streamID uint32
	flags    http2.Flags
	blockState
}

func (c *connection) handleContinuation(flags http2.Flags, fragment []byte) {
	block, isLast := c.partialHeaders, flags.Has(http2.FlagContinuationEndHeaders)
	if isLast {
		c.partialHeaders = nil
	}
	c.handleFragment(block, fragment, isLast)
}

func (c *connection) handleHeaders(streamID uint32, flags http2.Flags, fragment []byte) {
	block, isLast := headerBlock{streamID: streamID, flags: flags}, flags.Has(http2.FlagHeadersEndHeaders)
	if c.handleFragment(&block, fragment, isLast); !isLast {
		c.partialHeaders = new(block)
	}
}

// handleFragment decodes every block, also that of a refused call, to keep the HPACK table in step.
func (c *connection) handleFragment(block *headerBlock, fragment []byte, isLast bool) {
	if !c.worker.headerDecoder.decodeFragment(&c.headerTable, &block.blockState, fragment, isLast) {
		c.fail(http2.ErrCodeCompression, "malformed HPACK header block")
	} else if isLast {
		c.openStream(block.streamID, block.flags, &block.headers)
	}
}

func (c *connection) openStream(streamID uint32, flags http2.Flags, headers *requestHeaders) {
	if streamID <= c.lastStreamID {
		// gRPC requests have no trailers.
		if stream := c.streams.getStream(streamID); stream != nil {
			c.resetStream(stream, http2.ErrCodeProtocol)
		}
		return
	}
	if c.phase == phaseDraining {
		return
	}
	c.lastStreamID = streamID
	if c.streams.streamCount >= c.worker.options.MaxStreamsPerConnection {
		c.sendIntegerFrame(http2.FrameRSTStream, streamID, uint32(http2.ErrCodeRefusedStream))
		return
	}
	stream := c.worker.freeStreams.Get()
	stream.connection, stream.id, stream.sendWindow, stream.progressTime = c, streamID, c.initialStreamWindow, c.worker.now
	c.streams.addStream(stream)
	c.budgets[kindOpenCalls].Add(openCallBytes)
	var err error
	stream.method, err = c.findMethod(headers)
	if err != nil {
		stream.fail(err)
	} else if c.hasTooManyCalls() {
		stream.refuse(errTooManyStreams)
	}
	if flags.Has(http2.FlagHeadersEndStream) {
		stream.closeInput()
	}
}

func (c *connection) findMethod(headers *requestHeaders) (*Method, error) {
	if !headers.isPost || !headers.isGRPC || headers.route == nil {
		return nil, errNotGRPC
	}
	method, err := headers.route.method, headers.route.err
	if err == nil && method.IsBidirectional && c.phase != phaseOpen {
		return nil, errShuttingDown
	}
	return method, err
}

// appendHeadersFrame appends one HEADERS frame of stream. It starts with the response headers if
// those have not been sent. Non-empty trailers end the stream.
func (s *Stream) appendHeadersFrame(buffer, trailers []byte) []byte {
	flags, length := http2.FlagHeadersEndHeaders, len(trailers)
	if length > 0 {
		flags |= http2.FlagHeadersEndStream
	}
	var headers []byte
	if !s.hasSentHeaders {
		s.hasSentHeaders, headers = true, responseHeaderBlock
	}
	if c := s.connection; !c.hasSentHeaders {
		c.hasSentHeaders, headers = true, append([]byte{emptyTableUpdate}, headers...)
	}
	buffer = appendFrameHeader(buffer, len(headers)+length, http2.FrameHeaders, flags, s.id)
	return append(append(buffer, headers...), trailers...)
}
