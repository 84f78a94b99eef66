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

// The survivors have not measured their round trip yet, so both campaign, and split the votes.
func TestSplitVoteOfTheLastTwoVotersIsRepeatedAtOnce(t *testing.T) {
	for _, roundTrip := range []time.Duration{500 * time.Millisecond, time.Second} {
		runOnTopology(t, func(c topology, task *eventloop.Task) {
			group := c.getState().FindShard(domain.CatalogShard)
			previous, startTime := c.findLeader(group), c.world.GetTime()
			survivors := excludeMachines(c.coordinators, previous)
			defer c.network.partitionMachines([]*machine{previous}, excludeMachines(c.machines, previous))()
			defer delayLinks(c.simulation, survivors[0], excludeMachines(c.machines, survivors[0]), roundTrip/2)()
			c.pollUntil(task, time.Minute, func() bool {
				return slices.ContainsFunc(survivors, func(m *machine) bool { return m.process.Host.FindGroup(group.ID).IsLeader() })
			})
			assert.Less(t, c.world.GetTime()-startTime, 12*roundTrip, "round trip %v", roundTrip)
		})
	}
}

// The voters are near each other, but each vote waits for a round trip to the coordinators.
func TestTransferTakesOneTermWithDistantCoordinators(t *testing.T) {
	for _, roundTrip := range []time.Duration{600 * time.Millisecond, 1200 * time.Millisecond} {
		runOnTopology(t, func(c topology, task *eventloop.Task) {
			for _, m := range c.coordinators {
				defer delayLinks(c.simulation, m, c.storageNodes, roundTrip/2)()
			}
			shard := &c.getState().Shards[1]
			for range 2 {
				task.Sleep(15 * time.Second)
				previous := c.findLeader(shard)
				term, successor := previous.process.Host.FindGroup(shard.ID).GetTerm(), excludeMachines(c.storageNodes, previous)[0]
				transferLeadership(c.simulation, shard.ID, previous, successor.ID)
				task.Sleep(10 * roundTrip)
				assert.Equal(t, successor.ID, c.findLeader(shard).ID, "round trip %v", roundTrip)
				assert.Equal(t, term+1, successor.process.Host.FindGroup(shard.ID).GetTerm(), "round trip %v", roundTrip)
			}
		})
	}
}

// The activation of a format version needs these answers.
func TestProbesReachDistantNodes(t *testing.T) {
	runOnTopology(t, func(c topology, task *eventloop.Task) {
		defer c.delayAllLinks(task, 1100*time.Millisecond)()
		answerCount := 0
		c.runRequestTask(c.coordinators[0].process, func(task *eventloop.Task, p *process) {
			answerCount = len(p.Catalog.ProbeVersions(task, listIDs(c.machines)))
		})
		task.Sleep(5 * time.Second)
		assert.Equal(t, len(c.machines), answerCount)
	})
}
