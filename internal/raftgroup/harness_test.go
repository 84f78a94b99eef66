package raftgroup_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rollback"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const (
	testShard     = 1
	testDirectory = "/data"
	testTimeout   = 10 * time.Second
)

// The names of kept databases and the periods of a rafthost.Host.
const (
	forkPrefix          = "fork-"
	forkLogName         = "log-entries"
	undrainedPrefix     = "removed-shard-"
	undrainedNameFormat = undrainedPrefix + "%d-%x"
	maintenanceInterval = time.Second
	stallTimeout        = time.Minute
)

// unstoredEntryPrefix starts an entry that takes space only in the log, like an update whose history is discarded.
const unstoredEntryPrefix = "unstored"

// testMachine stores each other entry under its index, and fails for the entry "fail".
type testMachine struct{}

func (testMachine) Apply(batch *engine.Batch, entry raftstore.Entry) (any, error) {
	if string(entry.Data) == "fail" {
		return nil, fmt.Errorf("%w: entry %d", raftstore.ErrUnsupportedData, entry.Index)
	}
	if !bytes.HasPrefix(entry.Data, []byte(unstoredEntryPrefix)) {
		batch.Set(fmt.Appendf(nil, "%010d", entry.Index), entry.Data)
	}
	return nil, batch.Commit()
}
func (testMachine) OnApplied(raftstore.Entry, any) {}
func (testMachine) OnLeadership(bool)              {}
func (testMachine) Close()                         {}

// emptyDisk reports 100 GiB of free space.
type emptyDisk struct{ vfs.FS }

func (emptyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 100 << 30, TotalBytes: 100 << 30}, nil
}

// nodeDisk is an emptyDisk unless its node has getDiskUsage.
type nodeDisk struct {
	emptyDisk
	node *testNode
}

func (d nodeDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if getDiskUsage := d.node.getDiskUsage.Load(); getDiskUsage != nil {
		return (*getDiskUsage)()
	}
	return d.emptyDisk.GetDiskUsage(path)
}

type testNode struct {
	*world.Node
	id   domain.NodeID
	disk *vfs.MemFS
	host *rafthost.Host
	// readFaults outlasts a restart.
	readFaults world.ReadFaults
	// fileIdentity is the identity of all files of the disk.
	fileIdentity int
	getDiskUsage atomic.Pointer[func() (vfs.DiskUsage, error)]
	// bootRecord, if set, outlasts a restart.
	bootRecord  witness.BootRecord
	compactions compactionTracker
	// The fields below belong to the current process. The functions start as the options of the same names.
	startTime    time.Duration
	getRelay     func() domain.NodeID
	getWitnesses func() witness.Members
}

func (n *testNode) getGroup() *raftgroup.Group { return n.host.FindGroup(testShard) }

func (n *testNode) getStore() *raftstore.Store { return n.host.GetGroupSet().GetStore() }

func (n *testNode) getRollbackState() *rollback.State { return n.host.GetGroupSet().GetRollbackState() }

func (n *testNode) isLeader() bool {
	return !n.IsDown() && n.getGroup() != nil && n.getGroup().IsLeader()
}

// forgetOtherDisks adds the loss of all witnessed LSNs to the next log write.
func (n *testNode) forgetOtherDisks() {
	n.Run(func() {
		for disk := range n.host.GetWitness().GetSequences() {
			n.host.GetWitness().SetSequence(disk, 0)
		}
	})
}

// copyDisk returns what a power loss would leave on the disk.
func (n *testNode) copyDisk() *vfs.MemFS { return n.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (n *testNode) hasQuarantine() bool {
	_, err := n.disk.Stat(testDirectory + "/" + raftstore.QuarantinePrefix + "1")
	return err == nil
}

// testCluster is one Raft group in a simulated world.
type testCluster struct {
	*world.World
	t        *testing.T
	options  rafthost.Options
	nodes    []*testNode
	founders []domain.ReplicaID
	// catalogVersion is the result of rafthost.Options.FetchCatalogVersion.
	catalogVersion uint64
	// hosts includes those that have crashed.
	hosts []*rafthost.Host
}

// close also closes the databases, whose goroutines would keep all disks in memory until the last test has ended.
func (c *testCluster) close() {
	c.Close()
	for _, host := range c.hosts {
		for _, group := range host.ListGroups() {
			if !group.GetDatabase().IsRetired() {
				_ = group.GetDatabase().DB.Close() // It reports the views that were open at the crash.
			}
		}
	}
}

func startCluster(t *testing.T, nodeCount int, options rafthost.Options) *testCluster {
	options.Directory, options.WAL.SegmentSize = testDirectory, 64<<10
	options.NewMachine = func(group *raftgroup.Group, _ *engine.DB, _ []byte) (raftgroup.Machine, error) {
		return flushWaitingMachine{buffers: group.GetStore().GetWriteBuffers()}, nil
	}
	if options.NewPebbleOptions == nil {
		options.NewPebbleOptions = func(domain.ShardID) *engine.Options { return &engine.Options{} }
	}
	if options.GetWitnesses == nil {
		options.GetWitnesses = func() witness.Members { return witness.Members{} }
	}
	c := &testCluster{World: world.New(1), t: t, options: options}
	c.options.FetchCatalogVersion = func(*eventloop.Task) (uint64, error) { return c.catalogVersion, nil }
	t.Cleanup(c.close)
	for index := range nodeCount {
		id := domain.NodeID(index + 1)
		c.nodes, c.founders = append(c.nodes, &testNode{id: id}), append(c.founders, domain.NewReplicaID(1, id))
	}
	for _, node := range c.nodes {
		require.NoError(t, c.restartNode(node, vfs.NewCrashableMem()))
		c.bootstrapNode(node)
	}
	return c
}

func (c *testCluster) restartNode(node *testNode, disk *vfs.MemFS) (err error) {
	options := c.options
	if options.GetFileIdentity == nil {
		options.GetFileIdentity = func(string, string) (string, error) { return fmt.Sprint(node.fileIdentity), nil }
	}
	options.BootRecord = node.bootRecord
	options.NewPebbleOptions = func(shard domain.ShardID) *engine.Options {
		return node.trackCompactions(c.options.NewPebbleOptions(shard))
	}
	options.FS, node.disk, node.Node = nodeDisk{emptyDisk{node.readFaults.WrapFS(disk)}, node}, disk, c.StartNode(node.id)
	node.startTime, node.getRelay, node.getWitnesses = node.GetTime(), func() domain.NodeID { return 0 }, options.GetWitnesses
	options.GetRelay, options.GetWitnesses = func() domain.NodeID { return node.getRelay() }, func() witness.Members { return node.getWitnesses() }
	node.Run(func() { node.host, err = rafthost.NewHost(node.Loop, options) })
	if err == nil {
		c.hosts = append(c.hosts, node.host)
	}
	return err
}

func (c *testCluster) bootstrapNode(node *testNode) {
	node.Run(func() { node.host.Bootstrap(testShard, domain.NewReplicaID(1, node.id), c.founders, nil) })
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(testTimeout, condition), "timeout waiting until %s", description)
}

// waitForLeader returns a leader among candidates, and the other candidates.
func (c *testCluster) waitForLeader(candidates []*testNode) (leader *testNode, followers []*testNode) {
	c.t.Helper()
	c.waitUntil("a node leads", func() bool { return slices.ContainsFunc(candidates, (*testNode).isLeader) })
	index := slices.IndexFunc(candidates, (*testNode).isLeader)
	return candidates[index], slices.Delete(slices.Clone(candidates), index, index+1)
}

func (c *testCluster) proposeEntry(leader *testNode, data []byte) (index uint64) {
	c.t.Helper()
	var isProposed bool
	leader.Run(func() { index, isProposed = leader.getGroup().Propose(data) })
	require.True(c.t, isProposed)
	return index
}

func (c *testCluster) commitEntry(leader *testNode, data []byte) (index uint64) {
	c.t.Helper()
	index = c.proposeEntry(leader, data)
	c.waitUntilApplied(leader, index)
	return index
}

func (c *testCluster) waitUntilApplied(node *testNode, index uint64) {
	c.t.Helper()
	c.waitUntil("the entry is applied", func() bool { return node.getGroup() != nil && node.getGroup().GetAppliedIndex() >= index })
}

// isolateNode drops all messages to and from node.
func (c *testCluster) isolateNode(node *testNode) {
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != node.id && to != node.id }
}
