package replica

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestChangesEndAtTheRequestedRevision(t *testing.T) {
	c := startCluster(t)
	first, second, third := c.putKey(), c.putKey(), c.putKey()
	request := &wire.ChangesRequest{Target: testTarget, Span: testSpan, After: first, Through: second, Closed: third}
	reply := c.callNode(c.followers[0], request).(*wire.ChangesReply)
	require.Equal(t, second, reply.Through)
	require.Len(t, reply.Events, 1)
	require.Equal(t, second, reply.Events[0].Current.ModRevision)
}

func TestScanFlowsGetEqualTime(t *testing.T) {
	c := startCluster(t)
	node := c.followers[0]
	usedTimes := map[string]time.Duration{}
	addScans := func(scope string, count int, duration time.Duration) {
		node.Run(func() {
			for range count {
				node.service.scans.addScan(queuedScan{flow: scanFlow{scope: scope}, expectedDuration: scanStartTime, run: func(_ bool, releaseSlot func()) {
					usedTimes[scope] += duration
					node.Loop.RunAfter(duration, releaseSlot)
				}})
			}
		})
	}
	const longDuration = 10 * time.Millisecond
	addScans("sparse", 100, longDuration)
	addScans("dense", 1000, time.Millisecond)
	c.RunFor(40 * longDuration)
	require.InDelta(t, usedTimes["sparse"], usedTimes["dense"], float64(2*longDuration))

	addScans("single", 1, time.Millisecond)
	c.RunFor(2 * longDuration)
	require.Positive(t, usedTimes["single"])
}

// prepareList stores 20 keys, and returns the request for the first page of 3.
func prepareList(c *testCluster) wire.ScanRequest {
	request := wire.ScanRequest{Target: testTarget, Span: testSpan, Limit: 3, PageLimit: 3, WithCount: true, IsPinned: true}
	for index := range 20 {
		put := c.newPutRequest()
		put.Key += strconv.Itoa(10 + index)
		request.Revision = c.callNode(c.leader, put).(*wire.WriteReply).Revision
	}
	return request
}

func (c *testCluster) readPage(request wire.ScanRequest) *wire.ScanReply {
	reply := c.callNode(c.followers[0], &request).(*wire.ScanReply)
	c.RunFor(10 * time.Millisecond)
	reply.Elapsed = 0
	return reply
}

func TestLaterPagesOfAListAreReadAhead(t *testing.T) {
	c := startCluster(t)
	request, scans := prepareList(c), &c.followers[0].service.scans
	request.Span.Start = c.readPage(request).GetNextKey()
	for index := 3; index < 20; index += 3 {
		scans.freeSlots-- // The page must need no slot.
		reply := c.readPage(request)
		require.Len(t, reply.KeyValues, min(3, 20-index))
		require.Equal(t, testKey+strconv.Itoa(10+index), reply.KeyValues[0].Key)
		require.EqualValues(t, 20-index, reply.Count)
		require.Equal(t, index < 18, reply.HasMore)
		request.Span.Start = reply.GetNextKey()
		c.followers[0].Run(scans.releaseSlot)
		c.RunFor(10 * time.Millisecond)
	}
}

func TestPageGetsTheRefusalOfItsBuffersScan(t *testing.T) {
	c := startCluster(t)
	request, follower := prepareList(c), c.followers[0]
	follower.service.scans.freeSlots = 0
	c.Schedule(maxScanWait+100*time.Millisecond, func() { follower.Run(follower.service.scans.releaseSlot) })
	require.Equal(t, wire.StatusBusy, c.callNode(follower, &request).GetHeader().Status)
	require.Empty(t, follower.service.listBuffers)
	require.Len(t, c.readPage(request).KeyValues, 3)
}

func TestReplyHasTheSizeOfAPageThatWasReadAhead(t *testing.T) {
	c := startCluster(t)
	c.followers[0].Loop.Tuning.Lists.InitialSegmentKeyCount = 1
	request := prepareList(c)
	for _, pageLength := range []int64{3, 3, 3, 3, 3, 3, 2} {
		reply := c.readPage(request)
		require.Equal(t, pageLength*int64(payload.GetResponseSize(&reply.KeyValues[0])), reply.PageBytes)
		request.Span.Start = reply.GetNextKey()
	}
}

func TestBufferedRepliesEqualThoseOfScans(t *testing.T) {
	for _, readAheadBytes := range []int64{0, 1, 400} {
		c := startCluster(t)
		request, service, random := prepareList(c), c.followers[0].service, rand.New(rand.NewPCG(1, 2))
		service.options.ReadAheadBytes, service.options.PageBytes = readAheadBytes, 200
		lastRevision := request.Revision
		for index := range 200 {
			request.Span.Start, request.Revision = testKey+strconv.Itoa(10+index/10+random.IntN(3)), lastRevision-domain.Revision(random.IntN(2))
			request.SkipCount, request.Limit, request.MaxBytes = random.Int64N(2)*random.Int64N(6), random.Int64N(5), 1+random.Int64N(300)
			request.WithCount, request.KeysOnly = request.SkipCount == 0 && random.IntN(2) == 0, random.IntN(4) == 0
			unbuffered := request
			unbuffered.PageLimit = 0
			require.Equal(t, c.readPage(unbuffered), c.readPage(request), "request %+v", request)
			require.GreaterOrEqual(t, service.getFreeReadAheadBytes(), int64(-100), "a scan exceeds its limit by at most one key")
		}
		c.RunFor(listBufferTimeout)
		require.Empty(t, service.listBuffers)
		require.Zero(t, service.listBufferBytes)
	}
}

func TestListBufferIsChargedForTheValuesThatItRetains(t *testing.T) {
	const keyCount, valueSize = 100, 1000
	b := &listBuffer{replica: &replica{service: &Service{}}, keyValues: make([]domain.KeyValue, keyCount)}
	var values []weak.Pointer[byte]
	for index := range b.keyValues {
		b.keyValues[index] = domain.KeyValue{Key: strconv.Itoa(keyCount + index), Value: make([]byte, valueSize)}
		values = append(values, weak.Make(&b.keyValues[index].Value[0]))
	}
	b.addBytes(measureKeyValues(b.keyValues))
	for index := 0; index < keyCount; index += 10 {
		b.discardKeysBefore(strconv.Itoa(keyCount + index))
		runtime.GC()
		values = slices.DeleteFunc(values, func(value weak.Pointer[byte]) bool { return value.Value() == nil })
		require.GreaterOrEqual(t, b.byteCount, int64(len(values)*valueSize))
		require.LessOrEqual(t, b.byteCount, 2*measureKeyValues(b.keyValues))
	}
}
