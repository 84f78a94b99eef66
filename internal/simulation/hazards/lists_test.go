package hazards

func init() {
	const fault = "lagging replicas"
	registerHazards([]hazard{
		{name: "list-closed-at-bound", fault: fault, substitutions: []substitution{
			plantBefore("gateway/scope_bounds.go", "done(freshRevision{current, min(", "bounds[index]--"),
		}},
		{name: "leader-declares-no-namespace", fault: fault, substitutions: []substitution{plantFalse("replica/round.go", "scope.Namespace != previous.Namespace")}},
		{name: "leader-declares-no-type", fault: fault, substitutions: []substitution{plantFalse("replica/round.go", "scope.Type != previous.Type")}},
	})
}
