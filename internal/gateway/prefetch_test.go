package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

var minConsecutivePages = tuning.NewDefault().Lists.MinConsecutivePages

const testPageSize = 800

// getPageRequest returns the request for a pinned page of all pods.
func (s *syntheticStore) getPageRequest(pageIndex int) ListRequest {
	return s.getSizedPageRequest(pageIndex, testPageSize)
}

func (s *syntheticStore) getSizedPageRequest(pageIndex, pageSize int) ListRequest {
	request := ListRequest{Span: podsSpan, Limit: int64(pageSize), Revision: syntheticRevision}
	if pageIndex > 0 {
		request.Span.Start = s.keyValues[pageIndex*pageSize-1].Key + "\x00"
	}
	return request
}

// startSpeculativePage reads the first pages, and returns the request for the one that is read ahead.
func (s *syntheticStore) startSpeculativePage() ListRequest {
	for pageIndex := range minConsecutivePages {
		require.Zero(s.t, s.gateway.GetStatistics().ListBytes)
		s.measureList(s.getPageRequest(pageIndex))
	}
	s.RunFor(10 * time.Millisecond)
	require.Positive(s.t, s.gateway.GetStatistics().ListBytes)
	return s.getPageRequest(minConsecutivePages)
}

func TestConsecutivePagesWaitOnlyForTheSequencer(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.startSpeculativePage()
	for pageIndex := minConsecutivePages; pageIndex*testPageSize < len(s.keyValues); pageIndex++ {
		call := s.runList(s.getPageRequest(pageIndex))
		require.NoError(t, call.err)
		require.Equal(t, min(testPageSize, len(s.keyValues)-pageIndex*testPageSize), call.keyCount)
		// The client and the sequencer take 1 ms each.
		require.Equal(t, 2*time.Millisecond, call.endTime-call.startTime)
		s.RunFor(10 * time.Millisecond)
	}
	s.requireIdle()
}

func TestPrefetchHidesSlowScansAtLittleCost(t *testing.T) {
	const pageSize, warmupCount, measuredCount = 200, 15, 20
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.scanDelay = 30 * time.Millisecond
	for pageIndex := range warmupCount + measuredCount {
		if duration := s.measureList(s.getSizedPageRequest(pageIndex, pageSize)); pageIndex < warmupCount {
			s.RunFor(10 * time.Millisecond)
			s.scanCount, s.skippedCount = 0, 0
		} else {
			require.Equal(t, 2*time.Millisecond, duration, "page %d", pageIndex)
			s.RunFor(10 * time.Millisecond)
		}
	}
	// One scan finds the start of a page, at most three pages after a known one. Another reads it.
	require.InDelta(t, 2*measuredCount, s.scanCount, 2)
	require.Less(t, s.skippedCount, int64(3*pageSize*measuredCount))
}

func TestUnrequestedPageIsReleased(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.startSpeculativePage()
	s.RunFor(nextPageTimeout)
	s.requireIdle()
	s.RunFor(nextPageTimeout)
	require.Empty(t, s.gateway.cursors.cursors)
}

func TestSpeculativePageYieldsItsMemory(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 64 << 20}, newIncompressibleValue())
	request := s.startSpeculativePage()
	page := s.gateway.cursors.cursors[cursorKey{podsSpan.End, syntheticRevision}][0].prefetcher.pages[0]
	var calls []*listCall
	for client := range ClientID(40) {
		calls = append(calls, s.startList(ListRequest{Client: 1 + client, Span: podsSpan, Limit: testPageSize}, 300*time.Millisecond))
	}
	s.RunFor(2 * reclaimInterval)
	require.True(t, page.list.isClosed)
	call := s.runList(request)
	require.NoError(t, call.err)
	require.Equal(t, testPageSize, call.keyCount)
	s.waitForLists(calls...)
}

func TestCompactionInvalidatesASpeculativePage(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	request := s.startSpeculativePage()
	s.updateState(func(state *cluster.State) { state.CompactRevision = syntheticRevision + 1 })
	require.ErrorIs(t, s.runList(request).err, ErrCompacted)
	s.RunFor(nextPageTimeout)
	s.requireIdle()
}

func TestRecoveryInvalidatesASpeculativePage(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	request := s.startSpeculativePage()
	s.updateState(func(state *cluster.State) {
		state.Recoveries = []cluster.Recovery{{Spans: []keyspace.Span{podsSpan}, Revision: syntheticRevision + 1}}
	})
	require.ErrorIs(t, s.runList(request).err, ErrCompacted)
}

// Each page arrives on another connection, and other gateways serve the pages in between.
func TestPagesArePrefetchedForARegularRotationOverGateways(t *testing.T) {
	const pageSize, warmupCount = 150, 5
	for _, stride := range []int{1, 2, 5} {
		s := newSyntheticStore(t, Options{}, newIncompressibleValue())
		for index, first := 0, 1; first < len(s.keyValues); index, first = index+1, first+pageSize*stride {
			request := ListRequest{Client: ClientID(index), Span: podsSpan, Limit: pageSize, Revision: syntheticRevision}
			request.Span.Start = s.keyValues[first-1].Key + "\x00"
			call := s.runList(request)
			require.NoError(t, call.err)
			require.Equal(t, min(pageSize, len(s.keyValues)-first), call.keyCount)
			if index >= warmupCount {
				require.Equal(t, 2*time.Millisecond, call.endTime-call.startTime, "request %d with stride %d", index, stride)
			}
			s.RunFor(10 * time.Millisecond)
		}
		s.RunFor(nextPageTimeout)
		s.requireIdle()
	}
}

func TestListRateIsThatOfTheClient(t *testing.T) {
	const decodingTime, stride = 200 * time.Millisecond, 2
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	for pageIndex := 0; pageIndex < 10; pageIndex++ {
		if pageIndex%stride == 0 {
			s.measureList(s.getPageRequest(pageIndex))
		}
		s.RunFor(decodingTime)
	}
	expectedRate := float64(testPageSize*getMemorySize(&s.keyValues[0])) / decodingTime.Seconds()
	require.InEpsilon(t, expectedRate, s.gateway.cursors.getListRate(podsSpan, syntheticRevision), 0.15)
	require.Zero(t, s.gateway.cursors.getListRate(podsSpan, syntheticRevision+1))
}

func TestListRateExcludesTheWaitForSlowScans(t *testing.T) {
	const decodingTime = 10 * time.Millisecond
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.scanDelay = 200 * time.Millisecond
	for pageIndex := range 10 {
		s.measureList(s.getPageRequest(pageIndex))
		s.RunFor(decodingTime)
	}
	expectedRate := float64(testPageSize*getMemorySize(&s.keyValues[0])) / decodingTime.Seconds()
	require.InEpsilon(t, expectedRate, s.gateway.cursors.getListRate(podsSpan, syntheticRevision), 0.15)
}

func TestListRateExcludesTheTransferOfPages(t *testing.T) {
	const transferTime, decodingTime = 30 * time.Millisecond, 10 * time.Millisecond
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	for pageIndex := range 10 {
		s.waitForLists(s.startList(s.getPageRequest(pageIndex), transferTime))
		s.RunFor(decodingTime)
	}
	expectedRate := float64(testPageSize*getMemorySize(&s.keyValues[0])) / decodingTime.Seconds()
	require.InEpsilon(t, expectedRate, s.gateway.cursors.getListRate(podsSpan, syntheticRevision), 0.15)
}

func TestLongListDoesNotWaitForAStormOfShortOnes(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	var calls []*listCall
	for client := range ClientID(1000) {
		calls = append(calls, s.startList(ListRequest{Client: 1 + client, Span: getNamespaceSpan(0), Limit: 500}, time.Millisecond))
	}
	s.RunFor(100 * time.Millisecond)
	for pageIndex := range 3 {
		require.Less(t, s.measureList(s.getPageRequest(pageIndex)), 10*time.Millisecond)
	}
	require.False(t, calls[len(calls)-1].isDone)
	s.waitForLists(calls...)
}

func TestListThatRotatesIrregularlyIsNotPrefetched(t *testing.T) {
	const pageSize = 100
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	for index, pageIndex := 0, 0; pageIndex < 60; index, pageIndex = index+1, pageIndex+1+index%3 {
		s.measureList(s.getSizedPageRequest(pageIndex, pageSize))
		require.Zero(t, s.gateway.GetStatistics().ListBytes, "after page %d", pageIndex)
		s.RunFor(20 * time.Millisecond)
	}
}
