package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Group 0 receives half of the requests, and the queue serves a quarter of all in steps of 100 ms, as a busy worker does.
func TestOverloadedQueueDividesItsTurnsAndRefusesOnArrival(t *testing.T) {
	const smallGroupCount, stepDuration, servedPerStep = 100, 100 * time.Millisecond, 2000
	var queue RequestQueue[int, int]
	servedCounts, servedCount, lateRefusalCount := map[int]int{}, 0, 0
	for now := time.Duration(0); now < 10*time.Second; now += stepDuration {
		if now == 5*time.Second {
			servedCounts, servedCount, lateRefusalCount = map[int]int{}, 0, 0
		}
		for index := range 4 * servedPerStep {
			if group := index % 2 * (1 + index/2%smallGroupCount); queue.AdmitRequest(now, group, "") {
				queue.Push(group, "", group, now)
			}
		}
		lateRefusalCount += len(queue.RemoveRefused(now, func(int) bool { return true }))
		for range servedPerStep {
			if request, isFound := queue.Pop(now, func(int) bool { return true }); isFound {
				servedCounts[request.Value]++
				servedCount++
			}
		}
	}
	require.Equal(t, 50*servedPerStep, servedCount)
	require.Zero(t, lateRefusalCount)
	require.Less(t, queue.queuedCount, 6*servedPerStep, "requests that remain, against 600 ms of work")
	require.Greater(t, servedCounts[0], servedCount/4)
	require.Greater(t, servedCounts[smallGroupCount], servedCount/smallGroupCount/2)
}
