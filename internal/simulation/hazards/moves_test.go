package hazards

func init() {
	registerHazards([]hazard{
		{name: "stale-unfence", substitutions: []substitution{
			plantBefore("replica/apply_move.go", "if o.isMoveFinished(request.Move) {",
				"if request.Step == wire.StepAbort && o.Move.Fence != 0 {\nreturn false\n}"),
			{"replica/apply_move.go", "return isIdle || isActive", "OLD || (PLANTED && s.Move.Fence != 0)"},
		}},
		{name: "activation-before-confirmed-copy", substitutions: []substitution{
			plantTrue("replica/apply_move.go", "o.Move.Progress.Through >= request.Fence"),
		}},
		{name: "write-after-fence", substitutions: []substitution{plantTrue("replica/state.go", "o.Move.Fence == 0")}},
		{name: "scan-above-fence", fault: "stale routing", substitutions: []substitution{plantTrue("replica/state.go", "revision <= o.Move.Fence")}},
		{name: "late-export-replaces-disk", fault: "late export of a cancelled move", substitutions: []substitution{
			plantFalse("replica/move_source.go", "errors.Is(err, mvcc.ErrCompacted)"),
		}},
		{name: "expiry-ignores-revision", substitutions: []substitution{
			{"replica/apply.go", "evaluateCompares(write.Compares, &metadata)", "(PLANTED && write.RoutingVersion == anyRoutingVersion) || OLD"},
		}},
	})
}
