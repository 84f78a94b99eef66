// Package moves tests moves, placement rules, membership changes and the balancer on real
// processes, through the command line and under checked load.
//
// KSHARD_TEST_SCALE sets the load as a fraction of the reference load. The default suits CI.
package moves
