package kubeobject

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseObject(f *testing.F) {
	for value, expected := range map[string]Metadata{
		"k8s\x00\x12\x0f\x0a\x0d\x2a\x01a\x6a\x03\x22\x01b\x6a\x03\x22\x01c":                                     {UID: "a", OwnerUIDs: []string{"b", "c"}},
		"k8s\x00\x12\x09\x0a\x07\x2a\x01a\x4a\x02\x08\x01":                                                       {UID: "a", HasDeletionTimestamp: true},
		`{"metadata":{"uid":"a","ownerReferences":[{"uid":"b"}]},"spec":{"metadata":{"deletionTimestamp":"1"}}}`: {UID: "a", OwnerUIDs: []string{"b"}},
		"k8s:enc:aescbc:v1:key:\x12\x00":                                                                         {},
		"k8s\x00\x12\x7f\x0a":                                                                                    {},
	} {
		require.Equal(f, expected, ParseMetadata([]byte(value)), "value %q", value)
		f.Add([]byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		metadata, duration := ParseMetadata(value), ParseLeaseDuration(value)
		allocations, isParsed := ParseServiceAllocations(value)
		require.True(t, isParsed || (len(allocations) == 0 && duration == 0))
		if unwrapObject(value) != nil {
			require.Equal(t, metadata.HasDeletionTimestamp, MayBeTerminating(value))
			require.Contains(t, string(value), metadata.UID)
		}
	})
}
