package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// The sixth coordinator has a replica of the catalog but is no witness yet, and five witnesses cannot tell this power loss from a rollback.
func TestKnownIssueSixCoordinatorsWaitAfterAPowerLossAsTheSixthJoins(t *testing.T) {
	selected := newTopologyScenario()
	selected.coordinatorCount, selected.hasZones = 5, true
	var violation error
	runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
		c.addMachines(1, cluster.RoleCoordinator)
		sixth := c.machines[len(c.machines)-1]
		sixth.Zone = c.coordinators[2].Zone
		c.restartMachines(sixth)
		assert.True(t, c.pollUntil(task, time.Minute, func() bool { return c.getState().FindShard(domain.CatalogShard).HasReplicaOn(sixth.ID) }))
		assert.Len(t, c.getState().ListWitnessCoordinators(), len(c.coordinators))
		for _, m := range c.machines {
			c.killProcess(m)
			m.bootRecord.RestartMachine()
		}
		c.restartMachines(excludeMachines(c.machines, c.coordinators[0])...)
		violation = c.checkHealthyShard(task)
		c.restartMachines(c.coordinators[0])
		assert.NoError(t, c.checkHealthyShard(task), "with all coordinators")
	})
	knownissue.ExpectFailure(t, violation, "healthy shard stalls")
}
