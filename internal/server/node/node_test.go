package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const (
	testKey     = "/registry/pods/default/test"
	testTimeout = time.Minute
)

// testCluster is a coordinator, a storage node and a gateway in a simulated world.
type testCluster struct {
	*world.World
	t         *testing.T
	keyPrefix string
	disks     [3]*vfs.MemFS
	processes [3]*world.Node
	nodes     [3]*Node
}

func startCluster(t *testing.T) *testCluster {
	c := &testCluster{World: world.New(1), t: t, keyPrefix: "/registry"}
	t.Cleanup(c.Close)
	for index := range c.nodes {
		c.disks[index] = vfs.NewCrashableMem()
		require.NoError(t, c.restartNode(index))
	}
	return c
}

// restartNode cuts the power of the node, if it runs, and starts it again.
func (c *testCluster) restartNode(index int) (err error) {
	c.disks[index] = c.disks[index].CrashClone(vfs.CrashCloneCfg{})
	options := Options{KeyPrefix: c.keyPrefix, Settings: cluster.NewDefaultSettings(), FS: c.disks[index], Directory: "/data"}
	options.Settings.ReplicaCount, options.Replication.WAL.SegmentSize = 1, 64<<10
	for offset, role := range []cluster.Role{cluster.RoleCoordinator, cluster.RoleStorage, cluster.RoleGateway} {
		options.Nodes = append(options.Nodes, cluster.Node{ID: domain.NodeID(offset + 1), Roles: []cluster.Role{role}})
	}
	process := c.StartNode(domain.NodeID(index + 1))
	c.processes[index] = process
	process.Run(func() {
		if c.nodes[index], err = Start(process.Loop, options); err != nil {
			process.Crash()
		}
	})
	return err
}

func (c *testCluster) runUntilDone(index int, start func(node *Node, done func())) {
	isDone := false
	c.processes[index].Run(func() { start(c.nodes[index], func() { isDone = true }) })
	require.True(c.t, c.RunUntil(testTimeout, func() bool { return isDone }))
}

func (c *testCluster) waitUntilReady() {
	for _, node := range c.nodes {
		c.RunUntil(testTimeout, func() bool { return node.CheckReadiness() == nil })
		require.NoError(c.t, node.CheckReadiness())
	}
}

func (c *testCluster) writeValue(value []byte) {
	c.runUntilDone(2, func(node *Node, done func()) {
		node.Gateway.Write(wire.Write{Key: testKey, Mutation: wire.MutationPut, Value: value}, func(_ *wire.WriteReply, err error) {
			require.NoError(c.t, err)
			done()
		})
	})
}

func TestWriteSurvivesPowerLossOfAllNodes(t *testing.T) {
	c, value := startCluster(t), payload.Encode([]byte("value"))
	require.Error(t, c.nodes[2].CheckReadiness())
	c.waitUntilReady()
	c.writeValue(value)
	for index := range c.nodes {
		require.NoError(t, c.restartNode(index))
	}
	c.waitUntilReady()
	c.runUntilDone(2, func(node *Node, done func()) {
		node.Gateway.Read(testKey, func(reply *wire.ReadReply, err error) {
			require.NoError(t, err)
			require.Equal(t, payload.AddChecksum(testKey, value), reply.KeyValue.Value)
			done()
		})
	})
	for index := range c.nodes {
		c.runUntilDone(index, func(node *Node, done func()) { node.Drain(func() { node.Close(done) }) })
		require.NoError(t, c.processes[index].HaltError)
	}
}

func TestChangedKeyPrefixIsRefused(t *testing.T) {
	c := startCluster(t)
	c.waitUntilReady()
	c.writeValue(payload.Encode(nil))
	c.keyPrefix = "/other"
	require.ErrorContains(t, c.restartNode(1), `the cluster was created with "/registry"`)
	require.NoError(t, c.restartNode(2))
	require.True(t, c.RunUntil(testTimeout, c.processes[2].IsDown))
	require.ErrorContains(t, c.processes[2].HaltError, `key_prefix is "/other"`)
}
