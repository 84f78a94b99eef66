package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type extendedValue struct{ Original, Required int }

func (v *extendedValue) Code(c *Codec) {
	CodeInt(c, &v.Original)
	if c.RequireVersion(Version3, v.Required != 0) {
		CodeInt(c, &v.Required)
	}
}

func TestAppendSelectsTheLowestVersionThatHoldsTheValue(t *testing.T) {
	// No first field of Version2 may be mistaken for a version prefix.
	for original := -1; original < 1<<15; original++ {
		for required, expectedVersion := range []Version{Version2, Version3} {
			expected, decoded := extendedValue{original, required}, extendedValue{}
			data := Append(nil, &expected)
			require.Equal(t, expectedVersion, GetVersion(data))
			require.NoError(t, Decode(data, &decoded))
			require.Equal(t, expected, decoded)
		}
	}
}

func TestLaterVersionsAreRefused(t *testing.T) {
	_, err := AppendInVersion(nil, Version2, &extendedValue{Required: 1})
	require.ErrorContains(t, err, "requires format version 3")
	data, err := AppendInVersion(nil, MaxVersion+1, &extendedValue{})
	require.NoError(t, err)
	require.ErrorContains(t, Decode(data, &extendedValue{}), "this program reads versions")
}

func TestJSONVersionFollowsTheFieldsInUse(t *testing.T) {
	type element struct {
		Original int
		Added    int `since:"3"`
	}
	type addedType struct {
		_ struct{} `since:"3"`
	}
	require.Equal(t, Version2, FindJSONVersion([]*element{nil, {Original: 1}}))
	require.Equal(t, Version3, FindJSONVersion(map[int][]element{1: {{}, {Added: 1}}}))
	require.Equal(t, Version3, FindJSONVersion(addedType{}))
}
