package payload

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEncodeCompressesOnlyWhenThatSaves(t *testing.T) {
	repetitive := bytes.Repeat([]byte("kubernetes"), 300)
	assert.Less(t, len(Encode(repetitive)), len(repetitive)/10)

	random := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	assert.Equal(t, append([]byte{codecRaw}, random...), Encode(random))
}

// Stored values outlive the program, so these encodings must stay readable.
func TestDecodeStoredFormat(t *testing.T) {
	for stored, expected := range map[string]string{"": "", "\x00": "", "\x00abc": "abc", "\x01\x0a\x04ab\x11\x02": "ababababab"} {
		decoded, err := AppendDecoded(nil, []byte(stored))
		require.NoError(t, err)
		assert.Equal(t, expected, string(decoded))
	}
}

func TestDecodeRefusesDamage(t *testing.T) {
	valid := Encode(bytes.Repeat([]byte("kubernetes"), 300))
	for expected, stored := range map[string][]byte{
		"unknown codec 9": {9, 1},
		"the limit is":    binary.AppendUvarint([]byte{codecSnappy}, MaxDecodedLength+1),
		"read the length": {codecSnappy},
		"decompress":      valid[:len(valid)-1],
	} {
		buffer, err := AppendDecoded([]byte("prefix"), stored)
		assert.ErrorContains(t, err, expected)
		assert.Equal(t, "prefix", string(buffer))
	}
}

func FuzzPayload(f *testing.F) {
	f.Add([]byte{})
	f.Add(bytes.Repeat([]byte("kubernetes"), 30))
	f.Add(Encode(bytes.Repeat([]byte("kubernetes"), 30)))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := AppendDecoded([]byte("prefix"), Encode(data))
		require.NoError(t, err)
		require.Equal(t, "prefix"+string(data), string(decoded))

		if decoded, err := AppendDecoded(nil, data); err == nil {
			length, err := GetDecodedLength(data)
			require.NoError(t, err)
			require.Len(t, decoded, length)
		}
	})
}
