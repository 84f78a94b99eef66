package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Member 3 has lost its disk, so stopping a majority needs the reply of the slow member 2.
func TestEpochChangesOverSlowLink(t *testing.T) {
	for _, roundTrip := range []time.Duration{240 * time.Millisecond, 5 * time.Second} {
		c := newTestCluster(t, 1, 3)
		c.startMembers(1, 2, 3)
		c.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
			if from == 2 || to == 2 {
				return roundTrip / 2
			}
			return 0
		}
		client := c.startNode(20, 0)
		before, _ := c.allocateRevisions(client, 1)
		c.startNode(3, 2)
		c.setReplica(2, 3, 2)
		c.startEpochChanges(10)
		c.waitUntil(func() bool { return c.state.Sequencer.Epoch == 2 })
		after, _ := c.allocateRevisions(client, 1)
		require.Greater(t, after, before)
	}
}

func TestWaitTimeCoversOldestAllocation(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1)
	node := c.startNode(20, 0)
	require.Zero(t, node.client.GetWaitTime())
	node.Run(func() { node.client.Allocate(1, func(Range) {}) })
	c.RunFor(time.Second)
	require.Equal(t, time.Second, node.client.GetWaitTime())
	c.startMembers(2)
	c.RunFor(time.Second)
	require.Zero(t, node.client.GetWaitTime())
}

// Member 3 is down, and the replica of member 1 moves to node 4, which is down too.
func TestEpochContinuesUntilAMajorityOfItsSuccessorAnswers(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1, 2, 3)
	c.nodes[3].Crash()
	c.setReplica(0, 4, 1)
	c.startEpochChanges(10)
	c.RunFor(5 * time.Second)
	client := c.startNode(20, 0)
	before, _ := c.allocateRevisions(client, 1)
	c.startMembers(4)
	after, _ := c.allocateRevisions(client, 1)
	require.Greater(t, after, before)
}

func TestEpochEndsWithoutTheMembersThatNeverStarted(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1)
	c.setReplica(2, 4, 1)
	c.startEpochChanges(10)
	c.startMembers(4)
	c.allocateRevisions(c.startNode(20, 0), 1)
	require.EqualValues(t, 2, c.state.Sequencer.Epoch)
}
