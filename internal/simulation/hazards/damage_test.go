//go:build !race

package hazards

func init() {
	registerHazards([]hazard{
		{name: "damage-costs-the-disk", fault: "latent damage and a lost disk", substitutions: []substitution{
			plantBefore("replication/rebuild.go", "kind := cluster.AlarmDamaged", "h.reportDamage(cause)\nreturn"),
		}},
		{name: "no-scrub", fault: "latent damage", substitutions: []substitution{
			plantFalse("replication/scrub.go", "s.verifyDatabase(task, group.database)"),
		}},
		{name: "divergence-is-ignored", fault: "diverged replica", substitutions: []substitution{
			plantTrue("replication/comparison.go", "majority == c.checksum"),
		}},
	})
}
