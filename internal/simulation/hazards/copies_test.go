package hazards

func init() {
	registerHazards([]hazard{
		{name: "copy-votes-at-once", fault: "copied directory", substitutions: []substitution{
			plantBefore("raftgroup/suspicion.go", "for _, replica := range replicas {", "replicas = nil"),
		}},
		{name: "copy-ignores-absent-voters", fault: "copied directory", substitutions: []substitution{
			plantFalse("raftgroup/vote_guard.go", "len(v.listAbsentVoters()) > 0"),
		}},
		{name: "copy-votes-for-a-shorter-log", fault: "copied directory", substitutions: []substitution{
			{"raftgroup/vote_guard.go", "isAsRecent(answer.Last, last)", "OLD && !PLANTED"},
		}},
		{name: "restart-ends-suspicion", fault: "copied directory", substitutions: []substitution{
			plantBefore("raftgroup/disk.go", "return h.openSuspicion(record)", "h.suspicion.Replicas = nil"),
		}},
		{name: "wiped-witness-counts-without-marks", fault: "old disk with a wiped witness", substitutions: []substitution{
			plantBefore("raftgroup/witness.go", "for _, mark := range reply.AllMarks {", "reply.AllMarks = nil"),
		}},
	})
}
