package gateway

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

func countFinishedLists(calls []*listCall) (finishedCount int) {
	for _, call := range calls {
		if call.isDone && call.err == nil {
			finishedCount++
		}
	}
	return finishedCount
}

// The lists that finish within a client's timeout must not become fewer when more of them start.
func TestConcurrentHintedListsFinishInOrder(t *testing.T) {
	const clientTimeout, feasibleCount = 5 * time.Second, 20
	runLists := func(listCount int) int {
		s := newSyntheticStore(t, Options{ScanConcurrency: 8}, newIncompressibleValue())
		var calls []*listCall
		for client := range ClientID(listCount) {
			calls = append(calls, s.startList(ListRequest{Client: client, Span: podsSpan, Limit: 500, Hint: newIntervalHint(1000)}, 0))
		}
		s.RunFor(clientTimeout)
		return countFinishedLists(calls)
	}
	require.Equal(t, feasibleCount, runLists(feasibleCount))
	require.GreaterOrEqual(t, runLists(10*feasibleCount), feasibleCount)
}

// selectorClient lists as a controller does through an API server: it follows pages, and starts again after an error.
type selectorClient struct {
	matches                             []string
	pageCount, errorCount, timeoutCount int
	isDone                              bool
}

func (c *selectorClient) requestPage(s *syntheticStore, first, request ListRequest) {
	const requestTimeout = 60 * time.Second
	var l *List
	restart := func() {
		l.Close()
		c.matches = nil
		c.requestPage(s, first, first)
	}
	timeout := s.node.Loop.RunAfter(requestTimeout, func() { c.timeoutCount++; restart() })
	l = s.gateway.StartList(request, func(chunk *Chunk, err error) {
		if timeout.Stop(); err != nil {
			c.errorCount++
			s.node.Loop.Defer(restart)
			return
		}
		for _, keyValue := range selectMatches(cmp.Or(request.Hint, newIntervalHint(1)), chunk.KeyValues) {
			c.matches = append(c.matches, keyValue.Key)
		}
		s.node.Loop.Defer(l.Close)
		if c.pageCount, c.isDone = c.pageCount+1, !chunk.HasMore; chunk.HasMore {
			request.Span.Start, request.Revision = chunk.KeyValues[len(chunk.KeyValues)-1].Key+"\x00", syntheticRevision
			s.node.Loop.Defer(func() { c.requestPage(s, first, request) })
		}
	})
}

func (s *syntheticStore) startSelectorClients(clientCount int, request ListRequest) (clients []*selectorClient) {
	s.node.Run(func() {
		for index := range clientCount {
			clients = append(clients, &selectorClient{})
			clients[index].requestPage(s, request, request)
		}
	})
	return clients
}

func (s *syntheticStore) waitForSelectorClients(clients []*selectorClient, hint *selector.Hint, timeout time.Duration) {
	require.True(s.t, s.RunUntil(timeout, func() bool { return !slices.ContainsFunc(clients, func(c *selectorClient) bool { return !c.isDone }) }))
	var expected []string
	for _, keyValue := range selectMatches(hint, s.keyValues) {
		expected = append(expected, keyValue.Key)
	}
	for _, client := range clients {
		require.Zero(s.t, client.timeoutCount)
		require.Equal(s.t, expected, client.matches)
	}
	s.RunFor(time.Second)
	s.requireIdle()
}

func TestStormOfSelectorListsEndsWithoutDiscardedWork(t *testing.T) {
	const clientCount, workTime = 200, 150 * time.Second
	for _, limit := range []int64{500, 0} {
		s, hint := newSyntheticStore(t, Options{}, newIncompressibleValue()), newIntervalHint(1000)
		s.measureList(ListRequest{Span: podsSpan, Limit: limit, Hint: hint})
		requiredCount := clientCount * s.blockScanCount
		s.blockScanInterval, s.blockScanCount = workTime/time.Duration(requiredCount), 0
		clients := s.startSelectorClients(clientCount, ListRequest{Span: podsSpan, Limit: limit, Hint: hint})
		s.RunFor(10 * time.Second)
		require.Less(t, s.measureList(ListRequest{Span: getNamespaceSpan(smallNamespace), Limit: 500, Hint: hint}), time.Second, "a list of one scan")
		s.waitForSelectorClients(clients, hint, 165*time.Second)
		// A request that waits repeats only its first scan, which has shown its size. The earliest ones have also read ahead.
		requestCount := 0
		for _, client := range clients {
			requestCount += client.pageCount + client.errorCount
		}
		require.LessOrEqual(t, s.blockScanCount, requiredCount+requestCount+s.gateway.admission.getSlotLimit(slotReadAhead), "limit %d", limit)
		require.Equal(t, limit == 0, slices.ContainsFunc(clients, func(c *selectorClient) bool { return c.errorCount > 0 }))
	}
}

func TestFilteredPageEndsBeforeTheRequestTimeout(t *testing.T) {
	s, hint := newSyntheticStore(t, Options{ScanConcurrency: 1}, newIncompressibleValue()), newIntervalHint(1000)
	s.scanDelay = 200 * time.Millisecond
	s.node.Loop.Tuning.Lists.MaxFilteredPageTime = time.Second
	clients := s.startSelectorClients(1, ListRequest{Span: podsSpan, Limit: 500, Hint: hint})
	s.waitForSelectorClients(clients, hint, time.Minute)
	require.Greater(t, clients[0].pageCount, 3)
	require.Zero(t, clients[0].errorCount)
}

func TestBlockedFilteredListsHoldNoTurn(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 64 << 20}, make([]byte, 10<<10))
	s.deadShard = 2
	for client := range ClientID(4) {
		s.startList(ListRequest{Client: client, Span: keyspace.Span{Start: podsSpan.Start, End: getNamespaceSpan(1).End}, Hint: newIntervalHint(1000)}, 0)
		s.startList(ListRequest{Client: 4 + client, Span: getNamespaceSpan(2), IsStream: true, Hint: newIntervalHint(1)}, neverRead)
	}
	require.Less(t, s.measureList(ListRequest{Client: 8, Span: getNamespaceSpan(3), Hint: newIntervalHint(1000)}), 3*unresponsiveTimeout)
}

// API priority and fairness gives a long list ten seats, and a point request one.
func TestListsOfADeadShardHoldAboutAsManySeatsAsPointRequests(t *testing.T) {
	const seatsPerList, listCount = 10, 100
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.deadShard, s.outageDuration = 3, shardclient.OutageTimeout
	var calls []*listCall
	for range listCount {
		calls = append(calls, s.startList(ListRequest{Span: podsSpan, Limit: 500}, time.Millisecond))
	}
	s.RunFor(2 * refreshInterval)
	seatCount := 0
	for _, call := range calls {
		if !call.isDone {
			seatCount += seatsPerList
		}
	}
	require.Equal(t, seatsPerList, seatCount)
}

func TestPinnedReadsOfADeadShardCountAsPointRequests(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.deadShard, s.outageDuration = 1, shardclient.OutageTimeout
	var calls []*listCall
	for range 100 {
		calls = append(calls, s.startList(ListRequest{Span: keyspace.NewKeySpan(s.keyValues[0].Key), Revision: syntheticRevision}, 0))
	}
	s.RunFor(2 * refreshInterval)
	require.Len(t, slices.DeleteFunc(calls, func(call *listCall) bool { return call.isDone }), shardclient.MaxOutageWaiters)
}

// One list must keep waiting, since its scans find the next leader.
func TestListWithSeveralSpansOnADeadShardWaits(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.deadShard, s.outageDuration = 1, shardclient.OutageTimeout
	call := s.startList(ListRequest{Span: podsSpan, Limit: 500}, 0)
	s.RunFor(2 * refreshInterval)
	require.False(t, call.isDone)
}

func TestFilteredListsThatWaitForADeletionHoldNoTurn(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 64 << 20}, make([]byte, 10<<10))
	var calls []*listCall
	for client := range ClientID(8) {
		calls = append(calls, s.startList(ListRequest{Client: client, Span: getNamespaceSpan(0), Hint: newIntervalHint(1000)}, 0))
	}
	for len(s.gateway.starts.started) < 4 {
		require.False(t, calls[0].isDone)
		s.RunFor(100 * time.Microsecond)
	}
	s.deletingShard = 1
	require.Less(t, s.measureList(ListRequest{Client: 8, Span: getNamespaceSpan(3), Hint: newIntervalHint(1000)}), time.Second)
	s.deletingShard = 0
	s.waitForLists(calls...)
	for _, call := range calls {
		require.NoError(t, call.err)
	}
	s.requireIdle()
}

// Two deletions each send all waiting lists to the end of the queue, and the second begins after the timeout for the first.
func TestRangeDeletionsDoNotProlongTheWaitForATurn(t *testing.T) {
	s, hint := newSyntheticStore(t, Options{}, newIncompressibleValue()), newIntervalHint(1000)
	s.blockScanInterval = 20 * time.Millisecond
	var calls []*listCall
	for range 300 {
		calls = append(calls, s.startList(ListRequest{Span: getNamespaceSpan(1), Hint: hint}, 0))
	}
	for _, delay := range []time.Duration{10 * time.Second, shardclient.RequestTimeout} {
		s.RunFor(delay)
		s.deletingShard = 2
		s.RunFor(3 * time.Second)
		s.deletingShard = 0
	}
	s.waitForLists(calls...)
	refusedCount := 0
	for _, call := range calls {
		require.Less(t, call.endTime-call.startTime, maxStartDelay+5*time.Second)
		if call.err != nil {
			require.ErrorIs(t, call.err, errTooManyScans)
			refusedCount++
		}
	}
	require.NotZero(t, refusedCount)
}
