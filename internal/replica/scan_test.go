package replica

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// prepareList stores 10 keys, and returns the request for the first 3 and a function that sends it and then advances it.
func prepareList(c *testCluster) (*wire.ScanRequest, func() wire.ShardReply) {
	node := c.followers[0]
	node.Loop.Tuning.Lists.SmallKeyCount = 1
	request := &wire.ScanRequest{Target: testTarget, Span: testSpan, Limit: 3, WithCount: true, IsPinned: true}
	for index := range 10 {
		put := c.newPutRequest()
		put.Key += strconv.Itoa(index)
		request.Revision = c.callNode(c.leader, put).(*wire.WriteReply).Revision
	}
	return request, func() wire.ShardReply {
		reply := c.callNode(node, request)
		if page, isPage := reply.(*wire.ScanReply); isPage && page.HasMore {
			request.Span.Start = page.GetNextKey()
		}
		c.RunFor(100 * time.Millisecond)
		return reply
	}
}

func TestLaterPagesOfAListAreReadAhead(t *testing.T) {
	c := startCluster(t)
	_, readPage := prepareList(c)
	scans := &c.followers[0].service.scans
	for index := 0; index < 10; index += 3 {
		reply := readPage().(*wire.ScanReply)
		require.Len(t, reply.KeyValues, min(3, 10-index))
		require.Equal(t, testKey+strconv.Itoa(index), reply.KeyValues[0].Key)
		require.EqualValues(t, 10-index, reply.Count)
		require.Equal(t, index < 9, reply.HasMore)
		switch index {
		case 3:
			scans.freeSlots = 0 // The third page must need no slot.
		case 6:
			c.followers[0].Run(scans.releaseSlot)
		}
	}
	require.Empty(t, c.followers[0].service.nextPages)
}

func TestUnrequestedPageExpires(t *testing.T) {
	c := startCluster(t)
	request, readPage := prepareList(c)
	readPage()
	request.Revision--
	require.EqualValues(t, 6, readPage().(*wire.ScanReply).Count, "the page of another revision must not be used")
	require.Len(t, c.followers[0].service.nextPages, 2)
	c.RunFor(nextPageTimeout)
	require.Empty(t, c.followers[0].service.nextPages)
}
