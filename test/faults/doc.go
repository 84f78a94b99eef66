// Package faults injects faults into real kshard processes while clients check every answer.
//
// As root, the tests run in network and mount namespaces of their own, where they partition nodes
// with nftables and give each node an ext4 file system on a loop device. Without root they
// fail. The tests run on Linux only.
//
// Environment variables:
//
//	KSHARD_FAULT_COUNT         minimum number of effective faults in each TestNemesis subtest
//	KSHARD_FAULT_SEED          seed of the fault schedules and the load (default 1)
//	KSHARD_FAULT_UNPRIVILEGED  if not empty, omits the faults that need root
//	KSHARD_TEST_FULL_SIZE      if not empty, selects the full object counts and outage durations
package faults
