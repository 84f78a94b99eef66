//go:build !race

package hazards

func init() {
	registerHazards([]hazard{
		{name: "promotion-before-removal", fault: "disk loss at a repair step", substitutions: []substitution{
			{"raftgroup/membership.go", "case !learner.IsCaughtUp:", "OLD\ncase PLANTED:\nreturn membershipChange{kind: raftpb.ConfChangeAddNode, id: learner.ID}"},
		}},
		{name: "crash-looping-node-receives-replicas", test: "TestCrashLoopsBesideSpareNodes", substitutions: []substitution{
			plantTrue("coordinator/controller/placement/penalties.go", "!candidate.Penalty.IsActive && keepsMajority(members, candidate, maxGap)"),
			plantFalse("coordinator/catalog/preconditions.go", "node.Failures.Penalty.IsActive"),
		}},
		{name: "witness-check-times-out", fault: "old disk with absent witnesses", substitutions: []substitution{
			{"raftgroup/disk_check.go", "missingCount <= 0 && !w.IsIncomplete", "OLD || (PLANTED && len(hasAnswered) > 0)"},
		}},
		{name: "marks-not-forwarded", fault: "old disk with absent witnesses", substitutions: []substitution{
			{"raftgroup/mark_reporter.go", "if hasLaggingVoter {", "if hasLaggingVoter && !PLANTED {"},
		}},
		{name: "coordinator-witnesses-itself", fault: "old disk with absent witnesses", substitutions: []substitution{
			plantTrue("raftgroup/disk_check.go", "2*countAnswers(w.StorageNodes) >= len(w.StorageNodes)"),
		}},
	})
}
