// Package operations tests what an operator does with the kshard binary: installing it, starting
// and stopping nodes, adding nodes, and securing a cluster.
package operations
