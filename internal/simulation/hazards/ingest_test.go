package hazards

func init() {
	const fault, visibilityPath = "concurrent restores", "replica/ingest_visibility.go"
	registerHazards([]hazard{
		{name: "resumption-of-finished-restore", fault: fault, substitutions: []substitution{plantFalse("coordinator/catalog/history_commands.go", "c.IsResumption")}},
		{name: "only-gateway-checks-history-floor", fault: fault, substitutions: []substitution{
			plantFalse(visibilityPath, "request.CompactRevision < catalog.HistoryFloor"),
		}},
		{name: "feed-spans-ingest", fault: fault, substitutions: []substitution{plantTrue("replica/feed_admission.go", "!r.isIngesting()")}},
		{name: "scan-ignores-ingest", fault: fault, substitutions: []substitution{
			plantTrue(visibilityPath, "catalog.IngestID >= r.state.IngestID && request.Closed > catalog.IngestRevision"),
		}},
		{name: "read-ignores-ingest", fault: fault, substitutions: []substitution{
			plantTrue(visibilityPath, "!r.isIngesting() && revision >= r.service.view.GetState().IngestRevision"),
		}},
	})
}
