// Package isolation checks on real processes that no client ends or starves another, causes an election,
// or takes a node past its memory limit.
package isolation
