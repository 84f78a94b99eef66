package sequencer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

var errRefused = errors.New("the model catalog refused the command or lost the reply")

// testCluster runs members on nodes 1 to 9 and clients on all nodes, against a model of the catalog
// whose commands and views have random delays.
type testCluster struct {
	*world.World
	t     testing.TB
	state *cluster.State
	nodes []*testNode // indexed by ID
	// catalogDelay bounds each delay to and from the catalog.
	catalogDelay time.Duration
	// replyLossRate is the probability that a committed command reports an error.
	replyLossRate float64
}

type testNode struct {
	*world.Node
	cluster *testCluster
	disk    domain.DiskID
	view    *cluster.View
	member  *Member
	client  *Client
}

func (n *testNode) GetDisk() domain.DiskID { return n.disk }
func (n *testNode) AddDiskListener(func()) {}

// newTestCluster opens an epoch with the members 1 to memberCount, but starts no node.
func newTestCluster(t testing.TB, seed uint64, memberCount int) *testCluster {
	c := &testCluster{World: world.New(seed), t: t, state: &cluster.State{}, nodes: make([]*testNode, 512), catalogDelay: time.Millisecond}
	t.Cleanup(c.Close)
	c.changeState(func(state *cluster.State) {
		state.Shards = []cluster.Shard{{}}
		for id := range domain.NodeID(memberCount) {
			state.Shards[0].Replicas = append(state.Shards[0].Replicas, cluster.Replica{ID: domain.NewReplicaID(1, id+1), Disk: 1})
		}
		state.Sequencer = cluster.Sequencer{Epoch: 1, Members: state.ListSequencerCandidates(), Base: 1, Ceiling: cluster.CeilingStep}
	})
	return c
}

func (c *testCluster) changeState(change func(*cluster.State)) {
	next := *c.state
	next.Version++
	next.Sequencer.Members = slices.Clone(next.Sequencer.Members)
	change(&next)
	c.state = &next
	for _, node := range c.nodes {
		if node != nil {
			c.Schedule(c.DrawDuration(0, 4*c.catalogDelay), func() { node.Run(func() { node.view.Publish(&next) }) })
		}
	}
}

// enableRelays makes the catalog list enough shards and nodes for clients to use relays.
func (c *testCluster) enableRelays() {
	minRelayClientCount := tuning.NewDefault().Sequencer.MinRelayClientCount
	c.changeState(func(state *cluster.State) {
		state.Shards = slices.Concat(state.Shards, make([]cluster.Shard, minRelayClientCount))
		state.Nodes = make([]cluster.Node, minRelayClientCount)
	})
}

func (c *testCluster) startNode(id domain.NodeID, disk domain.DiskID) *testNode {
	node := &testNode{Node: c.StartNode(id), cluster: c, disk: disk, view: cluster.NewView()}
	c.nodes[id] = node
	node.Run(func() {
		node.view.Publish(c.state)
		node.client = NewClient(node.Loop, node.view)
		if id < 10 {
			node.member = StartMember(node.Loop, node.view, node, node)
		}
	})
	return node
}

func (c *testCluster) startMembers(ids ...domain.NodeID) {
	for _, id := range ids {
		c.waitUntil(c.startNode(id, 1).member.IsServing)
	}
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(time.Minute, condition), "the condition did not hold within the timeout")
}

// allocateRevisions returns the result and the latency of one call.
func (c *testCluster) allocateRevisions(node *testNode, count int) (last domain.Revision, latency time.Duration) {
	c.t.Helper()
	startTime := c.GetTime()
	node.Run(func() { node.client.Allocate(count, func(result Range) { last = result.Last }) })
	c.waitUntil(func() bool { return last != 0 })
	return last, c.GetTime() - startTime
}

// executeCommand commits change after a delay if epoch is current and has the given seal. The
// command commits even if the node has crashed meanwhile.
func (n *testNode) executeCommand(task *eventloop.Task, epoch uint64, isSealed bool, change func(*cluster.State)) error {
	c := n.cluster
	return eventloop.Await(task, func(resolve func(error)) {
		c.Schedule(c.DrawDuration(0, c.catalogDelay), func() {
			err := errRefused
			if c.state.Sequencer.Epoch == epoch && c.state.Sequencer.IsSealed == isSealed {
				if c.changeState(change); c.Random.Float64() >= c.replyLossRate {
					err = nil
				}
			}
			state := c.state
			c.Schedule(c.DrawDuration(0, c.catalogDelay), func() {
				n.Run(func() {
					n.view.Publish(state)
					resolve(err)
				})
			})
		})
	})
}

func (n *testNode) StartMember(task *eventloop.Task, epoch uint64, member cluster.SequencerMember) (counter domain.Revision, err error) {
	err = n.executeCommand(task, epoch, false, func(state *cluster.State) {
		s := &state.Sequencer
		index := slices.IndexFunc(s.Members, member.HasSameIdentity)
		if counter = s.Base; s.Members[index].HasStarted {
			counter, s.Ceiling = s.Ceiling, s.Ceiling+cluster.CeilingStep
		}
		s.Members[index].HasStarted = true
	})
	return counter, err
}

func (n *testNode) RaiseCeiling(task *eventloop.Task, epoch uint64, counter domain.Revision, _ bool) error {
	return n.executeCommand(task, epoch, false, func(state *cluster.State) {
		state.Sequencer.Ceiling = max(state.Sequencer.Ceiling, counter+cluster.CeilingStep)
	})
}

func (n *testNode) SealEpoch(task *eventloop.Task, epoch uint64) error {
	return n.executeCommand(task, epoch, false, func(state *cluster.State) { state.Sequencer.IsSealed = true })
}

func (n *testNode) OpenEpoch(task *eventloop.Task, previous uint64) error {
	return n.executeCommand(task, previous, true, func(state *cluster.State) {
		base := state.Sequencer.Ceiling
		state.Sequencer = cluster.Sequencer{
			Epoch: previous + 1, Members: state.ListSequencerCandidates(), Base: base, Ceiling: base + cluster.CeilingStep, HasBounds: state.Sequencer.HasBounds,
		}
	})
}

// setReplica makes the catalog list the given node and disk as its replica number index.
func (c *testCluster) setReplica(index int, id domain.NodeID, disk domain.DiskID) {
	c.changeState(func(state *cluster.State) {
		state.Shards = slices.Clone(state.Shards)
		state.Shards[0].Replicas = slices.Clone(state.Shards[0].Replicas)
		state.Shards[0].Replicas[index] = cluster.Replica{ID: domain.NewReplicaID(1, id), Disk: disk}
	})
}

func (c *testCluster) startEpochChanges(id domain.NodeID) {
	node := c.startNode(id, 0)
	node.Run(func() { node.Loop.StartTask(func(task *eventloop.Task) { ChangeEpochs(task, node.view, node) }) })
}
