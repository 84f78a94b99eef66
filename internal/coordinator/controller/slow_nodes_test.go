package controller_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// slowdowns set the delay of one resource of every node to the current result of getDelay.
var slowdowns = map[cluster.Resource]func(c *testCluster, getDelay func(domain.NodeID) time.Duration){
	cluster.ResourceNetwork: func(c *testCluster, getDelay func(domain.NodeID) time.Duration) {
		c.GetExtraDelay = func(from, _ domain.NodeID, _ wire.Message) time.Duration { return getDelay(from) }
	},
	cluster.ResourceDisk: func(c *testCluster, getDelay func(domain.NodeID) time.Duration) {
		for id, process := range c.processes {
			process.MaxDiskDelay = 2 * getDelay(id)
		}
	},
	cluster.ResourceCPU: func(c *testCluster, getDelay func(domain.NodeID) time.Duration) {
		for id, process := range c.processes {
			process.Pause(2 * getDelay(id))
		}
	},
}

// startSlowCluster returns a cluster under load, in which resource is slow on the nodes that isSlow selects.
// Its balancer is off, so every change of leader is a reaction to that.
func startSlowCluster(t *testing.T, resource cluster.Resource, isSlow func(domain.NodeID) bool) *testCluster {
	c := newCluster(t, 6, 3)
	c.options.Settings.IsBalancerEnabled = false
	c.startAllNodes()
	var repeat func()
	repeat = func() {
		slowdowns[resource](c, func(id domain.NodeID) time.Duration {
			if id != gatewayID && isSlow(id) {
				return 40 * time.Millisecond
			}
			return 0
		})
		if process := c.processes[gatewayID]; process != nil {
			process.Run(func() {
				c.nodes[gatewayID].Shards.Write(wire.Write{Key: podKey, Mutation: wire.MutationPut}, func(*wire.WriteReply) {})
			})
			c.Schedule(100*time.Millisecond, repeat)
		}
	}
	c.Schedule(0, repeat)
	return c
}

func (c *testCluster) listLedShards(node domain.NodeID) (shards []domain.ShardID) {
	for _, group := range c.nodes[node].Host.ListGroups() {
		if group.IsLeader() {
			shards = append(shards, group.Shard)
		}
	}
	return shards
}

// countElections returns the number of terms that the shards start during action.
func (c *testCluster) countElections(action func()) (count int) {
	for _, group := range c.nodes[firstStorageID].Host.ListGroups() {
		before := group.GetTerm()
		defer func() { count += int(group.GetTerm() - before) }()
	}
	action()
	return 0
}

func TestSlowNodeLosesItsLeadershipsAndRegainsThem(t *testing.T) {
	for resource := range slowdowns {
		t.Run(string(resource), func(t *testing.T) {
			var slowNode domain.NodeID
			c := startSlowCluster(t, resource, func(id domain.NodeID) bool { return id == slowNode })
			led := c.listLedShards(firstStorageID)
			require.NotEmpty(t, led)
			require.Equal(t, 2*len(led), c.countElections(func() {
				slowNode = firstStorageID
				c.RunFor(5 * time.Second)
				require.Empty(t, c.listLedShards(firstStorageID))
				c.RunFor(30 * time.Second)
				require.NotNil(t, c.findProblem(fmt.Sprintf("node %d has a slow %s", slowNode, resource)))
				slowNode = 0
				c.RunFor(10 * time.Second)
			}))
			require.Equal(t, led, c.listLedShards(firstStorageID))
			require.Empty(t, c.GetStatus().Problems)
		})
	}
}

func TestColdNodesAreNotComparedWithOthers(t *testing.T) {
	for _, isLeaderCold := range []bool{true, false} {
		var slowNode domain.NodeID
		c := startSlowCluster(t, cluster.ResourceCPU, func(id domain.NodeID) bool { return id == slowNode })
		c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
			if field := reflect.ValueOf(message).Elem().FieldByName("Report"); field.IsValid() && from >= firstStorageID {
				field.Addr().Interface().(*catalog.Report).IsCold = (from == firstStorageID) == isLeaderCold
			}
			return true
		}
		require.Zero(t, c.countElections(func() {
			slowNode = firstStorageID
			c.RunFor(5 * time.Second)
		}), "isLeaderCold is %v", isLeaderCold)
		c.Filter = nil
		c.waitUntil("the slow node leads no shard", func() bool { return len(c.listLedShards(firstStorageID)) == 0 })
	}
}

func TestColdNodeWithASlowDiskLosesItsLeaderships(t *testing.T) {
	var slowNode domain.NodeID
	c := startSlowCluster(t, cluster.ResourceDisk, func(id domain.NodeID) bool { return id == slowNode })
	c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
		if field := reflect.ValueOf(message).Elem().FieldByName("Report"); field.IsValid() && from >= firstStorageID {
			field.Addr().Interface().(*catalog.Report).IsCold = true
		}
		return true
	}
	require.NotEmpty(t, c.listLedShards(firstStorageID))
	slowNode = firstStorageID
	c.RunFor(5 * time.Second)
	require.Empty(t, c.listLedShards(firstStorageID))
}

func TestSlowCatalogLeaderTransfers(t *testing.T) {
	var slowNode domain.NodeID
	c := startSlowCluster(t, cluster.ResourceNetwork, func(id domain.NodeID) bool { return id == slowNode })
	slowNode = c.GetStatus().Catalog.Leader
	c.RunFor(5 * time.Second)
	require.Empty(t, c.listLedShards(slowNode))
}

func TestUniformSlownessAndNoiseCauseNoElection(t *testing.T) {
	for resource := range slowdowns {
		t.Run(string(resource), func(t *testing.T) {
			isSlow := func(domain.NodeID) bool { return true }
			c := startSlowCluster(t, resource, func(id domain.NodeID) bool { return isSlow(id) })
			require.Zero(t, c.countElections(func() {
				c.RunFor(20 * time.Second)
				isSlow = func(id domain.NodeID) bool { return domain.NodeID(c.GetTime()/(500*time.Millisecond))%8 == id }
				c.RunFor(40 * time.Second)
			}))
		})
	}
}

func TestNodeThatIsSlowOnlyAsLeaderIsRetriedEverMoreRarely(t *testing.T) {
	var c *testCluster
	c = startSlowCluster(t, cluster.ResourceCPU, func(id domain.NodeID) bool { return id == firstStorageID && len(c.listLedShards(id)) > 0 })
	ledCount := len(c.listLedShards(firstStorageID))
	// The node recovers after 5 and after 20 seconds, and then needs 80.
	require.Equal(t, 5*ledCount, c.countElections(func() { c.RunFor(110 * time.Second) }))
}

func TestQueueingOfSomeMessagesIsNoSlowNetwork(t *testing.T) {
	c := startSlowCluster(t, cluster.ResourceCPU, func(domain.NodeID) bool { return false })
	// The connections of a node under load have a queue for half of the time.
	c.GetExtraDelay = func(from, _ domain.NodeID, _ wire.Message) time.Duration {
		if from != firstStorageID {
			return 0
		}
		return max(180*time.Millisecond-c.GetTime()%(360*time.Millisecond), 0)
	}
	require.Zero(t, c.countElections(func() { c.RunFor(2 * time.Minute) }))
}

func TestVeryDistantNodeLosesItsLeaderships(t *testing.T) {
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 800 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			c := startSlowCluster(t, cluster.ResourceCPU, func(domain.NodeID) bool { return false })
			slowNode := c.GetStatus().Shards[c.nodes[gatewayID].View.GetState().Routing.FindRoute(podKey).Shard-1].Leader
			// The delay rises gradually, because the silence of a sudden one would cause an election.
			startTime := c.GetTime()
			c.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
				if (from == slowNode) == (to == slowNode) {
					return 0
				}
				return min((c.GetTime()-startTime)/2, roundTrip/2)
			}
			require.True(t, c.RunUntil(5*time.Second+10*roundTrip, func() bool { return len(c.listLedShards(slowNode)) == 0 }))
		})
	}
}

func TestAllocationsDoNotWaitForASlowCoordinator(t *testing.T) {
	for name, minRelayClientCount := range map[string]int{"direct": 1000, "relayed": 1} {
		for slowNode := domain.NodeID(gatewayID + 1); slowNode < firstStorageID; slowNode++ {
			t.Run(fmt.Sprint(name, "/node=", slowNode), func(t *testing.T) {
				c := startSlowCluster(t, cluster.ResourceCPU, func(id domain.NodeID) bool { return id == slowNode })
				client := c.nodes[gatewayID]
				client.Loop.Tuning.Sequencer.MinRelayClientCount = minRelayClientCount
				c.waitUntil("the node is slow", func() bool { return client.View.GetState().IsSlowNode(slowNode) })
				// A relayed allocation takes up to six messages in sequence, which must stay well below the limit.
				c.MaxLatency = 200 * time.Microsecond
				var maxLatency time.Duration
				for range 1000 {
					// Concurrent allocations make the members' offers differ.
					c.processes[firstStorageID].Run(func() { c.nodes[firstStorageID].Sequencer.Allocate(1, func(sequencer.Range) {}) })
					startTime := c.GetTime()
					c.processes[gatewayID].Run(func() {
						client.Sequencer.Allocate(1, func(sequencer.Range) { maxLatency = max(maxLatency, c.GetTime()-startTime) })
					})
					c.RunFor(3 * time.Millisecond)
				}
				require.Less(t, maxLatency, 1600*time.Microsecond)
			})
		}
	}
}

func TestNodeThatIsFarFromTheCoordinatorsLosesItsLeaderships(t *testing.T) {
	for _, distantCount := range []domain.NodeID{1, 2} {
		c := startSlowCluster(t, cluster.ResourceCPU, func(domain.NodeID) bool { return false })
		c.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
			if from == firstStorageID && to > gatewayID && to <= gatewayID+distantCount {
				return 600 * time.Millisecond
			}
			return 0
		}
		expectedCount := int(distantCount-1) * len(c.listLedShards(firstStorageID))
		require.Equal(t, expectedCount, c.countElections(func() { c.RunFor(10 * time.Second) }))
		require.Zero(t, c.countElections(func() { c.RunFor(30 * time.Second) }))
	}
}

func TestLargeValuesExplainLatencyInProportionToTheirRate(t *testing.T) {
	for bytesPerSecond, keepsLeaderships := range map[int64]bool{100 << 10: false, 20 << 20: true} {
		var c *testCluster
		c = startSlowCluster(t, cluster.ResourceDisk, func(id domain.NodeID) bool {
			if id == firstStorageID {
				c.nodes[id].Loop.ValueVerifier.LargeValueBytes.Add(bytesPerSecond / 10)
			}
			return id == firstStorageID
		})
		require.Equal(t, keepsLeaderships, c.countElections(func() { c.RunFor(20 * time.Second) }) == 0, "%d bytes/s", bytesPerSecond)
	}
}

func TestOnlyAStalledDiskOutweighsFollowersThatAreFarFromTheCoordinators(t *testing.T) {
	for _, minDiskDelay := range []time.Duration{0, 1200 * time.Millisecond} {
		t.Run(fmt.Sprint("minDiskDelay=", minDiskDelay), func(t *testing.T) { checkStalledDiskPenalty(t, minDiskDelay) })
	}
}

// checkStalledDiskPenalty delays each write of the stalled disk by minDiskDelay to 3 s.
func checkStalledDiskPenalty(t *testing.T, minDiskDelay time.Duration) {
	c := startCluster(t, 3, 3)
	leader := c.GetStatus().Shards[c.findOwner(podKey)-1].Leader
	c.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
		if from >= firstStorageID && from != leader && to > gatewayID && to < firstStorageID {
			return 600 * time.Millisecond
		}
		return 0
	}
	runWrites := func(maxDiskDelay, interval time.Duration, writeCount int) {
		c.processes[leader].MaxDiskDelay = maxDiskDelay
		for range writeCount {
			c.processes[gatewayID].Run(func() {
				c.nodes[gatewayID].Shards.Write(wire.Write{Key: podKey, Mutation: wire.MutationPut}, func(*wire.WriteReply) {})
			})
			c.RunFor(interval)
		}
	}
	runWrites(80*time.Millisecond, 100*time.Millisecond, 200)
	require.Len(t, c.listLedShards(leader), 3)
	// The disk is idle between the writes, and must not regain the leaderships then.
	c.processes[leader].MinDiskDelay = minDiskDelay
	runWrites(3*time.Second-minDiskDelay, 10*time.Second, 6)
	require.Zero(t, c.countElections(func() { runWrites(3*time.Second-minDiskDelay, 10*time.Second, 18) }))
	require.Empty(t, c.listLedShards(leader))
	c.processes[leader].MinDiskDelay, c.processes[leader].MaxDiskDelay = 0, 0
}
