package raftgroup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/witness"
)

func (c *testCluster) startWitnesses(ids ...domain.NodeID) (nodes []*testNode) {
	for _, id := range ids {
		node := &testNode{id: id}
		require.NoError(c.t, c.restartNode(node, vfs.NewCrashableMem()))
		c.waitUntil("the witness has the LSNs", func() bool { return !node.host.IsSuspect() })
		nodes = append(nodes, node)
	}
	return nodes
}

// startCoordinators starts a group on the coordinators 1 to 3.
func startCoordinators(t *testing.T) *testCluster {
	c := startCluster(t, 3, rafthost.Options{GetWitnesses: func() witness.Members { return witness.Members{Coordinators: []domain.NodeID{1, 2, 3}} }})
	c.waitForLeader(c.nodes)
	return c
}

// electsLeader reports whether one of candidates leads within a minute.
func (c *testCluster) electsLeader(candidates []*testNode) bool {
	return c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(candidates, (*testNode).isLeader) })
}

// Node 7 has replaced node 4 and has fetched the LSNs. The leader still lists the coordinators 4, 5 and 6.
func TestLeaderWithAnOldViewUsesTheNewCoordinators(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	followers[1].Crash()
	c.RunFor(3 * maintenanceInterval)
	c.options.GetWitnesses = func() witness.Members {
		return witness.Members{CatalogVersion: 1, Coordinators: []domain.NodeID{5, 6, 7}}
	}
	witnesses = append(witnesses, c.startWitnesses(7)...)
	witnesses[2].Crash()
	disk := followers[0].copyDisk()
	c.commitEntry(leader, []byte("acknowledged"))
	crashNodes(slices.Concat(c.nodes, witnesses)...)
	c.RunFor(time.Second)
	c.restartNodes(witnesses[2:]...)
	require.NoError(t, c.restartNode(followers[0], disk))
	c.waitUntil("the disk is replaced", followers[0].hasQuarantine)
}

// The snapshot of the witness lacks no Raft state, since it has no replica.
func TestWitnessThatLosesOnlyLSNsIsSuspect(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	witness := witnesses[0]
	witness.bootRecord = &world.BootRecord{}
	c.restartNodes(witness)
	leader, followers := c.waitForLeader(c.nodes)
	crashNodes(followers[1], witnesses[2])
	c.RunFor(3 * maintenanceInterval)
	ownerDisk, witnessDisk := followers[0].copyDisk(), witness.copyDisk()
	c.commitEntry(leader, []byte("acknowledged"))
	crashNodes(leader, followers[0], witnesses[0], witnesses[1])
	c.RunFor(time.Second)
	c.restartNodes(witnesses[2], followers[1])
	require.NoError(t, c.restartNode(witness, witnessDisk))
	require.NoError(t, c.restartNode(followers[0], ownerDisk))
	require.False(t, c.RunUntil(30*time.Second, func() bool { return followers[0].host.GetDisk() != 0 }), "a disk without the acknowledged entry has passed its check")
}
