// Package hazards tests the simulation: it enables known protocol errors in the production code, one
// at a time, and requires the simulation to report each.
//
// Each error is a failpoint (see package base/failpoint) with a row in table_test.go. The tests build
// kshard-sim once, with all failpoints. The race detector would not reach that program, so builds with
// -race only compare the table with the sources.
package hazards
