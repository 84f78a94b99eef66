package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// In these tests, the nodes 1 to 3 are coordinators. v0.5.0 has listed the nodes 4 to 6 on their disks, and an override may name 7 to 9.
var (
	listedRecord = legacyRecord{Lists: []legacyList{{Domains: [][]domain.NodeID{{4}, {5}, {6}}}}}
	overrideList = legacyList{Domains: [][]domain.NodeID{{7}, {8}, {9}}}
)

func newUpgradedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, codec.Version5, 3, 9)
	for _, n := range c.nodes[1:4] {
		n.disk.values[legacyRecordKey] = codec.Append(nil, &listedRecord)
	}
	return c
}

// hasStoredRecord reports whether v0.5.0 would find expected on the disk, and would ignore all overrides.
func (n *testNode) hasStoredRecord(expected legacyRecord) bool {
	var record legacyRecord
	var overrides legacyOverrideRecord
	return decodeRecord(n, legacyRecordKey, &record) == nil && decodeRecord(n, legacyOverridesKey, &overrides) == nil &&
		record.isEqual(&expected) && overrides.ClusterID == testClusterID && overrides.AdoptedEpoch == lastEpoch
}

func (c *testCluster) waitUntilRetired(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		c.waitUntil("the storage witnesses are retired", func() bool { return n.hasStoredRecord(emptyLegacyRecord) })
	}
}

// startWithoutThirdCoordinator leaves only the first two coordinators running.
func (c *testCluster) startWithoutThirdCoordinator() {
	c.startNodes(c.nodes[1], c.nodes[2], c.nodes[4], c.nodes[5])
	c.waitUntilPassed(c.nodes[1:3]...)
	c.nodes[4].Crash()
	c.nodes[5].Crash()
}

func TestUpgradedCoordinatorNeedsNoStorageNodes(t *testing.T) {
	c := newUpgradedCluster(t)
	c.startNodes(c.nodes[1:4]...)
	c.waitUntilRetired(c.nodes[1:4]...)
	c.nodes[3].Crash()
	require.True(t, c.canAttest(c.nodes[1], c.nodes[2]))
}

// A cluster that v0.6.0 has stalled has a coordinator that is no verified witness. It suffices for the retirement.
func TestWipedCoordinatorCompletesARetirement(t *testing.T) {
	c := newUpgradedCluster(t)
	c.startWithoutThirdCoordinator()
	require.False(t, c.canAttest(c.nodes[1], c.nodes[2]))
	wiped := c.nodes[3]
	wiped.disk = testDisk{id: 30, state: StateWiped, values: map[string][]byte{}, members: wiped.disk.members}
	c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
		_, isQuery := message.(*query)
		return from != wiped.id || !isQuery
	}
	c.startNodes(wiped)
	c.waitUntilRetired(c.nodes[1:3]...)
	require.Equal(t, StateWiped, wiped.service.GetState())
	require.True(t, c.canAttest(c.nodes[1], c.nodes[2]))
}

// The absent coordinator would confirm a snapshot from before the retirement, together with the storage nodes.
func TestRetiringCoordinatorStillNeedsItsStorageNodes(t *testing.T) {
	c := newUpgradedCluster(t)
	owner, other, absent := c.nodes[1], c.nodes[2], c.nodes[3]
	c.startNodes(owner, other, absent)
	c.waitUntil("the disk is retiring", func() bool { return owner.hasStoredRecord(retiringLegacyRecord) })
	absent.Crash()
	require.False(t, c.canAttest(owner, other))
	c.startNodes(owner, c.nodes[4], c.nodes[5])
	c.waitUntilPassed(owner)
	require.True(t, c.canAttest(owner, other))
	c.nodes[4].Crash()
	require.False(t, c.canAttest(owner, other))
	require.True(t, owner.hasStoredRecord(retiringLegacyRecord))

	c.startNodes(absent)
	c.waitUntilRetired(owner)
	require.Nil(t, owner.GetValue(legacyRecordKey+formerSuffix))
}

// The other two coordinators have stored an override under v0.5.0, while its owner was absent. A check by that program would use it.
func TestAttestationUsesTheOverridesOfThePreviousRelease(t *testing.T) {
	for name, isFinal := range map[string]bool{"final": true, "pending": false} {
		t.Run(name, func(t *testing.T) {
			c := newUpgradedCluster(t)
			owner, other := c.nodes[1], c.nodes[2]
			overrides := legacyOverrideSet{{Disk: owner.disk.id, Epoch: 1, List: overrideList, IsFinal: isFinal}}
			other.disk.values[legacyOverridesKey] = codec.Append(nil, &legacyOverrideRecord{ClusterID: testClusterID, Overrides: overrides})
			c.startNodes(owner, other, c.nodes[4], c.nodes[5])
			c.waitUntilPassed(owner, other)
			require.False(t, c.canAttest(owner, other))
			c.startNodes(c.nodes[7:9]...)
			require.True(t, c.canAttest(owner, other))
			c.nodes[4].Crash()
			require.Equal(t, isFinal, c.canAttest(owner, other))
		})
	}
}

func TestWipedCoordinatorRestoresTheOverrides(t *testing.T) {
	c := newUpgradedCluster(t)
	overrides := legacyOverrideSet{{Disk: c.nodes[1].disk.id, Epoch: 1, List: overrideList, IsFinal: true}}
	c.nodes[2].disk.values[legacyOverridesKey] = codec.Append(nil, &legacyOverrideRecord{ClusterID: testClusterID, Overrides: overrides})
	wiped := c.nodes[3]
	wiped.disk.state = StateWiped
	c.startNodes(c.nodes[1:4]...)
	c.waitUntil("the witness is verified", func() bool { return wiped.disk.state == StateVerified })
	c.RunFor(time.Second)
	c.startNodes(wiped)
	require.EqualValues(t, overrides, wiped.service.listOverrides(c.nodes[1].disk.id))
}

// Since the boot record was written, v0.5.0 has started without it, beside the absent coordinator and the storage nodes.
func TestStaleBootRecordDoesNotAcceptASnapshotOfThePreviousRelease(t *testing.T) {
	c := newUpgradedCluster(t)
	owner := c.nodes[1]
	for _, n := range c.nodes[4:7] {
		n.disk.values[lsnsKey] = codec.Append(nil, &lsnList{LSNs: []DurableLSN{{Disk: owner.disk.id, Incarnation: 1, Start: 1, Sequence: 9}}})
	}
	c.startNodes(owner, c.nodes[2])
	require.False(t, c.RunUntil(testTimeout, func() bool { return owner.hasPassed }))
	c.startNodes(c.nodes[4])
	c.waitUntil("the rollback is detected", func() bool { return owner.isRolledBack })
}

func TestProbeNamesTheStorageWitnessesOfEachCoordinator(t *testing.T) {
	c := newUpgradedCluster(t)
	c.startWithoutThirdCoordinator()
	probeQuorums := func() (quorums []StorageQuorum) {
		c.RunFor(3 * reportInterval)
		n := c.nodes[1]
		n.Run(func() {
			n.Loop.StartTask(func(task *eventloop.Task) {
				quorums = n.service.ProbeStorageQuorums(task, func(node domain.NodeID) domain.DiskID { return c.nodes[node].disk.id }, time.Second)
			})
		})
		c.waitUntil("the probe ends", func() bool { return quorums != nil })
		return quorums
	}
	quorums := probeQuorums()
	for _, quorum := range quorums[:2] {
		require.Equal(t, []domain.NodeID{4, 5, 6}, quorum.Nodes)
		require.True(t, quorum.IsSatisfied(func(node domain.NodeID) bool { return node != 4 }))
		require.False(t, quorum.IsSatisfied(func(node domain.NodeID) bool { return node == 4 }))
	}
	require.Nil(t, quorums[2].IsSatisfied)

	c.startNodes(c.nodes[3])
	c.waitUntilRetired(c.nodes[1:4]...)
	for _, quorum := range probeQuorums() {
		require.True(t, quorum.IsSatisfied(func(domain.NodeID) bool { return false }))
	}
}
