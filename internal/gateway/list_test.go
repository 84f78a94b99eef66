package gateway

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestResponseAboveTheMemoryLimitIsComplete(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 256 << 20}, make([]byte, 100_000))
	for _, limit := range []int{0, 1, 90, 700, 5000, len(s.keyValues) - 1, len(s.keyValues), math.MaxInt} {
		call := s.runList(ListRequest{Span: podsSpan, Limit: int64(limit)})
		require.NoError(t, call.err)
		require.Equal(t, min(cmp.Or(limit, math.MaxInt), len(s.keyValues)), call.keyCount)
		require.Equal(t, call.keyCount < len(s.keyValues), call.lastChunk.HasMore)
	}

	streamed := s.runList(ListRequest{Span: podsSpan, IsStream: true})
	require.Equal(t, len(s.keyValues), streamed.keyCount)
	require.False(t, streamed.lastChunk.HasMore)
	s.requireIdle()
}

func TestOnlyAResponseAboveTheGRPCLimitIsRefused(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 64 << 20}, make([]byte, 1<<20))
	require.ErrorIs(t, s.runList(ListRequest{Span: podsSpan}).err, ErrResponseTooLarge)
	require.ErrorIs(t, s.runList(ListRequest{Span: podsSpan, Limit: 2048}).err, ErrResponseTooLarge)
	require.Equal(t, 2047, s.runList(ListRequest{Span: podsSpan, Limit: 2047}).keyCount)
	// The first keys now predict 8 GiB.
	for index := 100; index < len(s.keyValues); index++ {
		s.keyValues[index].Value = nil
	}
	require.Equal(t, len(s.keyValues), s.runList(ListRequest{Span: podsSpan}).keyCount)
	s.requireIdle()
}

func TestCompactionExpiresAResponseBetweenItsParts(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 16 << 20}, newIncompressibleValue())
	call := s.startList(ListRequest{Span: podsSpan}, 10*time.Millisecond)
	require.True(t, s.RunUntil(time.Minute, func() bool { return call.chunkCount > 0 }))
	s.updateState(func(state *cluster.State) { state.CompactRevision = syntheticRevision + 1 })
	s.waitForLists(call)
	require.ErrorIs(t, call.err, ErrCompacted)
	s.requireIdle()
}

func TestListSurvivesRoutingChangesBetweenPages(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 16 << 20}, newIncompressibleValue())
	call := s.startList(ListRequest{Span: podsSpan, IsStream: true}, time.Millisecond)
	for !call.isDone {
		key := s.keyValues[s.Random.IntN(len(s.keyValues))].Key
		// The first span has no keys.
		for index, span := range []keyspace.Span{keyspace.NewPrefixSpan(key + "x"), {Start: key + "y", End: key[:len(key)-1] + "z"}} {
			s.updateState(func(state *cluster.State) { state.Routing = state.Routing.Assign(span, keyspace.ShardID(5+index)) })
		}
		s.RunFor(2 * time.Millisecond)
	}
	require.NoError(t, call.err)
	require.Equal(t, len(s.keyValues), call.keyCount)
}

func TestSmallListTakesOneScan(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	require.Equal(t, smallNamespaceKeys, s.runList(ListRequest{Span: getNamespaceSpan(smallNamespace), Limit: 500}).keyCount)
	require.Equal(t, 1, s.scanCount)
}

func TestLaterPageTakesOneRoundTrip(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	// The client, the sequencer and each scan take 1 ms, and the keys 0.5 ms.
	require.Equal(t, 2500*time.Microsecond, s.measureList(ListRequest{Span: podsSpan, Limit: 100, Revision: syntheticRevision}))
}

func TestLaterPagesReuseCounts(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	request := ListRequest{Span: podsSpan, Limit: 100, IsSequential: true}
	s.runList(request)
	// Skipping pages stands for pages that another gateway served.
	for _, index := range []int{100, 300, 700, 800} {
		request.Span.Start, request.Revision, s.scanCount = s.keyValues[index-1].Key+"\x00", syntheticRevision, 0
		require.Equal(t, 100, s.runList(request).keyCount)
		require.Equal(t, 1, s.scanCount)
	}
}

func TestRequestsWaitForTheFirstRoutingTable(t *testing.T) {
	s := newSyntheticStore(t, Options{}, nil)
	routing := s.view.GetState().Routing
	s.updateState(func(state *cluster.State) { state.Routing = nil })
	require.ErrorIs(t, s.runList(ListRequest{Span: podsSpan}).err, ErrUnavailable)

	call := s.startList(ListRequest{Span: podsSpan}, time.Millisecond)
	s.RunFor(startupTimeout / 2)
	s.updateState(func(state *cluster.State) { state.Routing = routing })
	s.waitForLists(call)
	require.Equal(t, len(s.keyValues), call.keyCount)

	s.updateState(func(state *cluster.State) { state.IsIngesting = true })
	require.ErrorContains(t, s.runList(ListRequest{Span: podsSpan}).err, "restore or an import")
}

func TestClosedPageIsNotRetainedWhileTheSequencerIsDown(t *testing.T) {
	s := newSyntheticStore(t, Options{}, make([]byte, 100))
	s.RunFor(time.Second)
	s.fetchDelay = time.Hour
	var closed []weak.Pointer[List]
	for range 100 {
		call := s.startList(ListRequest{Span: getNamespaceSpan(smallNamespace), Revision: syntheticRevision}, 0)
		s.RunFor(100 * time.Millisecond)
		require.False(t, call.isDone)
		s.node.Run(call.Close)
		closed = append(closed, weak.Make(call.List))
	}
	s.RunFor(time.Minute)
	runtime.GC()
	for index, l := range closed {
		require.True(t, l.Value() == nil, "list %d is reachable", index)
	}
	s.requireIdle()
}

func TestFewClosedListsAreRetainedWhileTheSequencerIsDown(t *testing.T) {
	s := newSyntheticStore(t, Options{}, make([]byte, 100))
	s.RunFor(time.Second)
	s.fetchDelay = revisionTimeout / 2
	request := ListRequest{Span: getNamespaceSpan(smallNamespace)}
	var closed []weak.Pointer[List]
	for range 2000 {
		var l *List
		s.node.Run(func() { l = s.gateway.StartList(request, func(*Chunk, error) {}) })
		s.RunFor(time.Millisecond)
		s.node.Run(l.Close)
		closed = append(closed, weak.Make(l))
	}
	runtime.GC()
	require.Less(t, len(slices.DeleteFunc(closed, func(l weak.Pointer[List]) bool { return l.Value() == nil })), 1100)
	call := s.startList(request, 0)
	s.fetchDelay = 0
	s.waitForLists(call)
	require.NoError(t, call.err)
	require.Equal(t, smallNamespaceKeys, call.keyCount)
}
