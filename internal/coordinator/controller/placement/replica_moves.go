package placement

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// ReplicaSet is a healthy Raft group, of which one replica may move.
type ReplicaSet struct {
	Shard   domain.ShardID
	Members []Node
	// RequiredBytes is the disk space that a new replica needs.
	RequiredBytes int64
	// IsBalanceable allows moves that only even out the nodes' numbers of replicas.
	IsBalanceable bool
}

// ReplicaMove replaces the replica of Shard on Source with one on Destination.
type ReplicaMove struct {
	Shard               domain.ShardID
	Source, Destination domain.NodeID
	// SeparatesZones reports that the move spreads the group more evenly over the zones.
	SeparatesZones bool
}

// PlanReplicaMoves returns up to limit moves to destinations, no two of which share a group or a node.
// Those that separate zones come first, and then those between the most unequal nodes.
//
// Each move lowers the sum of the groups' squared zone sizes, or keeps it and lowers the sum of the
// nodes' squared replica counts. Repeated plans therefore end.
func PlanReplicaMoves(sets []ReplicaSet, destinations []Node, limit int) (moves []ReplicaMove) {
	destinations = slices.Clone(destinations)
	slices.SortStableFunc(destinations, func(a, b Node) int { return cmp.Compare(a.ReplicaCount, b.ReplicaCount) })
	for len(moves) < limit {
		var best candidateMove
		for _, set := range sets {
			for index, source := range set.Members {
				if slices.ContainsFunc(moves, func(m ReplicaMove) bool { return m.Shard == set.Shard || m.involvesNode(source) }) {
					continue
				}
				if move := findMove(set, index, destinations); move.isBetterThan(best) {
					best = move
				}
			}
		}
		if best.Destination == 0 {
			break
		}
		moves, destinations = append(moves, best.ReplicaMove), slices.DeleteFunc(destinations, best.involvesNode)
	}
	return moves
}

func (m ReplicaMove) involvesNode(node Node) bool {
	return node.ID == m.Source || node.ID == m.Destination
}

// candidateMove is zero if there is no move.
type candidateMove struct {
	ReplicaMove
	// countDifference is the source's ReplicaCount minus the destination's.
	countDifference int
}

func (m candidateMove) isBetterThan(other candidateMove) bool {
	if m.SeparatesZones != other.SeparatesZones {
		return m.SeparatesZones
	}
	return m.countDifference > other.countDifference
}

// findMove returns the best move of the member with the given index. destinations ascend in ReplicaCount.
func findMove(set ReplicaSet, index int, destinations []Node) candidateMove {
	source, others := set.Members[index], slices.Delete(slices.Clone(set.Members), index, index+1)
	sharedCount := countZoneMembers(others, source.Zone)
	for _, node := range destinations {
		difference := source.ReplicaCount - node.ReplicaCount
		evensCounts := set.IsBalanceable && difference >= 2
		if !evensCounts && sharedCount == 0 {
			break
		}
		zoneGain := sharedCount - countZoneMembers(others, node.Zone)
		isEligible := node.SpareBytes >= set.RequiredBytes && !slices.ContainsFunc(set.Members, func(member Node) bool { return member.ID == node.ID })
		if isEligible && (zoneGain > 0 || (zoneGain == 0 && evensCounts)) && canReceiveMove(others, node) {
			return candidateMove{ReplicaMove{set.Shard, source.ID, node.ID, zoneGain > 0}, difference}
		}
	}
	return candidateMove{}
}

func countZoneMembers(members []Node, zone string) (count int) {
	for _, member := range members {
		if zone != "" && member.Zone == zone {
			count++
		}
	}
	return count
}

// FindCriticalZone returns a zone without which members lack a majority, and its number of members.
// It returns "" if there is none.
func FindCriticalZone(members []Node) (zone string, memberCount int) {
	for _, member := range members {
		if count := countZoneMembers(members, member.Zone); 2*count >= len(members) {
			return member.Zone, count
		}
	}
	return "", 0
}
