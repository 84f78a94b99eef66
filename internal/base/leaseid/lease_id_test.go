package leaseid

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestLeaseIDCarriesTTL(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		requested := rapid.OneOf(rapid.Int64Range(1, maxExactLeaseSeconds), rapid.Int64Range(maxExactLeaseSeconds, domain.MaxLeaseSeconds)).Draw(t, "seconds")
		seconds := RoundSeconds(requested)
		require.True(t, seconds == requested || requested > maxExactLeaseSeconds && seconds > requested && seconds < requested+longLeaseUnit)
		id := EncodeID(seconds, rapid.Uint32().Draw(t, "serial"))
		require.Positive(t, id)
		ttl, isValid := DecodeTTL(id)
		require.True(t, isValid)
		require.Equal(t, time.Duration(seconds)*time.Second, ttl)
		_, isValid = DecodeTTL(id ^ 1<<rapid.IntRange(0, 63).Draw(t, "flippedBit"))
		require.False(t, isValid)
	})
}
