package witness

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const (
	testClusterID = 1
	testTimeout   = time.Minute
)

// testDisk is the durable state of a node.
type testDisk struct {
	id                  domain.DiskID
	sequence            uint64
	state               State
	values              map[string][]byte
	lacksCatalogReplica bool
	// members is the view with which the node starts.
	members Members
}

func (d testDisk) cloneDisk() testDisk {
	d.values = maps.Clone(d.values)
	return d
}

// testNode runs a Service without replicas. It implements Host and Log.
type testNode struct {
	*world.Node
	id   domain.NodeID
	disk testDisk
	// hasBootRecord outlasts a restart of the process.
	hasBootRecord bool
	testProcess
}

type testProcess struct {
	service                 *Service
	members                 Members
	startSequence           uint64
	hasPassed, isRolledBack bool
	isWriting               bool
	pending                 testWrite
}

type testWrite struct {
	values                     map[string][]byte
	shouldAdvance, storesState bool
	callbacks                  []func()
}

func (n *testNode) GetMembers() Members                          { return n.members }
func (n *testNode) ListPeers() []domain.NodeID                   { return nil }
func (n *testNode) GetRelay() domain.NodeID                      { return 0 }
func (n *testNode) IsStopping() bool                             { return n.isRolledBack }
func (n *testNode) LacksCatalogReplica() bool                    { return n.disk.lacksCatalogReplica }
func (n *testNode) ListReplacedShards() ([]domain.ShardID, bool) { return nil, true }
func (n *testNode) LiftSuspicion()                               {}
func (n *testNode) ReportRollback(error, bool)                   { n.isRolledBack = true }
func (n *testNode) GetValue(key string) []byte                   { return n.disk.values[key] }

func (n *testNode) StoreState() {
	n.pending.storesState = true
	n.AddCallback(func() {})
}

func (n *testNode) AdvanceSequence() {
	n.pending.shouldAdvance = true
	n.AddCallback(func() {})
}

func (n *testNode) AddValue(key string, value []byte) {
	if n.pending.values == nil {
		n.pending.values = map[string][]byte{}
	}
	n.pending.values[key] = value
	n.AddCallback(func() {})
}

func (n *testNode) AddCallback(callback func()) {
	n.pending.callbacks = append(n.pending.callbacks, callback)
	n.Loop.Defer(n.startWrite)
}

func (n *testNode) startWrite() {
	if n.isWriting || len(n.pending.callbacks) == 0 {
		return
	}
	write, state := n.pending, n.service.GetState()
	n.pending, n.isWriting = testWrite{}, true
	n.RunInBackground(func() {
		maps.Copy(n.disk.values, write.values)
		if write.shouldAdvance {
			n.disk.sequence++
		}
		if write.storesState {
			n.disk.state = state
		}
	}, func() {
		n.isWriting, n.service.GetOwnLSN().Sequence = false, n.disk.sequence
		for _, callback := range write.callbacks {
			callback()
		}
		n.Loop.Defer(n.startWrite)
	})
}

func (n *testNode) isRunning() bool { return n.Node != nil && !n.IsDown() }

// testCluster runs witnesses in a simulated world. nodes[0] is unused.
type testCluster struct {
	*world.World
	t     *testing.T
	nodes []*testNode
}

// newTestCluster creates the disks of nodeCount stopped nodes. The first coordinatorCount are verified witnesses.
func newTestCluster(t *testing.T, seed uint64, version codec.Version, coordinatorCount, nodeCount int) *testCluster {
	c, members := &testCluster{World: world.New(seed), t: t, nodes: []*testNode{nil}}, Members{CatalogVersion: 1}
	c.InitialVersion = version
	t.Cleanup(c.Close)
	for index := range coordinatorCount {
		members.Coordinators = append(members.Coordinators, domain.NodeID(index+1))
	}
	for index := range nodeCount {
		disk := testDisk{id: domain.DiskID(index + 1), sequence: 1, state: StateVerified, values: map[string][]byte{}, members: members}
		c.nodes = append(c.nodes, &testNode{id: domain.NodeID(index + 1), disk: disk, hasBootRecord: true})
	}
	return c
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, n := range nodes {
		n.Node, n.testProcess = c.StartNode(n.id), testProcess{members: n.disk.members, startSequence: n.disk.sequence}
		n.Run(func() {
			n.Loop.JoinCluster(testClusterID)
			n.service = NewService(n.Loop, n, n, "")
			require.NoError(c.t, n.service.OpenDisk(Disk{ID: n.disk.id, Sequence: n.disk.sequence, State: n.disk.state, IsCurrent: n.hasBootRecord}))
			n.service.Start()
			n.Loop.StartTask(func(task *eventloop.Task) {
				if n.service.CompareDisk(task) {
					n.service.AnnounceStart(task, func() { n.hasBootRecord = true })
					n.hasPassed = !n.isRolledBack
				}
			})
		})
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(testTimeout, condition), "timeout waiting until %s", description)
}

func (c *testCluster) waitUntilPassed(nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil("the disks pass their checks", func() bool { return !slices.ContainsFunc(nodes, func(n *testNode) bool { return !n.hasPassed }) })
}

// testWaiter repeats the request for one LSN.
type testWaiter struct {
	attester   *Attester
	lsn        DurableLSN
	isAttested bool
}

func (*testWaiter) NeedsRecoveries() bool { return false }

func (w *testWaiter) ReleaseAttested() {
	if w.isAttested = w.attester.IsAttested(w.lsn, w); !w.isAttested {
		w.attester.RequestAttestation(w.lsn, w)
	}
}

// startAttestation writes to the disk of owner, and has attester request the attestation of that write.
func (c *testCluster) startAttestation(owner, attester *testNode) *testWaiter {
	waiter, process := &testWaiter{attester: attester.service.Attester}, attester.Node
	owner.Run(func() {
		owner.service.advanceSequence()
		owner.AddCallback(func() {
			waiter.lsn = *owner.service.GetOwnLSN()
			c.Schedule(0, func() { process.Run(waiter.ReleaseAttested) })
		})
	})
	return waiter
}

// canAttest reports whether attester gets a new write of owner attested.
func (c *testCluster) canAttest(owner, attester *testNode) bool {
	waiter := c.startAttestation(owner, attester)
	return c.RunUntil(testTimeout, func() bool { return waiter.isAttested })
}
