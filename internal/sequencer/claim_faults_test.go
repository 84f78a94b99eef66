package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// claimChecker models the leaders of one shard. A deposed leader keeps allocating for four more
// terms, and its Raft confirmation succeeds exactly if no later term exists.
type claimChecker struct {
	cluster *testCluster
	term    uint64
	// claimedTerm is the highest term with a completed allocation.
	claimedTerm uint64
	// confirmed and lowest hold each term's highest confirmed revision and the revision below its first.
	confirmed, lowest map[uint64]domain.Revision
	// deposedCount is the number of confirmations that the sequencer gave to deposed leaders.
	deposedCount int
	violation    error
}

func (k *claimChecker) startLeader(node *testNode) {
	k.term++
	claim, trust := Claim{Shard: 1, Term: k.term}, &Trust{}
	node.Run(func() { k.startRound(node, claim, trust) })
}

func (k *claimChecker) startRound(node *testNode, claim Claim, trust *Trust) {
	c := k.cluster
	count, isSuperseded := []int{0, 0, 1, 2, 500}[c.Random.IntN(5)], k.claimedTerm > claim.Term
	node.client.AllocateAsLeader(claim, nil, count, func(result Range) {
		k.claimedTerm = max(k.claimedTerm, claim.Term)
		if _, exists := k.lowest[claim.Term]; !exists {
			if k.lowest[claim.Term] = result.Last; count > 0 {
				k.lowest[claim.Term] = result.GetRevision(0) - 1
			}
		}
		if trust.ConfirmsLeadership(result) {
			if k.confirmed[claim.Term] = result.Last; isSuperseded {
				k.violation = fmt.Errorf("term %d was confirmed after a later term had allocated", claim.Term)
			} else if claim.Term < k.term {
				k.deposedCount++
			}
		} else if claim.Term == k.term {
			trust.AddMembers(result)
		}
		if claim.Term+4 >= k.term {
			node.Loop.RunAfter(c.DrawDuration(0, 5*time.Millisecond), func() { k.startRound(node, claim, trust) })
		}
	})
}

func TestFaultsKeepLaterLeadersAboveConfirmedRevisions(t *testing.T) {
	deposedCount := 0
	for seed := range uint64(150) {
		memberCount := []int{3, 5, 3, 4, 1}[seed%5]
		if seed >= 120 {
			memberCount = []int{6, 6, 2}[seed%3]
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { deposedCount += runClaimScenario(t, seed, memberCount) })
	}
	require.Positive(t, deposedCount)
	t.Logf("confirmations of deposed leaders: %d", deposedCount)
}

// startLossyCluster starts nine possible members and the clients 10 to 18, which use relays if seed is even.
func startLossyCluster(t *testing.T, seed uint64, memberCount int) *testCluster {
	c := newTestCluster(t, seed, memberCount)
	c.state.Sequencer.HasBounds = true
	if seed%2 == 0 {
		c.enableRelays()
	}
	c.LossRate, c.DuplicationRate, c.DelayRate, c.MaxDelay = 0.1, 0.1, 0.1, 30*time.Millisecond
	c.catalogDelay, c.replyLossRate = 5*time.Millisecond, 0.2
	for id := range domain.NodeID(9) {
		c.startNode(id+1, 1)
		c.startNode(id+10, 0)
	}
	c.startEpochChanges(20)
	return c
}

// injectRandomFaults restarts and replaces members, pauses clients and cuts links. In between, it calls startCaller.
func (c *testCluster) injectRandomFaults(startCaller func(*testNode)) {
	for range 80 {
		c.RunFor(c.DrawDuration(0, 60*time.Millisecond))
		replicas, index := c.state.Shards[0].Replicas, c.Random.IntN(len(c.state.Shards[0].Replicas))
		switch id := replicas[index].ID.GetNode(); c.Random.IntN(8) {
		case 0, 1:
			c.startNode(id, 1)
		case 2:
			c.nodes[10+c.Random.IntN(5)].Pause(c.DrawDuration(0, 300*time.Millisecond))
		case 3, 4:
			startCaller(c.nodes[10+c.Random.IntN(5)])
		case 5:
			linkMask := c.Random.Uint64() | c.Random.Uint64()
			c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return linkMask>>((from*9+to)%64)&1 != 0 }
		case 6:
			c.Filter = nil
		case 7:
			next := domain.NodeID(1 + c.Random.IntN(9))
			if c.Random.IntN(3) == 0 && !slices.ContainsFunc(replicas, func(r cluster.Replica) bool { return r.ID.GetNode() == next }) {
				c.setReplica(index, next, 1)
			}
		}
	}
}

func runClaimScenario(t *testing.T, seed uint64, memberCount int) (deposedCount int) {
	c := startLossyCluster(t, seed, memberCount)
	k := &claimChecker{cluster: c, confirmed: map[uint64]domain.Revision{}, lowest: map[uint64]domain.Revision{}}
	c.injectRandomFaults(k.startLeader)
	require.NoError(t, k.violation)
	for term, revision := range k.confirmed {
		for laterTerm, lowest := range k.lowest {
			require.True(t, laterTerm <= term || lowest >= revision, "term %d confirmed %d, term %d began above %d", term, revision, laterTerm, lowest)
		}
	}
	return k.deposedCount
}
