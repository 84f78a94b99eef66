package hazards

var commitWithoutAttestation = plantTrue("raftgroup/commit_gate.go", "c.attester.isAttested(next.from.GetNode(), next.mark, c)")

func init() {
	registerHazards([]hazard{
		{name: "cache-keeps-cleared-span", substitutions: []substitution{{"storage/mvcc/writer.go", "w.store; w.clearedSpan != nil", "OLD && !PLANTED"}}},
		{name: "cache-answers-absence-before-its-load", substitutions: []substitution{plantBefore("storage/mvcc/store.go", "if !s.state.isStored {", "s.finishLoad()")}},
		{name: "cache-forgets-evicted-keys", substitutions: []substitution{plantFalse("storage/mvcc/cache_omitted.go", "o.addedCount > 0")}},
		{name: "no-witness-check", fault: "old disk", substitutions: []substitution{
			plantFalse("raftgroup/witness.go", "m.Disk == other.Disk"),
		}},
		{name: "commit-without-attestation", fault: "rollback at any moment", substitutions: []substitution{commitWithoutAttestation}},
		{name: "vote-without-attestation", fault: "rollback at any moment", substitutions: []substitution{
			plantFalse("raftgroup/outbox.go", "o.voteGate.withholdVote(message)"),
		}},
		{name: "acknowledgement-before-fsync", substitutions: []substitution{
			plantBefore("storage/wal/segment.go", "return s.file.SyncData()", "if s.length > 0 {\nreturn nil\n}"),
		}},
	})
}
