package raftgroup

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// Witnesses are the nodes that store the marks of disks with which they may share no group.
//
// The Raft peers alone cannot vouch for a disk. Of three replicas, the one that saw its last write
// may be down for good, and the other may have been down earlier. So a write quorum stores a mark, a read quorum
// checks the disk at a start, and any two of those share a node other than the disk's owner:
//
//   - A majority of Coordinators that does not count the owner is a quorum of both kinds.
//   - A coordinator must also work when it is needed for that majority. Two majorities that count it may share
//     nothing else. Each quorum then also has one of the same kind among the storage nodes; see storageWitnessList.
//   - A disk that is known to be current needs no read quorum; see BootRecord.
//   - A suspect disk counts toward no read quorum, not even its own, since several disks may have been put back
//     together. An answer from every witness and Raft peer replaces the quorum, since no further evidence exists.
type Witnesses struct {
	// CatalogVersion is that of the state that lists them.
	CatalogVersion uint64
	// Coordinators host the voters of the catalog.
	Coordinators []domain.NodeID
	// LeavingCoordinators are being replaced by other nodes. They only pass their marks on to those.
	LeavingCoordinators []domain.NodeID
	// JoiningCoordinators have no vote yet. They fetch the marks once they are in Coordinators.
	JoiningCoordinators []domain.NodeID
	// StorageNodes are the storage nodes that are not in Coordinators.
	StorageNodes []domain.NodeID
	// UnlistedNodes have a disk and are named only by the cluster file. It is empty unless this node is the only one in
	// Coordinators. Its disk may then be a snapshot from before they joined.
	UnlistedNodes []domain.NodeID
	// ZonesByNode is empty unless the cluster must survive the loss of a zone.
	ZonesByNode map[domain.NodeID]string
	// RegisteredNodes is cluster.State.Nodes.
	RegisteredNodes []cluster.Node
	// IsIncomplete is true while the node has yet to learn the witnesses. There is no quorum then.
	IsIncomplete bool
	// storageLists, unless empty, is the storageWitnessRecord of one disk, and replaces StorageNodes in its quorums.
	storageLists []storageWitnessList
	// pendingLists are those of the disk's pending overrides. Quorums of both kinds need each of them too.
	pendingLists []storageWitnessList
}

// findDisk returns the registered disk of node, or zero.
func (w Witnesses) findDisk(node domain.NodeID) domain.DiskID {
	if registered := (&cluster.State{Nodes: w.RegisteredNodes}).FindNode(node); registered != nil {
		return registered.Disk
	}
	return 0
}

func (w Witnesses) getStorageLists() []storageWitnessList {
	if len(w.storageLists) > 0 {
		return w.storageLists
	}
	return []storageWitnessList{groupByFailureDomain(w.StorageNodes, w.ZonesByNode)}
}

// listNodes returns the witnesses of the disk of owner.
func (w Witnesses) listNodes(owner domain.NodeID) []domain.NodeID {
	if !slices.Contains(w.Coordinators, owner) {
		return slices.Clone(w.Coordinators)
	}
	nodes := slices.Concat(w.Coordinators, w.StorageNodes)
	for _, list := range slices.Concat(w.storageLists, w.pendingLists) {
		nodes = append(nodes, list.listNodes()...)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node domain.NodeID) bool { return node == owner })
}

func countNodes(nodes []domain.NodeID, isCounted func(domain.NodeID) bool) (count int) {
	for _, node := range nodes {
		if isCounted(node) {
			count++
		}
	}
	return count
}

// hasWriteQuorum reports whether the nodes of hasStored, which excludes owner, attest a mark of its disk.
func (w Witnesses) hasWriteQuorum(owner domain.NodeID, hasStored func(domain.NodeID) bool) bool {
	lacksQuorum := func(list storageWitnessList) bool { return !list.hasWriteQuorum(hasStored) }
	isOwnerCounted := slices.Contains(w.Coordinators, owner) && !slices.ContainsFunc(w.getStorageLists(), lacksQuorum) && !slices.ContainsFunc(w.pendingLists, lacksQuorum)
	return w.hasMajority(owner, isOwnerCounted, hasStored)
}

// hasReadQuorum reports whether the nodes of hasAnswered, which excludes owner, have every attested mark of its disk.
func (w Witnesses) hasReadQuorum(owner domain.NodeID, hasAnswered func(domain.NodeID) bool) bool {
	lacksQuorum := func(list storageWitnessList) bool { return !list.hasReadQuorum(hasAnswered) }
	return w.hasMajority(owner, (w.getStorageLists()[0].hasReadQuorum(hasAnswered) || failpoint.IsEnabled("coordinator-witnesses-itself")) && !slices.ContainsFunc(w.pendingLists, lacksQuorum), hasAnswered)
}

// hasMajority reports whether the nodes of isCounted, and owner if isOwnerCounted, are a majority of Coordinators.
func (w Witnesses) hasMajority(owner domain.NodeID, isOwnerCounted bool, isCounted func(domain.NodeID) bool) bool {
	missingCount := min(getMajority(len(w.Coordinators)), len(w.Coordinators)) - countNodes(w.Coordinators, isCounted)
	if isOwnerCounted && slices.Contains(w.Coordinators, owner) {
		missingCount--
	}
	return missingCount <= 0 && !w.IsIncomplete
}
