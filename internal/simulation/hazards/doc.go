// Package hazards tests the simulation: it plants known protocol errors in a copy of the production
// code, one at a time, and requires the simulation to report each.
//
// The test builds kshard-sim once, with an overlay that holds all substitutions. An environment
// variable selects the one that is active. The production sources stay unchanged. The race
// detector would not reach that program, so builds with -race only compile it.
package hazards
