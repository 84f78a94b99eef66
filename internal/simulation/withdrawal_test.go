package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func isWithdrawn(m *machine) bool { return m.process.Withdrawal.IsWithdrawn() }

// startReads sends 200 reads a second through gateway, unless that has withdrawn.
func (c topology) startReads(task *eventloop.Task, gateway *machine) *eventloop.Timer {
	return task.Loop.RunEvery(5*time.Millisecond, func() {
		if !isWithdrawn(gateway) {
			c.runOnProcess(gateway.process, func() { gateway.process.Gateway.Read(drawElement(c.random, keys...), func(*wire.ReadReply, error) {}) })
		}
	})
}

func TestEquallySlowGatewaysKeepTheirClients(t *testing.T) {
	// A gateway without load that is slower than another for longer than these 3 s does withdraw.
	for name, periods := range map[string]struct{ roundTrip, slowDuration, fastDuration time.Duration }{
		"constant": {2400 * time.Millisecond, 5 * time.Second, 0},
		"varying":  {2 * time.Second, 3 * time.Second, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			result := runOnTopology(t, func(c topology, task *eventloop.Task) {
				task.RunParallel(len(c.gateways), func(task *eventloop.Task, index int) {
					for range 12 {
						undo := c.delayLinks(c.gateways[index], excludeMachines(c.machines, c.gateways[index:]...), periods.roundTrip/2)
						task.Sleep(periods.slowDuration)
						undo()
						task.Sleep(c.world.DrawDuration(periods.fastDuration, 3*periods.fastDuration))
					}
				})
			})
			assert.Zero(t, result.Counts[countWithdrawals])
		})
	}
}

// Random delays sometimes make one gateway slower than its peers for long enough to withdraw.
func TestGatewaysWithRandomDelaysNeverAllWithdraw(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		check := task.Loop.RunEvery(50*time.Millisecond, func() {
			assert.NotEmpty(t, slices.DeleteFunc(slices.Clone(c.gateways), isWithdrawn), "at %v", c.world.GetTime())
		})
		defer check.Stop()
		task.RunParallel(len(c.gateways), func(task *eventloop.Task, index int) {
			for range 600 {
				roundTrip := drawElement(c.random, 200*time.Millisecond, 2*time.Second)
				undo := c.delayLinks(c.gateways[index], excludeMachines(c.machines, c.gateways[index:]...), roundTrip/2)
				task.Sleep(500 * time.Millisecond)
				undo()
			}
		})
	})
}

func TestSlowGatewayWithdrawsOnlyWithoutLoad(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		slow := c.gateways[0]
		reads := c.startReads(task, slow)
		task.Sleep(2 * time.Second)
		defer c.delayLinks(slow, excludeMachines(c.machines, slow), time.Second)()
		task.Sleep(20 * time.Second)
		assert.Zero(t, c.result.Counts[countWithdrawals])
		reads.Stop()
		task.Sleep(recoveryTimeout)
		assert.True(t, isWithdrawn(slow))
	})
}

func TestBusyGatewayWithdrawsWhenItIsCutOff(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		defer c.startReads(task, c.gateways[0]).Stop()
		task.Sleep(2 * time.Second)
		defer c.partitionMachines(c.gateways[:1], c.coordinators)()
		task.Sleep(withdrawalTimeout)
		assert.True(t, isWithdrawn(c.gateways[0]))
	})
}

func TestLastGatewayWithdrawsOnlyAfterAnotherHasReturned(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		defer c.partitionMachines(c.gateways[:2], c.storageNodes)()
		task.Sleep(recoveryTimeout)
		defer c.partitionMachines(c.gateways[2:], c.coordinators)()
		assert.False(t, c.pollUntil(task, recoveryTimeout, func() bool {
			return !slices.ContainsFunc(c.gateways, func(m *machine) bool { return !isWithdrawn(m) })
		}), "all gateways are withdrawn")
		assert.True(t, isWithdrawn(c.gateways[2]))
	})
}
