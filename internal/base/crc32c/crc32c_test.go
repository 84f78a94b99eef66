package crc32c

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func createRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestChecksumEqualsThatOfTheStandardLibrary(t *testing.T) {
	data, random := createRandomBytes(1<<20+64), rand.New(rand.NewPCG(1, 2))
	require.Equal(t, uint32(0xe3069283), ComputeChecksum([]byte("123456789")))
	require.Zero(t, ComputeChecksum(nil))
	for size := 0; size <= 1<<20; size += 1 + max(size-2048, 0)/4 {
		for offset := range 64 {
			initial, input := random.Uint32(), data[offset:offset+size]
			if expected, actual := crc32.Update(initial, castagnoliTable, input), UpdateChecksum(initial, input); expected != actual {
				t.Fatalf("the checksum of %d bytes at offset %d is %#x, expected %#x", size, offset, actual, expected)
			}
		}
	}
}

func BenchmarkChecksum(b *testing.B) {
	updateWithTable := func(checksum uint32, data []byte) uint32 { return crc32.Update(checksum, castagnoliTable, data) }
	for _, memorySize := range []int{1 << 16, 1 << 29} {
		memory := createRandomBytes(memorySize)
		for name, update := range map[string]func(uint32, []byte) uint32{"standard": updateWithTable, "crc32c": UpdateChecksum} {
			b.Run(fmt.Sprintf("memory=%d/%s", memorySize, name), func(b *testing.B) {
				for checksum := uint32(0); b.Loop(); {
					// A value of 900 to 1,411 bytes, whose address depends on the previous result.
					value := memory[int(checksum)%(memorySize-2048):][:900+checksum>>23]
					checksum = update(checksum+1, value)
				}
			})
		}
	}
}
