package placement

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// correlationWindow is the longest gap between two failures for which an optional move assumes that the
// nodes fail together. A move that adds redundancy, or that an operator has requested, assumes that
// only of failures that overlapped.
const correlationWindow = time.Hour

// keepsMajority reports whether the group of members and candidate keeps its majority if the last failure
// of candidate recurs, together with those of all members that are penalized or failed within maxGap of it.
func keepsMajority(members []Node, candidate Node, maxGap time.Duration) bool {
	failedCount := 1
	for _, member := range members {
		if member.Penalty.IsActive || member.Penalty.HasFailedWith(candidate.Penalty, maxGap) {
			failedCount++
		}
	}
	return candidate.Penalty.FailureCount == 0 || 2*failedCount <= len(members)
}

// canReceiveMove reports whether candidate may join members although the group does not need it.
func canReceiveMove(members []Node, candidate Node, addsRedundancy bool) bool {
	maxGap := correlationWindow
	if addsRedundancy {
		maxGap = 0
	}
	return (!candidate.Penalty.IsActive && keepsMajority(members, candidate, maxGap)) || failpoint.IsEnabled("crash-looping-node-receives-replicas")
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
		isReliable := spare.Penalty.GetLevel() <= 1 && keepsMajority(members, spare, 0)
		switch cause {
		case CauseCrashLoop:
			zone, _ := FindCriticalZone(append(slices.Clip(members), spare))
			return !canReceiveMove(members, spare, false) || (zone != "" && criticalZone == "")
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
