package witness

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// The fields in this file are those with which v0.5.0 makes storage nodes witnesses; see legacy_record.go.
// Delete the files legacy_*.go once no node of v0.5.0 can be a peer.

type legacyQueryFields struct {
	// IsNewWitness makes a leaving coordinator of v0.5.0 answer as a witness.
	IsNewWitness bool
	legacyLists
}

type legacyReplyFields struct {
	// StorageLists is set only by the owner of the disk. AdoptedEpoch is that of the last override that they include.
	StorageLists []legacyList
	AdoptedEpoch uint64
	legacyLists
}

type legacyLists struct {
	Overrides  []legacyOverride
	OwnerLists []legacyOwnerList
}

func (m *legacyLists) codeLists(c *codec.Codec) {
	codec.CodeList(c, &m.Overrides, (*legacyOverride).code)
	codec.CodeList(c, &m.OwnerLists, (*legacyOwnerList).code)
}

// legacyRecord holds the storage witnesses of the node's own disk.
type legacyRecord struct{ Lists []legacyList }

// Code implements codec.Coder.
func (m *legacyRecord) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeList(c, &m.Lists, (*legacyList).code)
}

// legacyList holds the storage witnesses of each failure domain.
type legacyList struct{ Domains [][]domain.NodeID }

func (m *legacyList) code(c *codec.Codec) { codec.CodeList(c, &m.Domains, codeNodes) }

type legacyOverride struct {
	Disk    domain.DiskID
	Epoch   uint64
	List    legacyList
	IsFinal bool
}

func (m *legacyOverride) code(c *codec.Codec) {
	codec.CodeInt(c, &m.Disk)
	codec.CodeInt(c, &m.Epoch)
	m.List.code(c)
	c.CodeBool(&m.IsFinal)
}

// legacyOverrideSet is sorted by Disk and Epoch, and has no element below a final one of the same disk.
type legacyOverrideSet []legacyOverride

// addOverrides reports whether the set has changed. It does not modify the former slice.
func (s *legacyOverrideSet) addOverrides(overrides []legacyOverride) (isChanged bool) {
	implies := func(a, b legacyOverride) bool {
		return a.Disk == b.Disk && (a.IsFinal && a.Epoch >= b.Epoch || a.Epoch == b.Epoch && !b.IsFinal)
	}
	for _, added := range overrides {
		if !slices.ContainsFunc(*s, func(known legacyOverride) bool { return implies(known, added) }) {
			*s, isChanged = append(slices.DeleteFunc(slices.Clone(*s), func(known legacyOverride) bool { return implies(added, known) }), added), true
			slices.SortFunc(*s, func(a, b legacyOverride) int {
				return cmp.Or(cmp.Compare(a.Disk, b.Disk), cmp.Compare(a.Epoch, b.Epoch))
			})
		}
	}
	return isChanged
}

// legacyOverrideRecord holds the overrides that a node knows.
type legacyOverrideRecord struct {
	ClusterID uint64
	// AdoptedEpoch is that of the last override that the disk's legacyRecord includes.
	AdoptedEpoch uint64
	Overrides    legacyOverrideSet
}

// Code implements codec.Coder.
func (m *legacyOverrideRecord) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.ClusterID)
	codec.CodeInt(c, &m.AdoptedEpoch)
	codec.CodeList(c, (*[]legacyOverride)(&m.Overrides), (*legacyOverride).code)
}

type legacyOwnerList struct {
	Disk, Sequence, Version uint64
	List                    legacyList
}

func (m *legacyOwnerList) code(c *codec.Codec) {
	codec.CodeInt(c, &m.Disk)
	codec.CodeInt(c, &m.Sequence)
	codec.CodeInt(c, &m.Version)
	m.List.code(c)
}
