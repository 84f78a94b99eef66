package payload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzHasDeletionTimestamp(f *testing.F) {
	for value, expected := range map[string]bool{
		"k8s\x00\x0a\x00\x12\x09\x0a\x07\x0a\x01a\x4a\x02\x08\x01":  true,
		"k8s\x00\x0a\x00\x12\x09\x0a\x07\x0a\x01a\x42\x02\x08\x01":  false,
		"k8s\x00\x0a\x00\x12\x09\x0a\x07\x0a\x01a\x4a":              false,
		`{"metadata":{"deletionTimestamp":"2026-01-01T00:00:00Z"}}`: true,
		`{"metadata":{"deletionTimestamp":null}}`:                   false,
	} {
		require.Equal(f, expected, HasDeletionTimestamp(Encode([]byte(value))), "value %q", value)
		f.Add([]byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		require.Equal(t, HasDeletionTimestamp(append([]byte{codecRaw}, value...)), HasDeletionTimestamp(Encode(value)))
	})
}
