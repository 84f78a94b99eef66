package replica

import (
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
