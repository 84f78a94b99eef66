package harness

import (
	"os"
	"testing"
)

// Store is the server of a test that is valid for both kshard and etcd.
type Store struct {
	// Endpoints holds the HOST:PORT of each etcd API listener.
	Endpoints []string
	// Cluster is nil if the store is etcd.
	Cluster *Cluster
}

// StartStore starts a kshard cluster with the options or, if KSHARD_TEST_BACKEND is "etcd",
// etcd with etcdFlags.
func StartStore(t testing.TB, options ClusterOptions, etcdFlags ...string) Store {
	t.Helper()
	if isEtcdBackend() {
		return Store{Endpoints: []string{StartEtcd(t, etcdFlags...)}}
	}
	cluster := StartCluster(t, options)
	return Store{Endpoints: cluster.Endpoints, Cluster: cluster}
}

// SkipOnEtcd skips a test of behavior that only kshard has if KSHARD_TEST_BACKEND is "etcd".
func SkipOnEtcd(t testing.TB) {
	t.Helper()
	if isEtcdBackend() {
		t.Skip("KSHARD_TEST_BACKEND is etcd and the test needs kshard")
	}
}

func isEtcdBackend() bool {
	return os.Getenv("KSHARD_TEST_BACKEND") == "etcd"
}
