package hazards

func init() {
	registerHazards([]hazard{
		{name: "copy-votes-at-once", fault: "copied directory", substitutions: []substitution{
			plantBefore("replication/suspicion.go", "for _, replica := range replicas {", "replicas = nil"),
		}},
		{name: "copy-ignores-absent-voters", fault: "copied directory", substitutions: []substitution{
			plantTrue("replication/vote_guard.go", "len(v.listAbsentVoters()) == 0"),
		}},
		{name: "copy-votes-for-a-shorter-log", fault: "copied directory", substitutions: []substitution{
			{"replication/vote_guard.go", "isAsRecent(reply.Last, v.last)", "OLD && !PLANTED"},
		}},
		{name: "restart-ends-suspicion", fault: "copied directory", substitutions: []substitution{
			plantBefore("replication/disk.go", "return h.openSuspicion(record)", "h.suspicion.Replicas = nil"),
		}},
		{name: "wiped-witness-counts-without-marks", fault: "old disk with a wiped witness", substitutions: []substitution{
			plantBefore("replication/witness.go", "for _, mark := range reply.AllMarks {", "reply.AllMarks = nil"),
		}},
	})
}
