package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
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
