package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// measureSaturatedLink keeps 20 scans open at a follower, each of whose replies occupies its link for 4 ms. It returns
// the p99 of the time that the follower's other messages queue there, and the share of the link that the replies use.
func measureSaturatedLink(t *testing.T, isBusy bool, propagationDelay time.Duration) (queueTime time.Duration, utilization float64) {
	const scanCount, pageBytes, pageTime = 20, 600_000, 4 * time.Millisecond
	c := startCluster(t)
	put, node := c.newPutRequest(), c.followers[0]
	put.Value = payload.AddChecksum(testKey, make([]byte, pageBytes))
	revision := c.callNode(c.leader, put).(*wire.WriteReply).Revision
	if isBusy {
		node.Loop.Tuning.Tick.MinConcurrency = -node.Loop.Tuning.Tick.ConcurrencyRange
		node.Run(node.service.sequencer.RefreshTickInterval)
	}
	var idleTime, usedTime time.Duration
	var queueTimes []time.Duration
	c.GetExtraDelay = func(from, _ domain.NodeID, message wire.Message) time.Duration {
		if from != node.Loop.ID {
			return 0
		}
		idleTime = max(idleTime, c.GetTime())
		if _, isPage := message.(*wire.ScanReply); isPage {
			idleTime, usedTime = idleTime+pageTime, usedTime+pageTime
		} else {
			queueTimes = append(queueTimes, idleTime-c.GetTime())
		}
		return idleTime - c.GetTime() + propagationDelay
	}
	var sendScan func(wire.Message, error)
	sendScan = func(wire.Message, error) {
		c.client.Loop.Call(node.Loop.ID, &wire.ScanRequest{Target: testTarget, Span: testSpan, Revision: revision, Limit: 500}, testTimeout, sendScan)
	}
	for range scanCount {
		c.client.Run(func() { sendScan(nil, nil) })
	}
	c.RunFor(2 * time.Second)
	usedTime, queueTimes = 0, nil
	c.RunFor(flowcontrol.BaselinePeriod)
	slices.Sort(queueTimes)
	queueTime, utilization = queueTimes[len(queueTimes)*99/100], float64(usedTime)/float64(flowcontrol.BaselinePeriod)
	t.Logf("queue time %v, utilization %.2f", queueTime, utilization)
	return queueTime, utilization
}

func TestPagesLeaveAShortQueueOnTheLinkOfABusyNode(t *testing.T) {
	queueTime, utilization := measureSaturatedLink(t, true, time.Millisecond)
	require.Less(t, queueTime, 25*time.Millisecond)
	require.Greater(t, utilization, 0.75)
}

func TestPagesAreNotSlowedByTheDistanceOfTheCoordinators(t *testing.T) {
	_, utilization := measureSaturatedLink(t, true, 30*time.Millisecond)
	require.Greater(t, utilization, 0.75)
}

func TestPagesFillTheLinkOfAnIdleNode(t *testing.T) {
	_, utilization := measureSaturatedLink(t, false, time.Millisecond)
	require.Greater(t, utilization, 0.99)
}
