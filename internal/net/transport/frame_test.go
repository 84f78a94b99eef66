package transport

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestFrameBufferGrowsWithTheReceivedBytes(t *testing.T) {
	for _, payloadSize := range []int{bulkBufferSize, 1 << 20, 20<<20 + 1} {
		frame := slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(payloadSize)), bytes.Repeat([]byte{1, 2, 3}, payloadSize)[:payloadSize])
		var source bytes.Buffer
		reader, scratch := frameReader{source: &source}, make([]byte, bulkBufferSize)
		var received []byte
		for stream, partSize := slices.Concat(frame, acknowledgementFrame), frameHeaderSize; len(stream) > 0; partSize *= 3 {
			partSize = min(partSize, len(stream))
			source.Write(stream[:partSize])
			for stream = stream[partSize:]; source.Len() > 0; {
				frames, err := reader.readFrames(scratch)
				require.NoError(t, err)
				received = append(received, frames...)
				require.LessOrEqual(t, cap(reader.partial), 9*max(32<<10, len(reader.partial)))
			}
		}
		require.True(t, bytes.Equal(slices.Concat(frame, acknowledgementFrame), received), "payloadSize %d", payloadSize)
	}
}

func TestReadValueRetainsNoOtherValue(t *testing.T) {
	kv := domain.KeyValue{Value: make([]byte, 1000), Version: 1}
	var stream []byte
	for _, message := range []wire.Message{
		&wire.ReadReply{KeyValue: kv}, &wire.ReadReply{KeyValue: kv}, &wire.ReplicaReadReply{Reads: []wire.ReplicaRead{{KeyValue: kv}, {KeyValue: kv}}},
	} {
		body := codec.Append(nil, &wire.Envelope{Message: message})
		stream = append(binary.LittleEndian.AppendUint32(stream, uint32(len(body))), body...)
	}
	c := &connection{driver: &Driver{}, reader: frameReader{source: bytes.NewReader(stream)}}
	events, _, err := c.readMessages(nil, make([]byte, bulkBufferSize))
	require.NoError(t, err)
	batch := events[2].envelope.Message.(*wire.ReplicaReadReply).Reads
	retained := [][]byte{events[0].envelope.Message.(*wire.ReadReply).KeyValue.Value, batch[0].KeyValue.Value}
	single, batched := weak.Make(&events[1].envelope.Message.(*wire.ReadReply).KeyValue.Value[0]), weak.Make(&batch[1].KeyValue.Value[0])
	runtime.GC()
	require.Nil(t, single.Value(), "the value of another frame")
	require.Nil(t, batched.Value(), "another value of the same frame")
	runtime.KeepAlive(retained)
}
