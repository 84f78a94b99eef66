package raftgroup

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// ownerListsKey holds an ownerListRecord.
const ownerListsKey = "replication/owner-lists"

// ownerList is the current list of a coordinator's storageWitnessRecord, as that coordinator has reported it.
// The coordinators exchange these in their probes. Only selectOverrideList uses them, so they affect only availability.
type ownerList struct {
	Disk domain.DiskID
	// Sequence is a DurableLSN.Sequence of Disk at which List was current. Version is witnessSelector.version, and breaks ties.
	Sequence, Version uint64
	List              storageWitnessList
}

// Code implements codec.Coder.
func (m *ownerList) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Disk)
	codec.CodeInt(c, &m.Sequence)
	codec.CodeInt(c, &m.Version)
	m.List.Code(c)
}

// ownerListRecord holds the newest known ownerList of each disk of another node.
type ownerListRecord struct {
	Lists []ownerList
}

// Code implements codec.Coder.
func (m *ownerListRecord) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeList(c, &m.Lists, (*ownerList).Code)
}

// findList returns the element of disk, or nil.
func (m *ownerListRecord) findList(disk domain.DiskID) *ownerList {
	if index := slices.IndexFunc(m.Lists, func(list ownerList) bool { return list.Disk == disk }); index >= 0 {
		return &m.Lists[index]
	}
	return nil
}

// listNodes returns the storage witnesses of disk, or all of storageNodes if they are unknown.
func (m *ownerListRecord) listNodes(disk domain.DiskID, storageNodes []domain.NodeID) []domain.NodeID {
	if known := m.findList(disk); known != nil {
		return known.List.listNodes()
	}
	return storageNodes
}

// mergeList takes received if it is the newest of its disk, and reports whether that has changed the disk's List.
func (m *ownerListRecord) mergeList(received ownerList) (isChanged bool) {
	known := m.findList(received.Disk)
	if known == nil {
		m.Lists = append(m.Lists, received)
		return true
	}
	if cmp.Or(cmp.Compare(received.Sequence, known.Sequence), cmp.Compare(received.Version, known.Version)) > 0 {
		isChanged = !known.List.isEqual(received.List)
		*known = received
	}
	return isChanged
}

// getOwnerLists returns the known lists, including that of the own disk once it has passed its check.
func (s *witnessSelector) getOwnerLists() []ownerList {
	lists := slices.Clone(s.ownerLists.Lists)
	if own := s.host.witness.own; s.host.isVerified && len(s.record.Lists) > 0 {
		lists = append(lists, ownerList{Disk: own.Disk, Sequence: own.Sequence, Version: s.version, List: s.record.Lists[0]})
	}
	return lists
}

// mergeOwnerLists takes the result of another node's getOwnerLists, and stores the record if a list has changed.
func (s *witnessSelector) mergeOwnerLists(lists []ownerList) {
	h, isChanged := s.host, false
	if h.isStopping() || !h.loop.IsVersionActive(codec.Version5) {
		return // The next probe repeats lists.
	}
	for _, list := range lists {
		if list.Disk != h.witness.own.Disk && s.ownerLists.mergeList(list) {
			isChanged = true
		}
	}
	if isChanged {
		h.store.addValue(ownerListsKey, codec.Append(nil, &s.ownerLists))
	}
}
