package raftgroup

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func (c *testCluster) startWitnesses(ids ...domain.NodeID) (nodes []*testNode) {
	for _, id := range ids {
		node := &testNode{id: id}
		require.NoError(c.t, c.restartNode(node, vfs.NewCrashableMem()))
		c.waitUntil("the witness has the marks", func() bool { return !node.host.IsSuspect() })
		nodes = append(nodes, node)
	}
	return nodes
}

// Node 7 has replaced node 4 and has fetched the marks. The leader still lists the coordinators 4, 5 and 6.
func TestLeaderWithAnOldViewUsesTheNewCoordinators(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	followers[1].Crash()
	c.RunFor(3 * maintenanceInterval)
	c.options.GetWitnesses = func() Witnesses { return Witnesses{CatalogVersion: 1, Coordinators: []domain.NodeID{5, 6, 7}} }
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

// The marks are on the storage nodes 4 and 5, and three more join before the next periodic report.
func TestNewStorageNodesRefuseARolledBackCoordinator(t *testing.T) {
	witnesses := Witnesses{Coordinators: []domain.NodeID{1, 2, 3}, StorageNodes: []domain.NodeID{4, 5}}
	c := startCluster(t, 3, Options{GetWitnesses: func() Witnesses { return witnesses }})
	leader, followers := c.waitForLeader(c.nodes)
	storageNodes := c.startWitnesses(4, 5, 6, 7, 8)
	followers[1].Crash()
	disk := followers[0].copyDisk()
	c.commitEntry(leader, []byte("acknowledged"))
	crashNodes(slices.Concat(c.nodes, storageNodes[:2])...)
	c.RunFor(time.Second)
	witnesses.StorageNodes = []domain.NodeID{4, 5, 6, 7, 8}
	c.restartNodes(followers[1])
	require.NoError(t, c.restartNode(followers[0], disk))
	var violation error
	if c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(followers, (*testNode).isLeader) }) {
		violation = errors.New("a replica without the acknowledged entry leads")
	}
	knownissue.ExpectFailure(t, violation, "without the acknowledged entry")
}
