package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestRelaysDivideMemberLoad(t *testing.T) {
	const clientCount, memberCount = 300, 5
	c := newTestCluster(t, 1, memberCount)
	c.enableRelays()
	c.startMembers(1, 2, 3, 4, 5)
	requestCounts, completedCount := map[domain.NodeID]int{}, 0
	c.Filter = func(_, to domain.NodeID, _ wire.Message) bool {
		requestCounts[to]++
		return true
	}
	for id := range domain.NodeID(clientCount) {
		node := c.startNode(10+id, 0)
		node.Run(func() { node.client.Allocate(1, func(Range) { completedCount++ }) })
	}
	c.waitUntil(func() bool { return completedCount == clientCount })
	for id := range domain.NodeID(memberCount) {
		require.Less(t, requestCounts[id+1], clientCount/2, "member %d", id+1)
	}
}

func TestSilentRelayDelaysOnlyOneAllocation(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.enableRelays()
	c.startMembers(1, 2, 3)
	node := c.startNode(12, 0) // Its relay is the first member.
	previous, _ := c.allocateRevisions(node, 1)
	c.nodes[1].Pause(time.Hour)
	delayedCount := 0
	for range 20 {
		current, latency := c.allocateRevisions(node, 1)
		require.Greater(t, current, previous)
		require.LessOrEqual(t, latency, relayTimeout+hedgeDelay+4*c.MaxLatency)
		if previous = current; latency >= relayTimeout {
			delayedCount++
		}
	}
	require.Equal(t, 1, delayedCount)
}

func TestClientLeavesALostRelayForAMemberThatAnswers(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(t, seed, 6)
		c.enableRelays()
		c.startMembers(1, 2, 3, 4, 5, 6)
		node := c.startNode(12, 0) // Its relay is the first member.
		c.allocateRevisions(node, 1)
		for _, id := range []domain.NodeID{1, 4} {
			c.nodes[id].Pause(time.Hour)
			node.Run(func() { node.Loop.DeliverDisconnect(id) })
		}
		_, latency := c.allocateRevisions(node, 1)
		require.Less(t, latency, relayTimeout, "seed %d", seed)
	}
}

func TestClientKeepsItsRelayWhileAllMembersAreSlow(t *testing.T) {
	const allocationCount = 50
	c := newTestCluster(t, 1, 3)
	c.enableRelays()
	c.startMembers(1, 2, 3)
	node, sentCount := c.startNode(12, 0), 0
	c.Filter = func(from, _ domain.NodeID, _ wire.Message) bool {
		if from == 12 {
			sentCount++
		}
		return true
	}
	c.GetExtraDelay = func(_, _ domain.NodeID, _ wire.Message) time.Duration { return relayTimeout / 2 }
	for range allocationCount {
		c.allocateRevisions(node, 1)
	}
	require.Less(t, sentCount, 2*allocationCount)

	c.GetExtraDelay = nil
	for range allocationCount {
		c.allocateRevisions(node, 1)
	}
	require.Less(t, relayTimeoutFactor*node.client.quorumLatency, relayTimeout, "the timeout must return to its minimum")
}

func TestClientBehindARelayTakesItsTickFromTheLoadOfAllClients(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.enableRelays()
	c.startMembers(1, 2, 3)
	busy, quiet := c.startNode(12, 0), c.startNode(13, 0)
	for range 200 {
		c.allocateRevisions(busy, 1000)
		c.allocateRevisions(quiet, 1)
	}
	require.Equal(t, 2*quiet.Loop.Tuning.Tick.BusyInterval, quiet.Loop.GetTickInterval(), "the load exceeds MinSkippingRate")
}

// The client is too distant for its relay's timeout, and another allocation is under way.
func TestBarrierOfADistantClientTakesTwoRoundTrips(t *testing.T) {
	const clientID, roundTrip = 12, 1200 * time.Millisecond
	c := newTestCluster(t, 1, 3)
	c.enableRelays()
	c.startMembers(1, 2, 3)
	node := c.startNode(clientID, 0)
	previous, _ := c.allocateRevisions(c.startNode(13, 0), 1)
	c.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
		if from == clientID || to == clientID {
			return roundTrip / 2
		}
		return 0
	}
	node.Run(func() { node.client.Allocate(0, func(Range) {}) })
	c.RunFor(roundTrip / 4)
	var barrier domain.Revision
	startTime := c.GetTime()
	node.Run(func() { node.client.AllocateBarrier(func(revision domain.Revision) { barrier = revision }) })
	c.waitUntil(func() bool { return barrier != 0 })
	require.Greater(t, barrier, previous)
	require.Less(t, c.GetTime()-startTime, 2*roundTrip+roundTrip/10)
}
