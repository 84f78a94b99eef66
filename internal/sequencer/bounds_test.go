package sequencer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestKeyHashIsStable(t *testing.T) {
	// The low half of XXH64's published result for the empty input.
	require.Equal(t, KeyHash(0x51d8e999), HashKey(""))
}

func TestBoundTableNeverForgetsABound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	table, keys := boundTable{sets: make([]boundSet, 4)}, make([]KeyHash, 40)
	for index := range keys {
		keys[index] = KeyHash(random.Uint32())
	}
	expected := make([]domain.Revision, len(keys))
	for step := range 2000 {
		index, bound := random.IntN(len(keys)), domain.Revision(step+random.IntN(100))
		table.raiseBound(keys[index], bound)
		expected[index] = max(expected[index], bound)
		actual := table.listBounds(keys)
		for index := range keys {
			require.GreaterOrEqual(t, actual[index], expected[index])
		}
		expected = actual
	}
}

func TestBoundTableSeparatesTheKeysOfOneSet(t *testing.T) {
	table := boundTable{sets: make([]boundSet, 1)}
	for key := range KeyHash(wayCount) {
		table.raiseBound(key+1, domain.Revision(key+1))
	}
	require.Equal(t, []domain.Revision{1, wayCount, 0}, table.listBounds([]KeyHash{1, wayCount, wayCount + 1}))
}

func startClusterWithBounds(t *testing.T) (*testCluster, *testNode) {
	c := newTestCluster(t, 1, 3)
	c.changeState(func(state *cluster.State) { state.Sequencer.HasBounds = true })
	c.startMembers(1, 2, 3)
	return c, c.startNode(10, 0)
}

func (c *testCluster) readBound(node *testNode, key KeyHash) (current, bound domain.Revision) {
	node.Run(func() {
		node.client.ReadBounds([]KeyHash{key}, func(revision domain.Revision, bounds []domain.Revision) { current, bound = revision, bounds[0] })
	})
	c.waitUntil(func() bool { return current != 0 })
	return current, bound
}

func TestReadsOfSlowMembersShareFewRequests(t *testing.T) {
	const readCount = 100
	c, node := startClusterWithBounds(t)
	allocations, answeredCount := map[uint64]bool{}, 0
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		if request, ok := message.(*allocateRequest); ok {
			allocations[request.Allocation] = true
		}
		return false
	}
	for range readCount {
		node.Run(func() {
			node.client.ReadBounds([]KeyHash{1}, func(domain.Revision, []domain.Revision) { answeredCount++ })
		})
		c.RunFor(10 * time.Millisecond)
	}
	require.Len(t, allocations, maxBoundReadCount)
	c.Filter = nil
	c.waitUntil(func() bool { return answeredCount == readCount })
}

func TestReaderAdvancesTheStorePastARestartedMember(t *testing.T) {
	c, node := startClusterWithBounds(t)
	c.startMembers(1)
	c.allocateRevisions(node, 1)
	current, bound := c.readBound(c.startNode(11, 0), 1)
	require.Greater(t, bound, current)
	c.RunFor(time.Second)
	c.allocateRevisions(node, 1)
	current, bound = c.readBound(node, 1)
	require.Less(t, bound, current)
}
