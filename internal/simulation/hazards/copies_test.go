package hazards

// The vote guard of a copy matters for entries without an attestation, such as those of a leader of v0.4.0.
func init() {
	registerHazards([]hazard{
		{name: "copy-votes-at-once", fault: "copied directory", substitutions: []substitution{
			commitWithoutAttestation,
			plantBefore("raftgroup/suspicion.go", "for _, replica := range replicas {", "replicas = nil"),
		}},
		{name: "copy-ignores-absent-voters", fault: "copied directory", substitutions: []substitution{
			commitWithoutAttestation,
			plantFalse("raftgroup/vote_guard.go", "len(v.listAbsentVoters()) > 0"),
		}},
		{name: "copy-votes-for-a-shorter-log", fault: "copied directory", substitutions: []substitution{
			commitWithoutAttestation,
			{"raftgroup/vote_guard.go", "isAsRecent(answer.Last, last)", "OLD && !PLANTED"},
		}},
		{name: "restart-ends-suspicion", fault: "copied directory", substitutions: []substitution{
			commitWithoutAttestation,
			plantBefore("raftgroup/disk.go", "return h.openSuspicion(record)", "h.suspicion.Replicas = nil"),
		}},
		{name: "wiped-witness-counts-without-marks", fault: "old disk with a wiped witness", substitutions: []substitution{
			plantBefore("raftgroup/witness.go", "for _, mark := range reply.AllMarks {", "reply.AllMarks = nil"),
		}},
	})
}
