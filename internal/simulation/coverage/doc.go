// Package coverage tests which statements of the protocol packages the simulation executes.
//
// The test builds kshard-sim with coverage counters and runs the seeds of CI. It logs the percentage
// of each package, and fails if the seeds miss a mechanism that production runs only at scale. The
// race detector would not reach that program, so builds with -race omit the test.
package coverage
