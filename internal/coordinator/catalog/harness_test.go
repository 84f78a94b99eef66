package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
	"github.com/rovana-cloud/kshard/internal/net/health"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/sequencer"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// memoryHost is the disk of a storage node that runs no replica.
type memoryHost struct {
	disk   domain.DiskID
	values map[string][]byte
}

func (h *memoryHost) GetDisk() domain.DiskID     { return h.disk }
func (h *memoryHost) AddDiskListener(func())     {}
func (h *memoryHost) GetValue(key string) []byte { return h.values[key] }
func (h *memoryHost) SetValue(key string, value []byte, done func()) {
	h.values[key] = value
	done()
}

func (h *memoryHost) Bootstrap(domain.ShardID, domain.ReplicaID, []domain.ReplicaID, []byte) {
	panic("a storage node must not found the catalog")
}

type testNode struct {
	*world.Node
	role       cluster.Role
	fs         *vfs.MemFS
	disk       *memoryHost
	bootRecord world.BootRecord
	databases  []*engine.DB
	view       *cluster.View
	client     *Client
	sequencer  *sequencer.Client
}

// testCluster runs real catalog replicas on its coordinators.
type testCluster struct {
	*world.World
	t            *testing.T
	coordinators []domain.NodeID
	otherNodes   []domain.NodeID
	settings     cluster.Settings
	nodes        map[domain.NodeID]*testNode
	// states holds the encoding of the first view seen of each version, which all others must equal.
	states map[position]string
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	c := &testCluster{
		World: world.New(seed), t: t, coordinators: []domain.NodeID{1, 2, 3}, settings: cluster.NewDefaultSettings(),
		nodes: map[domain.NodeID]*testNode{}, states: map[position]string{},
	}
	t.Cleanup(func() {
		for _, node := range c.nodes {
			require.NoError(t, node.HaltError)
			c.crashNode(node.Loop.ID)
		}
	})
	return c
}

// startCluster starts the configured nodes and gateway 10, and waits until the gateway is registered.
func (c *testCluster) startCluster() *testNode {
	for _, id := range c.coordinators {
		c.startNode(id, cluster.RoleCoordinator)
	}
	for _, id := range c.otherNodes {
		c.startNode(id, cluster.RoleStorage)
	}
	gateway := c.startNode(10, cluster.RoleGateway)
	c.waitUntil("the gateway is registered", gateway.client.IsRegistered)
	return gateway
}

// crashNode cuts the power of a node: its disk keeps only synced data.
func (c *testCluster) crashNode(id domain.NodeID) {
	node := c.nodes[id]
	if node == nil || node.IsDown() {
		return
	}
	node.Crash()
	node.fs = node.fs.CrashClone(vfs.CrashCloneCfg{})
	for _, db := range node.databases {
		func() {
			defer func() { _ = recover() }() // The host has already closed replaced databases.
			_ = db.Close()
		}()
	}
}

func (c *testCluster) eraseDisk(id domain.NodeID) {
	c.crashNode(id)
	delete(c.nodes, id)
}

func (c *testCluster) startNode(id domain.NodeID, role cluster.Role) *testNode {
	c.crashNode(id)
	node := &testNode{role: role, view: cluster.NewView()}
	if previous := c.nodes[id]; previous != nil {
		node.fs, node.disk, node.bootRecord = previous.fs, previous.disk, previous.bootRecord
	} else {
		node.fs, node.disk = vfs.NewCrashableMem(), &memoryHost{disk: domain.DiskID(c.Random.Uint32()) + 1, values: map[string][]byte{}}
	}
	node.Node, c.nodes[id] = c.StartNode(id), node
	if c.states != nil {
		node.view.AddListener(c.checkState)
	}
	node.Run(func() {
		node.sequencer = sequencer.NewClient(node.Loop, node.view)
		options := Options{
			SelectVoters: placement.SelectFoundingVoters,
			Node:         cluster.Node{Roles: []cluster.Role{role}, PeerAddress: fmt.Sprintf("node%d:7000", id)},
			Coordinators: c.coordinators, OtherNodes: c.otherNodes, KeyPrefix: "/registry", Settings: c.settings, Sequencer: node.sequencer,
			GetReport: func() Report {
				return Report{Process: catalogstate.Process{ProcessID: int(id), Command: []string{"kshard", "node"}}}
			},
		}
		switch role {
		case cluster.RoleCoordinator:
			options.Host = c.startHost(node)
		case cluster.RoleStorage:
			options.Host = node.disk
		case cluster.RoleGateway:
			health.StartProber(node.Loop, node.view)
		}
		var err error
		node.client, err = NewClient(node.Loop, node.view, options)
		require.NoError(c.t, err)
	})
	return node
}

func (c *testCluster) startHost(node *testNode) *rafthost.Host {
	host, err := rafthost.NewHost(node.Loop, rafthost.Options{
		FS: node.fs, Directory: "/data", WAL: wal.Options{SegmentSize: 64 << 10}, BootRecord: &node.bootRecord,
		NewMachine: func(group *raftgroup.Group, db *engine.DB, _ []byte) (raftgroup.Machine, error) {
			node.databases = append(node.databases, db)
			return node.client.NewMachine(group, db)
		},
		NewPebbleOptions: func(domain.ShardID) *engine.Options { return &engine.Options{} },
		GetWitnesses: func() witness.Members {
			witnesses := witness.Members{}
			for _, member := range node.view.GetState().ListSequencerCandidates() {
				witnesses.Coordinators = append(witnesses.Coordinators, member.Node)
			}
			if witnesses.Coordinators == nil {
				witnesses.Coordinators = c.coordinators
			}
			return witnesses
		},
	})
	require.NoError(c.t, err)
	node.view.AddListener(host.Reconcile)
	return host
}

// normalizeState encodes state without the difference between nil and empty lists.
func normalizeState(state *cluster.State) string {
	return string(codec.Append(nil, &delta{Records: catalogstate.DiffStates(&cluster.State{}, state)}))
}

func (c *testCluster) checkState(state *cluster.State) {
	key, encoded := position{ClusterID: state.ClusterID, Version: state.Version}, normalizeState(state)
	if expected, ok := c.states[key]; ok {
		require.Equal(c.t, expected, encoded, "two views of version %d differ", state.Version)
	}
	c.states[key] = encoded
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(time.Minute, condition), "timeout while waiting until %s", description)
}

func (c *testCluster) runTask(node *testNode, body func(*eventloop.Task)) {
	c.t.Helper()
	isDone := false
	node.Run(func() {
		node.Loop.StartTask(func(task *eventloop.Task) {
			body(task)
			isDone = true
		})
	})
	c.waitUntil("the task has ended", func() bool { return isDone })
}

func (c *testCluster) executeCommand(node *testNode, command catalogstate.Command) (result catalogstate.Result) {
	c.t.Helper()
	var err error
	c.runTask(node, func(task *eventloop.Task) { result, err = node.client.Execute(task, command) })
	require.NoError(c.t, err)
	return result
}

func (c *testCluster) allocateRevision(node *testNode, count int) (revision domain.Revision) {
	c.t.Helper()
	node.Run(func() { node.sequencer.Allocate(count, func(result sequencer.Range) { revision = result.Last }) })
	c.waitUntil("the allocation has completed", func() bool { return revision != 0 })
	return revision
}

func (c *testCluster) waitForLeader() (leader *testNode) {
	c.t.Helper()
	ids := slices.Sorted(maps.Keys(c.nodes))
	c.waitUntil("the catalog has a leader", func() bool {
		return slices.ContainsFunc(ids, func(id domain.NodeID) bool {
			leader = c.nodes[id]
			return !leader.IsDown() && leader.client.IsLeader()
		})
	})
	return leader
}

// addShards registers storage node 20 and creates shards 1 and 2 on it.
func (c *testCluster) addShards(through *testNode) {
	c.waitUntil("the storage node is registered", c.startNode(20, cluster.RoleStorage).client.IsRegistered)
	c.executeCommand(through, catalogstate.AddShards{FirstID: 1, Nodes: [][]domain.NodeID{{20}, {20}}})
}

func (c *testCluster) degradeNetwork() {
	c.LossRate, c.DuplicationRate, c.DelayRate, c.MaxDelay = 0.05, 0.1, 0.05, 300*time.Millisecond
}

// replaceReplica does the controller's part of moving a catalog replica from one node to another.
func (c *testCluster) replaceReplica(through *testNode, from, to domain.NodeID) {
	voters := through.view.GetState().Shards[0].ListVoters()
	old := voters[slices.IndexFunc(voters, func(id domain.ReplicaID) bool { return id.GetNode() == from })]
	c.executeCommand(through, catalogstate.ReplaceReplica{Shard: domain.CatalogShard, Old: old, Node: to})
	state := through.view.GetState()
	request := &wire.ReconfigureRequest{Version: state.Version, Voters: state.Shards[0].ListVoters()}
	c.runTask(through, func(task *eventloop.Task) {
		for {
			reply, err := callLeader[*wire.GroupReply](through.client, task, request, time.Second)
			if err == nil && reply.IsComplete {
				return
			}
			task.Sleep(50 * time.Millisecond)
		}
	})
	c.executeCommand(through, catalogstate.DropReplica{Shard: domain.CatalogShard, Replica: old})
}
