package raftgroup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// commitWaiter requests the attestation of one LSN, as a commit gate does.
type commitWaiter struct{ lsnWaiter }

func (*commitWaiter) NeedsRecoveries() bool { return true }

func (w *commitWaiter) ReleaseAttested() {
	if w.isDone = w.attester.IsAttested(w.lsn, w); !w.isDone {
		w.attester.RequestAttestation(w.lsn, w)
	}
}

func requestCommitLSN(node *testNode, lsn witness.DurableLSN) *commitWaiter {
	w := &commitWaiter{lsnWaiter{attester: node.host.GetWitness().Attester, lsn: lsn}}
	node.Run(w.ReleaseAttested)
	return w
}

// startRelayedCluster makes the first of the witnesses the relay of the other nodes.
func startRelayedCluster(t *testing.T) (c *testCluster, witnesses []*testNode) {
	c, witnesses = startWitnessedCluster(t)
	c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	for _, node := range c.nodes {
		node.getRelay = func() domain.NodeID { return witnesses[0].id }
	}
	return c, witnesses
}

func TestRelayCombinesTheLSNsOfSeveralNodes(t *testing.T) {
	c, witnesses := startRelayedCluster(t)
	counts := map[string]int{}
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		if to == witnesses[1].id {
			counts[fmt.Sprintf("%T", message)]++
		}
		return true
	}
	var waiters []*commitWaiter
	for disk := range domain.DiskID(30) {
		waiters = append(waiters, requestCommitLSN(c.nodes[disk%3], witness.DurableLSN{Disk: 100 + disk, Incarnation: 1, Sequence: 7}))
	}
	c.RunFor(20 * time.Millisecond)
	for _, w := range waiters {
		require.True(t, w.isDone)
		require.EqualValues(t, 7, witnesses[1].host.GetWitness().GetSequences()[w.lsn.Disk])
	}
	require.Zero(t, counts["*witness.query"])
	require.InDelta(t, 2, counts["*witness.batchQuery"], 1)
}

func TestRefusedLSNFailsOnlyItsOwnRequestOfABatch(t *testing.T) {
	c, _ := startRelayedCluster(t)
	requestCommitLSN(c.nodes[0], witness.DurableLSN{Disk: 100, Incarnation: 2, Start: 5, Sequence: 6})
	c.RunFor(time.Second)
	first := requestCommitLSN(c.nodes[0], witness.DurableLSN{Disk: 101, Incarnation: 1, Sequence: 1})
	superseded := requestCommitLSN(c.nodes[1], witness.DurableLSN{Disk: 100, Incarnation: 1, Sequence: 9})
	last := requestCommitLSN(c.nodes[2], witness.DurableLSN{Disk: 102, Incarnation: 1, Sequence: 1})
	c.RunFor(20 * time.Millisecond)
	require.True(t, first.isDone && last.isDone)
	require.False(t, c.RunUntil(5*time.Second, func() bool { return superseded.isDone }))
}

func TestLSNIsAttestedWithoutItsRelayButNotWithoutAMajority(t *testing.T) {
	c, witnesses := startRelayedCluster(t)
	witnesses[0].Pause(time.Hour)
	w := requestCommitLSN(c.nodes[0], witness.DurableLSN{Disk: 100, Incarnation: 1, Sequence: 1})
	require.True(t, c.RunUntil(100*time.Millisecond, func() bool { return w.isDone }))

	c, witnesses = startRelayedCluster(t)
	crashNodes(witnesses[1:]...)
	w = requestCommitLSN(c.nodes[0], witness.DurableLSN{Disk: 100, Incarnation: 1, Sequence: 1})
	require.False(t, c.RunUntil(5*time.Second, func() bool { return w.isDone }))
}
