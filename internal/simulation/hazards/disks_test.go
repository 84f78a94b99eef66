package hazards

func init() {
	registerHazards([]hazard{
		{name: "cache-dropped-under-running-apply", fault: "graceful restart", substitutions: []substitution{
			{"mvcc/store.go", "// GetCompactRevision returns", "func (s *Store) DropCache() { s.cacheOwner.Store(s.cache.newOwner()) }\n\nOLD"},
			plantBefore("shard/replica.go", "r.isClosed = true", "r.store.DropCache()"),
		}},
		{name: "no-witness-check", fault: "old disk", substitutions: []substitution{
			plantFalse("replication/witness.go", "m.Disk == other.Disk"),
		}},
		{name: "acknowledgement-before-fsync", substitutions: []substitution{
			plantBefore("wal/segment.go", "return s.file.SyncData()", "if s.length > 0 {\nreturn nil\n}"),
		}},
	})
}
