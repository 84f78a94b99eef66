package payload

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const testKey = "/registry/pods/namespace-123/deployment-5d8f7c9b64-x7k2p"

func TestEveryFlippedBitTruncationAndWrongKeyIsRefused(t *testing.T) {
	for _, value := range [][]byte{{}, []byte("short"), bytes.Repeat([]byte("kubernetes"), 300)} {
		stored := EncodeWithChecksum(testKey, value)
		decoded, err := AppendVerified([]byte{}, testKey, stored)
		require.NoError(t, err)
		require.Equal(t, value, decoded)
		require.Equal(t, stored, AddChecksum(testKey, Encode(value)))
		require.False(t, IsIntact(testKey+"2", stored))
		for length := 1; length < len(stored); length++ {
			require.False(t, IsIntact(testKey, stored[:length]), "length %d", length)
		}
		for bitIndex := range 8 * len(stored) {
			altered := bytes.Clone(stored)
			altered[bitIndex/8] ^= 1 << (bitIndex % 8)
			_, err := AppendUncompressed(nil, testKey, altered)
			require.ErrorIs(t, err, ErrAltered, "bit %d", bitIndex)
		}
	}
}

// Stored values outlive the program, so these encodings must stay valid.
func TestVerifyStoredFormat(t *testing.T) {
	for stored, expected := range map[string]string{"\x00abc": "abc", "\xfc\x1c\x16\x30\x59\x61\x62\x63": "abc", "\xfe\xe7\x44\x90\x45\x0a\x04\x61\x62\x11\x02": "ababababab"} {
		decoded, err := AppendVerified(nil, "key", []byte(stored))
		require.NoError(t, err)
		require.Equal(t, expected, string(decoded))
	}
}

func FuzzChecksum(f *testing.F) {
	f.Add("", []byte{codecCheckedSnappy})
	f.Add(testKey, EncodeWithChecksum(testKey, bytes.Repeat([]byte("kubernetes"), 30)))
	f.Fuzz(func(t *testing.T, key string, data []byte) {
		decoded, err := AppendVerified(nil, key, EncodeWithChecksum(key, data))
		require.NoError(t, err)
		require.Equal(t, string(data), string(decoded))

		expected, expectedErr := AppendVerified(nil, key, data)
		actual, err := AppendVerified(nil, key, AddChecksum(key, data))
		require.Equal(t, expectedErr == nil, err == nil)
		require.Equal(t, expected, actual)
	})
}

func BenchmarkIsIntact(b *testing.B) {
	for _, size := range []int{256, 2 << 10, 16 << 10} {
		value := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		stored := EncodeWithChecksum(testKey, value)
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				if !IsIntact(testKey, stored) {
					b.Fatal("the checksum does not match")
				}
			}
		})
	}
}
