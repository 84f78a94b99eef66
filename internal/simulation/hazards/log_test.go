package hazards

func init() {
	registerHazards([]hazard{
		{name: "damaged-tail-counts-as-torn", fault: "damaged log tail", substitutions: []substitution{
			commitWithoutAttestation,
			plantFalse("storage/wal/tail.go", "isBeforeEndHint(active, hints[0])"),
			plantBefore("storage/wal/tail.go", "if len(t.data) < t.getHeaderSize() {", "return false"),
		}},
		{name: "torn-tail-counts-as-damaged", fault: "torn log writes with a dead node", substitutions: []substitution{
			plantBefore("storage/wal/tail.go", "if !hasAddress || length < t.getHeaderSize() {", "return hasAddress"),
		}},
		{name: "log-is-synced-but-not-rewritten", fault: "failed log sync", substitutions: []substitution{
			plantBefore("storage/wal/tail.go", "l.segments = l.segments[:len(l.segments)-1]",
				"err := old.writeDurably(contents[old.length:], 0)\nold.length = int64(len(contents))\nreturn err"),
		}},
	})
}
