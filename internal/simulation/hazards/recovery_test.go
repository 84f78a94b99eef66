package hazards

func init() {
	const test, fillTest = "TestShardRecoversFromALostMajority", "TestLateFillAfterALostMajorityIsRefused"
	registerHazards([]hazard{
		{name: "refusal-names-members-after-recovery", test: test, substitutions: []substitution{plantFalse("sequencer/member.go", "len(state.Recoveries) > 0")}},
		{name: "watch-survives-recovery", test: test, substitutions: []substitution{plantFalse("gateway/watch/hub.go", "cluster.AreRecoveriesNewer(state.Recoveries, previous.Recoveries)")}},
		{name: "recovery-of-a-healthy-shard", test: test, substitutions: []substitution{
			{"coordinator/controller/admin_recovery.go", "case c.groups.observeShard(shard.ID).hasLeader() ||", "case PLANTED:\nOLD"},
		}},
		{name: "recovery-ignores-stale-gateways", test: test, substitutions: []substitution{
			plantFalse("coordinator/controller/admin_recovery.go", "c.Catalog.GetContact(node.ID).CatalogVersion < version"),
		}},
		{name: "recovery-from-a-survivor-deletes-later-entries", test: test, substitutions: []substitution{
			plantBefore("raftgroup/recovery.go", "if recovery.Source == 0 || successor == nil {", "if recovery.Source != 0 {\nreturn deletionReply{IsRedundant: true}\n}"),
		}},
		{name: "only-gateway-checks-fill", test: fillTest, substitutions: []substitution{
			plantBefore("replica/fill.go", "spans := slices.Clone(a.state.Spans)", "return nil"),
		}},
		{name: "unreleased-source-outranks-later-copy", test: "TestInterruptedMovesSurviveALostMajority", substitutions: []substitution{
			plantBefore("tools/recovery/group.go", "return []claim{owned, copied}", "copied.move = 0"),
		}},
		{name: "clients-reach-a-filling-shard", test: fillTest, substitutions: []substitution{
			plantFalse("base/cluster/recovery.go", "r.IsFilling && slices.ContainsFunc(r.Spans, span.Overlaps)"),
		}},
	})
}
