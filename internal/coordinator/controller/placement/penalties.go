package placement

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// keepsMajority reports whether the group of members and candidate keeps its majority if the last failure
// of candidate recurs, together with those of all members that are penalized or were failing at the same time.
func keepsMajority(members []Node, candidate Node) bool {
	failedCount := 1
	for _, member := range members {
		if member.Penalty.IsActive || member.Penalty.HasFailedWith(candidate.Penalty) {
			failedCount++
		}
	}
	return candidate.Penalty.FailureCount == 0 || 2*failedCount <= len(members)
}

// canReceiveMove reports whether candidate may join members although the group does not need it.
func canReceiveMove(members []Node, candidate Node) bool {
	return (!candidate.Penalty.IsActive && keepsMajority(members, candidate)) || failpoint.IsEnabled("crash-looping-node-receives-replicas")
}

// Cause is the reason why a replica must leave its node.
type Cause int

// The causes, in descending urgency.
const (
	CauseDeadNode Cause = iota
	CauseDrain
	CauseCrashLoop
)

// SelectReplacement returns the element of spares that joins members in place of source, or zero if the
// group is safer with source. Only a dead source is replaced by a node that fails more often.
func SelectReplacement(spares, members []Node, source Node, cause Cause) Node {
	criticalZone, _ := FindCriticalZone(append(slices.Clip(members), source))
	eligible := slices.DeleteFunc(slices.Clone(spares), func(spare Node) bool {
		isReliable := spare.Penalty.GetLevel() <= 1 && keepsMajority(members, spare)
		switch cause {
		case CauseCrashLoop:
			zone, _ := FindCriticalZone(append(slices.Clip(members), spare))
			return !canReceiveMove(members, spare) || (zone != "" && criticalZone == "")
		case CauseDrain:
			return !isReliable && spare.Penalty.FailureCount > source.Penalty.FailureCount
		default:
			return !isReliable
		}
	})
	if len(eligible) == 0 && cause == CauseDeadNode {
		eligible = spares
	}
	if best := findBestCandidate(eligible, members); best != nil {
		return *best
	}
	return Node{}
}
