// Package harness starts real processes for tests: kshard clusters and etcd here, Kubernetes
// programs in package kube. Every listener is on loopback. Every process is stopped
// when the test that started it ends, and the end of its log is printed if that test failed.
//
// Functions that take a testing.TB fail the test on error, so they must be called from the
// test's goroutine.
//
// Environment variables:
//
//	KSHARD_TEST_BINARY         path of a kshard binary to use instead of building bin/kshard
//	KSHARD_TEST_BACKEND        "etcd" makes StartStore start etcd, to validate a test against the reference
//	KSHARD_TEST_CONTROL_GROUP  directory of the control group in which tests create theirs; the default is that of the test
package harness
