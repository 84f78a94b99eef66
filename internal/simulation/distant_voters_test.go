package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// A TCP connection with a full congestion window delivers its messages once per round trip.
func TestDistantVotersKeepTheirLeaderWhileMessagesArriveInBursts(t *testing.T) {
	const roundTrip = 1200 * time.Millisecond
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		voters, getDelay, hasBursts := listIDs(c.storageNodes), c.world.GetExtraDelay, false
		defer func() { c.world.GetExtraDelay = getDelay }()
		c.world.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
			switch {
			case from == to || !slices.Contains(voters, from) || !slices.Contains(voters, to):
				return 0
			case hasBursts:
				return roundTrip*3/2 - c.world.GetTime()%roundTrip
			}
			return roundTrip / 2
		}
		task.Sleep(time.Minute)
		defer c.startWrites(task, c.gateways[:1], 0).timer.Stop()
		task.Sleep(5 * time.Second)
		shard := c.getState().FindShard(c.getState().Routing.FindRoute(keys[0]).Shard)
		leader := c.findLeader(shard)
		assert.NotNil(t, leader)
		hasBursts = true
		assert.False(t, c.pollUntil(task, 20*time.Second, func() bool { return c.findLeader(shard) != leader }))
	})
}

// delayAllLinks sets the round trip between any two nodes, and waits until they have measured it.
func (c topology) delayAllLinks(task *eventloop.Task, roundTrip time.Duration) (undo func()) {
	getDelay := c.world.GetExtraDelay
	c.world.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
		if from == to {
			return 0
		}
		return roundTrip / 2
	}
	task.Sleep(time.Minute)
	return func() { c.world.GetExtraDelay = getDelay }
}

func TestDistantVotersElectALeaderWithinTenRoundTrips(t *testing.T) {
	const roundTrip = time.Second
	for seed := range uint64(2) {
		runOnScenario(t, seed+1, newTopologyScenario(), func(c topology, task *eventloop.Task) {
			defer c.delayAllLinks(task, roundTrip)()
			defer c.startWrites(task, c.gateways[:1], 0).timer.Stop()
			task.Sleep(5 * time.Second)
			shard := c.getState().FindShard(c.getState().Routing.FindRoute(keys[0]).Shard)
			previous, startTime := c.findLeader(shard), c.world.GetTime()
			defer c.network.partitionMachines([]*machine{previous}, excludeMachines(c.machines, previous))()
			c.pollUntil(task, time.Minute, func() bool {
				leader := c.findLeader(shard)
				return leader != previous && leader.process.Host.FindGroup(shard.ID).IsLeader()
			})
			assert.Less(t, c.world.GetTime()-startTime, 10*roundTrip, "seed %d", seed+1)
		})
	}
}
