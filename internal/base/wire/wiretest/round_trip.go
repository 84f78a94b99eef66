package wiretest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// CheckRoundTrip decodes data and, if that succeeds, requires the value to survive an encoding.
func CheckRoundTrip[T any, P interface {
	*T
	codec.Coder
}](t *testing.T, data []byte) {
	var first, second T
	if codec.Decode(data, P(&first)) == nil {
		require.NoError(t, codec.Decode(codec.Append(nil, P(&first)), P(&second)))
		require.Equal(t, first, second)
	}
}
