package raftgroup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The owner and one of three storage nodes lose power together. When they return, another coordinator and storage node have failed.
func TestOverrideKeepsTheReadQuorumOfAReturningZone(t *testing.T) {
	c := startOverrideTest(t)
	c.replaceStorageNodes() // All coordinators now list c.added, and notice silent peers.
	crashNodes(c.owner, c.added[2])
	c.owner.bootRecord = nil
	c.RunFor(2 * witnessSilenceTimeout)
	crashNodes(c.nodes[1], c.added[1])
	c.restartNodes(c.owner, c.added[2])
	require.True(t, c.electsLeader([]*testNode{c.nodes[0], c.owner}))
}

func TestListOfTwoDomainsOverridesOneWithRemovedNodes(t *testing.T) {
	c := startOverrideTest(t)
	crashNodes(c.owner, c.added[2])
	c.owner.bootRecord = nil
	c.replaceStorageNodes()
	crashNodes(slices.Concat(c.nodes[:1], c.former)...)
	c.restartNodes(c.owner)
	require.True(t, c.electsLeader(c.nodes[1:]))
}
