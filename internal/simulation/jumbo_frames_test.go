package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func TestKnownIssueRestartsStopSmallRequestsIfAllLinksLoseJumboFrames(t *testing.T) {
	var violation error
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		defer c.dropLargeMessages(c.machines, 8500)()
		defer c.startWrites(task, c.gateways[:1], 100).timer.Stop()
		task.Sleep(recoveryTimeout)
		assert.NoError(t, c.checkHealthyShard(task))
		for _, m := range c.storageNodes {
			c.killProcess(m)
			c.restartMachines(m)
			for _, peer := range excludeMachines(c.machines, m) {
				deliverDisconnect(c.simulation, peer, m)
			}
			task.Sleep(4 * time.Second)
		}
		task.Sleep(recoveryTimeout)
		violation = c.checkHealthyShard(task)
	})
	knownissue.ExpectFailure(t, violation, "healthy shard stalls")
}
