//go:build !race

package hazards

func init() {
	registerHazards([]hazard{
		{name: "damage-costs-the-disk", fault: "latent damage and a lost disk", substitutions: []substitution{
			plantBefore("raftgroup/rebuild.go", "b.reportCause(record.Shard, cause)", "b.host.(*Host).reportDamage(cause)\nreturn"),
		}},
		{name: "no-scrub", fault: "latent damage", substitutions: []substitution{
			plantFalse("raftgroup/scrub.go", "s.verifyDatabase(task, group.database)"),
			plantFalse("raftgroup/comparison.go", "len(d.lineage) > 1"),
		}},
		{name: "divergence-is-ignored", fault: "diverged replica", substitutions: []substitution{
			plantTrue("raftgroup/comparison_result.go", "c.hasIndependentQuorum(nil, agreeing)"),
		}},
		{name: "copy-counts-as-a-vote", fault: "diverged replica", substitutions: []substitution{
			plantTrue("raftgroup/comparison_result.go", "!isRelated"),
		}},
		{name: "altered-value-is-served", fault: "altered values", substitutions: []substitution{
			plantTrue("replica/value_verifier.go", "v.checksums.IsVersionIntact(version)"),
		}},
		{name: "altered-value-enters-a-snapshot", fault: "altered values", substitutions: []substitution{
			plantFalse("raftgroup/snapshot_sender.go", "view.hasRepairableRecord.Load()"),
		}},
		{name: "altered-value-is-not-repaired", fault: "altered values", substitutions: []substitution{
			plantFalse("raftgroup/record_repairer.go", "fetched.intactValue != nil"),
		}},
		{name: "altered-write-is-committed", fault: "altered messages", substitutions: []substitution{
			plantTrue("replica/value_verifier.go", "l.proposals.verifyReceivedVersion(&version)"),
			plantTrue("replica/value_verifier.go", "v.checksums.IsVersionIntact(&written)"),
		}},
		{name: "zeroed-checksum-is-accepted", fault: "altered messages", substitutions: []substitution{
			plantTrue("base/payload/verifier.go", "firstRevision == 0"),
		}},
		{name: "altered-reply-is-accepted", fault: "altered messages", substitutions: []substitution{
			plantTrue("net/shardclient/verification.go", "wire.VerifyVersions(reply, loop.ValueVerifier.IsVersionIntact)"),
		}},
		{name: "altered-move-chunk-is-committed", fault: "altered messages", substitutions: []substitution{
			plantFalse("replica/proposal_queue.go", "q.hasAlteredVersion(body)"),
			plantFalse("replica/move.go", "l.applier.verifier.hasAlteredRecords()"),
		}},
	})
}
