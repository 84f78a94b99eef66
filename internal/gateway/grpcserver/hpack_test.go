package grpcserver

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"
)

// blockSeparator divides the input of FuzzHeaderDecoder into the blocks of one connection.
var blockSeparator = []byte("\x00\xff\x00\xff")

// encodeRandomBlocks returns valid blocks that use every representation, and that evict fields.
func encodeRandomBlocks(seed uint64, blockCount int) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	var buffer bytes.Buffer
	encoder := hpack.NewEncoder(&buffer)
	for range blockCount {
		if random.IntN(50) == 0 {
			encoder.SetMaxDynamicTableSize(random.Uint32N(headerTableSize + 1))
		}
		names := []string{":path", ":method", "content-type", "grpc-timeout", "accept"}
		values := []string{"/test/Echo", "/test/EchoStream", "/", "POST", "GET", contentType + "+proto", fmt.Sprint(random.Uint32()), strings.Repeat("\xf0", 1<<random.IntN(13))}
		for range random.IntN(8) {
			_ = encoder.WriteField(hpack.HeaderField{Name: names[random.IntN(len(names))], Value: values[random.IntN(len(values))], Sensitive: random.IntN(9) == 0})
		}
		buffer.Write(blockSeparator)
	}
	return buffer.Bytes()
}

// decodeFragments decodes block in fragments of fragmentSize bytes.
func decodeFragments(decoder *headerDecoder, table *headerTable, block []byte, fragmentSize int) (headers requestHeaders, isValid bool) {
	var state blockState
	for ; len(block) > fragmentSize; block = block[fragmentSize:] {
		if !decoder.decodeFragment(table, &state, block[:fragmentSize], false) {
			return state.headers, false
		}
	}
	isValid = decoder.decodeFragment(table, &state, block, true)
	return state.headers, isValid
}

func TestLongIndexedLiteralIsNotBufferedAndEmptiesTheTable(t *testing.T) {
	const fragmentCount = 100
	decoder, table := newHeaderDecoder(&testHandler{}), headerTable{maxSize: headerTableSize}
	var state blockState
	start := binary.AppendUvarint([]byte("\x43\x04POST\x40\x01a\x7f"), fragmentCount*maxFrameSize-0x7f)
	require.True(t, decoder.decodeFragment(&table, &state, start, false))
	for range fragmentCount {
		require.False(t, decoder.decodeFragment(&table, new(state), nil, true), "a block that ends inside a string")
		require.True(t, decoder.decodeFragment(&table, &state, make([]byte, maxFrameSize), false))
		require.Empty(t, state.partialToken)
	}
	require.True(t, decoder.decodeFragment(&table, &state, nil, true))
	require.True(t, state.headers.isPost)
	require.Empty(t, table.fields)
}

// FuzzHeaderDecoder compares headerDecoder with hpack.Decoder.
func FuzzHeaderDecoder(f *testing.F) {
	for seed := range 12 {
		f.Add(encodeRandomBlocks(uint64(seed), 1+seed*seed))
	}
	for _, malformed := range []string{"\x80", "\xbe", "\xff", "\x40", "\x44\x05a", "\x44\x81\xff", "\x3f\xe2\x1f", "\x44\x00\x20"} {
		f.Add([]byte(malformed))
	}
	handler := &testHandler{}
	f.Fuzz(func(t *testing.T, input []byte) {
		decoder, table, reference := newHeaderDecoder(handler), headerTable{maxSize: headerTableSize}, hpack.NewDecoder(headerTableSize, nil)
		for block := range bytes.SplitSeq(input, blockSeparator) {
			block = block[:min(len(block), maxHeaderSize)]
			headers, isValid := decodeFragments(decoder, &table, block, []int{1, 3, 100, maxHeaderSize}[len(block)%4])
			fields, err := reference.DecodeFull(block)
			if err != nil {
				// The reference refuses two leading size updates, which RFC 7541 allows.
				require.True(t, !isValid || block[0]&0xe0 == 0x20, "expected the error %v", err)
				return
			}
			require.True(t, isValid)
			values, expectedSize := map[string]string{}, 0
			for _, field := range fields {
				values[field.Name], expectedSize = field.Value, expectedSize+int(field.Size())
			}
			require.Equal(t, requestHeaders{headers.route, values[":method"] == "POST", strings.HasPrefix(values["content-type"], contentType), expectedSize}, headers)
			path, hasPath := values[":path"]
			require.Equal(t, hasPath, headers.route != nil)
			if hasPath {
				method, err := handler.FindMethod(path)
				require.Equal(t, fmt.Sprint(err), fmt.Sprint(headers.route.err))
				require.True(t, err != nil || method.IsBidirectional == headers.route.method.IsBidirectional)
			}
		}
	})
}
