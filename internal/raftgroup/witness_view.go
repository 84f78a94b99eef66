package raftgroup

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// coordinatorList is Witnesses.Coordinators at one version of the catalog.
type coordinatorList struct {
	CatalogVersion uint64
	Nodes          []domain.NodeID
}

// Code implements codec.Coder.
func (m *coordinatorList) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.CatalogVersion)
	codeNodes(&m.Nodes, c)
}

// witnessView holds the newest coordinators that the node's view, a witnessQuery or a witnessReply has named.
//
// Every former majority includes a node from which a new coordinator has fetched its marks. That node's later replies
// name the new list, so a leader with an old view gets no attestation that the new coordinators lack.
type witnessView struct {
	// getOwnWitnesses is Options.GetWitnesses.
	getOwnWitnesses func() Witnesses
	reported        coordinatorList
}

func (v *witnessView) recordCoordinators(list coordinatorList) {
	if list.CatalogVersion > v.reported.CatalogVersion {
		v.reported = list
	}
}

func (v *witnessView) getWitnesses() Witnesses {
	witnesses := v.getOwnWitnesses()
	if v.reported.CatalogVersion <= witnesses.CatalogVersion {
		return witnesses
	}
	if witnesses.CatalogVersion = v.reported.CatalogVersion; !slices.Equal(witnesses.Coordinators, v.reported.Nodes) {
		witnesses.Coordinators = v.reported.Nodes
		witnesses.StorageNodes = slices.DeleteFunc(slices.Clone(witnesses.StorageNodes), func(node domain.NodeID) bool { return slices.Contains(v.reported.Nodes, node) })
	}
	return witnesses
}

func (v *witnessView) getCoordinators() coordinatorList {
	witnesses := v.getWitnesses()
	return coordinatorList{CatalogVersion: witnesses.CatalogVersion, Nodes: witnesses.Coordinators}
}
