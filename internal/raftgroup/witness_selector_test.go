package raftgroup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// The first list of storage nodes is 4, 5 and 6. The nodes that run during the write and during the check are disjoint,
// and each are a quorum of the view at that time.
func TestNewStorageNodesRefuseARolledBackCoordinator(t *testing.T) {
	type phase struct{ view, runningNodes []domain.NodeID }
	former, added := []domain.NodeID{4, 5, 6}, []domain.NodeID{7, 8, 9}
	all := slices.Concat(former, added)
	for name, test := range map[string]struct {
		write, check phase
		// isViewKnown is true if all nodes have had time to follow the view of write.
		isViewKnown bool
	}{
		"nodes are added after the write":        {write: phase{former, all[:2]}, check: phase{all, all[2:]}},
		"nodes are replaced after the write":     {write: phase{former, former}, check: phase{added, added}},
		"nodes are added right before the write": {write: phase{all, added}, check: phase{former, former}},
		"nodes are added before the write":       {phase{all, added}, phase{former, former}, true},
	} {
		t.Run(name, func(t *testing.T) {
			witnesses := &Witnesses{StorageNodes: former}
			c, storageNodes := startCoordinators(t, witnesses, all...)
			selectNodes := func(ids []domain.NodeID, isListed bool) []*testNode {
				return slices.DeleteFunc(slices.Clone(storageNodes), func(node *testNode) bool { return slices.Contains(ids, node.id) != isListed })
			}
			c.RunFor(3 * maintenanceInterval)
			// Periodic reports only narrow the gap.
			c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
				_, isReport := message.(*witnessReport)
				return !isReport
			}
			leader, followers := c.waitForLeader(c.nodes)
			followers[1].Crash()
			disk := followers[0].copyDisk()
			if witnesses.StorageNodes = test.write.view; test.isViewKnown {
				c.RunFor(3 * maintenanceInterval)
			}
			crashNodes(selectNodes(test.write.runningNodes, false)...)
			index := c.proposeEntry(leader, []byte("entry"))
			isCommitted := c.RunUntil(testTimeout, func() bool { return leader.getGroup().GetAppliedIndex() >= index })
			require.True(t, isCommitted || !test.isViewKnown, "the added nodes attest nothing")

			crashNodes(slices.Concat(c.nodes, storageNodes)...)
			c.RunFor(time.Second)
			c.Filter, witnesses.StorageNodes = nil, test.check.view
			c.restartNodes(append(selectNodes(test.check.runningNodes, true), followers[1])...)
			require.NoError(t, c.restartNode(followers[0], disk))
			hasPassed := c.RunUntil(time.Minute, func() bool { return followers[0].getGroup() != nil })
			require.False(t, isCommitted && hasPassed, "a disk without the committed entry has passed its check")
		})
	}
}

func TestIsolatedCoordinatorKeepsItsStorageWitnesses(t *testing.T) {
	c, _ := startCoordinators(t, &Witnesses{StorageNodes: []domain.NodeID{4, 5, 6}}, 4, 5, 6)
	c.isolateNode(c.nodes[1])
	c.RunFor(2 * witnessSilenceTimeout)
	crashNodes(c.nodes...)
	c.Filter = nil
	c.restartNodes(c.nodes[1:]...)
	require.True(t, c.electsLeader(c.nodes[1:]))
}

func TestReturnedStorageNodesBecomeWitnessesAgain(t *testing.T) {
	c, storageNodes := startCoordinators(t, &Witnesses{StorageNodes: []domain.NodeID{4, 5, 6}}, 4, 5, 6)
	crashNodes(storageNodes...)
	c.RunFor(witnessSilenceTimeout + maintenanceInterval)
	c.nodes[0].Crash()
	c.restartNodes(storageNodes...)
	c.RunFor(2 * maintenanceInterval)
	crashNodes(c.nodes...)
	c.restartNodes(c.nodes[1:]...)
	require.True(t, c.electsLeader(c.nodes[1:]))
}

func TestLeaderAsksForUnchangedStorageWitnessesOnlyOnce(t *testing.T) {
	c, _ := startCoordinators(t, &Witnesses{StorageNodes: []domain.NodeID{4, 5, 6}}, 4, 5, 6)
	leader, followers := c.waitForLeader(c.nodes)
	followers[1].Crash()
	c.commitEntry(leader, []byte("first"))
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		query, isQuery := message.(*witnessQuery)
		return !isQuery || to != followers[0].id || query.Disk != followers[0].host.GetDisk()
	}
	c.commitEntry(leader, []byte("second"))
}
