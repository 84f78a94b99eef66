package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func isWithdrawn(m *machine) bool { return m.process.Withdrawal.IsWithdrawn() }

func TestEquallySlowGatewaysKeepTheirClients(t *testing.T) {
	// A gateway that is slower than another for longer than these 3 s does withdraw.
	for name, periods := range map[string]struct{ roundTrip, slowDuration, fastDuration time.Duration }{
		"constant": {2400 * time.Millisecond, 5 * time.Second, 0},
		"varying":  {2 * time.Second, 3 * time.Second, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			result := runOnTopology(t, func(c topology, task *eventloop.Task) {
				task.RunParallel(len(c.gateways), func(task *eventloop.Task, index int) {
					for range 12 {
						undo := delayLinks(c.simulation, c.gateways[index], excludeMachines(c.machines, c.gateways[index:]...), periods.roundTrip/2)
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

func TestRandomDelaysCauseNoWithdrawal(t *testing.T) {
	result := runOnTopology(t, func(c topology, task *eventloop.Task) {
		task.RunParallel(len(c.gateways), func(task *eventloop.Task, index int) {
			for range 600 {
				roundTrip := drawElement(c.random, 200*time.Millisecond, 2*time.Second)
				undo := delayLinks(c.simulation, c.gateways[index], excludeMachines(c.machines, c.gateways[index:]...), roundTrip/2)
				task.Sleep(500 * time.Millisecond)
				undo()
			}
		})
	})
	assert.Zero(t, result.Counts[countWithdrawals])
}

// runWithDeadShard runs body while one shard lacks a majority. The other one loses its majority with spare. The first gateway is idle.
func runWithDeadShard(t *testing.T, body func(c topology, task *eventloop.Task, spare *machine)) *Result {
	selected := newTopologyScenario()
	selected.storageNodeCount = 6
	return runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
		serving := c.listReplicaMachines(&c.getState().Shards[1])[:2]
		stopped := excludeMachines(c.storageNodes, serving...)
		for _, gateway := range c.gateways[1:] {
			defer startReads(c.simulation, task, gateway).Stop()
		}
		c.crashMachines(stopped...)
		task.Sleep(recoveryTimeout)
		body(c, task, serving[0])
		c.restartMachines(stopped...)
	})
}

func TestPausesOfAStorageNodeBesideADeadShardCauseNoWithdrawal(t *testing.T) {
	result := runWithDeadShard(t, func(c topology, task *eventloop.Task, spare *machine) {
		for _, pause := range []time.Duration{1500 * time.Millisecond, 3500 * time.Millisecond} {
			for range 8 {
				spare.process.runner.Pause(pause)
				task.Sleep(pause + c.world.DrawDuration(3*time.Second, 6*time.Second))
			}
		}
	})
	assert.Zero(t, result.Counts[countWithdrawals])
}

func TestGatewaysWithUnequalShortPausesAllKeepTheirClients(t *testing.T) {
	result := runOnTopology(t, func(c topology, task *eventloop.Task) {
		for index, m := range c.gateways {
			defer startPauses(task, m, time.Duration(60+40*index)*time.Millisecond).Stop()
		}
		task.Sleep(time.Minute)
	})
	assert.Zero(t, result.Counts[countWithdrawals])
}

func TestBusyGatewaysTakeTheClientsOfOneWithLongPauses(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		for _, m := range c.gateways[1:] {
			defer startPauses(task, m, 50*time.Millisecond).Stop()
		}
		task.Sleep(recoveryTimeout)
		defer startPauses(task, c.gateways[0], 600*time.Millisecond).Stop()
		task.Sleep(recoveryTimeout)
		assert.True(t, isWithdrawn(c.gateways[0]))
	})
}

func TestSlowGatewayWithdrawsInTimeBesideADeadShard(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 2 * time.Second, 2500 * time.Millisecond} {
		result := runWithDeadShard(t, func(c topology, task *eventloop.Task, _ *machine) {
			slow := c.gateways[1]
			defer delayLinks(c.simulation, slow, excludeMachines(c.machines, slow), roundTrip/2)()
			for range 2 {
				task.Sleep(recoveryTimeout)
				assert.True(t, isWithdrawn(slow), "round trip %v", roundTrip)
			}
		})
		assert.Equal(t, 1, result.Counts[countWithdrawals], "round trip %v", roundTrip)
	}
}

func TestRepeatedPausesOfAShardCauseNoWithdrawal(t *testing.T) {
	selected := newTopologyScenario()
	selected.storageNodeCount = 6
	for _, pause := range []time.Duration{time.Second, 1500 * time.Millisecond} {
		result := runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
			defer c.startWrites(task, c.gateways[1:], 0).timer.Stop()
			for range 30 {
				for _, m := range c.listReplicaMachines(&c.getState().Shards[1]) {
					m.process.runner.Pause(pause)
				}
				task.Sleep(pause + c.world.DrawDuration(2*time.Second, 6*time.Second))
			}
		})
		assert.Zero(t, result.Counts[countWithdrawals], "pause %v", pause)
	}
}

func TestSlowGatewayWithdrawsOnceWhateverItsLoad(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 2 * time.Second} {
		for _, readerCount := range []int{0, 3} {
			runOnTopology(t, func(c topology, task *eventloop.Task) {
				slow := c.gateways[0]
				for range readerCount {
					defer startReads(c.simulation, task, slow).Stop()
				}
				task.Sleep(2 * time.Second)
				defer delayLinks(c.simulation, slow, excludeMachines(c.machines, slow), roundTrip/2)()
				for range 6 {
					task.Sleep(recoveryTimeout)
					assert.True(t, isWithdrawn(slow), "round trip %v, %d readers", roundTrip, readerCount)
				}
				assert.Equal(t, 1, c.result.Counts[countWithdrawals])
			})
		}
	}
}

// The slow gateway needs 0.9 s to notice its slowness, which must then last for 6.5 s.
func TestSlowGatewayWithdrawsInTimeBesideGatewaysThatStalledEarlier(t *testing.T) {
	// On shared nodes, the first late replies arrive from all services at once.
	selected := newTopologyScenario()
	selected.coordinatorsHaveStorage, selected.storageNodeCount = true, 1
	for offset := time.Duration(0); offset < time.Second; offset += 260 * time.Millisecond {
		runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
			for _, gateway := range c.gateways[1:] {
				defer startReads(c.simulation, task, gateway).Stop()
			}
			undo := c.network.partitionMachines(c.gateways[1:], c.coordinators)
			task.Sleep(1500 * time.Millisecond)
			undo()
			task.Sleep(15*time.Second + offset)
			slow, startTime := c.gateways[0], c.world.GetTime()
			defer delayLinks(c.simulation, slow, excludeMachines(c.machines, slow), 1250*time.Millisecond)()
			c.clients.sendRead(slow.process, keys[0], func(*wire.ReadReply, error) {})
			c.waitUntil(task, "the slow gateway to withdraw", func() bool { return isWithdrawn(slow) })
			assert.Less(t, c.world.GetTime()-startTime, 9*time.Second)
		})
	}
}

// dropLargeMessages acts like TCP over a path that loses large packets: a large message blocks its link until
// the connection times out.
func (c topology) dropLargeMessages(targetNodes []*machine, maxBytes int) (undo func()) {
	c.world.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		isAffected := slices.ContainsFunc(targetNodes, func(m *machine) bool { return m.ID == from || m.ID == to })
		// A machine without a process refuses the dial, before the message is sent.
		if isAffected && c.getMachine(to).process != nil && c.network.blockCounts[from][to] == 0 && len(codec.Append(nil, message)) > maxBytes {
			sender, recipient := c.getMachine(from), c.getMachine(to)
			unblock := c.network.blockLinks([]*machine{sender}, []*machine{recipient})
			c.world.Schedule(4*time.Second, func() {
				unblock()
				deliverDisconnect(c.simulation, sender, recipient)
				deliverDisconnect(c.simulation, recipient, sender)
			})
		}
		return c.network.filterMessage(from, to, message)
	}
	return func() { c.world.Filter = c.network.filterMessage }
}

func TestGatewayThatLosesLargeMessagesStaysWithdrawn(t *testing.T) {
	checkWithdrawalUnderLargeMessageLoss(t, 1400, 2000)
}

func TestGatewayThatLosesJumboFramesStaysWithdrawn(t *testing.T) {
	checkWithdrawalUnderLargeMessageLoss(t, 8900, 10000)
}

func checkWithdrawalUnderLargeMessageLoss(t *testing.T, maxMessageBytes, valueBytes int) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		targetNode := c.gateways[0]
		defer c.startWrites(task, c.gateways[:1], valueBytes).timer.Stop()
		undo := c.dropLargeMessages([]*machine{targetNode}, maxMessageBytes)
		task.Sleep(2 * recoveryTimeout)
		assert.False(t, c.pollUntil(task, 3*time.Minute, func() bool { return !isWithdrawn(targetNode) }), "at %v", c.world.GetTime())
		undo()
		assert.True(t, c.pollUntil(task, recoveryTimeout, func() bool { return !isWithdrawn(targetNode) }))
	})
}

func TestBusyGatewayWithdrawsWhenItIsCutOff(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		defer startReads(c.simulation, task, c.gateways[0]).Stop()
		task.Sleep(2 * time.Second)
		defer c.network.partitionMachines(c.gateways[:1], c.coordinators)()
		task.Sleep(withdrawalTimeout)
		assert.True(t, isWithdrawn(c.gateways[0]))
	})
}

func TestLastGatewayWithdrawsOnlyAfterAnotherHasReturned(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		defer c.network.partitionMachines(c.gateways[:2], c.storageNodes)()
		task.Sleep(recoveryTimeout)
		defer c.network.partitionMachines(c.gateways[2:], c.coordinators)()
		assert.False(t, c.pollUntil(task, recoveryTimeout, func() bool {
			return !slices.ContainsFunc(c.gateways, func(m *machine) bool { return !isWithdrawn(m) })
		}), "all gateways are withdrawn")
		assert.True(t, isWithdrawn(c.gateways[2]))
	})
}

// A client may list no other gateway than the one that was cut off.
func TestGatewayReturnsInTimeAfterEachCut(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		targetNode := c.gateways[0]
		for cutCount := 1; cutCount <= 6; cutCount++ {
			undo := c.network.partitionMachines(c.gateways[:1], excludeMachines(c.machines, targetNode))
			task.Sleep(withdrawalTimeout)
			assert.True(t, isWithdrawn(targetNode), "cut %d", cutCount)
			undo()
			assert.True(t, c.pollUntil(task, 8*time.Second, func() bool { return !isWithdrawn(targetNode) }), "cut %d", cutCount)
			task.Sleep(20 * time.Second)
		}
	})
}

func TestGatewayInACrashLoopGetsNoClientsWhileAnotherIsHealthy(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		targetNode := c.gateways[0]
		becomesReadyAfterCrash := func() bool {
			const uptime = 4 * time.Second
			c.crashMachines(targetNode)
			c.restartMachines(targetNode)
			crashTime := c.world.GetTime() + uptime
			defer func() { task.Sleep(crashTime - c.world.GetTime()) }()
			return c.pollUntil(task, uptime, func() bool { return targetNode.process.CheckReadiness() == nil })
		}
		for crashCount := 1; crashCount <= 8; crashCount++ {
			assert.Equal(t, crashCount <= 4, becomesReadyAfterCrash(), "crash %d", crashCount)
		}
		assert.True(t, c.pollUntil(task, 3*time.Second, func() bool { return targetNode.process.CheckReadiness() == nil }), "after the crash loop")
		c.crashMachines(c.gateways[1:]...)
		assert.True(t, becomesReadyAfterCrash(), "the last gateway")
		c.restartMachines(c.gateways[1:]...)
	})
}

// startPauses lets m run for 30 ms after each pause.
func startPauses(task *eventloop.Task, m *machine, pause time.Duration) *eventloop.Timer {
	return task.Loop.RunEvery(pause+30*time.Millisecond, func() { m.process.runner.Pause(pause) })
}

func TestThrottledGatewayWithdrawsOnce(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 1500 * time.Millisecond} {
		result := runOnTopology(t, func(c topology, task *eventloop.Task) {
			throttled := c.gateways[0]
			pauses := startPauses(task, throttled, pause)
			for range 6 {
				task.Sleep(recoveryTimeout)
				assert.True(t, isWithdrawn(throttled), "pauses of %v", pause)
			}
			pauses.Stop()
			task.Sleep(recoveryTimeout)
			assert.False(t, isWithdrawn(throttled), "after pauses of %v", pause)
		})
		assert.Equal(t, 1, result.Counts[countWithdrawals], "pauses of %v", pause)
	}
}

func TestSinglePausesAndEqualThrottlingCauseNoWithdrawal(t *testing.T) {
	result := runOnTopology(t, func(c topology, task *eventloop.Task) {
		for range 8 {
			c.gateways[0].process.runner.Pause(600 * time.Millisecond)
			task.Sleep(2 * time.Second)
		}
		c.gateways[0].process.runner.Pause(recoveryTimeout)
		task.Sleep(2 * recoveryTimeout)
		for _, m := range c.gateways {
			defer startPauses(task, m, 600*time.Millisecond).Stop()
			task.Sleep(200 * time.Millisecond)
		}
		task.Sleep(time.Minute)
	})
	assert.Zero(t, result.Counts[countWithdrawals])
}

func TestSlowGatewayWithdrawsInTimeAfterAllWereSlowRepeatedly(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		for range 6 {
			task.Sleep(3 * time.Second)
			undo := c.network.partitionMachines(c.gateways, c.coordinators)
			task.Sleep(2200 * time.Millisecond)
			undo()
		}
		assert.Zero(t, c.result.Counts[countWithdrawals])
		task.Sleep(time.Second)
		slow := c.gateways[0]
		defer startReads(c.simulation, task, slow).Stop()
		defer delayLinks(c.simulation, slow, excludeMachines(c.machines, slow), time.Second)()
		task.Sleep(recoveryTimeout)
		assert.True(t, isWithdrawn(slow))
	})
}

func TestGatewayWithMarginalLinksToTheCoordinatorsSettles(t *testing.T) {
	selected := newTopologyScenario()
	selected.coordinatorCount, selected.tuning.Sequencer.MinRelayClientCount = 5, 1
	runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
		marginal := c.gateways[0]
		defer c.startWrites(task, c.gateways, 0).timer.Stop()
		defer startReads(c.simulation, task, marginal).Stop()
		defer delayLinks(c.simulation, c.coordinators[4], c.coordinators[:4], 1500*time.Millisecond)()
		defer c.network.partitionMachines(c.coordinators[4:], c.storageNodes)()
		defer delayLinks(c.simulation, marginal, c.coordinators[1:2], 474*time.Millisecond)()
		defer c.network.blockLinks(c.gateways[:1], c.coordinators[3:4])()
		defer delayLinks(c.simulation, marginal, c.coordinators[4:], 220*time.Millisecond)()
		task.Sleep(settleTimeout)
		expectedCount := c.result.Counts[countWithdrawals]
		assert.False(t, c.pollUntil(task, settledDuration, func() bool { return c.result.Counts[countWithdrawals] > expectedCount }))
	})
}

// Its allocations take up to three round trips beside those of other nodes, and long polls leave its links silent for two.
func TestGatewayBelowTheLimitForSlownessNeverWithdraws(t *testing.T) {
	selected := newTopologyScenario()
	selected.tuning.Sequencer.MinRelayClientCount = 1
	for _, roundTrip := range []time.Duration{440 * time.Millisecond, 720 * time.Millisecond} {
		result := runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
			distant := c.gateways[0]
			defer c.startWrites(task, c.gateways[1:], 10).timer.Stop()
			defer delayLinks(c.simulation, distant, excludeMachines(c.machines, distant), roundTrip/2)()
			for range 100 {
				c.clients.sendRead(distant.process, keys[0], func(*wire.ReadReply, error) {})
				for _, m := range c.storageNodes {
					distant.process.Shards.Suspect(m.ID)
				}
				task.Sleep(c.world.DrawDuration(0, 3*time.Second))
			}
		})
		assert.Zero(t, result.Counts[countWithdrawals], "round trip %v", roundTrip)
	}
}
