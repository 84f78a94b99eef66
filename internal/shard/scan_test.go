package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/wire"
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

func TestScanBacklogPausesOnlyLargeScans(t *testing.T) {
	const scanTime = 10 * time.Millisecond
	c := startCluster(t)
	node := c.followers[0]
	startTimes := map[scanClass][]time.Duration{}
	origin := c.GetTime()
	addScan := func(class scanClass) {
		node.Run(func() {
			node.service.scans.addScan(class, func(_ bool, releaseSlot func()) {
				startTimes[class] = append(startTimes[class], c.GetTime()-origin)
				node.Loop.RunAfter(scanTime, releaseSlot)
			})
		})
	}
	node.service.pacer.rate = 1e6
	for range 1 + minScanBacklog {
		addScan(classContinuation)
	}
	c.RunFor(scanTime + time.Millisecond)
	addScan(classSmall)
	c.RunFor(3 * scanTime)
	require.Equal(t, []time.Duration{scanTime + time.Millisecond}, startTimes[classSmall])
	// The backlog is below minScanBacklog after the second scan.
	require.Equal(t, []time.Duration{0, 2*scanTime + time.Millisecond, 3*scanTime + time.Millisecond}, startTimes[classContinuation][:3])
}
