package hazards

// substitution replaces the only occurrence of old in a file under internal/. In replacement, OLD
// stands for old, and PLANTED for a condition that holds while the hazard is active.
type substitution struct{ path, old, replacement string }

// hazard is one protocol error.
type hazard struct {
	name string
	// fault, if set, is the one of simulation.ListFaults that is injected instead of the usual mix.
	// The test's duration is the sum of the seeds before each first failure, so select or write a
	// fault with which at least 1 of 50 seeds fails. The flag -failures measures that rate.
	fault string
	// test, if set, is the test of package simulation that runs instead of kshard-sim.
	test          string
	substitutions []substitution
}

var hazards []hazard

// registerHazards adds the hazards of one topic. Each topic's file calls it from init.
func registerHazards(added []hazard) { hazards = append(hazards, added...) }

// plantTrue makes the condition old true while the hazard is active.
func plantTrue(path, old string) substitution { return substitution{path, old, "(PLANTED || OLD)"} }

// plantFalse makes the condition old false while the hazard is active.
func plantFalse(path, old string) substitution { return substitution{path, old, "(!PLANTED && OLD)"} }

// plantBefore runs statement before the statement old while the hazard is active.
func plantBefore(path, old, statement string) substitution {
	return substitution{path, old, "if PLANTED {\n" + statement + "\n}\nOLD"}
}
