package witness

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Members names the witnesses according to one state of the catalog.
type Members struct {
	CatalogVersion uint64
	// Coordinators are the witnesses, in ascending order.
	Coordinators []domain.NodeID
	// LeavingCoordinators have been removed or replaced. They count toward no majority, but may have LSNs that their successors lack.
	LeavingCoordinators []domain.NodeID
	// JoiningCoordinators have a replica of the catalog, and are no witnesses yet.
	JoiningCoordinators []domain.NodeID
	// StorageNodes and UnlistedNodes are empty unless this node is the only one in Coordinators. The StorageNodes are then
	// told its LSN and asked at its start, but belong to no quorum. The UnlistedNodes have a disk or a role that only
	// the cluster file names, so this node's disk may be a snapshot from before they became coordinators.
	StorageNodes, UnlistedNodes []domain.NodeID
	// IsIncomplete is true while the node has yet to learn the coordinators. There is no quorum then.
	IsIncomplete bool
	// isAdopted and the other fields are set if Coordinators is from a message. formerCoordinators are those that only the view has.
	// hasUnknownPredecessor is true if the view is older than the start of the last change.
	formerCoordinators               []domain.NodeID
	isAdopted, hasUnknownPredecessor bool
}

// adoptList returns the members under reported, which is newer than m.
func (m Members) adoptList(reported coordinatorList) Members {
	isUnknown := func(node domain.NodeID) bool {
		return !m.isWitness(node) && !slices.Contains(m.JoiningCoordinators, node)
	}
	adopted := Members{CatalogVersion: reported.CatalogVersion, Coordinators: reported.Nodes, IsIncomplete: m.IsIncomplete, isAdopted: true}
	adopted.formerCoordinators = slices.DeleteFunc(slices.Clone(m.Coordinators), adopted.isWitness)
	adopted.hasUnknownPredecessor = m.CatalogVersion == 0 || slices.ContainsFunc(reported.Nodes, isUnknown)
	return adopted
}

// listPredecessors returns the nodes that the last change may have replaced.
func (m Members) listPredecessors() []domain.NodeID {
	return slices.Concat(m.LeavingCoordinators, m.formerCoordinators)
}

func (m Members) isWitness(node domain.NodeID) bool { return slices.Contains(m.Coordinators, node) }

// getMajority returns W, which is zero without coordinators.
func (m Members) getMajority() int { return min(len(m.Coordinators)/2+1, len(m.Coordinators)) }

// coordinatorList is Members.Coordinators at one version of the catalog.
type coordinatorList struct {
	CatalogVersion uint64
	Nodes          []domain.NodeID
}

// Code implements codec.Coder.
func (m *coordinatorList) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.CatalogVersion)
	codeNodes(&m.Nodes, c)
}

func codeNodes(nodes *[]domain.NodeID, c *codec.Codec) {
	codec.CodeList(c, nodes, func(node *domain.NodeID, c *codec.Codec) { codec.CodeInt(c, node) })
}

// coordinatorRecord is the newest coordinatorList that a message has named.
type coordinatorRecord struct {
	// ClusterID invalidates the record after a recovery of the catalog, whose cluster may lack those nodes.
	ClusterID uint64
	List      coordinatorList
}

// Code implements codec.Coder.
func (m *coordinatorRecord) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.ClusterID)
	m.List.Code(c)
}

func (s *Service) getReportedList() coordinatorList {
	if s.store.coordinators.ClusterID != s.loop.GetClusterID() {
		return coordinatorList{}
	}
	return s.store.coordinators.List
}

// getMembers returns the members in the node's view, or the newer ones that a message has named.
func (s *Service) getMembers() Members {
	members, reported := s.host.GetMembers(), s.getReportedList()
	if reported.CatalogVersion > members.CatalogVersion && !slices.Equal(reported.Nodes, members.Coordinators) {
		return members.adoptList(reported)
	}
	members.CatalogVersion = max(members.CatalogVersion, reported.CatalogVersion)
	return members
}

func (s *Service) getCoordinatorList() coordinatorList {
	members := s.getMembers()
	return coordinatorList{CatalogVersion: members.CatalogVersion, Nodes: members.Coordinators}
}

// isListFinal returns reply.IsListFinal. The catalog drops a leaving coordinator only after the witnesses have merged without it.
func (s *Service) isListFinal() bool {
	own := s.host.GetMembers()
	return len(own.LeavingCoordinators) == 0 && slices.Equal(own.Coordinators, s.getMembers().Coordinators)
}

// recordCoordinators adopts list if it is the newest that a message has named.
func (s *Service) recordCoordinators(list coordinatorList) {
	if reported := s.getReportedList(); list.CatalogVersion > reported.CatalogVersion {
		isChanged := !slices.Equal(list.Nodes, reported.Nodes) || !slices.Equal(list.Nodes, s.host.GetMembers().Coordinators)
		s.store.setCoordinators(coordinatorRecord{ClusterID: s.loop.GetClusterID(), List: list}, isChanged)
	}
}
