package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/payload"
)

func TestPageIsServedAmongSlowStuckAndFloodingLists(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newSyntheticStore(t, Options{ListMemoryBytes: 48 << 20}, newIncompressibleValue())
		largeValue := payload.Encode(make([]byte, 1<<20))
		for index := range largeNamespaceKeys {
			s.keyValues[largeNamespaceKeys+index].Value = largeValue
		}
		loads := []struct {
			request  ListRequest
			readTime time.Duration
		}{
			{ListRequest{Span: getNamespaceSpan(0), Limit: 500}, neverRead},
			{ListRequest{Span: getNamespaceSpan(0), Limit: 500}, 300 * time.Millisecond},
			{ListRequest{Span: getNamespaceSpan(1), Limit: 1}, neverRead},
			{ListRequest{Span: getNamespaceSpan(1), IsStream: true}, neverRead},
			{ListRequest{Span: podsSpan, IsStream: true}, time.Second},
			{ListRequest{Span: getNamespaceSpan(0)}, 300 * time.Millisecond},
		}
		for _, loadIndex := range random.Perm(len(loads)) {
			load, clientCount, isShared := loads[loadIndex], 1+random.IntN(8), random.IntN(2) == 0
			for index := range 200 {
				if !isShared || (load.readTime == neverRead && !load.request.IsStream) {
					load.request.Client = ClientID(10*(1+loadIndex) + index%clientCount)
				}
				s.startList(load.request, load.readTime)
			}
			for range 6 {
				s.RunFor(500 * time.Millisecond)
				require.Less(t, s.measureList(ListRequest{Span: getNamespaceSpan(2), Limit: 200}), s.gateway.options.StallTimeout, "seed %d", seed)
				require.Less(t, s.measureList(ListRequest{Span: getNamespaceSpan(smallNamespace)}), s.gateway.options.StallTimeout, "seed %d", seed)
			}
		}
		// A large value exceeds the reservation of its scan.
		require.LessOrEqual(t, s.gateway.GetStatistics().PeakListBytes, s.gateway.options.ListMemoryBytes*5/4, "seed %d", seed)
	}
}
