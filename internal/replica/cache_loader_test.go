package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestCacheFreesAReleasedSpanInSeparateSteps(t *testing.T) {
	const keyCount, valueBytes = 1000, 200
	c := startCluster(t)
	for index := range keyCount {
		request := c.newPutRequest()
		request.Key = fmt.Sprint(testKey, index)
		request.Value = payload.AddChecksum(request.Key, make([]byte, valueBytes))
		require.Equal(t, wire.StatusOK, c.callNode(c.leader, request).GetHeader().Status)
	}
	getCachedBytes := func() int64 { return c.leader.service.options.Cache.GetStatistics().CurrentSize }
	initialBytes := getCachedBytes()
	require.Greater(t, initialBytes, int64(keyCount*valueBytes))
	for _, step := range []wire.MoveStep{wire.StepPrepare, wire.StepFence, wire.StepRelease} {
		require.Equal(t, wire.StatusOK, c.runMoveStep(step).Status)
	}
	c.waitUntil("the sweep starts", func() bool { return getCachedBytes() < initialBytes })
	c.RunFor(50 * time.Millisecond)
	require.Greater(t, getCachedBytes(), initialBytes/2)
	c.waitUntil("the sweep ends", func() bool { return getCachedBytes() < initialBytes/10 })
}

// restartWithColdLeader returns a restarted cluster, and the step without which its leader stays cold.
func restartWithColdLeader(t *testing.T, version codec.Version) (c *testCluster, leaderStep func() error) {
	c = startClusterInVersion(t, version)
	c.putKey()
	c.RunFor(time.Second)
	firstSteps := map[domain.NodeID]func() error{}
	c.onOpen = func(r *replica) { firstSteps[r.loop.ID] = r.store.TakeCacheStep() }
	c.restartNodes()
	c.RunFor(2 * tickInterval)
	for _, follower := range c.followers {
		require.NoError(t, firstSteps[follower.Loop.ID]())
	}
	c.RunFor(time.Second)
	return c, firstSteps[c.leader.Loop.ID]
}

func (c *testCluster) countWarmFollowers() (count int) {
	for _, follower := range c.followers {
		if follower.service.IsWarm() {
			count++
		}
	}
	return count
}

func TestFollowersLoadAfterTheirLeaderAndRefuseMissesUntilThen(t *testing.T) {
	c, leaderStep := restartWithColdLeader(t, codec.MaxVersion)
	require.Zero(t, c.countWarmFollowers())
	var outcomes []wire.ReplicaReadOutcome
	c.client.Run(func() {
		eventloop.Handle(c.client.Loop, func(_ eventloop.Caller, reply *wire.ReplicaReadReply) {
			outcomes = append(outcomes, reply.Reads[0].Outcome)
		})
	})
	readKey := func(node *testNode) wire.ReplicaReadOutcome {
		outcomes = nil
		c.client.Run(func() {
			c.client.Loop.Notify(node.Loop.ID, &wire.ReplicaReadRequest{Keys: []wire.ReplicaReadKey{{Shard: testShard, Key: testKey}}})
		})
		c.waitUntil("the node answers the read", func() bool { return len(outcomes) > 0 })
		return outcomes[0]
	}
	require.Equal(t, wire.ReplicaReadRefused, readKey(c.followers[0]))
	require.Equal(t, wire.ReplicaReadOK, readKey(c.leader))
	scan := &wire.ScanRequest{Target: testTarget, Span: testSpan, Revision: c.leader.service.findReplica(testShard).state.LastRevision}
	require.Equal(t, wire.StatusBusy, c.callNode(c.followers[0], scan).GetHeader().Status)
	require.Equal(t, wire.StatusOK, c.callNode(c.leader, scan).GetHeader().Status)

	require.Equal(t, wire.StatusBusy, c.openFeed(c.followers[0], 1))
	revision := c.putKey()
	c.RunFor(time.Second)
	require.Less(t, c.followers[0].service.findReplica(testShard).state.LastRevision, revision)

	require.NoError(t, leaderStep())
	c.waitUntil("both followers are warm", func() bool { return c.countWarmFollowers() == 2 })
	require.Equal(t, wire.ReplicaReadOK, readKey(c.followers[0]))
}

func TestFollowersResumeTheirLoadsWithoutTheirLeader(t *testing.T) {
	c, _ := restartWithColdLeader(t, codec.MaxVersion)
	c.leader.Pause(time.Hour)
	c.waitUntil("both followers are warm", func() bool { return c.countWarmFollowers() == 2 })
}

func TestFollowersOfASlowLeaderResumeTheirLoadsAndApplies(t *testing.T) {
	c, _ := restartWithColdLeader(t, codec.MaxVersion)
	revision := c.putKey()
	for _, follower := range c.followers {
		state := *follower.service.view.GetState()
		state.Version, state.Nodes = state.Version+1, []cluster.Node{{ID: c.leader.Loop.ID, SlowResource: cluster.ResourceDisk}}
		follower.Run(func() { follower.service.view.Publish(&state) })
	}
	c.waitUntil("both followers are warm", func() bool { return c.countWarmFollowers() == 2 })
	c.waitUntil("a follower is current", func() bool { return c.followers[0].service.findReplica(testShard).state.LastRevision == revision })
}

func TestLeaderSendsNoLoadNoticeBeforeVersion6(t *testing.T) {
	c, _ := restartWithColdLeader(t, codec.Version5)
	require.Equal(t, 2, c.countWarmFollowers())
}

func TestFollowerWithContendedCoresLoadsItsCacheBeforeItAppliesABacklog(t *testing.T) {
	c := startCluster(t)
	c.putKey()
	c.RunFor(time.Second)
	firstSteps := map[domain.NodeID]func() error{}
	c.onOpen = func(r *replica) { firstSteps[r.loop.ID] = r.store.TakeCacheStep() }
	c.restartNodes()
	require.NoError(t, firstSteps[c.leader.Loop.ID]())
	contended, uncontended := c.followers[0], c.followers[1]
	contended.service.options.IsCPUContended = func() bool { return true }
	require.Equal(t, wire.StatusOK, c.openFeed(contended, 1))
	contended.Pause(time.Second)
	var revision domain.Revision
	for range 100 {
		revision = c.putKey()
	}
	contended.Loop.Tuning.Replication.BatchBytes, contended.WorkStallRate = 1, 1
	c.RunFor(1500 * time.Millisecond)
	contended.WorkStallRate = 0
	contended.ResumeWork()
	c.RunFor(time.Second)
	require.Equal(t, revision, uncontended.service.findReplica(testShard).state.LastRevision)
	require.Less(t, contended.service.findReplica(testShard).state.LastRevision, revision)
	require.Equal(t, wire.StatusBusy, c.getLastUpdate().Status)

	require.NoError(t, firstSteps[contended.Loop.ID]())
	c.waitUntil("the follower has applied its backlog", func() bool { return contended.service.findReplica(testShard).state.LastRevision == revision })
}

func TestNodeIsColdWhileItOpensItsReplicas(t *testing.T) {
	c := startCluster(t)
	c.putKey()
	node := c.followers[0]
	node.Crash()
	node.Node, node.disk = c.StartNode(node.Loop.ID), node.disk.CrashClone(vfs.CrashCloneCfg{})
	node.WorkStallRate = 1
	node.Run(func() { c.startService(node) })
	c.RunFor(time.Second)
	require.False(t, node.service.IsWarm())
	var loadingReports []bool
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		reply, isReply := message.(*wire.ReplicaReadReply)
		if isReply {
			loadingReports = append(loadingReports, reply.IsLoading)
		}
		return !isReply
	}
	probeNode := func() {
		node.service.handleReplicaReadRequest(eventloop.Caller{Node: clientNode}, &wire.ReplicaReadRequest{})
	}
	node.Run(probeNode)
	node.WorkStallRate = 0
	node.ResumeWork()
	c.waitUntil("the node is warm", node.service.IsWarm)
	node.Run(probeNode)
	require.Equal(t, []bool{true, false}, loadingReports)
}
