package hazards

func init() {
	registerHazards([]hazard{
		{name: "confirmation-ignores-term", fault: "deposed leader", substitutions: []substitution{
			{"raftgroup/confirmation.go", "message.Term >= c.core.GetTerm():", "(PLANTED || message.Term >= c.core.GetTerm()):"},
		}},
		{name: "no-confirmation", fault: "deposed leader", substitutions: []substitution{
			plantTrue("raftgroup/confirmation.go", "len(c.core.applied.Voters) == 1"),
			plantTrue("raftgroup/confirmation.go", "c.confirmedNumbers[id] >= oldest.number"),
		}},
		{name: "attestation-ignores-term", fault: "deposed leader", substitutions: []substitution{plantTrue("sequencer/claim.go", "claim.Term == m.terms[claim.Shard]")}},
		{name: "attestation-of-restarted-member", fault: "deposed leader and restarted members", substitutions: []substitution{
			{"sequencer/claim.go", "member == t.members[index]", "(OLD || (PLANTED && t.members[index] != 0))"},
		}},
		{name: "re-proposed-revision", fault: "leader transfers", substitutions: []substitution{
			{"replica/session.go", "type attempt struct {", "OLD\nfirstRevision plantedRevision"},
			{"replica/round.go", "type round struct {", "type plantedRevision = domain.Revision\nOLD"},
			{"replica/round.go", "body.Writes[index] = orderedWrite{Revision: revisions.GetRevision(index), Write: *pending.write}", `OLD
			if PLANTED && pending.firstRevision != 0 {
				body.Writes[index].Revision = pending.firstRevision
			}
			pending.firstRevision = body.Writes[index].Revision`},
		}},
		{name: "read-overtakes-unapplied-write", substitutions: []substitution{plantFalse("replica/read.go", "read.index > l.group.GetAppliedIndex()")}},
		{name: "close-before-apply", substitutions: []substitution{plantTrue("replica/round.go", "p.rounds[0].index <= p.group.GetAppliedIndex()")}},
		{name: "feed-passes-unapplied-round", substitutions: []substitution{
			plantBefore("replica/round.go", "current.writes, current.steps = nil, nil", "if current.precedingRevision > 0 {\ncurrent.precedingRevision++\n}"),
		}},
		{name: "follower-closes-before-apply", substitutions: []substitution{plantTrue("replica/closing.go", "notice.Index <= r.group.GetAppliedIndex()")}},
		{name: "scan-before-close", substitutions: []substitution{plantBefore("replica/scan.go", "if revision > r.closed && !r.isCurrent() {", "revision = 0")}},
	})
}
