package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type nameList struct{ names []string }

func (l *nameList) Code(c *Codec) {
	CodeListInPlace(c, &l.names, func(name *string, c *Codec) { c.CodeAliasedString(name) })
}

func TestDecodingInPlaceKeepsNothingOfTheEarlierValue(t *testing.T) {
	var decoded nameList
	for _, expected := range [][]string{{"a", "b"}, {""}, {"c", "", "d"}, {}} {
		data := Append(nil, &nameList{expected})
		require.NoError(t, Decode(data, &decoded))
		require.Equal(t, expected, decoded.names)
		require.Error(t, Decode(data[:len(data)-1], &decoded))
	}
}
