package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// The first compaction is slow, as on a node without a free core. All later steps are fast.
func TestSlowStepOfAnErasureIsFollowedByAShortDelay(t *testing.T) {
	c := startCluster(t)
	c.putKey()
	node := c.followers[0]
	var firstReportTime, endTime time.Duration
	node.MinDiskDelay = 5 * time.Second
	node.Run(func() {
		node.Loop.StartTask(func(task *eventloop.Task) {
			require.NoError(t, node.service.EraseDeletedValues(task, testShard, func(step string) {
				if firstReportTime == 0 && strings.HasPrefix(step, "compacting") {
					firstReportTime, node.MinDiskDelay = c.GetTime(), 0
				}
			}))
			endTime = c.GetTime()
		})
	})
	require.True(t, c.RunUntil(10*time.Minute, func() bool { return endTime > 0 }))
	require.Positive(t, firstReportTime)
	require.Less(t, endTime-firstReportTime, 2*maxErasureDelay)
}
