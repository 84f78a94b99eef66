package admin

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// CheckSafeToStop returns nil if the cluster keeps serving without any one node.
func (s *Status) CheckSafeToStop() error {
	for _, problem := range s.Problems {
		if !problem.IsAdvisory {
			return fmt.Errorf("it is not safe to stop a node: %s", problem.Description)
		}
	}
	return nil
}

// ErrUnknownZone is the result of CheckSafeToStopZone for a zone without nodes.
var ErrUnknownZone = errors.New("no node is in zone")

// CheckSafeToStopZone requires a status that has passed CheckSafeToStop. Every replica is then a live voter and caught up,
// and the members of the sequencer and the witnesses are the catalog's voters.
func (s *Status) CheckSafeToStopZone(zone string) error {
	isInZone, gatewayCounts := map[domain.NodeID]bool{}, map[bool]int{}
	for _, node := range s.Nodes {
		if node.Zone == zone {
			isInZone[node.ID] = true
		}
		if slices.Contains(node.Roles, string(cluster.RoleGateway)) {
			gatewayCounts[node.Zone == zone]++
		}
	}
	if len(isInZone) == 0 {
		return fmt.Errorf("%w %q", ErrUnknownZone, zone)
	}
	if gatewayCounts[true] > 0 && gatewayCounts[false] == 0 {
		return fmt.Errorf("it is not safe to stop zone %q: it has all gateways", zone)
	}
	for _, group := range append([]Shard{s.Catalog}, s.Shards...) {
		remaining := slices.DeleteFunc(slices.Clone(group.Replicas), func(node domain.NodeID) bool { return isInZone[node] })
		if 2*len(remaining) <= len(group.Replicas) {
			name := "the catalog"
			if group.ID != domain.CatalogShard {
				name = fmt.Sprint("shard ", group.ID)
			}
			return fmt.Errorf("it is not safe to stop zone %q: %s has only %d of its %d replicas in other zones", zone, name, len(remaining), len(group.Replicas))
		}
	}
	for _, problem := range s.Problems {
		if slices.Contains(problem.UnsafeZones, zone) {
			return fmt.Errorf("it is not safe to stop zone %q: %s", zone, problem.Description)
		}
	}
	return nil
}
