package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type mixedFields struct {
	firstCopied, aliased, lastCopied []byte
	name                             string
}

func (f *mixedFields) Code(c *Codec) {
	c.CodeCopiedBytes(&f.firstCopied)
	c.CodeBytes(&f.aliased)
	c.CodeAliasedString(&f.name)
	c.CodeCopiedBytes(&f.lastCopied)
}

func TestBorrowedInputMayBeOverwritten(t *testing.T) {
	for _, expected := range []mixedFields{
		{},
		{firstCopied: []byte("a"), lastCopied: []byte("d")},
		{firstCopied: []byte("a"), name: "c"},
		{firstCopied: []byte("a"), aliased: []byte("b"), name: "c", lastCopied: []byte("d")},
	} {
		data := Append(nil, &expected)
		var decoded mixedFields
		require.Error(t, DecodeBorrowed(data[:len(data)-1], &decoded))
		require.NoError(t, DecodeBorrowed(data, &decoded))
		clear(data)
		require.Equal(t, expected, decoded)
	}
}

func TestCopiedBytesDoNotAliasOwnedInput(t *testing.T) {
	expected := mixedFields{firstCopied: []byte("a"), lastCopied: []byte("d")}
	data := Append(nil, &expected)
	var decoded mixedFields
	require.NoError(t, Decode(data, &decoded))
	clear(data)
	require.Equal(t, expected, decoded)
}
