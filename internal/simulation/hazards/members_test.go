//go:build !race

package hazards

func init() {
	registerHazards([]hazard{
		{name: "promotion-before-removal", fault: "disk loss at a repair step", substitutions: []substitution{
			{"replication/membership.go", "case !learner.IsCaughtUp:", "OLD\ncase PLANTED:\nreturn raftpb.ConfChangeAddNode, learner.ID"},
		}},
	})
}
