// Package placement selects the nodes of replicas and leaders. Its functions are pure.
// The package owns no state, so any goroutine may call it.
package placement

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Node is a candidate host for a replica.
type Node struct {
	ID domain.NodeID
	// Zone is the failure domain. A node without one is a failure domain of its own.
	Zone         string
	ReplicaCount int
	// SpareBytes is the disk space that replica moves may fill.
	SpareBytes int64
	Penalty    backoff.Penalty
}

// SelectNodes returns up to count candidates to join the members of a replica set, and increments
// their ReplicaCount. It prefers, in order: a node that is not penalized for a repeated failure, a
// zone with the fewest members, a node that is not penalized at all, a node with the fewest
// replicas, and a zone with the most such nodes, which keeps later sets disjoint.
func SelectNodes(candidates, members []Node, count int) []domain.NodeID {
	members = slices.Clone(members)
	var selected []domain.NodeID
	for range count {
		best := findBestCandidate(candidates, members)
		if best == nil {
			break
		}
		best.ReplicaCount++
		members = append(members, *best)
		selected = append(selected, best.ID)
	}
	return selected
}

func findBestCandidate(candidates, members []Node) *Node {
	type tier struct {
		zone         string
		replicaCount int
	}
	tierSizes := map[tier]int{}
	for _, node := range candidates {
		tierSizes[tier{node.Zone, node.ReplicaCount}]++
	}
	memberCounts := map[string]int{}
	for _, member := range members {
		if member.Zone != "" {
			memberCounts[member.Zone]++
		}
	}
	var best *Node
	for index := range candidates {
		node := &candidates[index]
		if slices.ContainsFunc(members, func(member Node) bool { return member.ID == node.ID }) {
			continue
		}
		if best == nil || cmp.Or(
			cmp.Compare(max(node.Penalty.GetLevel(), 1), max(best.Penalty.GetLevel(), 1)),
			cmp.Compare(memberCounts[node.Zone], memberCounts[best.Zone]),
			cmp.Compare(node.Penalty.GetLevel(), best.Penalty.GetLevel()),
			cmp.Compare(node.ReplicaCount, best.ReplicaCount),
			cmp.Compare(tierSizes[tier{best.Zone, best.ReplicaCount}], tierSizes[tier{node.Zone, node.ReplicaCount}]),
		) < 0 {
			best = node
		}
	}
	return best
}

// Group is a Raft group with a known leader.
type Group struct {
	Shard  domain.ShardID
	Leader domain.NodeID
	// Successors are the followers that could lead now.
	Successors []domain.NodeID
	// Weight is the positive cost of leading the group.
	Weight float64
	// WeightError is how much Weight varies between two measurements of a steady load.
	WeightError float64
	// IsBusy keeps a leadership from moving merely to even out the weights. MustMove makes it move whatever they are.
	IsBusy, MustMove bool
}

// Transfer hands the leadership of Shard to Node.
type Transfer struct {
	Shard domain.ShardID
	Node  domain.NodeID
}

// transferMargin is the factor by which two nodes' difference must exceed a group's weight. Above
// 1, every transfer lowers the sum of squared node weights, so transfers cannot cycle.
const transferMargin = 1.25

// A group with less than 1/negligibleRatio of the weight of another on its node stays there. Its transfer would
// relieve nothing, and would follow each change of that other's load.
const negligibleRatio = 10

// PlanTransfers returns transfers that even out the leaders' weight over the nodes.
func PlanTransfers(groups []Group) []Transfer {
	maxWeights := map[domain.NodeID]float64{}
	for _, group := range groups {
		maxWeights[group.Leader] = max(maxWeights[group.Leader], group.Weight)
	}
	return planTransfers(groups, func(group Group, weightDifference float64) bool {
		return !group.IsBusy && weightDifference > transferMargin*group.Weight && negligibleRatio*group.Weight >= maxWeights[group.Leader]
	})
}

// PlanEvacuation returns transfers of all leaderships with MustMove.
func PlanEvacuation(groups []Group) []Transfer {
	return planTransfers(groups, func(group Group, _ float64) bool { return group.MustMove })
}

// planTransfers offers each group to its successor with the lowest weight. weightDifference is the
// leader's weight minus that successor's, less the error of the leader's.
func planTransfers(groups []Group, shouldTransfer func(group Group, weightDifference float64) bool) []Transfer {
	weights, weightErrors := map[domain.NodeID]float64{}, map[domain.NodeID]float64{}
	for _, group := range groups {
		weights[group.Leader] += group.Weight
		weightErrors[group.Leader] += group.WeightError
	}
	var transfers []Transfer
	for _, group := range groups {
		if len(group.Successors) == 0 {
			continue
		}
		successor := slices.MinFunc(group.Successors, func(a, b domain.NodeID) int { return cmp.Compare(weights[a], weights[b]) })
		if shouldTransfer(group, weights[group.Leader]-weightErrors[group.Leader]-weights[successor]) {
			weights[group.Leader] -= group.Weight
			weights[successor] += group.Weight
			transfers = append(transfers, Transfer{Shard: group.Shard, Node: successor})
		}
	}
	return transfers
}
