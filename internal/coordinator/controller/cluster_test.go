package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller"
	"github.com/rovana-cloud/kshard/internal/server/node"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const (
	// Node 1 is the gateway. Three coordinators follow, and then the storage nodes.
	gatewayID       = 1
	firstStorageID  = 5
	deadNodeTimeout = 10 * time.Second
	waitTimeout     = 2 * time.Minute
)

// testCluster runs production nodes in simulated time.
type testCluster struct {
	*world.World
	t         *testing.T
	options   node.Options
	processes map[domain.NodeID]*world.Node
	nodes     map[domain.NodeID]*node.Node
	disks     map[domain.NodeID]vfs.FS
}

// newCluster configures a cluster whose storage nodes rotate through three zones.
func newCluster(t *testing.T, shardCount, storageNodeCount int) *testCluster {
	c := &testCluster{
		World: world.New(1), t: t,
		processes: map[domain.NodeID]*world.Node{}, nodes: map[domain.NodeID]*node.Node{}, disks: map[domain.NodeID]vfs.FS{},
		options: node.Options{
			KeyPrefix: keyspace.DefaultPrefix, Settings: cluster.NewDefaultSettings(), Directory: "data", AdjustPebbleOptions: world.DisableBackgroundWork,
			Controller: controller.Options{DeadNodeTimeout: deadNodeTimeout, FormationTimeout: 5 * time.Second},
		},
	}
	c.options.Settings.InitialShardCount, c.options.Settings.InitialStorageNodeCount = shardCount, storageNodeCount
	c.addNodes(cluster.RoleGateway, 1)
	c.addNodes(cluster.RoleCoordinator, 3)
	c.addNodes(cluster.RoleStorage, storageNodeCount)
	t.Cleanup(func() {
		for _, configured := range c.options.Nodes {
			c.stopNode(configured.ID)
		}
		c.Close()
	})
	return c
}

func startCluster(t *testing.T, shardCount, storageNodeCount int) *testCluster {
	c := newCluster(t, shardCount, storageNodeCount)
	c.startAllNodes()
	return c
}

func (c *testCluster) startAllNodes() {
	for _, configured := range c.options.Nodes {
		c.startNode(configured.ID)
	}
	c.waitUntilHealthy()
}

func (c *testCluster) addNodes(role cluster.Role, count int) {
	for range count {
		id := len(c.options.Nodes) + 1
		c.options.Nodes = append(c.options.Nodes, cluster.Node{ID: domain.NodeID(id), Roles: []cluster.Role{role}, Zone: fmt.Sprint("zone-", id%3)})
	}
}

func (c *testCluster) startNode(id domain.NodeID) {
	if c.disks[id] == nil {
		c.disks[id] = vfs.NewMem()
	}
	options, process := c.options, c.StartNode(id)
	options.FS, c.processes[id] = c.disks[id], process
	// A full buffer would be flushed in real time. The default holds less than the 32 MiB of startDistantDestination.
	options.Replication.WriteBuffers = engine.NewPool(128 << 20)
	process.Run(func() {
		var err error
		c.nodes[id], err = node.Start(process.Loop, options)
		require.NoError(c.t, err)
	})
}

// stopNode looks like a crash to the other nodes.
func (c *testCluster) stopNode(id domain.NodeID) {
	process, isClosed := c.processes[id], false
	if process == nil {
		return
	}
	require.NoError(c.t, process.HaltError)
	process.Detach()
	process.Run(func() { c.nodes[id].Close(func() { isClosed = true }) })
	require.True(c.t, c.RunUntil(waitTimeout, func() bool { return isClosed }))
	process.Crash()
	delete(c.processes, id)
}

// runTask runs body on the gateway until it returns.
func (c *testCluster) runTask(body func(*eventloop.Task)) {
	isDone := false
	c.processes[gatewayID].Run(func() {
		c.nodes[gatewayID].Loop.StartTask(func(task *eventloop.Task) { body(task); isDone = true })
	})
	require.True(c.t, c.RunUntil(waitTimeout, func() bool { return isDone }))
}

func (c *testCluster) callAdmin(method string, request, reply any) error {
	if admin.NeedsCallID(method) {
		// A client fails with the error of the call that supplies its ID.
		if err := c.callAdmin(admin.MethodProgress, admin.Goal{}, nil); err != nil {
			return err
		}
		return c.prepareCall(method, request)(reply)
	}
	payload, err := admin.EncodeRequest(method, request)
	require.NoError(c.t, err)
	c.runTask(func(task *eventloop.Task) {
		payload = controller.ForwardAdminCall(task, c.nodes[gatewayID].Catalog, payload)
	})
	return admin.DecodeResponse(payload, reply)
}

func (c *testCluster) submitCommand(method string, request any) (goal admin.Goal) {
	c.t.Helper()
	require.NoError(c.t, c.callAdmin(method, request, &goal))
	return goal
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := c.GetTime() + waitTimeout; !condition(); c.RunFor(100 * time.Millisecond) {
		if c.GetTime() > deadline {
			require.FailNow(c.t, "timeout waiting until "+description, "%+v", c.GetStatus())
		}
	}
}

func (c *testCluster) waitForGoal(goal admin.Goal) {
	c.t.Helper()
	c.waitUntil("the goal is reached", func() bool {
		var progress admin.Progress
		require.NoError(c.t, c.callAdmin(admin.MethodProgress, goal, &progress))
		return progress.IsDone
	})
}

func (c *testCluster) GetStatus() (status admin.Status) {
	c.t.Helper()
	require.NoError(c.t, c.callAdmin(admin.MethodStatus, admin.StatusRequest{WithKeyCounts: true}, &status))
	return status
}

func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntil("there is no problem", func() bool {
		return !slices.ContainsFunc(c.GetStatus().Problems, func(problem admin.Problem) bool {
			return c.options.Settings.ReplicaCount > 1 || !strings.Contains(problem.Description, "has 1 of the 3 replicas")
		})
	})
}

func (c *testCluster) sendWrite(write wire.Write) (reply *wire.WriteReply) {
	c.runTask(func(task *eventloop.Task) {
		reply = eventloop.Await(task, func(resolve func(*wire.WriteReply)) { c.nodes[gatewayID].Shards.Write(write, resolve) })
	})
	return reply
}

func (c *testCluster) putKey(key string, size int) {
	c.t.Helper()
	require.Equal(c.t, wire.StatusOK, c.sendWrite(wire.Write{Key: key, Mutation: wire.MutationPut, Value: make([]byte, size)}).Status)
}

func (c *testCluster) requireKey(key string) {
	c.t.Helper()
	var reply *wire.ReadReply
	c.runTask(func(task *eventloop.Task) {
		reply = eventloop.Await(task, func(resolve func(*wire.ReadReply)) { c.nodes[gatewayID].Shards.Read(key, resolve) })
	})
	require.True(c.t, reply.KeyValue.IsLive(), "key %q, status %v", key, reply.Status)
}

func (c *testCluster) findOwner(key string) domain.ShardID {
	return keyspace.Table(c.GetStatus().Spans).FindRoute(key).Shard
}
