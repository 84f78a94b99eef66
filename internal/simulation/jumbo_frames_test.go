package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func TestSmallRequestsSurviveRestartsIfAllLinksLoseJumboFrames(t *testing.T) {
	assert.NoError(t, checkRestartsUnderJumboFrameLoss(t, 500*time.Millisecond))
}

func TestKnownIssueInstantRestartsStopSmallRequestsIfAllLinksLoseJumboFrames(t *testing.T) {
	knownissue.ExpectFailure(t, checkRestartsUnderJumboFrameLoss(t, 0), "healthy shard stalls")
}

func checkRestartsUnderJumboFrameLoss(t *testing.T, downtime time.Duration) (violation error) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		defer c.dropLargeMessages(c.machines, 8500)()
		defer c.startWrites(task, c.gateways[:1], 100).timer.Stop()
		task.Sleep(recoveryTimeout)
		assert.NoError(t, c.checkHealthyShard(task))
		for _, m := range c.storageNodes {
			c.killProcess(m)
			// A process that dies with unread input resets its connections, and its port then refuses new ones.
			for _, peer := range excludeMachines(c.machines, m) {
				deliverDisconnect(c.simulation, peer, m)
			}
			if downtime > 0 {
				task.Sleep(downtime)
			}
			c.restartMachines(m)
			task.Sleep(4 * time.Second)
		}
		task.Sleep(recoveryTimeout)
		violation = c.checkHealthyShard(task)
	})
	return violation
}
