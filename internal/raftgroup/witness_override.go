package raftgroup

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// overridesKey holds an overrideRecord.
const overridesKey = "replication/witness-overrides"

// witnessOverride replaces the storage witnesses of Disk while its owner, a coordinator, is absent and cannot hand over.
//
// A majority of the coordinators without the owner first stores it as pending, and returns its marks of Disk. Every
// quorum of Disk includes one of them, so it then needs List besides the owner's lists. Each mark that was attested
// without List is thus among those returned. A final override always travels with the highest of them, and needs only List.
type witnessOverride struct {
	Disk domain.DiskID
	// Epoch orders the overrides of Disk. Its upper half is a counter, and its lower half is random.
	Epoch   uint64
	List    storageWitnessList
	IsFinal bool
}

// Code implements codec.Coder.
func (m *witnessOverride) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Disk)
	codec.CodeInt(c, &m.Epoch)
	m.List.Code(c)
	c.CodeBool(&m.IsFinal)
}

// overrideSet is sorted by Disk and Epoch, and has no element below a final one of the same disk. It is immutable.
type overrideSet []witnessOverride

// Code implements codec.Coder.
func (s *overrideSet) Code(c *codec.Codec) {
	codec.CodeList(c, (*[]witnessOverride)(s), (*witnessOverride).Code)
}

func (s overrideSet) selectDisk(disk domain.DiskID) overrideSet {
	return slices.DeleteFunc(slices.Clone(s), func(override witnessOverride) bool { return override.Disk != disk })
}

// mergeSet returns the union with other, and whether that differs from s.
func (s overrideSet) mergeSet(other overrideSet) (merged overrideSet, isChanged bool) {
	implies := func(a, b witnessOverride) bool {
		return a.Disk == b.Disk && (a.IsFinal && a.Epoch >= b.Epoch || a.Epoch == b.Epoch && !b.IsFinal)
	}
	for _, added := range other {
		if !slices.ContainsFunc(s, func(known witnessOverride) bool { return implies(known, added) }) {
			s, isChanged = append(slices.DeleteFunc(slices.Clone(s), func(known witnessOverride) bool { return implies(added, known) }), added), true
			slices.SortFunc(s, func(a, b witnessOverride) int {
				return cmp.Or(cmp.Compare(a.Disk, b.Disk), cmp.Compare(a.Epoch, b.Epoch))
			})
		}
	}
	return s, isChanged
}

// applyOverrides takes the overrides of one disk, whose w.storageLists descend from the override with adoptedEpoch.
// With fewer than three coordinators, each quorum has all of them, and no majority could make an override final.
func (w Witnesses) applyOverrides(overrides overrideSet, adoptedEpoch uint64) Witnesses {
	for _, override := range overrides {
		switch {
		case override.Epoch <= adoptedEpoch || len(w.Coordinators) < cluster.MinRedundantCount:
		case override.IsFinal:
			w.storageLists = []storageWitnessList{override.List}
		default:
			w.pendingLists = append(w.pendingLists, override.List)
		}
	}
	return w
}

// overrideRecord holds the overrides that a node knows, including those of its own disk.
type overrideRecord struct {
	// ClusterID voids the record after a recovery of the catalog, whose cluster may lack the listed nodes.
	ClusterID uint64
	// AdoptedEpoch is that of the last override that has become the disk's storageWitnessRecord.
	AdoptedEpoch uint64
	Overrides    overrideSet
}

// Code implements codec.Coder.
func (m *overrideRecord) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.ClusterID)
	codec.CodeInt(c, &m.AdoptedEpoch)
	m.Overrides.Code(c)
}

func (w *markStore) getOverrideRecord() overrideRecord {
	if w.overrideRecord.ClusterID != w.loop.GetClusterID() {
		return overrideRecord{ClusterID: w.loop.GetClusterID()}
	}
	return w.overrideRecord
}

func (w *markStore) listOverrides(disk domain.DiskID) overrideSet {
	return w.getOverrideRecord().Overrides.selectDisk(disk)
}

// mergeOverrides takes overrides that node has sent with mark, which the caller has recorded unless it is of the own disk.
func (w *markStore) mergeOverrides(node domain.NodeID, mark witness.DurableLSN, overrides overrideSet) {
	record, isChanged := w.getOverrideRecord(), false
	if record.Overrides, isChanged = record.Overrides.mergeSet(overrides); !isChanged {
		return
	}
	if w.compareOwnMark(node, mark); !w.isStopping() {
		w.overrideRecord, w.isDirty, w.hasUnnumberedMarks = record, true, true
	}
}
