package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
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

// The owner and node 9 fail. Node 4 joins, and node 8 fails. No node is removed.
func TestOverrideReplacesAListWithoutRunningQuorum(t *testing.T) {
	c := startOverrideTest(t)
	c.replaceStorageNodes()
	crashNodes(c.owner, c.added[2])
	c.RunFor(witnessSilenceTimeout + witnessProbeInterval)
	c.witnesses.StorageNodes = []domain.NodeID{4, 7, 8, 9}
	c.witnesses.ZonesByNode = map[domain.NodeID]string{4: "b", 7: "a", 8: "b", 9: "c"}
	c.RunFor(witnessProbeInterval)
	crashNodes(c.added[1])
	c.RunFor(witnessSilenceTimeout + witnessProbeInterval)
	crashNodes(c.nodes[0])
	c.RunFor(witnessProbeInterval) // A remaining leader steps down.
	c.restartNodes(c.owner)
	require.True(t, c.electsLeader(c.nodes[1:]))
}

// The owner and node 9 lose power, and node 4 is removed. When they return, nodes 2 and 8 have failed.
func TestOverrideAfterARemovalKeepsTheReadQuorumOfAReturningZone(t *testing.T) {
	for _, isProposerRestarted := range []bool{false, true} {
		c := startOverrideTest(t)
		c.witnesses.StorageNodes = []domain.NodeID{4, 7, 8, 9}
		c.waitForSilence()
		crashNodes(c.owner, c.added[2])
		c.owner.bootRecord = nil
		c.RunFor(2 * witnessSilenceTimeout)
		crashNodes(c.former...)
		c.witnesses.StorageNodes = []domain.NodeID{7, 8, 9}
		c.RunFor(witnessProbeInterval)
		if isProposerRestarted {
			c.restartNodes(c.nodes[:2]...)
			c.waitForSilence()
			c.RunFor(2 * witnessSilenceTimeout)
		}
		crashNodes(c.nodes[1], c.added[1])
		c.RunFor(witnessProbeInterval) // A remaining leader steps down.
		c.restartNodes(c.owner, c.added[2])
		require.True(t, c.electsLeader([]*testNode{c.nodes[0], c.owner}), "isProposerRestarted=%v", isProposerRestarted)
	}
}

// Node 6 fails long before the owner and node 9 of its zone, and stays down. The proposers restart before or after their first override.
func TestRestartedProposerOmitsANodeThatFailedBeforeTheOwner(t *testing.T) {
	for _, restartDelay := range []time.Duration{witnessSilenceTimeout / 4, 2 * witnessSilenceTimeout} {
		t.Run(restartDelay.String(), func(t *testing.T) {
			c := startOverrideTest(t)
			c.witnesses.StorageNodes = []domain.NodeID{6, 7, 8, 9}
			c.witnesses.ZonesByNode = map[domain.NodeID]string{6: "c", 7: "a", 8: "b", 9: "c"}
			c.waitForSilence()
			crashNodes(c.former...)
			c.RunFor(2 * witnessSilenceTimeout)
			crashNodes(c.owner, c.added[2])
			c.owner.bootRecord = nil
			c.RunFor(restartDelay)
			c.restartNodes(c.nodes[:2]...)
			c.waitForSilence()
			c.RunFor(2 * witnessSilenceTimeout)
			crashNodes(c.nodes[1], c.added[1])
			c.RunFor(witnessProbeInterval) // A remaining leader steps down.
			c.restartNodes(c.owner, c.added[2])
			require.True(t, c.electsLeader([]*testNode{c.nodes[0], c.owner}))
		})
	}
}

// checkReturnBesideDeadZone fails node 9, which is alone in its zone, long before the owner. The proposers restart
// restartDelay after the owner has stopped. When it returns, nodes 2 and 8 have failed.
func checkReturnBesideDeadZone(t *testing.T, restartDelay time.Duration, hasEarlierAbsence bool) error {
	t.Helper()
	c := startOverrideTest(t)
	c.replaceStorageNodes()
	if hasEarlierAbsence {
		crashNodes(c.owner)
		c.RunFor(2 * witnessSilenceTimeout)
		c.restartNodes(c.owner)
		c.waitForSilence()
	}
	crashNodes(c.added[2])
	c.RunFor(2 * witnessSilenceTimeout)
	crashNodes(c.owner)
	c.RunFor(restartDelay)
	c.restartNodes(c.nodes[:2]...)
	c.waitForSilence()
	return c.checkReturnAfterZoneFailure(c.owner)
}

func TestRestartedProposerOmitsAZoneThatFailedBeforeTheOwner(t *testing.T) {
	require.NoError(t, checkReturnBesideDeadZone(t, 2*witnessSilenceTimeout, false))
	require.NoError(t, checkReturnBesideDeadZone(t, 2*witnessSilenceTimeout, true))
	require.NoError(t, checkReturnBesideDeadZone(t, witnessSilenceTimeout/4, false))
}

func TestOverrideOfAnEarlierAbsenceAddsNoDeadZone(t *testing.T) {
	require.NoError(t, checkReturnBesideDeadZone(t, witnessSilenceTimeout/4, true))
}

// Both proposers restart after they have dropped node 9 from their lists, and before their first override.
func TestProposersThatHaveDroppedTheSilentZoneKeepItInTheOverride(t *testing.T) {
	c := startOverrideTest(t)
	c.replaceStorageNodes()
	c.crashOwnerZone()
	require.True(t, c.RunUntil(2*witnessSilenceTimeout, func() bool {
		return !slices.ContainsFunc(c.nodes[:2], func(node *testNode) bool {
			return slices.Contains(node.host.witnessSelector.record.Lists[0].listNodes(), c.added[2].id)
		})
	}))
	c.RunFor(maintenanceInterval / 2) // The lists become durable.
	c.restartNodes(c.nodes[:2]...)
	c.waitForSilence()
	require.NoError(t, c.checkReturnAfterZoneFailure(c.owner, c.added[2]))
}

// The proposers restart within witnessSilenceTimeout of the failure of node 6, so they list it for longer than the owner.
func TestOverrideOmitsANodeThatHasNotAnsweredTheProposer(t *testing.T) {
	c := startOverrideTest(t)
	c.witnesses.StorageNodes = []domain.NodeID{6, 7, 8, 9}
	c.witnesses.ZonesByNode = map[domain.NodeID]string{6: "c", 7: "a", 8: "b", 9: "c"}
	c.waitForSilence()
	crashNodes(c.former...)
	c.RunFor(witnessSilenceTimeout * 2 / 3)
	c.restartNodes(c.nodes[:2]...)
	c.RunFor(witnessSilenceTimeout / 3)
	c.waitForSilence()
	c.crashOwnerZone()
	require.NoError(t, c.checkReturnAfterZoneFailure(c.owner, c.added[2]))
}

// Node 1 is down while the owner drops node 9, so it learns that list only from node 2.
func TestProposerThatWasDownOmitsAZoneThatTheOwnerHasDropped(t *testing.T) {
	c := startOverrideTest(t)
	c.replaceStorageNodes()
	crashNodes(c.nodes[0], c.added[2])
	c.RunFor(2 * witnessSilenceTimeout)
	crashNodes(c.owner)
	c.RunFor(2 * maintenanceInterval)
	c.restartNodes(c.nodes[0])
	c.waitForSilence()
	require.NoError(t, c.checkReturnAfterZoneFailure(c.owner))
}

// The proposers restart within witnessSilenceTimeout of the failure of node 9, so they list it for longer than the owner.
func TestProposersThatRestartedEarlierOmitAZoneThatTheOwnerHasDropped(t *testing.T) {
	c := startOverrideTest(t)
	c.replaceStorageNodes()
	crashNodes(c.added[2])
	c.RunFor(witnessSilenceTimeout * 2 / 3)
	c.restartNodes(c.nodes[:2]...)
	c.RunFor(witnessSilenceTimeout / 3)
	c.waitForSilence()
	crashNodes(c.owner)
	require.NoError(t, c.checkReturnAfterZoneFailure(c.owner))
}

// The first override has three answering domains, so it omits node 9. The proposers restart before node 4 is removed.
func TestRemovalAfterARestartOfTheProposersKeepsAReturningZone(t *testing.T) {
	c := startOverrideTest(t)
	c.witnesses.StorageNodes = []domain.NodeID{4, 7, 8, 9}
	c.waitForSilence()
	c.crashOwnerZone()
	c.RunFor(2 * witnessSilenceTimeout)
	c.restartNodes(c.nodes[:2]...)
	c.waitForSilence()
	crashNodes(c.former...)
	c.witnesses.StorageNodes = []domain.NodeID{7, 8, 9}
	require.NoError(t, c.checkReturnAfterZoneFailure(c.owner, c.added[2]))
}

// After a catalog recovery with empty disks, no proposer knows the owner's list.
func TestProposersWithoutTheListOfTheOwnerKeepItsZone(t *testing.T) {
	c := startOverrideTest(t)
	c.replaceStorageNodes()
	c.crashOwnerZone()
	c.RunFor(maintenanceInterval / 2)
	for _, node := range c.nodes[:2] {
		node.host.witnessSelector.ownerLists = ownerListRecord{}
	}
	require.NoError(t, c.checkReturnAfterZoneFailure(c.owner, c.added[2]))
}

// checkReturnAfterLossOfOwnerLists fails node 9 long before the owner, whose list the proposers then lose, as in a catalog recovery.
// Nothing that the proposers observe before the second zone fails depends on isZoneRestarted.
func checkReturnAfterLossOfOwnerLists(t *testing.T, isZoneRestarted bool) (overrideTest, error) {
	t.Helper()
	c := startOverrideTest(t)
	c.replaceStorageNodes()
	crashNodes(c.added[2])
	c.RunFor(2 * witnessSilenceTimeout)
	crashNodes(c.owner)
	c.RunFor(maintenanceInterval / 2)
	for _, node := range c.nodes[:2] {
		node.host.witnessSelector.ownerLists = ownerListRecord{}
	}
	if !isZoneRestarted {
		return c, c.checkReturnAfterZoneFailure(c.owner)
	}
	c.owner.bootRecord = nil
	return c, c.checkReturnAfterZoneFailure(c.owner, c.added[2])
}

func TestKnownIssueProposersWithoutTheListOfTheOwnerKeepADeadZone(t *testing.T) {
	_, err := checkReturnAfterLossOfOwnerLists(t, true)
	require.NoError(t, err)
	c, err := checkReturnAfterLossOfOwnerLists(t, false)
	knownissue.ExpectFailure(t, err, "has no leader")
	c.restartNodes(c.added[2])
	require.True(t, c.electsLeader([]*testNode{c.nodes[0], c.owner}))
}

// The owner restarts within witnessSilenceTimeout of the failure of node 9, so it still lists that node when it stops.
func TestKnownIssueRestartedOwnerKeepsADeadZone(t *testing.T) {
	c := startOverrideTest(t)
	c.replaceStorageNodes()
	crashNodes(c.added[2])
	c.RunFor(witnessSilenceTimeout * 2 / 3)
	c.restartNodes(c.owner)
	c.RunFor(witnessSilenceTimeout * 2 / 3)
	crashNodes(c.owner)
	knownissue.ExpectFailure(t, c.checkReturnAfterZoneFailure(c.owner), "has no leader")
	c.restartNodes(c.added[2])
	require.True(t, c.electsLeader([]*testNode{c.nodes[0], c.owner}))
}

// Node 9 is down when the owner stops, and runs briefly in its absence.
func TestKnownIssueOverrideDropsAZoneThatOnlyAnEarlierOneListed(t *testing.T) {
	c := startOverrideTest(t)
	c.replaceStorageNodes()
	crashNodes(c.added[2])
	c.RunFor(2 * witnessSilenceTimeout)
	crashNodes(c.owner)
	c.owner.bootRecord = nil
	c.restartNodes(c.added[2])
	c.RunFor(2 * witnessProbeInterval)
	crashNodes(c.added[2])
	knownissue.ExpectFailure(t, c.checkReturnAfterZoneFailure(c.owner, c.added[2]), "has no leader")
	c.restartNodes(c.added[1])
	require.True(t, c.electsLeader([]*testNode{c.nodes[0], c.owner}))
}

func (c overrideTest) crashOwnerZone() {
	crashNodes(c.owner, c.added[2])
	c.owner.bootRecord = nil
}

// checkReturnAfterZoneFailure waits for the overrides, fails nodes 2 and 8, and restarts returningNodes.
func (c overrideTest) checkReturnAfterZoneFailure(returningNodes ...*testNode) error {
	c.RunFor(2 * witnessSilenceTimeout)
	crashNodes(c.nodes[1], c.added[1])
	c.RunFor(witnessProbeInterval) // A remaining leader steps down.
	c.restartNodes(returningNodes...)
	if !c.electsLeader([]*testNode{c.nodes[0], c.owner}) {
		return errors.New("the majority has no leader")
	}
	return nil
}

// Each of five nodes is in any of four zones, or none has a zone. Each is answering, silent or removed, and the owner has listed it or not.
func TestOverrideListHasQuorumsInAllSmallClusters(t *testing.T) {
	const nodeCount, stateCount = 5, 6
	var visitClusters func(zones []string, nodes []overrideNode, firstVariant int)
	visitClusters = func(zones []string, nodes []overrideNode, firstVariant int) {
		if len(nodes) == nodeCount {
			require.NoError(t, checkOverrideList(nodes), "nodes=%+v", nodes)
			return
		}
		for variant := firstVariant; variant < len(zones)*stateCount; variant++ { // Ascending variants omit permutations.
			node := overrideNode{zone: zones[variant/stateCount], isListed: variant%2 == 0, isAnswering: variant%3 == 0, isRemoved: variant%3 == 1}
			visitClusters(zones, append(nodes, node), variant)
		}
	}
	visitClusters([]string{""}, nil, 0)
	visitClusters([]string{"a", "b", "c", "d"}, nil, 0)
}

// overrideNode is a storage node whose ID is its index.
type overrideNode struct {
	zone                             string
	isListed, isAnswering, isRemoved bool
}

func checkOverrideList(nodes []overrideNode) error {
	witnesses := Witnesses{ZonesByNode: map[domain.NodeID]string{}}
	var ownerNodes, answeringNodes []domain.NodeID
	for index, node := range nodes {
		id := domain.NodeID(index)
		if node.isListed {
			ownerNodes = append(ownerNodes, id)
		}
		if node.isAnswering {
			answeringNodes = append(answeringNodes, id)
		}
		if !node.isRemoved {
			witnesses.StorageNodes, witnesses.ZonesByNode[id] = append(witnesses.StorageNodes, id), node.zone
		}
	}
	isAnswering := func(id domain.NodeID) bool { return nodes[id].isAnswering }
	isLost := func(id domain.NodeID) bool { return nodes[id].isRemoved || !isAnswering(id) && !nodes[id].isListed }
	answering := groupByFailureDomain(answeringNodes, witnesses.ZonesByNode)
	returned := groupByFailureDomain(slices.DeleteFunc(slices.Clone(witnesses.StorageNodes), isLost), witnesses.ZonesByNode)
	list, isUsable := selectOverrideList(answering, ownerNodes, witnesses)
	switch {
	case len(answering.Domains) < 2:
		if expected := len(answering.Domains) == len(witnesses.getStorageLists()[0].Domains); isUsable != expected {
			return fmt.Errorf("list %v has no read quorum, and isUsable is %v", list, isUsable)
		}
		return nil
	case !isUsable || !hasBothQuorums(list, isAnswering):
		return fmt.Errorf("list %v needs a silent node, or isUsable is false", list)
	case slices.ContainsFunc(list.listNodes(), isLost):
		return fmt.Errorf("list %v has a node that is removed or failed before the owner", list)
	}
	for _, failed := range returned.Domains {
		if len(returned.Domains) > 2 && !hasBothQuorums(list, func(id domain.NodeID) bool { return !slices.Contains(failed, id) }) {
			return fmt.Errorf("list %v needs domain %v after the return of the owner's nodes", list, failed)
		}
	}
	return checkQuorumIntersection(list, len(nodes))
}

func hasBothQuorums(list storageWitnessList, isRunning func(domain.NodeID) bool) bool {
	return list.hasWriteQuorum(isRunning) && list.hasReadQuorum(isRunning)
}

func checkQuorumIntersection(list storageWitnessList, nodeCount int) error {
	for mask := range 1 << nodeCount {
		hasStored := func(id domain.NodeID) bool { return mask>>id&1 == 1 }
		if list.hasWriteQuorum(hasStored) && list.hasReadQuorum(func(id domain.NodeID) bool { return !hasStored(id) }) {
			return fmt.Errorf("write quorum %b of list %v is disjoint from a read quorum", mask, list)
		}
	}
	return nil
}
