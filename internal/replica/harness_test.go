package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/sequencer"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const (
	testShard   = 1
	testKey     = "/registry/pods/default/test"
	testTimeout = 10 * time.Second
	// clientNode sends the requests and runs the only sequencer member.
	clientNode = 9
	// allKeysSeed founds a shard that owns every key.
	allKeysSeed = `[{"start":"","end":""}]`
)

var (
	testTarget = wire.Target{Shard: testShard}
	testSpan   = keyspace.NewPrefixSpan("/registry/pods/")
)

// fixedEpoch stands in for the catalog and the disk of a sequencer member that never restarts.
type fixedEpoch struct{ sequencer.Catalog }

func (fixedEpoch) StartMember(*eventloop.Task, uint64, cluster.SequencerMember) (domain.Revision, error) {
	return 1, nil
}
func (fixedEpoch) GetDisk() domain.DiskID { return 1 }
func (fixedEpoch) AddDiskListener(func()) {}

func newTestView() *cluster.View {
	view := cluster.NewView()
	view.Publish(&cluster.State{Version: 1, Sequencer: cluster.Sequencer{
		Epoch: 1, Ceiling: cluster.MaxRevision, Members: []cluster.SequencerMember{{Node: clientNode, Disk: 1}},
	}})
	return view
}

type testNode struct {
	*world.Node
	service *Service
	disk    *vfs.MemFS
	// freeBytes, unless zero, is the free space of a disk of totalBytes, or else of testDiskBytes.
	freeBytes, totalBytes atomic.Uint64
}

const testDiskBytes = 100 << 30

// limitedDisk is the disk of node with its freeBytes.
type limitedDisk struct {
	vfs.FS
	node *testNode
}

func (d limitedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if freeBytes := d.node.freeBytes.Load(); freeBytes != 0 {
		totalBytes := cmp.Or(d.node.totalBytes.Load(), testDiskBytes)
		return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: freeBytes, UsedBytes: totalBytes - freeBytes}, nil
	}
	return d.FS.GetDiskUsage(path)
}

func (n *testNode) isLeader() bool {
	r := n.service.findReplica(testShard)
	return r != nil && r.leader != nil
}

// testCluster is one shard of three replicas, without a catalog, in a simulated world.
type testCluster struct {
	*world.World
	t         *testing.T
	client    *world.Node
	leader    *testNode
	followers []*testNode
	// updates are the feed updates that the client has received.
	updates     []*wire.FeedUpdate
	lastAttempt uint64
	// onOpen, unless nil, receives each replica that opens.
	onOpen func(*replica)
	// hostOptions has the sizes and rates of the log and of snapshots.
	hostOptions rafthost.Options
}

func startCluster(t *testing.T) *testCluster { return startClusterInVersion(t, codec.MaxVersion) }

func startClusterInVersion(t *testing.T, version codec.Version) *testCluster {
	return startClusterWithOptions(t, version, rafthost.Options{})
}

func startClusterWithOptions(t *testing.T, version codec.Version, hostOptions rafthost.Options) *testCluster {
	c := &testCluster{World: world.New(1), t: t, hostOptions: hostOptions}
	c.InitialVersion = version
	t.Cleanup(c.Close)
	c.client = c.StartNode(clientNode)
	c.client.Run(func() {
		sequencer.StartMember(c.client.Loop, newTestView(), fixedEpoch{}, fixedEpoch{})
		eventloop.Handle(c.client.Loop, func(_ eventloop.Caller, update *wire.FeedUpdate) { c.updates = append(c.updates, update) })
	})
	founders := []domain.ReplicaID{domain.NewReplicaID(1, 1), domain.NewReplicaID(2, 2), domain.NewReplicaID(3, 3)}
	var nodes []*testNode
	for _, id := range founders {
		node := &testNode{Node: c.StartNode(id.GetNode()), disk: vfs.NewCrashableMem()}
		node.Run(func() { c.startService(node).Bootstrap(testShard, id, founders, []byte(allKeysSeed)) })
		nodes = append(nodes, node)
	}
	c.waitForLeader(nodes)
	c.RunFor(time.Second)
	return c
}

// restartNodes flushes the database of each replica, so that none applies an entry again, and then cuts the power.
func (c *testCluster) restartNodes() {
	nodes := append(c.followers, c.leader)
	for _, node := range nodes {
		require.NoError(c.t, node.service.findReplica(testShard).db.Flush())
		node.Crash()
		node.Node, node.disk = c.StartNode(node.Loop.ID), node.disk.CrashClone(vfs.CrashCloneCfg{})
		node.Run(func() { c.startService(node) })
	}
	c.waitForLeader(nodes)
}

func (c *testCluster) waitForLeader(nodes []*testNode) {
	c.waitUntil("a node leads", func() bool { return slices.ContainsFunc(nodes, (*testNode).isLeader) })
	c.leader = nodes[slices.IndexFunc(nodes, (*testNode).isLeader)]
	c.followers = slices.DeleteFunc(nodes, (*testNode).isLeader)
}

func (c *testCluster) startService(node *testNode) *rafthost.Host {
	host, err := rafthost.NewHost(node.Loop, rafthost.Options{
		MaxLogBytes: c.hostOptions.MaxLogBytes, WAL: c.hostOptions.WAL,
		SnapshotChunkBytes: c.hostOptions.SnapshotChunkBytes, SnapshotBytesPerSecond: c.hostOptions.SnapshotBytesPerSecond,
		FS: limitedDisk{node.disk, node}, Directory: "/data", GetWitnesses: func() witness.Members { return witness.Members{} },
		NewPebbleOptions: func(domain.ShardID) *engine.Options { return mvcc.NewPebbleOptions(nil) },
		NewMachine: func(group *raftgroup.Group, db *engine.DB, seed []byte) (raftgroup.Machine, error) {
			machine, err := node.service.NewMachine(group, db, seed)
			if err == nil && c.onOpen != nil {
				c.onOpen(machine.(*replica))
			}
			return machine, err
		},
	})
	require.NoError(c.t, err)
	view := newTestView()
	revisions := sequencer.NewClient(node.Loop, view)
	client := shardclient.New(node.Loop, view, revisions.GetKnownRevision)
	node.service = NewService(node.Loop, host, view, revisions, client, Options{KeyPrefix: keyspace.DefaultPrefix, Cache: versioncache.NewCache(1<<20, 0)})
	return host
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(testTimeout, condition), "timeout waiting until %s", description)
}

func (c *testCluster) callNode(node *testNode, request wire.Message) (reply wire.ShardReply) {
	c.t.Helper()
	c.client.Run(func() {
		c.client.Loop.Call(node.Loop.ID, request, testTimeout, func(message wire.Message, _ error) { reply, _ = message.(wire.ShardReply) })
	})
	c.waitUntil("the node replies", func() bool { return reply != nil })
	return reply
}

// newPutRequest returns the next attempt of the client's session, which puts testKey.
func (c *testCluster) newPutRequest() *wire.WriteRequest {
	c.lastAttempt++
	return &wire.WriteRequest{
		Target: testTarget, Term: c.leader.service.findReplica(testShard).leader.term, Attempt: c.lastAttempt, OldestAttempt: c.lastAttempt,
		Write: wire.Write{Key: testKey, Mutation: wire.MutationPut, Request: domain.RequestID{Session: 1, Number: c.lastAttempt}},
	}
}

func (c *testCluster) putKey() domain.Revision {
	c.t.Helper()
	reply := c.callNode(c.leader, c.newPutRequest())
	require.Equal(c.t, wire.StatusOK, reply.GetHeader().Status)
	return reply.(*wire.WriteReply).Revision
}

func (c *testCluster) readKey() domain.KeyValue {
	return c.callNode(c.leader, &wire.ReadRequest{Target: testTarget, Key: testKey}).(*wire.ReadReply).KeyValue
}

func (c *testCluster) runMoveStep(step wire.MoveStep) *wire.MoveReply {
	return c.callNode(c.leader, &wire.MoveRequest{Target: testTarget, Step: step, Move: 1, Span: testSpan}).(*wire.MoveReply)
}

// openFeed returns the status of the first update of a new feed of testSpan.
func (c *testCluster) openFeed(node *testNode, id uint64) wire.Status {
	c.t.Helper()
	return c.sendSubscribe(node, wire.Subscribe{Feed: id})
}

// sendSubscribe is openFeed with the feed's ID and options in request.
func (c *testCluster) sendSubscribe(node *testNode, request wire.Subscribe) wire.Status {
	c.t.Helper()
	request.Target, request.Span = testTarget, testSpan
	c.client.Run(func() { c.client.Loop.Notify(node.Loop.ID, &request) })
	c.waitUntil("the feed has an update", func() bool { return len(c.updates) > 0 && c.getLastUpdate().Feed == request.Feed })
	return c.getLastUpdate().Status
}

func (c *testCluster) getLastUpdate() *wire.FeedUpdate { return c.updates[len(c.updates)-1] }
