package hazards

func init() {
	registerHazards([]hazard{
		{name: "stale-unfence", substitutions: []substitution{
			plantBefore("shard/apply_move.go", "if o.isMoveFinished(request.Move) {",
				"if request.Step == wire.StepAbort && o.Move.Fence != 0 {\nreturn false\n}"),
			{"shard/apply_move.go", "return isIdle || isActive", "OLD || (PLANTED && s.Move.Fence != 0)"},
		}},
		{name: "activation-before-confirmed-copy", substitutions: []substitution{
			plantTrue("shard/apply_move.go", "o.Move.Progress.Through >= request.Fence"),
		}},
		{name: "write-after-fence", substitutions: []substitution{plantTrue("shard/state.go", "o.Move.Fence == 0")}},
		{name: "scan-above-fence", fault: "stale routing", substitutions: []substitution{plantTrue("shard/state.go", "revision <= o.Move.Fence")}},
		{name: "late-export-replaces-disk", fault: "late export of a cancelled move", substitutions: []substitution{
			plantFalse("shard/move_export.go", "errors.Is(err, mvcc.ErrCompacted)"),
		}},
		{name: "expiry-ignores-revision", substitutions: []substitution{
			{"shard/apply.go", "evaluateCompares(write.Compares, &previous)", "(PLANTED && write.RoutingVersion == anyRoutingVersion) || OLD"},
		}},
	})
}
