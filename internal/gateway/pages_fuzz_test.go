package gateway

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// FuzzPages pages through all pods with a limit that changes, while other gateways serve some pages.
// startList compares each page with the stored keys.
func FuzzPages(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed)
	}
	limits := []int64{0, 1, 64, 65, 150, 500, largeNamespaceKeys, math.MaxInt32, 1 << 62, math.MaxInt64 - 1, math.MaxInt64}
	f.Fuzz(func(t *testing.T, seed uint64) {
		s, random := newSyntheticStore(t, Options{}, []byte("value")), rand.New(rand.NewPCG(seed, 0))
		limit, stride := int64(150), 1+random.IntN(3)
		for position, pageIndex := 0, 0; position < len(s.keyValues); pageIndex++ {
			if random.IntN(20) == 0 {
				limit = limits[random.IntN(len(limits))]
			}
			request, expectedCount := s.getSizedPageRequest(position, 1), len(s.keyValues)-position
			if request.Limit = limit; limit > 0 {
				expectedCount = int(min(int64(expectedCount), limit))
			}
			if position += expectedCount; pageIndex%stride == 0 {
				call := s.runList(request)
				require.NoError(t, call.err)
				require.Equal(t, expectedCount, call.keyCount)
				require.Equal(t, position < len(s.keyValues), call.lastChunk.HasMore)
			}
			s.RunFor(time.Duration(random.IntN(5)) * time.Millisecond)
		}
		s.RunFor(2 * nextPageTimeout)
		s.requireIdle()
	})
}
