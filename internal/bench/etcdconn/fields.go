package etcdconn

import (
	"encoding/binary"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"
)

// consumeFields is consumeData for a call with OnFields.
func (s *Stream) consumeFields(data []byte) {
	s.partial = append(s.partial, data...)
	data = s.partial
	defer func() { s.partial = append(s.partial[:0], data...) }()
	for {
		if s.unreadSize == 0 {
			prefixSize, size := s.parseResponsePrefix(data)
			if prefixSize == 0 {
				return
			}
			data, s.unreadSize = data[prefixSize:], size
		}
		size := s.unreadSize
		if len(data) < size {
			size = measureCompleteFields(data)
		}
		s.runCallback(s.call.OnFields, data[:size])
		if data, s.unreadSize = data[size:], s.unreadSize-size; s.unreadSize > 0 {
			return
		}
		// The status decides, because a server may pad the response of a call that fails.
		s.hasFields = true
	}
}

// parseResponsePrefix returns the number of bytes before the next RangeResponse in data, and its size.
// It returns zeros if data ends earlier.
func (s *Stream) parseResponsePrefix(data []byte) (prefixSize, size int) {
	if len(data) < messagePrefixSize {
		return 0, 0
	}
	size, data = int(binary.BigEndian.Uint32(data[1:])), data[messagePrefixSize:]
	if s.call.Method != MethodRangeStream || size == 0 {
		return messagePrefixSize, size
	}
	// The only field of a RangeStreamResponse is a RangeResponse.
	if len(data) < min(size, 1+binary.MaxVarintLen64) {
		return 0, 0
	}
	length, lengthSize := protowire.ConsumeVarint(data[1:])
	if uint64(data[0]) != protowire.EncodeTag(1, protowire.BytesType) || lengthSize < 0 || lengthSize >= size || length != uint64(size-1-lengthSize) {
		s.finish(nil, &Error{Code: codes.Internal, Message: "a RangeStreamResponse is not exactly one RangeResponse"})
		return messagePrefixSize, size
	}
	return messagePrefixSize + 1 + lengthSize, int(length)
}

func measureCompleteFields(data []byte) (size int) {
	for {
		_, _, fieldSize := protowire.ConsumeField(data[size:])
		if fieldSize < 0 {
			return size
		}
		size += fieldSize
	}
}
