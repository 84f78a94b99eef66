package cluster

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// ListWitnessCoordinators returns the sorted coordinators of which a majority attests a disk's mark. They follow the
// votes in the catalog's group, so that a successor that fails while it joins costs no quorum. Until format 5 has
// set Replica.IsWitness, they are the sequencer's candidates.
func (s *State) ListWitnessCoordinators() (nodes []domain.NodeID) {
	group := s.FindShard(domain.CatalogShard)
	if group == nil {
		return nil
	}
	hasWitnesses := slices.ContainsFunc(group.Replicas, func(replica Replica) bool { return replica.IsWitness })
	for _, replica := range group.Replicas {
		if replica.IsWitness || !hasWitnesses && !replica.IsLeaving {
			nodes = append(nodes, replica.ID.GetNode())
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
