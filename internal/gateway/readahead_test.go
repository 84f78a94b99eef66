package gateway

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
)

func TestPinnedPageReadsItsSegmentsConcurrently(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	request := ListRequest{Span: podsSpan, Limit: 800, Revision: syntheticRevision}
	// The client and each scan take 1 ms, and the 200 keys of a segment 1 ms.
	require.Equal(t, 3*time.Millisecond, s.measureList(request))
	require.Equal(t, segmentsPerLimit, s.peakRunningCount)

	request.IsSequential, s.peakRunningCount = true, 0
	require.Greater(t, s.measureList(request), 5*time.Millisecond)
	require.Equal(t, 1, s.peakRunningCount)
	s.requireIdle()
}

// Small memory limits truncate segments, and the spans start anywhere before a shard boundary.
func TestSegmentsLeaveNoGapThroughTruncationAndSplits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		s := newSyntheticStore(t, Options{ListMemoryBytes: 32 << 20 << random.IntN(4)}, newIncompressibleValue())
		start := random.IntN(len(s.keyValues))
		request := ListRequest{
			Span: keyspace.Span{Start: s.keyValues[start].Key, End: podsSpan.End}, Revision: syntheticRevision,
			Limit: 1 + random.Int64N(3000), IsStream: random.IntN(2) == 0,
		}
		call, cancelled := s.startList(request, time.Millisecond), s.startList(request, time.Millisecond)
		s.RunFor(time.Duration(random.IntN(4000)) * time.Microsecond)
		s.node.Run(cancelled.Close)
		key := s.keyValues[min(start+random.IntN(500), len(s.keyValues)-1)].Key
		s.updateState(func(state *cluster.State) {
			state.Routing = state.Routing.Assign(keyspace.Span{Start: key, End: podsSpan.End}, 5)
		})
		s.waitForLists(call)
		require.NoError(t, call.err)
		require.Equal(t, min(int(request.Limit), len(s.keyValues)-start), call.keyCount)
		s.requireIdle()
	}
}

func TestDecompressValuesKeepsEachValue(t *testing.T) {
	values := [][]byte{bytes.Repeat([]byte("pod"), 1000), {}, newIncompressibleValue(), bytes.Repeat([]byte("node"), 100)}
	corrupt := payload.Encode(values[0])
	corrupt = corrupt[:len(corrupt)-1]
	page := []domain.KeyValue{{Value: slices.Clone(corrupt)}}
	for _, value := range values {
		page = append(page, domain.KeyValue{Value: payload.Encode(value)})
	}
	decompressValues(page)
	require.Equal(t, corrupt, page[0].Value)
	for index, expected := range values {
		require.Len(t, page[index+1].Value, 1+len(expected))
		actual, err := payload.AppendDecoded([]byte{}, page[index+1].Value)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestPageOfKnownSizeIsSentAsItsSegmentsArrive(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.pageBytesFactor = 1
	call := s.runList(s.getSizedPageRequest(1, 1000))
	require.NoError(t, call.err)
	require.Equal(t, 1000, call.keyCount)
	require.Equal(t, segmentsPerLimit, call.chunkCount)

	call = s.runList(s.getSizedPageRequest(1, 1500))
	require.Equal(t, 1500, call.keyCount)
	require.Equal(t, 1, call.chunkCount, "a replica knows only its own part of a page")

	s.pageBytesFactor = 2
	require.ErrorIs(t, s.runList(s.getSizedPageRequest(3, 1000)).err, ErrUnavailable)
}

func TestPageAboveTheResponseLimitIsNotAnnounced(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.pageBytesFactor = maxResponseBytes / 1000
	call := s.runList(s.getSizedPageRequest(1, 1000))
	require.NoError(t, call.err, "the gateway measures the page itself, as without a read-ahead")
	require.Equal(t, 1, call.chunkCount)
}

// splitPods gives each of the first partCount runs of partKeyCount keys a route of its own.
func (s *syntheticStore) splitPods(partCount, partKeyCount int) {
	s.updateState(func(state *cluster.State) {
		for index := range partCount {
			state.Routing = state.Routing.Assign(keyspace.Span{Start: s.keyValues[index*partKeyCount].Key, End: podsSpan.End}, domain.ShardID(1+index%8))
		}
	})
}

func TestPageReadsItsPartsConcurrently(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	for _, test := range []struct{ partKeyCount, maxRoundTripCount int }{{1, 20}, {10, 12}, {70, 11}} {
		for _, revision := range []domain.Revision{0, syntheticRevision} {
			s := newSyntheticStore(t, Options{}, newIncompressibleValue())
			s.scanDelay = roundTrip
			s.splitPods(min(400, 7000/test.partKeyCount), test.partKeyCount)
			duration := s.measureList(ListRequest{Span: podsSpan, Revision: revision, Limit: 500})
			require.LessOrEqual(t, int(duration/roundTrip), test.maxRoundTripCount, "%d keys in each part, revision %d", test.partKeyCount, revision)
			s.requireIdle()
		}
	}
}

func TestPartsThatAreSplitDuringAPageKeepTheirOrder(t *testing.T) {
	for splitTime := time.Millisecond; splitTime < 12*time.Millisecond; splitTime += time.Millisecond / 2 {
		s := newSyntheticStore(t, Options{}, newIncompressibleValue())
		s.splitPods(200, 10)
		call := s.startList(ListRequest{Span: podsSpan, Limit: 1500}, 0)
		s.RunFor(splitTime)
		s.splitPods(200, 7)
		s.RunFor(time.Second)
		require.NoError(t, call.err)
		require.Equal(t, 1500, call.keyCount)
		s.requireIdle()
	}
}

func TestConcurrentPartsStayWithinTheListMemory(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 4 << 20}, newIncompressibleValue())
	s.splitPods(400, 2)
	var calls []*listCall
	for client := range ClientID(20) {
		calls = append(calls, s.startList(ListRequest{Client: client, Span: podsSpan, Limit: 500}, time.Millisecond))
	}
	s.RunFor(time.Minute)
	for _, call := range calls {
		require.NoError(t, call.err)
		require.Equal(t, 500, call.keyCount)
	}
	s.requireIdle()
}
