package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func FuzzRequest(f *testing.F) {
	f.Add(codec.Append(nil, &Request{Operation: Store, ID: 1, HistoryFloor: -1, KeyValues: []domain.KeyValue{{Key: "a", Value: []byte{0}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Request
		if codec.Decode(data, &first) == nil {
			require.NoError(t, codec.Decode(codec.Append(nil, &first), &second))
			require.Equal(t, first, second)
		}
	})
}
