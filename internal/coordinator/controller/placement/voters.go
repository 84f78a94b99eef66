package placement

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// voterCounts are the sizes of the catalog's group, in descending preference. Any other size from three on needs a
// larger majority than the next lower one, and tolerates no further failure of a zone or of a restarted machine.
var voterCounts = []int{cluster.ZonedCoordinatorCount, 5, cluster.MinRedundantCount}

// IsVoterCount reports whether the catalog's group can stay at count voters.
func IsVoterCount(count int) bool { return slices.Contains(voterCounts, count) }

// PlanVoters is the only rule for which coordinators vote. It selects 6, 5 or 3 of them: the most that survive the loss
// of any zone, or else 5 or 3. It returns the spares to add or the members to remove, in the order of those steps.
// The members stay as they are if fewer than three coordinators are usable.
func PlanVoters(members, spares []Node) (added, removed []domain.NodeID) {
	spares = slices.DeleteFunc(slices.Clone(spares), func(node Node) bool { return node.Penalty.IsActive })
	for _, mustSurviveZone := range []bool{true, false} {
		for _, count := range voterCounts {
			voters, added := addVoters(members, spares, count)
			voters, removed := removeVoters(voters, count)
			if zone, _ := FindCriticalZone(voters); len(voters) == count && (zone == "" || !mustSurviveZone && count%2 == 1) {
				return added, removed
			}
		}
	}
	return nil, nil
}

// SelectFoundingVoters applies PlanVoters to a catalog that has no replica yet. The result is sorted, and includes
// coordinators[0], which must exist. Two coordinators both vote, so that each has a copy of the catalog.
func SelectFoundingVoters(coordinators []cluster.Node) []domain.NodeID {
	candidates := make([]Node, len(coordinators))
	for index, node := range coordinators {
		candidates[index] = Node{ID: node.ID, Zone: node.Zone}
	}
	added, _ := PlanVoters(candidates[:1], candidates[1:])
	var voters []domain.NodeID
	for index, node := range coordinators {
		if index == 0 || slices.Contains(added, node.ID) || len(coordinators) < cluster.MinRedundantCount {
			voters = append(voters, node.ID)
		}
	}
	slices.Sort(voters)
	return voters
}

// addVoters extends members to at most count voters. It adds none if one of the best spares cannot receive a move.
func addVoters(members, spares []Node, count int) (voters []Node, added []domain.NodeID) {
	added = SelectNodes(slices.Clone(spares), members, count-len(members))
	voters = slices.Concat(members, slices.DeleteFunc(slices.Clone(spares), func(node Node) bool { return !slices.Contains(added, node.ID) }))
	for index := len(members); index < len(voters); index++ {
		if !canReceiveMove(slices.Delete(slices.Clone(voters), index, index+1), voters[index]) {
			return members, nil
		}
	}
	return voters, added
}

// removeVoters reduces members to at most count voters. Each step takes the least reliable node of the largest zone.
func removeVoters(members []Node, count int) (voters []Node, removed []domain.NodeID) {
	for voters = slices.Clone(members); len(voters) > count; {
		worst := slices.MaxFunc(voters, func(a, b Node) int {
			return cmp.Or(
				cmp.Compare(max(countZoneMembers(voters, a.Zone), 1), max(countZoneMembers(voters, b.Zone), 1)),
				cmp.Compare(a.Penalty.GetLevel(), b.Penalty.GetLevel()),
				cmp.Compare(a.ID, b.ID),
			)
		})
		voters, removed = slices.DeleteFunc(voters, func(node Node) bool { return node.ID == worst.ID }), append(removed, worst.ID)
	}
	return voters, removed
}
