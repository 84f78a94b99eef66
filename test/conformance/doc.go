// Package conformance runs Kubernetes' own storage test suites against a kshard cluster:
// k8s.io/apiserver/pkg/storage/testing and the integration tests of apiextensions-apiserver.
package conformance
