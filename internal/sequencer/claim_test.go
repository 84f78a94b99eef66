package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func (c *testCluster) allocateAsLeader(node *testNode, claim Claim) (result Range) {
	c.t.Helper()
	node.Run(func() { node.client.AllocateAsLeader(claim, nil, 1, func(allocated Range) { result = allocated }) })
	c.waitUntil(func() bool { return result.Last != 0 })
	return result
}

func TestAllocationConfirmsOnlyTheLatestLeader(t *testing.T) {
	for _, usesRelays := range []bool{false, true} {
		t.Run(fmt.Sprintf("relays=%t", usesRelays), func(t *testing.T) {
			c := newTestCluster(t, 1, 3)
			if usesRelays {
				c.enableRelays()
			}
			c.startMembers(1, 2, 3)
			old, successor, claim := c.startNode(10, 0), c.startNode(11, 0), Claim{Shard: 1, Term: 5}
			var trust Trust
			require.False(t, trust.ConfirmsLeadership(Range{}))
			for range 10 {
				trust.AddMembers(c.allocateAsLeader(old, claim))
			}
			require.False(t, new(Trust).ConfirmsLeadership(c.allocateAsLeader(old, claim)), "without trusted members")
			c.allocateAsLeader(successor, Claim{Shard: 2, Term: 9})
			require.True(t, trust.ConfirmsLeadership(c.allocateAsLeader(old, claim)), "after a later term of another shard")

			c.allocateAsLeader(successor, Claim{Shard: 1, Term: 6})
			require.False(t, trust.ConfirmsLeadership(c.allocateAsLeader(old, claim)), "after a later term")
			c.startMembers(1, 2, 3)
			require.False(t, trust.ConfirmsLeadership(c.allocateAsLeader(old, claim)), "after the members forgot the later term")
		})
	}
}

func TestMemberThatMissedTheLaterTermCannotConfirm(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startMembers(1, 2, 3)
	old, successor, claim := c.startNode(10, 0), c.startNode(11, 0), Claim{Shard: 1, Term: 5}
	var trust Trust
	for range 10 {
		trust.AddMembers(c.allocateAsLeader(old, claim))
	}
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != 11 || to != 1 }
	c.allocateAsLeader(successor, Claim{Shard: 1, Term: 6})
	c.startMembers(2)
	c.nodes[3].Pause(time.Hour)
	require.False(t, trust.ConfirmsLeadership(c.allocateAsLeader(old, claim)))
}
