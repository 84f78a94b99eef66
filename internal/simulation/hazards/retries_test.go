package hazards

func init() {
	registerHazards([]hazard{
		{name: "late-first-attempt", substitutions: []substitution{
			plantBefore("shardclient/operation.go", "op.timeoutCount++", "op.endAttempt(false)"),
			plantFalse("shard/session.go", "request.Attempt < s.oldest"),
		}},
		{name: "attempt-of-another-term", substitutions: []substitution{plantFalse("shard/session.go", "request.Term != l.term")}},
		{name: "attempt-of-another-ownership", fault: "stale routing", substitutions: []substitution{plantTrue("shard/state.go", "routingVersion >= owned.RoutingVersion")}},
		{name: "no-deduplication", substitutions: []substitution{{"shard/apply.go", "if write.IsRetry {", "if write.IsRetry && !PLANTED {"}}},
	})
}
