package flowcontrol

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaturatedChildrenConvergeOnEqualPartsAndLeaveOne(t *testing.T) {
	const limit, childCount = 10_000, 9
	root := NewBudget(limit)
	var children []*Budget
	for range childCount {
		child := root.NewShare(0.5)
		child.Add(child.GetHeadroom())
		children = append(children, child)
	}
	require.EqualValues(t, limit/2, children[0].GetUsed())
	for range limit {
		for _, child := range children {
			child.Add(-1)
			child.Add(max(child.GetHeadroom(), 0))
		}
	}
	for _, child := range children {
		require.InDelta(t, limit/(childCount+1), child.GetUsed(), childCount)
	}
	require.True(t, root.NewShare(0.5).TryAdd(limit/(childCount+1)/3))
	require.False(t, root.NewChild(10, 1).TryAdd(11))
}

func TestBuffersShareOneLimit(t *testing.T) {
	const limit, flushSize = 100_000, 100
	for _, bufferCount := range []int{1, 3, 8} {
		root := NewBudget(limit)
		var group sync.WaitGroup
		for range bufferCount {
			group.Go(func() {
				buffer := root.NewBuffer(flushSize)
				for isAdded := true; isAdded; {
					isAdded = buffer.TryAdd(1)
				}
				buffer.Flush()
			})
		}
		group.Wait()
		require.GreaterOrEqual(t, root.GetUsed(), int64(limit))
		require.LessOrEqual(t, root.GetUsed(), int64(limit+(bufferCount-1)*flushSize))
	}
}

func TestBackloggedFlowsAreServedEqualCosts(t *testing.T) {
	const flowCount, maxCost = 5, 1000
	type work struct {
		flow, serial int
		cost         int64
	}
	random := rand.New(rand.NewPCG(1, 1))
	var queue FairQueue[int, work]
	var items []*Item[int, work]
	pushWork := func(flow int) {
		cost := 1 + random.Int64N(maxCost>>(2*flow))
		items = append(items, queue.Push(flow, cost, work{flow, len(items) + 1, cost}))
	}
	for index := range 3 * flowCount {
		pushWork(index % flowCount)
	}
	servedCosts, lastSerials := make([]int64, flowCount), make([]int, flowCount)
	for range 50_000 {
		next := queue.Pop()
		require.Greater(t, next.serial, lastSerials[next.flow])
		lastSerials[next.flow] = next.serial
		servedCosts[next.flow] += next.cost
		require.LessOrEqual(t, slices.Max(servedCosts)-slices.Min(servedCosts), int64(2*maxCost))
		pushWork(next.flow)
	}
	for _, index := range random.Perm(len(items)) {
		queue.Remove(items[index])
	}
	require.Zero(t, queue.GetLength()+len(queue.flows)+len(queue.order))
}

func TestFindFirstSkipsIneligibleFlowsInOrder(t *testing.T) {
	var queue FairQueue[int, int]
	for _, flow := range rand.New(rand.NewPCG(1, 1)).Perm(100) {
		queue.Push(flow, int64(1+flow), flow)
	}
	isOdd := func(flow int) bool { return flow%2 == 1 }
	for expected := 1; expected < 100; expected += 2 {
		require.Equal(t, expected, queue.Serve(queue.FindFirst(isOdd)))
	}
	require.Nil(t, queue.FindFirst(isOdd))
	queue.Push(1, 1, 1)
	require.Equal(t, 0, queue.Pop(), "a skipped flow keeps its turn")
}

func TestTokenBucketDelaysWorkAfterItsBurst(t *testing.T) {
	const rate = 100
	bucket := TokenBucket{Capacity: 50}
	bucket.Refill(time.Hour, rate)
	bucket.Take(50)
	require.Zero(t, bucket.GetDelay(rate))
	bucket.Take(200)
	require.Equal(t, 2*time.Second, bucket.GetDelay(rate))
	bucket.Refill(time.Hour+time.Second, rate)
	require.Equal(t, time.Second, bucket.GetDelay(rate))
}

func TestRequestQueueServesOrExpiresEachRequestOnce(t *testing.T) {
	const requestCount, timeout, interval = 20_000, 3 * BacklogAge, time.Millisecond
	var queue RequestQueue[int, int]
	random, startTimes := rand.New(rand.NewPCG(1, 2)), map[int]time.Duration{}
	removeRequest := func(number int) time.Duration {
		startTime, isQueued := startTimes[number]
		require.True(t, isQueued, "request %d left the queue twice", number)
		delete(startTimes, number)
		return startTime
	}
	servedCounts := map[int]int{}
	for number := 0; number < requestCount || !queue.IsEmpty(); number++ {
		now := timeout + time.Duration(number)*interval
		if number < requestCount {
			// Group 0 is never eligible, and group 2 has eight times the requests of group 1.
			startTimes[number] = now - time.Duration(random.Int64N(int64(BacklogAge)))
			queue.Push(min(number%10, 2), string(rune(random.IntN(30))), number, startTimes[number])
		}
		for _, expired := range queue.RemoveExpired(now, timeout) {
			require.InDelta(t, timeout+expiryInterval/2, now-removeRequest(expired), float64(expiryInterval/2))
		}
		if request, isFound := queue.Pop(now, func(group int) bool { return group > 0 && number%8 == 0 }); isFound {
			require.Equal(t, removeRequest(request.Value), request.StartTime)
			if number < requestCount {
				servedCounts[min(request.Value%10, 2)]++
			}
		}
	}
	require.Empty(t, startTimes)
	require.Empty(t, queue.groups)
	require.Zero(t, servedCounts[0])
	require.InEpsilon(t, servedCounts[1], servedCounts[2], 0.05)
}
