// Package failpoint switches on deliberate bugs, with which package simulation/hazards verifies that
// the simulation detects them.
//
// A failpoint is a call of IsEnabled with a string literal. Without the build tag "failpoints" the
// call is inlined to false, and the compiler removes the bug. With the tag, EnvironmentVariable is
// read once at process start, so IsEnabled is safe for concurrent use.
package failpoint

// EnvironmentVariable holds the comma-separated names of the enabled failpoints.
const EnvironmentVariable = "KSHARD_FAILPOINTS"
