package hazards

func init() {
	registerHazards([]hazard{
		{name: "late-first-attempt", substitutions: []substitution{
			plantBefore("net/shardclient/operation.go", "op.retryAfter(op.retry.RecordFailure(", "op.endAttempt(false)"),
			plantFalse("replica/session.go", "request.Attempt < s.oldest"),
		}},
		{name: "attempt-of-another-term", substitutions: []substitution{plantFalse("replica/session.go", "request.Term != l.term")}},
		{name: "attempt-of-another-ownership", fault: "stale routing", substitutions: []substitution{plantTrue("replica/state.go", "routingVersion >= owned.RoutingVersion")}},
		{name: "no-deduplication", substitutions: []substitution{{"replica/apply.go", "if write.IsRetry {", "if write.IsRetry && !PLANTED {"}}},
	})
}
