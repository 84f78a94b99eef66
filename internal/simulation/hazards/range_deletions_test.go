package hazards

func init() {
	registerHazards([]hazard{
		{name: "scan-inside-range-deletion", test: "TestCommittedRangeDeletionSurvivesCrashesAndMoves", substitutions: []substitution{
			plantFalse("replica/deletion.go", "interval != nil"),
		}},
		{name: "move-drops-hidden-intervals", test: "TestCommittedRangeDeletionSurvivesCrashesAndMoves", substitutions: []substitution{
			plantFalse("coordinator/controller/move.go", "len(source.Hidden) > 0"),
		}},
		{name: "request-passes-deletion-fence", substitutions: []substitution{
			plantFalse("base/cluster/deletion.go", "len(s.Deletions) > 0"),
			plantTrue("replica/state.go", "s.deletions.Active.ID == 0"),
		}},
		{name: "recovered-shard-serves-deleted-keys", test: "TestRangeDeletionContinuesOnASurvivorWithoutTheFence", substitutions: []substitution{
			plantFalse("base/cluster/deletion.go", "d.Phase != DeletionAborted"),
		}},
		{name: "range-deletion-raises-no-bound", test: "TestReplicaWithoutTheFenceServesNoPartOfARangeDeletion", substitutions: []substitution{
			plantBefore("sequencer/bounds.go", "barrier := waiter{", "current.Last = 0"),
		}},
	})
}
