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
			plantBefore("raftgroup/disk_check.go", "switch owner, suspicion :=", "return countNodes(c.listWitnessesAndPeers(), hasVouched) > 0"),
		}},
		{name: "coordinator-witnesses-itself", fault: "old disk with absent witnesses", substitutions: []substitution{
			plantTrue("raftgroup/witness_quorum.go", "w.getStorageLists()[0].hasReadQuorum(hasAnswered)"),
		}},
	})
}
