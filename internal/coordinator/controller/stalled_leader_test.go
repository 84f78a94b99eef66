package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func (c *testCluster) startPuts(keys ...string) {
	for _, key := range keys {
		c.processes[gatewayID].Run(func() {
			c.nodes[gatewayID].Shards.Write(wire.Write{Key: key, Mutation: wire.MutationPut}, func(*wire.WriteReply) {})
		})
	}
}

// stallDisks stalls the disks of nodes, and starts a write of each key.
func (c *testCluster) stallDisks(nodes []domain.NodeID, keys ...string) (resumeDisks func()) {
	for _, id := range nodes {
		c.processes[id].WorkStallRate = 1
	}
	c.startPuts(keys...)
	return func() {
		for _, id := range nodes {
			c.processes[id].WorkStallRate = 0
			c.processes[id].ResumeWork()
		}
	}
}

// requireLeaderReplacement stalls the disks of stalledNodes, which include the leader of podKey, and writes podKey
// and otherKeys. The shard of podKey must recover with one election.
func (c *testCluster) requireLeaderReplacement(stalledNodes []domain.NodeID, otherKeys ...string) {
	c.RunFor(3 * time.Second)
	shard := c.GetStatus().Shards[c.findOwner(podKey)-1]
	require.Contains(c.t, stalledNodes, shard.Leader)
	healthyNodes := slices.DeleteFunc(shard.Replicas, func(id domain.NodeID) bool { return slices.Contains(stalledNodes, id) })
	group := c.nodes[healthyNodes[0]].Host.FindGroup(shard.ID)
	term, startTime := group.GetTerm(), c.GetTime()
	defer c.stallDisks(stalledNodes, otherKeys...)()
	for c.GetTime() < startTime+time.Second {
		c.putKey(podKey, 1)
	}
	require.Less(c.t, c.GetTime()-startTime, 6*time.Second)
	for range 30 {
		c.RunFor(time.Second)
		c.putKey(podKey, 1)
	}
	require.Equal(c.t, term+1, group.GetTerm())
}

// listOtherStorageNodes returns the followers of shard 1, and the storage nodes without a replica of it.
func (c *testCluster) listOtherStorageNodes() (followers, spares []domain.NodeID) {
	shard := c.GetStatus().Shards[0]
	for _, configured := range c.options.Nodes[firstStorageID-1:] {
		if !slices.Contains(shard.Replicas, configured.ID) {
			spares = append(spares, configured.ID)
		} else if configured.ID != shard.Leader {
			followers = append(followers, configured.ID)
		}
	}
	return followers, spares
}

// startOverlappingShards returns the nodes of shard 2, which has the events and shares only the leader of shard 1.
func startOverlappingShards(t *testing.T) (*testCluster, []domain.NodeID) {
	c := newCluster(t, 1, 5)
	c.options.Settings.IsBalancerEnabled = false
	c.startAllNodes()
	_, nodes := c.listOtherStorageNodes()
	nodes = append(nodes, c.GetStatus().Shards[0].Leader)
	c.waitForGoal(c.submitCommand(admin.MethodAddShard, admin.AddShardRequest{Nodes: nodes}))
	c.waitForGoal(c.submitCommand(admin.MethodMove, admin.MoveRequest{Target: admin.Target{Name: "events"}, To: 2}))
	return c, nodes
}

func TestStalledLeaderIsReplacedBesideAStalledShard(t *testing.T) {
	c, nodes := startOverlappingShards(t)
	c.requireLeaderReplacement(nodes, "/registry/events/default/a")
}

func TestStatusNamesEachStalledDiskOfAShard(t *testing.T) {
	c, nodes := startOverlappingShards(t)
	c.RunFor(3 * time.Second)
	defer c.stallDisks(nodes, podKey, "/registry/events/default/a")()
	c.RunFor(20 * time.Second)
	for _, id := range nodes {
		require.NotNil(t, c.findProblem(fmt.Sprintf("node %d has a slow disk", id)), "node %d", id)
	}
}

func TestSlowLeaderBesideASlowShardLosesOnlyTheOtherShard(t *testing.T) {
	c, nodes := startOverlappingShards(t)
	slowLeader := nodes[2]
	c.waitUntil("one node leads both shards", func() bool {
		c.processes[gatewayID].Run(func() {
			request := &wire.TransferRequest{Target: wire.Target{Shard: 2}, Node: slowLeader}
			c.nodes[gatewayID].Loop.Call(c.nodes[nodes[0]].Host.FindGroup(2).GetLeader(), request, time.Second, func(wire.Message, error) {})
		})
		return len(c.listLedShards(slowLeader)) == 2
	})
	c.RunFor(20 * time.Second)
	require.Equal(t, 1, c.countElections(func() {
		for _, id := range nodes {
			c.processes[id].MinDiskDelay = 600 * time.Millisecond
		}
		for range 100 {
			c.startPuts(podKey, "/registry/events/default/a")
			c.RunFor(200 * time.Millisecond)
		}
	}))
	require.Equal(t, []domain.ShardID{2}, c.listLedShards(slowLeader))
	for _, id := range nodes {
		c.processes[id].MinDiskDelay = 0
	}
}

// deletePodsWithSlowDisks delays each disk write of nodes by 3 s, and returns the error of a range delete after 20 s of puts.
func (c *testCluster) deletePodsWithSlowDisks(nodes ...domain.NodeID) (err error) {
	c.RunFor(3 * time.Second)
	for _, id := range nodes {
		c.processes[id].MinDiskDelay = 3 * time.Second
	}
	for range 20 {
		c.startPuts(podKey, "/registry/events/default/a")
		c.RunFor(time.Second)
	}
	c.runTask(func(task *eventloop.Task) {
		span := keyspace.Span{Start: "/registry/pods/", End: "/registry/pods0"}
		_, err = c.nodes[gatewayID].Deleter.DeleteRange(task, 0, span, func() bool { return false })
	})
	for _, id := range nodes {
		c.processes[id].MinDiskDelay = 0
	}
	return err
}

func TestSlowLeaderBesideASlowShardFailsNoRangeDelete(t *testing.T) {
	t.Run("only the leader is slow", func(t *testing.T) {
		c, _ := startOverlappingShards(t)
		require.NoError(t, c.deletePodsWithSlowDisks(c.GetStatus().Shards[0].Leader))
	})
	c, nodes := startOverlappingShards(t)
	require.NoError(t, c.deletePodsWithSlowDisks(nodes...))
}

// checkDistantLeaderReplacement gives all links roundTrip and stalls the leader's disk. It returns an error unless
// another leader commits a put within 10 s plus 20 round trips.
func checkDistantLeaderReplacement(t *testing.T, c *testCluster, roundTrip time.Duration) error {
	leader := c.GetStatus().Shards[0].Leader
	c.delayLinks(roundTrip, func(_, _ domain.NodeID) bool { return true })
	c.putKey(podKey, 1)
	require.NotEmpty(t, c.listLedShards(leader))
	timeout := 10*time.Second + 20*roundTrip
	deadline, isWritten := c.GetTime()+timeout, false
	defer c.stallDisks([]domain.NodeID{leader}, podKey)()
	for c.RunFor(time.Second); !isWritten && c.GetTime() < deadline; c.RunFor(time.Second) {
		c.processes[gatewayID].Run(func() {
			c.nodes[gatewayID].Shards.Write(wire.Write{Key: podKey, Mutation: wire.MutationPut}, func(reply *wire.WriteReply) {
				isWritten = isWritten || reply.Status == wire.StatusOK
			})
		})
	}
	if isWritten {
		require.Empty(t, c.listLedShards(leader))
		return nil
	}
	require.NotEmpty(t, c.listLedShards(leader))
	return fmt.Errorf("puts fail, and the stalled node %d still leads after %v", leader, timeout)
}

func TestDistantFollowersReplaceAStalledLeader(t *testing.T) {
	t.Run("round trip below 1 s", func(t *testing.T) {
		require.NoError(t, checkDistantLeaderReplacement(t, startCluster(t, 1, 3), 900*time.Millisecond))
	})
	require.NoError(t, checkDistantLeaderReplacement(t, startCluster(t, 1, 3), 1100*time.Millisecond))
}

func TestStalledLeaderIsReplacedBesideAStalledFollower(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.options.Settings.ReplicaCount = 5
	c.startAllNodes()
	followers, _ := c.listOtherStorageNodes()
	c.requireLeaderReplacement([]domain.NodeID{c.GetStatus().Shards[0].Leader, followers[0]})
}

func TestStalledLeaderIsReplacedByADrainingFollower(t *testing.T) {
	c := startCluster(t, 1, 5)
	followers, spares := c.listOtherStorageNodes()
	for _, id := range spares {
		c.stopNode(id)
	}
	for _, id := range followers {
		c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: id})
	}
	c.requireLeaderReplacement([]domain.NodeID{c.GetStatus().Shards[0].Leader})
}
