package kubeobject

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const ownedObject = "k8s\x00\x0a\x04\x0a\x02v1\x12\x0f\x0a\x0d\x2a\x01a\x6a\x03\x22\x01b\x6a\x03\x22\x01c"

var readableValues = map[string]Object{
	ownedObject: {APIVersion: "v1", UID: "a", OwnerUIDs: []string{"b", "c"}},
	"k8s\x00\x12\x09\x0a\x07\x2a\x01a\x4a\x02\x08\x01\x1a\x00\x22\x00":                                                    {UID: "a", HasDeletionTimestamp: true},
	`{"apiVersion":"a.b/v1","metadata":{"uid":"a","ownerReferences":[{"uid":"b"}]},"Metadata":{"deletionTimestamp":"1"}}`: {APIVersion: "a.b/v1", UID: "a", OwnerUIDs: []string{"b"}},
}

var opaqueValues = map[string]Encoding{
	"k8s:enc:aescbc:v1:key:\x12:\x00":          `encrypted with "aescbc:v1:key"`,
	"k8s:enc:kms:v2:vault:\x0a\x01x\x12\x02k1": `encrypted with "kms:v2:vault" and key ID "k1"`,
	"k8s:enc:aescbc":                           EncodingUnknown,
	"\x00k8s" + ownedObject:                    EncodingCompressed,
	"\xd9\xd9\xf7\xa0":                         EncodingCBOR,
	"apiVersion: v1\n":                         EncodingUnknown,
	"null":                                     EncodingUnknown,
	"":                                         EncodingUnknown,
	ownedObject + "\x1a\x04gzip":               EncodingPlain,
	"k8s\x00\x12\x06\x0a\x04\x6a\x02\x22\x05":    EncodingPlain,
	"k8s\x00\x12\x07\x0a\x05\x2a\x01a\x6a\x09":   EncodingPlain,
	`{"ciphertext":"a"}`:                         EncodingPlain,
	`{"metadata":{"ownerReferences":{"uid":1}}}`: EncodingPlain,
}

func TestUnreadableValuesAreOpaque(t *testing.T) {
	for value, expected := range opaqueValues {
		_, err := Parse([]byte(value))
		require.ErrorIs(t, err, ErrOpaque, "value %q", value)
		require.Equal(t, expected, DetectEncoding([]byte(value)), "value %q", value)
	}
	for length := range len(ownedObject) {
		_, err := Parse([]byte(ownedObject[:length]))
		require.ErrorIs(t, err, ErrOpaque, "length %d", length)
	}
}

func FuzzParseObject(f *testing.F) {
	for value, expected := range readableValues {
		actual, err := Parse([]byte(value))
		require.NoError(f, err)
		require.EqualExportedValues(f, expected, *actual, "value %q", value)
		f.Add([]byte(value))
	}
	for value := range opaqueValues {
		f.Add([]byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		require.NotContains(t, DetectEncoding(value), "\n")
		object, err := Parse(value)
		if require.Equal(t, err != nil, object == nil); err != nil {
			return
		}
		duration, err := object.ParseLeaseDuration()
		require.True(t, err == nil || duration == 0)
		allocations, err := object.ParseServiceAllocations()
		require.True(t, err == nil || allocations == nil)
		versions, err := object.ParseStoredVersions()
		require.True(t, err == nil || versions == nil)
		if object.fields != nil {
			require.Equal(t, object.HasDeletionTimestamp, MayBeTerminating(value))
			require.Contains(t, string(value), object.UID)
		}
	})
}
