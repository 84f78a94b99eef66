package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestIdleReadReportsLastWrite(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(t, seed, 3)
		c.startMembers(1, 2)
		writer, reader := c.startNode(10, 0), c.startNode(11, 0)
		expected, _ := c.allocateRevisions(reader, 0)
		require.Positive(t, expected)
		for step := range 20 {
			if step == int(seed%4) {
				c.startMembers(3)
				c.allocateRevisions(reader, 0) // The reply ends the reader's suspicion of member 3.
				c.RunFor(time.Millisecond)
			}
			for range 3 {
				current, _ := c.allocateRevisions(reader, 0)
				require.Equal(t, expected, current, "seed %d, step %d", seed, step)
			}
			written, _ := c.allocateRevisions(writer, 1+step%3)
			require.Greater(t, written, expected)
			expected = written
		}
		require.Less(t, expected, domain.Revision(1000), "a first start must not jump to the ceiling")
	}
}

func TestShortStallsDoNotMoveIdleReads(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1, 2, 3)
	writer, reader, jumpCount := c.startNode(10, 0), c.startNode(11, 0), 0
	for range 1000 {
		written, _ := c.allocateRevisions(writer, 1)
		c.nodes[1+c.Random.IntN(3)].Pause(c.DrawDuration(0, 15*time.Millisecond))
		if current, _ := c.allocateRevisions(reader, 0); current != written {
			jumpCount++
		}
		c.RunFor(15 * time.Millisecond)
	}
	require.Zero(t, jumpCount)
}

func TestWaitingCallerShortensIdleHedgeDelay(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1, 2, 3)
	node := c.startNode(10, 0)
	c.allocateRevisions(node, 1)
	c.nodes[1].Pause(time.Hour)
	node.Run(func() { node.client.Allocate(0, func(Range) {}) })
	c.RunFor(2 * time.Millisecond)
	require.True(t, node.client.collecting.hasIdleHedgeDelay)
	_, latency := c.allocateRevisions(node, 1)
	require.LessOrEqual(t, latency, hedgeDelay+4*c.MaxLatency)
}

func TestBusyAllocationCompletesOnLateOfferWithoutWriteBack(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1, 2, 3)
	node, writeBackCount := c.startNode(10, 0), 0
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		if request, ok := message.(*allocateRequest); ok && request.Count == 0 {
			writeBackCount++
			return false
		}
		return true
	}
	c.nodes[1].Pause(hedgeDelay - time.Millisecond)
	last, _ := c.allocateRevisions(node, minBusyCount)
	require.Positive(t, writeBackCount, "the hedge must precede the late offer")
	require.Equal(t, domain.Revision(33), last, "the median of the offers 32, 33 and 34")
}

func TestConcurrentCallersShareOneAllocation(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1, 2, 3)
	node, messageCount := c.startNode(10, 0), 0
	c.Filter = func(_, _ domain.NodeID, _ wire.Message) bool {
		messageCount++
		return true
	}
	var results []Range
	node.Run(func() {
		for _, count := range []int{2, 0, 1} {
			node.client.Allocate(count, func(result Range) { results = append(results, result) })
		}
	})
	c.RunFor(time.Second)
	require.Equal(t, 6, messageCount)
	// Above the base 1, the members offer ranges from 8, 9 and 10. The median is chosen.
	require.Equal(t, []domain.Revision{9, 17, 25}, []domain.Revision{results[0].GetRevision(0), results[0].GetRevision(1), results[2].GetRevision(0)})
	require.Equal(t, domain.Revision(25), results[1].Last)
	require.Equal(t, domain.Revision(25), node.client.GetKnownRevision())
}

func TestFailedMemberDelaysOnlyOneAllocation(t *testing.T) {
	for name, inject := range map[string]func(*testCluster){
		"crash": func(c *testCluster) { c.nodes[2].Crash() },
		"pause": func(c *testCluster) { c.nodes[2].Pause(time.Hour) },
		"slow": func(c *testCluster) {
			c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
				if from == 2 {
					recipient := c.nodes[to]
					c.Schedule(20*time.Millisecond, func() { recipient.Run(func() { recipient.Loop.Deliver(from, wire.Envelope{Message: message}) }) })
				}
				return from != 2
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3)
			c.startMembers(1, 2, 3)
			node := c.startNode(10, 0)
			inject(c)
			twoRoundTrips, delayedCount := 4*c.MaxLatency, 0
			for range 100 {
				_, latency := c.allocateRevisions(node, 1)
				require.LessOrEqual(t, latency, hedgeDelay+twoRoundTrips)
				if latency > twoRoundTrips {
					delayedCount++
				}
			}
			require.LessOrEqual(t, delayedCount, 1)
		})
	}
}

func TestAllocationTakesOneRoundTripWithAnyMemberCount(t *testing.T) {
	for memberCount := 1; memberCount <= 6; memberCount++ {
		c := newTestCluster(t, 1, memberCount)
		for id := range domain.NodeID(memberCount) {
			c.startMembers(id + 1)
		}
		node, messageCount := c.startNode(10, 0), 0
		c.Filter = func(_, _ domain.NodeID, _ wire.Message) bool {
			messageCount++
			return true
		}
		written, _ := c.allocateRevisions(node, 1)
		current, _ := c.allocateRevisions(node, 0)
		c.RunFor(time.Second)
		require.Equal(t, written, current, "%d members", memberCount)
		require.Equal(t, 4*memberCount, messageCount, "%d members", memberCount)
	}
}

func TestHalfOfTheMembersCanChooseButNotComplete(t *testing.T) {
	c := newTestCluster(t, 1, 6)
	c.startMembers(4, 5, 6)
	node := c.startNode(10, 0)
	var last domain.Revision
	node.Run(func() { node.client.Allocate(1, func(result Range) { last = result.Last }) })
	c.RunFor(time.Second)
	require.Zero(t, last)
	c.startMembers(1)
	c.waitUntil(func() bool { return last != 0 })
	require.Equal(t, last, c.nodes[1].member.counter)
}

func TestWriteBackFollowsEachLowOffer(t *testing.T) {
	c := newTestCluster(t, 1, 6)
	node := c.startNode(10, 0)
	var recipients []domain.NodeID
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		if request, ok := message.(*allocateRequest); ok && request.Count == 0 {
			recipients = append(recipients, to)
		}
		return false
	}
	var last domain.Revision
	node.Run(func() {
		node.client.suspectMember(6)
		node.client.Allocate(minBusyCount, func(result Range) { last = result.Last })
	})
	reply := func(from domain.NodeID, count int64, counter domain.Revision) {
		message := &allocateReply{Epoch: 1, Allocation: node.client.lastAllocationID, Count: count, Counter: counter}
		node.Run(func() { node.Loop.Deliver(from, wire.Envelope{Message: message}) })
	}
	reply(2, minBusyCount, 33)
	reply(3, minBusyCount, 34)
	reply(4, minBusyCount, 35)
	require.Equal(t, []domain.NodeID{2, 3}, recipients, "a suspected member makes the hedge delay useless")
	reply(1, minBusyCount, 32)
	require.Equal(t, []domain.NodeID{2, 3, 1}, recipients)
	reply(2, 0, 35)
	require.Zero(t, last)
	reply(1, 0, 35)
	require.Equal(t, domain.Revision(34), last)
}

func TestCallsShareOneAllocationWithoutAMajority(t *testing.T) {
	c := newTestCluster(t, 1, 6)
	c.startMembers(1, 2, 3)
	node, completedCount := c.startNode(10, 0), 0
	for range 100 {
		node.Run(func() { node.client.Allocate(minBusyCount, func(Range) { completedCount++ }) })
		c.RunFor(10 * time.Millisecond)
	}
	require.Len(t, node.client.active, 1)
	c.startMembers(4)
	c.waitUntil(func() bool { return completedCount == 100 })
}

func TestMinorityCannotAllocate(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1)
	node, isDone := c.startNode(10, 0), false
	node.Run(func() { node.client.Allocate(0, func(Range) { isDone = true }) })
	c.RunFor(5 * time.Second)
	require.False(t, isDone)
	c.startMembers(2)
	c.waitUntil(func() bool { return isDone })
}

func TestAdvanceWaitsForCeiling(t *testing.T) {
	const floor = 1 << 40
	c := newTestCluster(t, 1, 3)
	c.startMembers(1, 2, 3)
	node, isDone := c.startNode(10, 0), false
	node.Run(func() { node.client.Advance(floor, func() { isDone = true }) })
	c.RunFor(time.Second)
	current, _ := c.allocateRevisions(node, 1)
	require.Less(t, current, cluster.CeilingStep)
	require.False(t, isDone)

	c.changeState(func(state *cluster.State) { state.Sequencer.Ceiling = floor })
	c.waitUntil(func() bool { return isDone })
	current, _ = c.allocateRevisions(c.startNode(11, 0), 1)
	require.Greater(t, current, domain.Revision(floor))
}

func TestEpochChangeNeedsMajorityOfOriginalDisks(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1, 2, 3)
	c.startEpochChanges(10)
	c.nodes[2].Crash()
	c.startNode(1, 2)
	c.setReplica(0, 1, 2)
	c.RunFor(5 * time.Second)
	require.True(t, c.state.Sequencer.IsSealed)

	c.startNode(2, 1)
	c.waitUntil(c.nodes[1].member.IsServing)
	require.Equal(t, uint64(2), c.state.Sequencer.Epoch)
}

func TestOldEpochCannotCompleteAfterNewOne(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1, 2, 3)
	stale := c.startNode(10, 0)
	// These nodes receive no further state from the catalog.
	c.nodes[1], c.nodes[2], c.nodes[3], c.nodes[10] = nil, nil, nil, nil
	for index := range 3 {
		c.setReplica(index, c.startNode(domain.NodeID(4+index), 1).Loop.ID, 1)
	}
	c.startEpochChanges(20)
	c.waitUntil(c.nodes[4].member.IsServing)
	written, _ := c.allocateRevisions(c.startNode(11, 0), 1)

	var current domain.Revision
	stale.Run(func() { stale.client.Allocate(0, func(result Range) { current = result.Last }) })
	c.RunFor(time.Second)
	require.Zero(t, current)
	stale.Run(func() { stale.view.Publish(c.state) })
	c.waitUntil(func() bool { return current != 0 })
	require.Equal(t, written, current)
}

func TestRepliesOfDifferentEpochsDoNotCombine(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	node := c.startNode(10, 0)
	var current domain.Revision
	node.Run(func() { node.client.Allocate(0, func(result Range) { current = result.Last }) })
	deliver := func(from domain.NodeID, message wire.Message) {
		node.Run(func() { node.Loop.Deliver(from, wire.Envelope{Message: message}) })
	}
	id := node.client.lastAllocationID
	deliver(1, &allocateReply{Epoch: 1, Allocation: id, Counter: 50})
	deliver(2, &allocateRefusal{Epoch: 2, Members: []domain.NodeID{1, 2, 4}})
	deliver(1, &allocateReply{Epoch: 1, Allocation: id, Counter: 50})
	deliver(2, &allocateReply{Epoch: 2, Allocation: id, Counter: 50})
	require.Zero(t, current)
	deliver(4, &allocateReply{Epoch: 2, Allocation: id, Counter: 50})
	require.Equal(t, domain.Revision(50), current)
}

func TestTickBoundsMemberLoad(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1, 2, 3)
	for id := range domain.NodeID(100) {
		node := c.startNode(10+id, 0)
		var allocateNext func(Range)
		allocateNext = func(Range) { node.client.Allocate(1, allocateNext) }
		c.Schedule(900*time.Millisecond, func() { node.Run(func() { allocateNext(Range{}) }) })
	}
	c.RunFor(1100 * time.Millisecond)
	requestCount := 0
	c.Filter = func(_, to domain.NodeID, _ wire.Message) bool {
		if to == 1 {
			requestCount++
		}
		return true
	}
	c.RunFor(100 * time.Millisecond)
	for range 10 {
		require.InDelta(t, 3000, requestCount, 2000)
		requestCount = 0
		c.RunFor(100 * time.Millisecond)
	}
}

func TestTickIntervalFollowsTheConcurrency(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1, 2, 3)
	node := c.startNode(10, 0)
	allocateFor := func(duration time.Duration, count int) (maxInterval time.Duration) {
		for endTime := c.GetTime() + duration; c.GetTime() < endTime; {
			c.allocateRevisions(node, count)
			maxInterval = max(maxInterval, node.Loop.GetTickInterval())
		}
		return maxInterval
	}
	require.Zero(t, allocateFor(time.Second, 1))
	node.Pause(300 * time.Millisecond)
	require.Zero(t, allocateFor(time.Second, 1))
	busyInterval := 2 * node.Loop.Tuning.Tick.BusyInterval // The load exceeds MinSkippingRate.
	require.Equal(t, busyInterval, allocateFor(loadWindow/2, 1000), "after a step in the load")
	require.Equal(t, busyInterval, allocateFor(time.Second, 1000))
	c.RunFor(tickLifetime)
	require.Zero(t, node.Loop.GetTickInterval())
	require.Zero(t, allocateFor(time.Second, 1))
}

// orderChecker verifies uniqueness and real-time order while results arrive.
type orderChecker struct {
	highest        domain.Revision
	issued         map[domain.Revision]bool
	completedCount int
	violation      error
}

func (k *orderChecker) startCaller(c *testCluster, node *testNode) {
	count, floor := c.Random.IntN(4), k.highest
	if c.Random.IntN(50) == 0 {
		count = int(cluster.CeilingStep / stride / 4) // drives the counters to the ceiling
	}
	node.client.Allocate(count, func(result Range) {
		if result.Last < floor || (count > 0 && result.GetRevision(0) <= floor) || result.Last > c.state.Sequencer.Ceiling {
			k.violation = fmt.Errorf("%d revisions up to %d follow %d; ceiling %d", count, result.Last, floor, c.state.Sequencer.Ceiling)
		}
		for index := max(count-4, 0); index < count; index++ {
			if k.issued[result.GetRevision(index)] {
				k.violation = fmt.Errorf("revision %d was issued twice", result.GetRevision(index))
			}
			k.issued[result.GetRevision(index)] = true
		}
		k.highest, k.completedCount = max(k.highest, result.Last), k.completedCount+1
		node.Loop.RunAfter(c.DrawDuration(0, 10*time.Millisecond), func() { k.startCaller(c, node) })
	})
}

func TestFaultsKeepRevisionsUniqueAndOrdered(t *testing.T) {
	for seed := range uint64(80) {
		memberCount := []int{3, 5, 3, 4, 3, 1}[seed%6]
		if seed >= 60 {
			memberCount = []int{6, 6, 6, 2}[seed%4]
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runFaultScenario(t, seed, memberCount, false) })
		t.Run(fmt.Sprint(seed, "-relayed"), func(t *testing.T) { runFaultScenario(t, seed, memberCount, true) })
	}
}

func runFaultScenario(t *testing.T, seed uint64, memberCount int, usesRelays bool) {
	c := newTestCluster(t, seed, memberCount)
	if usesRelays {
		c.enableRelays()
	}
	c.LossRate, c.DuplicationRate, c.DelayRate, c.MaxDelay = 0.1, 0.1, 0.1, 30*time.Millisecond
	c.catalogDelay, c.replyLossRate = 20*time.Millisecond, 0.2
	for id := range domain.NodeID(9) {
		c.startNode(id+1, 1)
	}
	c.startEpochChanges(20)
	c.startEpochChanges(21)
	checker := &orderChecker{issued: map[domain.Revision]bool{}}
	startClient := func(id domain.NodeID) {
		node := c.startNode(id, 0)
		node.Run(func() {
			checker.startCaller(c, node)
			checker.startCaller(c, node)
		})
	}
	for id := range domain.NodeID(4) {
		startClient(10 + id)
	}
	for range 30 {
		c.RunFor(c.DrawDuration(0, 150*time.Millisecond))
		replicas := c.state.Shards[0].Replicas
		index := c.Random.IntN(memberCount)
		switch id := replicas[index].ID.GetNode(); c.Random.IntN(6) {
		case 0:
			c.startNode(id, 1)
		case 1:
			c.nodes[id].Pause(c.DrawDuration(0, 300*time.Millisecond))
		case 2:
			startClient(10 + domain.NodeID(c.Random.IntN(4)))
		case 3:
			// One member cannot reach the nodes that change epochs, or half of the clients.
			parity := domain.NodeID(c.Random.IntN(2))
			c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return to != id || (from < 20 && from%2 == parity) }
		case 4:
			c.Filter = nil
		case 5:
			next := domain.NodeID(1 + c.Random.IntN(9))
			if !slices.ContainsFunc(replicas, func(r cluster.Replica) bool { return r.ID.GetNode() == next }) {
				c.setReplica(index, next, 1)
			}
		}
	}
	c.Filter = nil
	expectedCount := checker.completedCount + 200
	c.waitUntil(func() bool { return checker.completedCount >= expectedCount })
	require.NoError(t, checker.violation)
}

func BenchmarkAllocation(b *testing.B) {
	c := newTestCluster(b, 1, 3)
	c.startMembers(1, 2, 3)
	node := c.startNode(10, 0)
	b.ReportAllocs()
	for b.Loop() {
		c.allocateRevisions(node, 10)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(codec.Append(nil, &wire.Envelope{Message: &allocateRequest{Epoch: 1, Floor: 5, Count: 2}}))
	f.Add(codec.Append(nil, &wire.Envelope{Message: &allocateRefusal{Epoch: 2, Members: []domain.NodeID{1, 2}}}))
	f.Add(codec.Append(nil, &wire.Envelope{Message: &relayRequest{Count: 2}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var envelope wire.Envelope
		if codec.Decode(data, &envelope) != nil {
			return
		}
		c := newTestCluster(t, 1, 3)
		c.startMembers(1)
		node := c.nodes[1]
		node.Run(func() { node.Loop.Deliver(2, envelope) })
		require.Positive(t, node.member.counter)
		require.LessOrEqual(t, node.member.counter, c.state.Sequencer.Ceiling)
	})
}
