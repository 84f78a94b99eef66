package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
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
func TestKnownIssueConcurrentHintedListsAllTimeOut(t *testing.T) {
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
	var violation error
	if finishedCount := runLists(10 * feasibleCount); finishedCount < feasibleCount {
		violation = fmt.Errorf("only %d lists finished", finishedCount)
	}
	knownissue.ExpectFailure(t, violation, "lists finished")
}

// API priority and fairness gives a long list ten seats, and a point request one.
func TestKnownIssueListsOfADeadShardHoldMoreSeatsThanPointRequests(t *testing.T) {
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
	var violation error
	if seatCount > max(shardclient.MaxOutageWaiters, seatsPerList) {
		violation = fmt.Errorf("the waiting lists hold %d seats", seatCount)
	}
	knownissue.ExpectFailure(t, violation, "the waiting lists hold")
}
