package hazards

func init() {
	registerHazards([]hazard{
		{name: "cache-keeps-cleared-span", substitutions: []substitution{plantFalse("storage/mvcc/writer.go", "w.clearedSpan != nil")}},
		{name: "no-witness-check", fault: "old disk", substitutions: []substitution{
			plantFalse("raftgroup/witness.go", "m.Disk == other.Disk"),
		}},
		{name: "acknowledgement-before-fsync", substitutions: []substitution{
			plantBefore("storage/wal/segment.go", "return s.file.SyncData()", "if s.length > 0 {\nreturn nil\n}"),
		}},
	})
}
