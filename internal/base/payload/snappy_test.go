//go:build unix

package payload

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const guardedSize = 1 << 17

// mapGuardedMemory returns guardedSize bytes between two pages that fault on any access.
func mapGuardedMemory(t testing.TB) []byte {
	pageSize := os.Getpagesize()
	mapping, err := unix.Mmap(-1, 0, guardedSize+2*pageSize, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	memory := mapping[pageSize:][:guardedSize]
	require.NoError(t, unix.Mprotect(memory, unix.PROT_READ|unix.PROT_WRITE))
	return memory
}

// newCheckedDecoder returns a function that calls tryDecodeElements at both ends of guarded memory, and compares an accepted
// block with the result of s2.Decode.
func newCheckedDecoder(t testing.TB) func(t *testing.T, length int, elements []byte) (isAccepted bool) {
	if !tryDecodeElements(make([]byte, 1), []byte{0, 'a'}) {
		t.Skip("this processor uses only s2.Decode")
	}
	inputMemory, outputMemory := mapGuardedMemory(t), mapGuardedMemory(t)
	return func(t *testing.T, length int, elements []byte) (isAccepted bool) {
		for _, starts := range [][2]int{{0, 0}, {guardedSize - len(elements), guardedSize - length}} {
			input, output := inputMemory[starts[0]:][:len(elements)], outputMemory[starts[1]:][:length]
			copy(input, elements)
			clear(output)
			if isAccepted = tryDecodeElements(output, input); isAccepted {
				expected, err := s2.Decode(nil, append(binary.AppendUvarint(nil, uint64(length)), elements...))
				require.NoError(t, err, "elements %x", elements)
				require.True(t, bytes.Equal(expected, output), "elements %x", elements)
			}
		}
		return isAccepted
	}
}

// generateElements returns the encoding of a value with literals and repetitions of many lengths and offsets.
func generateElements(random *rand.Rand, maxLength int) (length int, elements []byte) {
	value := []byte{0}
	for length = 1 + random.IntN(maxLength); len(value) < length; {
		offset, isLiteral := 1+random.IntN(min(len(value), 1<<random.IntN(16))), random.IntN(2) == 0
		for range 1 + random.IntN(1<<random.IntN(10)) {
			if value = append(value, value[len(value)-offset]); isLiteral {
				value[len(value)-1] = byte(random.Uint32())
			}
		}
	}
	block := s2.EncodeSnappy(nil, value[:length])
	_, lengthSize := binary.Uvarint(block)
	return length, block[lengthSize:]
}

func TestDecodeElementsAcceptsEncodedValues(t *testing.T) {
	decodeChecked, random := newCheckedDecoder(t), rand.New(rand.NewPCG(1, 1))
	for index := range 2000 {
		length, elements := generateElements(random, 1<<(1+index%16))
		require.True(t, decodeChecked(t, length, elements), "elements %x", elements)
	}
}

func TestDecodeElementsStaysWithinItsSlices(t *testing.T) {
	decodeChecked, random := newCheckedDecoder(t), rand.New(rand.NewPCG(2, 2))
	for range 300 {
		length, elements := generateElements(random, 500)
		require.False(t, decodeChecked(t, random.IntN(length), elements))
		require.False(t, decodeChecked(t, length+1, elements))
		for index := range elements {
			require.False(t, decodeChecked(t, length, elements[:index]))
			altered := bytes.Clone(elements)
			altered[index] = byte(random.Uint32())
			decodeChecked(t, length, altered)
		}
	}
}

// An offset of four bytes occurs only in a value above 64 KiB.
func TestDecodeCopyWithLongOffset(t *testing.T) {
	decoded, err := AppendDecoded(nil, []byte("\x01\x04\x04ab\x07\x02\x00\x00\x00"))
	require.NoError(t, err)
	require.Equal(t, "abab", string(decoded))
}

func FuzzDecodeElements(f *testing.F) {
	decodeChecked := newCheckedDecoder(f)
	f.Add(uint16(10), []byte("\x04ab\x11\x02"))
	f.Add(uint16(5), []byte("\xf0\x03abcd\x02\x01\x00"))
	f.Fuzz(func(t *testing.T, length uint16, elements []byte) {
		decodeChecked(t, int(length), elements[:min(len(elements), guardedSize)])
	})
}
