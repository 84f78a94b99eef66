package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// The gateways that remain cannot tell this from a partition in which the third one works.
func TestGatewaysStayReadyWhileMostNodesAreDown(t *testing.T) {
	var violation error
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		stopped := slices.Concat(c.coordinators[1:], c.storageNodes[1:], c.gateways[2:])
		c.crashMachines(stopped...)
		task.Sleep(recoveryTimeout)
		if isWithdrawn(c.gateways[0]) && isWithdrawn(c.gateways[1]) {
			violation = errors.New("all gateways have withdrawn")
		}
		c.restartMachines(stopped...)
		assert.True(t, c.pollUntil(task, recoveryTimeout, func() bool { return !slices.ContainsFunc(c.gateways, isWithdrawn) }))
	})
	knownissue.ExpectFailure(t, violation, "all gateways have withdrawn")
}

func TestHealthyShardServesAfterANeededCoordinatorRestarts(t *testing.T) {
	for name, test := range map[string]struct {
		coordinatorCount         int
		isRebooted, isOutageLong bool
	}{
		"process":                               {coordinatorCount: 3},
		"machine of three in a long outage":     {3, true, true},
		"machine of three right after failures": {3, true, false},
		"machine of six in a long outage":       {6, true, true},
		"machine of six right after failures":   {6, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			selected := newTopologyScenario()
			selected.storageNodeCount, selected.coordinatorCount = 6, test.coordinatorCount
			needsOperator := test.isRebooted && test.coordinatorCount == 3
			var violation error
			runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
				shard := c.getState().FindShard(c.getState().Routing.FindRoute(keys[0]).Shard)
				stopped := append(excludeMachines(c.storageNodes, c.listReplicaMachines(shard)[:2]...), c.coordinators[2:][:selected.coordinatorCount/3]...)
				c.crashMachines(stopped...)
				checkWritable(c.simulation, task, c.gateways[0].process, keys[0])
				if test.isOutageLong {
					task.Sleep(65 * time.Second)
				}
				if c.killProcess(c.coordinators[1]); test.isRebooted {
					c.coordinators[1].bootRecord.RestartMachine()
				}
				c.restartMachines(c.coordinators[1])
				if violation = c.checkHealthyShard(task); needsOperator {
					acceptUnprovenDisks(c.simulation, task, false, stopped...)
					assert.NoError(t, c.checkHealthyShard(task), "after --accept-copied-disk")
				}
				c.restartMachines(stopped...)
			})
			if needsOperator {
				knownissue.ExpectFailure(t, violation, "healthy shard stalls")
			} else {
				assert.NoError(t, violation)
			}
		})
	}
}

// checkHealthyShard returns an error unless a put of keys[0] through the first gateway succeeds within recoveryTimeout.
func (c topology) checkHealthyShard(task *eventloop.Task) error {
	isWritten := false
	write := wire.Write{Key: keys[0], Mutation: wire.MutationPut, Value: c.clients.createValue(0)}
	c.clients.sendWrite(c.gateways[0].process, write, func(_ *wire.WriteReply, err error) { isWritten = err == nil })
	if !c.pollUntil(task, recoveryTimeout, func() bool { return isWritten }) {
		return errors.New("a write to the healthy shard stalls")
	}
	return nil
}

func TestHealthyShardServesWithoutMostStorageNodes(t *testing.T) {
	selected := newTopologyScenario()
	selected.storageNodeCount = 6
	var violation error
	runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
		shard := c.getState().FindShard(c.getState().Routing.FindRoute(keys[0]).Shard)
		isolated := append(excludeMachines(c.storageNodes, c.listReplicaMachines(shard)[:2]...), c.coordinators[0])
		defer c.network.partitionMachines(isolated, excludeMachines(c.machines, isolated...))()
		// Puts succeed until one depends on a commit in the catalog.
		c.pollUntil(task, convergenceTimeout, func() bool {
			task.Sleep(time.Second)
			violation = c.checkHealthyShard(task)
			return violation != nil
		})
	})
	assert.NoError(t, violation)
}

func TestCatalogCommitsWithHalfOfTheStorageNodesInOneZone(t *testing.T) {
	selected := newTopologyScenario()
	selected.storageNodeCount, selected.hasZones = 4, true
	violation := errors.New("a commit in the catalog stalls")
	runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
		isolated := slices.DeleteFunc(slices.Clone(c.storageNodes), func(m *machine) bool { return m.Zone == c.storageNodes[0].Zone })
		assert.Len(t, isolated, len(c.storageNodes)/2)
		isolated = append(isolated, c.coordinators[2])
		defer c.network.partitionMachines(isolated, excludeMachines(c.machines, isolated...))()
		task.Sleep(recoveryTimeout)
		c.runRequestTask(c.coordinators[0].process, func(task *eventloop.Task, p *process) {
			if _, isApplied := c.executeCommand(task, p, catalogstate.ReserveRevisions{}); isApplied {
				violation = nil
			}
		})
		task.Sleep(12 * time.Second) // Exceeds the timeout of the command.
	})
	assert.NoError(t, violation)
}

// The condition of P8 holds, but "power loss with a dead node" passes this case only with acceptUnprovenDisks.
func TestTwoOfThreeNodesServeAfterAPowerLoss(t *testing.T) {
	selected := newTopologyScenario()
	selected.storageNodeCount, selected.coordinatorsHaveStorage = 0, true
	var violation error
	runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
		for _, m := range c.coordinators {
			c.killProcess(m)
			m.bootRecord.RestartMachine()
		}
		c.restartMachines(c.coordinators[1:]...)
		violation = c.checkHealthyShard(task)
		c.restartMachines(c.coordinators[0])
	})
	knownissue.ExpectFailure(t, violation, "healthy shard stalls")
}

func TestKnownIssueGatewayWithShortPausesKeepsItsClients(t *testing.T) {
	var violation error
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		defer startPauses(task, c.gateways[0], 100*time.Millisecond).Stop()
		if !c.pollUntil(task, recoveryTimeout, func() bool { return isWithdrawn(c.gateways[0]) }) {
			violation = errors.New("the throttled gateway has not withdrawn")
		}
	})
	knownissue.ExpectFailure(t, violation, "has not withdrawn")
}
