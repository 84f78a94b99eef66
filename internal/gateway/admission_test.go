package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newIncompressibleValue returns a value with which a large namespace takes about 6 MiB.
func newIncompressibleValue() []byte {
	value := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}

func TestStormFinishesUnderTheMemoryLimit(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 64 << 20}, newIncompressibleValue())
	var calls, neverReadCalls []*listCall
	for index := range 3000 {
		request := ListRequest{Client: ClientID(index % 500), Span: getNamespaceSpan(index % 5), Limit: 500, IsStream: index%7 == 0}
		if index%11 == 0 {
			request.Limit = 0
		}
		if index%50 == 0 {
			request.Span = podsSpan
		}
		if index%101 == 0 {
			neverReadCalls = append(neverReadCalls, s.startList(request, neverRead))
		} else {
			calls = append(calls, s.startList(request, 10*time.Millisecond))
		}
	}
	s.waitForLists(calls...)
	for _, call := range calls {
		require.NoError(t, call.err)
		expectedCount := len(s.selectKeyValues(call.request.Span))
		if call.request.Limit > 0 {
			expectedCount = min(expectedCount, 500)
		}
		require.Equal(t, expectedCount, call.keyCount)
	}
	for _, call := range neverReadCalls {
		s.node.Run(call.Close)
	}
	require.Positive(t, s.gateway.GetStatistics().AbortedLists)
	require.LessOrEqual(t, s.peakUnreservedCount, s.gateway.options.ScanConcurrency)
	require.LessOrEqual(t, s.peakRunningCount, 2*s.gateway.options.ScanConcurrency, "with long lists and segments")
	s.requireIdle()
}

func TestGrowingResponsesDoNotDeadlock(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 64 << 20, ScanConcurrency: 16}, newIncompressibleValue())
	var calls []*listCall
	for index := range 40 {
		calls = append(calls, s.startList(ListRequest{Client: ClientID(index % 3), Span: podsSpan}, 300*time.Millisecond))
	}
	s.waitForLists(calls...)
	for _, call := range calls {
		require.NoError(t, call.err)
		require.Equal(t, len(s.keyValues), call.keyCount)
	}
	s.requireIdle()
}

func TestHighlyCompressedValuesStayUnderTheMemoryLimit(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 16 << 20}, make([]byte, 100_000))
	var calls []*listCall
	for index := range 20 {
		calls = append(calls, s.startList(ListRequest{Client: ClientID(index), Span: getNamespaceSpan(index % 4), IsStream: true}, time.Millisecond))
	}
	s.waitForLists(calls...)
	for _, call := range calls {
		require.Equal(t, largeNamespaceKeys, call.keyCount)
	}
	s.requireIdle()
}

func TestSmallListsAndOtherClientsOvertakeAStorm(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	var storm []*listCall
	for index := range 3000 {
		storm = append(storm, s.startList(ListRequest{Client: ClientID(index % 3), Span: podsSpan, Limit: 500}, time.Millisecond))
	}
	s.RunFor(time.Second)
	small := s.measureList(ListRequest{Span: getNamespaceSpan(smallNamespace)})
	count := s.measureList(ListRequest{Span: podsSpan, IsCountOnly: true})
	otherClient := s.measureList(ListRequest{Client: 9, Span: podsSpan, Limit: 500})
	laterPage := s.measureList(ListRequest{Span: podsSpan, Limit: 500, Revision: syntheticRevision})
	require.False(t, storm[2000].isDone)
	require.Less(t, max(small, count), 5*time.Millisecond)
	require.Less(t, max(otherClient, laterPage), 25*time.Millisecond)
	s.waitForLists(storm...)
	t.Logf("small %v, count %v, other client %v, later page %v, storm %v", small, count, otherClient, laterPage, s.GetTime())
	s.requireIdle()
}

func TestCountPollOvertakesTheRelistsOfItsClient(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	for range 3000 {
		s.startList(ListRequest{Span: getNamespaceSpan(smallNamespace), Limit: 500}, time.Millisecond)
	}
	require.Less(t, s.measureList(ListRequest{Span: podsSpan, IsCountOnly: true}), 10*time.Millisecond)
}

func TestListsUnderWayDoNotStarveNewLists(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	var pages []*listCall
	for range 3000 {
		pages = append(pages, s.startList(ListRequest{Span: podsSpan, Limit: 500, Revision: syntheticRevision}, time.Millisecond))
	}
	s.RunFor(time.Second)
	require.Less(t, s.measureList(ListRequest{Span: podsSpan, Limit: 500}), 200*time.Millisecond)
	require.False(t, pages[2000].isDone)
}

func TestListsOfOnePageDoNotWaitForListsUnderWay(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	var pages, singlePages []*listCall
	for range 3000 {
		pages = append(pages, s.startList(ListRequest{Span: podsSpan, Limit: 500, Revision: syntheticRevision}, time.Millisecond))
	}
	s.RunFor(time.Second)
	startTime := s.GetTime()
	for range 30 {
		singlePages = append(singlePages, s.startList(ListRequest{Client: 1, Span: getNamespaceSpan(0), Limit: largeNamespaceKeys}, time.Millisecond))
	}
	s.waitForLists(singlePages...)
	require.Less(t, s.GetTime()-startTime, time.Second)
	require.False(t, pages[2000].isDone)
}

func TestClientThatNeverReadsDelaysNoOther(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 256 << 20}, newIncompressibleValue())
	for index := range 500 {
		s.startList(ListRequest{Client: 1, Span: getNamespaceSpan(index % 5), Limit: 1000, IsStream: index%2 == 0}, neverRead)
	}
	s.RunFor(time.Second)
	require.Less(t, s.measureList(ListRequest{Client: 2, Span: podsSpan}), 100*time.Millisecond)
}

func TestSlowStreamsDelayNoOtherListOfTheirClient(t *testing.T) {
	for _, value := range [][]byte{newIncompressibleValue(), make([]byte, 1<<20)} {
		for _, streamCount := range []int{16, 300} {
			s := newSyntheticStore(t, Options{ListMemoryBytes: 192 << 20}, value)
			var streams []*listCall
			for range streamCount {
				streams = append(streams, s.startList(ListRequest{Span: podsSpan, IsStream: true}, 4*time.Second))
			}
			s.RunFor(50 * time.Second)
			for _, isStream := range []bool{false, true} {
				require.Less(t, s.measureList(ListRequest{Span: getNamespaceSpan(smallNamespace), Limit: 500, IsStream: isStream}), 30*time.Millisecond)
				require.Less(t, s.measureList(ListRequest{Span: podsSpan, Limit: 1, IsStream: isStream}), 5*time.Millisecond)
			}
			for _, stream := range streams {
				require.NoError(t, stream.err)
				require.Positive(t, stream.keyCount)
				s.node.Run(stream.Close)
			}
			s.requireIdle()
		}
	}
}

func TestNewListOvertakesTheAbandonedListsOfItsClient(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 64 << 20}, newIncompressibleValue())
	request := ListRequest{Span: podsSpan, Limit: 500}
	for range 500 {
		s.startList(request, neverRead)
	}
	s.RunFor(time.Second)
	require.Less(t, s.measureList(request), s.gateway.options.StallTimeout)
}

func TestStalledClientsHoldOneResponseEach(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 64 << 20}, newIncompressibleValue())
	for index := range 500 {
		s.startList(ListRequest{Client: ClientID(1 + index%5), Span: getNamespaceSpan(index % 4), Limit: 500}, neverRead)
	}
	s.RunFor(3 * s.gateway.options.StallTimeout)
	for range 20 {
		require.Less(t, s.measureList(ListRequest{Span: podsSpan, Limit: 500}), 50*time.Millisecond)
		s.RunFor(time.Second)
	}
}

func TestSlowReaderIsKeptWithoutMemoryPressure(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	call := s.startList(ListRequest{Span: podsSpan, IsStream: true}, 20*time.Second)
	s.RunFor(10 * time.Second)
	require.Equal(t, streamWindow, call.chunkCount)
	s.waitForLists(call)
	require.NoError(t, call.err)
	s.requireIdle()
}

func TestDeadShardDelaysNoOtherList(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 64 << 20}, newIncompressibleValue())
	var calls []*listCall
	for index := range 300 {
		calls = append(calls, s.startList(ListRequest{Client: ClientID(index % 5), Span: podsSpan}, time.Millisecond))
	}
	// Some lists now hold the data of the first shards, and the later ones have yet to count.
	s.RunFor(30 * time.Millisecond)
	s.deadShard = 3
	for range 300 {
		calls = append(calls, s.startList(ListRequest{Span: getNamespaceSpan(2), Limit: 500}, time.Millisecond))
	}
	s.RunFor(unresponsiveTimeout / 2)
	require.Less(t, s.measureList(ListRequest{Span: getNamespaceSpan(smallNamespace)}), 5*time.Millisecond)
	s.RunFor(unresponsiveTimeout)
	require.Less(t, s.measureList(ListRequest{Span: getNamespaceSpan(1), Limit: 500}), 50*time.Millisecond)
	s.RunFor(20 * time.Second)
	require.True(t, slices.ContainsFunc(calls, func(call *listCall) bool { return call.isDone }))
	for _, call := range calls {
		if call.isDone {
			require.ErrorIs(t, call.err, ErrUnavailable)
		}
		s.node.Run(call.Close)
	}
	s.requireIdle()
}

func TestCountBelowTheFirstPageFailsTheList(t *testing.T) {
	for _, countError := range []int64{-1, -smallNamespaceKeys} {
		s := newSyntheticStore(t, Options{}, []byte("value"))
		s.countError = countError
		require.ErrorIs(t, s.runList(ListRequest{Span: getNamespaceSpan(smallNamespace)}).err, ErrUnavailable)
		s.requireIdle()
	}
}
