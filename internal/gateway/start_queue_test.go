package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// getLongListRequest returns the first request of a list of keyCount keys, in pages of 70.
func (s *syntheticStore) getLongListRequest(client ClientID, keyCount int) ListRequest {
	return ListRequest{Client: client, Span: keyspace.Span{Start: podsSpan.Start, End: s.keyValues[keyCount].Key}, Limit: 70}
}

func TestLongListsWaitForOthersAndThenTakeANewSnapshot(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.hasBulkBacklog = true
	require.Less(t, s.measureList(s.getLongListRequest(1, 8000)), startInterval, "the first list")
	for index := range maxActiveCount {
		request := s.getLongListRequest(9, 1000+index)
		request.Revision = s.gateway.GetKnownRevision()
		s.measureList(request) // A later page, of a list that another gateway has started
	}
	require.Less(t, s.measureList(s.getLongListRequest(1, 200)), startInterval, "a short list")
	require.Less(t, s.measureList(s.getLongListRequest(1, 7000)), rankingDelay+3*startInterval, "a list with priority")
	longer, shorter := s.startList(s.getLongListRequest(2, 1700), 0), s.startList(s.getLongListRequest(3, 600), 0)
	s.RunFor(2 * activeListTimeout)
	require.Zero(t, longer.chunkCount+shorter.chunkCount)
	require.Zero(t, s.gateway.GetStatistics().ListBytes)

	s.hasBulkBacklog = false
	s.RunFor(backlogTimeout - 2*startInterval)
	require.Zero(t, longer.chunkCount+shorter.chunkCount, "the pages may be waiting at another gateway")
	s.fetchCount = 0
	s.RunFor(6 * startInterval)
	require.Equal(t, []int{70, 70}, []int{longer.keyCount, shorter.keyCount})
	require.Less(t, shorter.endTime, longer.endTime)
	require.Equal(t, 2, s.fetchCount)
	s.requireIdle()
}

func TestLongListsStartDespiteALastingBacklog(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.hasBulkBacklog = true
	var calls []*listCall
	for range 1000 {
		calls = append(calls, s.startList(s.getLongListRequest(1, 1000), 0))
	}
	s.RunFor(time.Second)
	require.Greater(t, s.gateway.starts.waiting.GetLength(), 500)
	s.node.Run(calls[len(calls)-1].Close)
	require.Less(t, s.measureList(s.getLongListRequest(2, 1000)), 3*activeListTimeout/2, "the list of another client")
	s.RunFor(maxStartDelay)
	for _, call := range calls[:len(calls)-1] {
		require.Equal(t, 70, call.keyCount)
	}
	s.requireIdle()
}

func TestUnreadStreamsDelayNoLongListDuringABacklog(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	// No list has priority.
	s.gateway.cursors.longestCount, s.gateway.cursors.longestTime = 1<<30, time.Hour
	for client := range ClientID(maxActiveCount) {
		s.startList(ListRequest{Client: 10 + client, Span: podsSpan, IsStream: true}, neverRead)
	}
	s.RunFor(5 * time.Second)
	s.hasBulkBacklog = true
	require.Less(t, s.measureList(s.getLongListRequest(2, 1000)), time.Second)
}

// The slow shard answers within unresponsiveTimeout, so its lists are not blocked.
func TestSelectorListsOfASlowShardDelayNoneOfAnotherShard(t *testing.T) {
	for _, slowSpan := range []keyspace.Span{getNamespaceSpan(1), podsSpan} {
		s, hint := newSyntheticStore(t, Options{}, newIncompressibleValue()), newIntervalHint(1000)
		s.slowShard, s.slowShardDelay = 2, unresponsiveTimeout/2
		for range 100 {
			s.startList(ListRequest{Span: slowSpan, Hint: hint}, 0)
		}
		s.RunFor(2 * time.Second)
		var calls []*listCall
		for range 8 {
			calls = append(calls, s.startList(ListRequest{Span: getNamespaceSpan(2), Hint: hint}, 0))
		}
		s.RunFor(s.slowShardDelay)
		require.Equal(t, len(calls), countFinishedLists(calls), "span %v", slowSpan)
		require.Len(t, s.gateway.starts.started, 4, "the lists of the slow shard")
	}
}

// A shard with scans of 230 ms counts as healthy.
func TestKnownIssueListsOfASlightlySlowShardDelayThoseOfAnotherShard(t *testing.T) {
	s, hint := newSyntheticStore(t, Options{}, newIncompressibleValue()), newIntervalHint(1000)
	s.slowShard, s.slowShardDelay = 2, 230*time.Millisecond
	for range 100 {
		s.startList(ListRequest{Span: getNamespaceSpan(1), Hint: hint}, 0)
	}
	s.RunFor(2 * time.Second)
	var calls []*listCall
	for range 8 {
		calls = append(calls, s.startList(ListRequest{Span: getNamespaceSpan(2), Hint: hint}, 0))
	}
	s.RunFor(unresponsiveTimeout / 2)
	var violation error
	if finishedCount := countFinishedLists(calls); finishedCount < len(calls) {
		violation = fmt.Errorf("only %d lists of the healthy shard have finished", finishedCount)
	}
	knownissue.ExpectFailure(t, violation, "lists of the healthy shard")
}

func TestLongListsOfASlowShardDelayNoneOfAnotherShard(t *testing.T) {
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	// No list has priority.
	s.gateway.cursors.longestCount, s.gateway.cursors.longestTime = 1<<30, time.Hour
	s.slowShard, s.slowShardDelay = 1, unresponsiveTimeout/2
	s.startSelectorClients(100, ListRequest{Span: getNamespaceSpan(0), Limit: 70})
	s.RunFor(5 * time.Second)
	for range 3 {
		require.Less(t, s.measureList(ListRequest{Span: getNamespaceSpan(2), Limit: 70}), backlogTimeout)
	}
	require.NotZero(t, s.gateway.starts.waiting.GetLength(), "the lists of the slow shard")
}
